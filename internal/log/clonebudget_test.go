package log

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// Six processes run without peer links, three under each name.
func TestUnlinkedClonesKeepGetBudget(t *testing.T) {
	const putBudget, faultFactor, duration = 100, 1.5, 5 * time.Second
	for seed := range uint64(4) {
		c := newTestCluster(t, seed)
		c.tuning.PutBudget = putBudget
		c.adjustConfig = func(config *Config) { config.MemberID, config.Transport = 1+config.MemberID%2, nil }
		c.run(func(ctx context.Context) {
			c.startMembers(ctx, 6)
			for _, member := range c.members {
				member.SetPeers([]Peer{{ID: 1}, {ID: 2}})
			}
			c.runLoad(ctx, 2*duration, 50, 0)
			c.resetMeasurements()
			c.runLoad(ctx, duration, 50, 0)
		})
		assert.Positive(t, c.bucket.RequestCounts[simstore.OperationCreate], "seed %d", seed)
		assert.LessOrEqual(t, float64(c.countBudgetedGets())/duration.Seconds(), faultFactor*4*putBudget, "seed %d", seed)
		for _, member := range c.members {
			assert.NoError(t, member.runErr)
		}
	}
}
