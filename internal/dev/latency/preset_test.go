package latency

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPresetsTreatOverlappingWrites(t *testing.T) {
	for preset, expected := range map[Preset]struct {
		overlapping, afterCommit Rejection
		isLoserDelayed           bool
	}{S3: {}, S3Correlated: {}, S3Conflict: {overlapping: Conflict}, R2: {TooManyRequests, TooManyRequests, false}, SeaweedFS: {isLoserDelayed: true}} {
		var model Model
		source := rand.NewPCG(1, 1)
		first, rejection := model.SampleRequest(preset, Create, "key", 0, source)
		assert.Zero(t, rejection, preset)
		second, rejection := model.SampleRequest(preset, Create, "key", first-1, source)
		assert.Equal(t, expected.overlapping, rejection, preset)
		assert.Equal(t, expected.isLoserDelayed, second > lockRetryDelay, preset)
		_, rejection = model.SampleRequest(preset, Create, "other key", first-1, source)
		assert.Zero(t, rejection, preset)
		_, rejection = model.SampleRequest(preset, Create, "key", first, source)
		assert.Equal(t, expected.afterCommit, rejection, preset)
		_, rejection = model.SampleRequest(preset, Create, "key", time.Minute, source)
		assert.Zero(t, rejection, preset)
		assert.LessOrEqual(t, len(model.busyUntil), 1, preset)
	}
}

func TestCorrelationKeepsLatenciesAndRemovesGainOfRacing(t *testing.T) {
	const keyCount, racerCount = 20_000, 5
	for preset, expectedRaceP99 := range map[Preset]time.Duration{S3: 69 * time.Millisecond, S3Correlated: 102 * time.Millisecond} {
		var model Model
		var singles, races []time.Duration
		source := rand.NewPCG(1, 1)
		for index := range keyCount {
			racers := make([]time.Duration, racerCount)
			for racer := range racers {
				racers[racer], _ = model.SampleRequest(preset, Create, fmt.Sprint("log/", index), 0, source)
			}
			singles, races = append(singles, racers[0]), append(races, slices.Min(racers))
		}
		slices.Sort(singles)
		slices.Sort(races)
		require.InEpsilon(t, 65*time.Millisecond, singles[keyCount/2], 0.03, preset)
		require.InEpsilon(t, 112*time.Millisecond, singles[keyCount*99/100], 0.03, preset)
		require.InEpsilon(t, expectedRaceP99, races[keyCount*99/100], 0.03, preset)
	}
}
