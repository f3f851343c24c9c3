package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALastingQueueCountsAsSaturatedProcessors(t *testing.T) {
	for name, c := range map[string]struct {
		inputDelay, applyDelay, duration time.Duration
		expected                         bool
	}{
		"idle":          {time.Millisecond, 0, time.Minute, false},
		"pause":         {time.Minute, time.Minute, time.Minute, false},
		"burst":         {40 * time.Millisecond, time.Second, time.Second, false},
		"input queue":   {20 * time.Millisecond, 0, 3 * time.Second, true},
		"lag of apply":  {time.Millisecond, time.Second, 3 * time.Second, true},
		"large entries": {time.Millisecond, 100 * time.Millisecond, time.Minute, false},
	} {
		t.Run(name, func(t *testing.T) {
			var detector saturationDetector
			observeFor := func(duration, inputDelay, applyDelay time.Duration) {
				for ; duration > 0; duration -= probeInterval + inputDelay {
					detector.observeDelays(inputDelay, applyDelay)
				}
			}
			observeFor(c.duration, c.inputDelay, c.applyDelay)
			require.Equal(t, c.expected, detector.isSaturated.Load())
			observeFor(meanPeriod, 0, 0)
			require.False(t, detector.isSaturated.Load())
		})
	}
}
