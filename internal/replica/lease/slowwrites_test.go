package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

// The latencies are those of barriers and writes on log stores at 70 ms, without peer links.
func TestServingTimeKeepsUpIfOnlyWritesAreSlow(t *testing.T) {
	var clock servingClock
	var now time.Duration
	for range 50 {
		for _, latency := range []time.Duration{150 * time.Millisecond, 1400 * time.Millisecond} {
			now += pollInterval + latency
			clock.observePoll(now, true)
			clock.confirm(now - latency)
			clock.observeLatency(latency)
		}
	}
	assert.Greater(knownbug.ExpectFailure(t, "1.91"), clock.now, now*9/10)
}
