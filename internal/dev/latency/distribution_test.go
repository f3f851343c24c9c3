package latency

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSampleMatchesPercentiles(t *testing.T) {
	const sampleCount = 100_000
	for text, expected := range map[string]struct{ p50, p99 time.Duration }{
		"none":                         {0, 0},
		"fixed:30ms":                   {30 * time.Millisecond, 30 * time.Millisecond},
		"uniform:20ms-80ms":            {50 * time.Millisecond, 79400 * time.Microsecond},
		"lognormal:p50=70ms,p99=140ms": {70 * time.Millisecond, 140 * time.Millisecond},
	} {
		distribution, err := Parse(text)
		require.NoError(t, err)
		assert.Equal(t, text, distribution.String())
		source := rand.NewPCG(1, 2)
		samples := make([]time.Duration, sampleCount)
		for index := range samples {
			samples[index] = distribution.Sample(source)
		}
		slices.Sort(samples)
		assert.InDelta(t, expected.p50, samples[sampleCount/2], float64(expected.p50)/100, text)
		assert.InDelta(t, expected.p99, samples[sampleCount*99/100], float64(expected.p99)/100, text)
	}
}

func TestParseRefusesInvalidText(t *testing.T) {
	for _, text := range []string{
		"", "30ms", "fixed", "fixed:30", "fixed:-1ms", "fixed:2h", "uniform:20ms", "uniform:80ms-20ms",
		"lognormal:p50=0s,p99=1s", "lognormal:p50=2s,p99=1s", "lognormal:p99=1s", "normal:1s",
	} {
		_, err := Parse(text)
		assert.ErrorContains(t, err, "latency", text)
	}
}

func FuzzParse(f *testing.F) {
	for _, seed := range []string{"none", "fixed:30ms", "uniform:0s-1h", "lognormal:p50=1ns,p99=1h"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var distribution, reparsed Distribution
		if distribution.UnmarshalText([]byte(text)) != nil {
			return
		}
		require.NoError(t, reparsed.UnmarshalText([]byte(distribution.String())))
		assert.Equal(t, distribution, reparsed)
		assert.GreaterOrEqual(t, distribution.Sample(rand.NewPCG(uint64(len(text)), 0)), time.Duration(0))
	})
}
