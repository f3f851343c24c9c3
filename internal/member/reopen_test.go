package member

import (
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReopenFollowsTheEndOfADiskShortage(t *testing.T) {
	for name, test := range map[string]struct{ shortageDuration, expectedDelay time.Duration }{
		"space returns":                       {3050 * time.Millisecond, 3100 * time.Millisecond},
		"the disk stays short":                {time.Hour, maxReopenDelay},
		"the failed generation has freed all": {diskSampleInterval, maxReopenDelay},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := &member{config: Config{DataDirectory: t.TempDir()}, logger: slog.New(slog.DiscardHandler)}
				m.disk.isShort.Store(true)
				defer time.AfterFunc(test.shortageDuration, func() { m.disk.isShort.Store(false) }).Stop()
				startedAt := time.Now()
				require.NoError(t, m.waitToReopen(t.Context(), &reopenBackoff{delay: maxReopenDelay, reopenedAt: startedAt}, syscall.ENOSPC))
				require.Equal(t, test.expectedDelay, time.Since(startedAt))
			})
		})
	}
}
