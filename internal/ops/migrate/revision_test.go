package migrate

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state"
)

const year = 365 * 24 * time.Hour

var startTime = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// Each step restores a random earlier backup, runs the cluster at a random rate and backs it up.
func TestStartRevisionIsAboveAllIssuedAndBelowLimit(t *testing.T) {
	const maxRevisionsPerSecond = 108_000
	for seed := range uint64(20) {
		random, now := rand.New(rand.NewPCG(seed, 0)), startTime
		backups := []state.Summary{{Revision: 100, RequestFloor: now.UnixMilli()}}
		issuedRevision := backups[0].Revision
		for range 2000 {
			revision := computeStartRevision(backups[random.IntN(len(backups))], now)
			require.Greater(t, revision, issuedRevision, "seed %d at %v", seed, now)
			require.Less(t, revision, int64(revisionLimit), "seed %d at %v", seed, now)
			seconds := 1 + random.Int64N(1<<random.IntN(23))
			now = now.Add(time.Duration(seconds) * time.Second)
			issuedRevision = revision + seconds*random.Int64N(maxRevisionsPerSecond)
			backups = append(backups, state.Summary{Revision: issuedRevision, RequestFloor: now.Add(time.Minute).UnixMilli()})
		}
	}
}

func TestStartRevisionAdvancesWithTimeForEverySource(t *testing.T) {
	const minRevisionsPerSecond = 1000
	for name, source := range map[string]state.Summary{
		"etcd":                    {Revision: 5},
		"etcd near the limit":     {Revision: 99e12},
		"ahead of the clock":      {Revision: 5e13, RequestFloor: startTime.UnixMilli()},
		"log time in the future":  {Revision: 5, RequestFloor: startTime.Add(year).UnixMilli()},
		"restored by release 0.1": {Revision: startTime.UnixMicro(), RequestFloor: startTime.UnixMilli()},
	} {
		previous := source.Revision
		for _, age := range []time.Duration{time.Hour, 2 * time.Hour, year, 10 * year} {
			revision := computeStartRevision(source, startTime.Add(age))
			assert.Greater(t, revision, previous+minRevisionsPerSecond*3600, "%s after %v", name, age)
			assert.Equal(t, source.Revision < revisionLimit, revision < revisionLimit, "%s after %v", name, age)
			previous = revision
		}
	}
}

func TestStartRevisionIsAboveSourceIfClockIsBehind(t *testing.T) {
	for _, source := range []state.Summary{{Revision: 5}, {Revision: 4e12, RequestFloor: startTime.UnixMilli()}} {
		assert.GreaterOrEqual(t, computeStartRevision(source, startTime.Add(-5*year)), source.Revision+minRevisionBump)
	}
}
