package member

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/replica/registry"
)

func TestRepeatedlyLiftedAlarmIsNeverConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silent := make([]registry.Record, 1)
		silent[0].ID, silent[0].IsReady, silent[0].WrittenAt = 2, true, time.Now().Add(-time.Hour)
		var timer alarmTimer
		startedAt := time.Now()
		for range 30 {
			timer.sampleFor(t.Context(), time.Second, func() bool { return time.Since(startedAt)%(3*time.Second) != 2*diskSampleInterval })
			require.False(t, timer.isConfirmed(silent, 1))
		}
		require.True(t, timer.isConfirmed(nil, 1), "no peer could have lifted the last one")
		timer.sampleFor(t.Context(), liftTimeout, func() bool { return true })
		require.True(t, timer.isConfirmed(silent, 1), "the peer has crashed")
	})
}
