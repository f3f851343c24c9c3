package log

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestFirstSurveyAfterOutageServesAllMembers(t *testing.T) {
	const slowListingTime = 3 * time.Second
	for name, test := range map[string]struct {
		listingTime, deadline time.Duration
		// The faults are those of the member with the lowest ID.
		staysCutOff, losesListings bool
	}{
		"fast listings":         {deadline: time.Second},
		"slow listings":         {listingTime: slowListingTime, deadline: slowListingTime + time.Second},
		"first member cut off":  {listingTime: slowListingTime, staysCutOff: true, deadline: slowListingTime + surveyStagger + time.Second},
		"first survey is stuck": {losesListings: true, deadline: maxSurveyNoticeAge + 2*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1)
			c.adjustConfig, c.isBucketDamaged = func(config *Config) { config.Position = 1_000_000 }, true
			c.run(func(ctx context.Context) {
				c.startMembers(ctx, 7)
				for _, member := range c.members {
					member.position = member.config.Position
					member.startRead()
				}
				c.sleep(ctx, 2*time.Second)
				for _, member := range c.members {
					member.store.Outage = simstore.OutageRefuse
				}
				c.sleep(ctx, 2*tailTimeout)
				for _, member := range c.members {
					member.startRead()
				}
				listedAt := map[int]time.Duration{}
				for index, member := range c.members {
					if index == 0 && test.staysCutOff {
						continue
					}
					member.store.Outage = simstore.OutageNone
					member.store.Intercept = func(operation simstore.Operation, _ string) *simstore.Outcome {
						if operation != simstore.OperationList {
							return nil
						}
						listedAt[index] = c.simulation.Now()
						return &simstore.Outcome{CommitDelay: test.listingTime, DropResponse: index == 0 && test.losesListings}
					}
				}
				c.sleep(ctx, test.listingTime)
				assert.LessOrEqual(t, len(listedAt), 1, "members that list concurrently")
				c.sleep(ctx, test.deadline-test.listingTime)
				for index, member := range c.members {
					assert.Empty(t, member.reads, "member %d", index)
				}
				c.sleep(ctx, 7*(test.listingTime+time.Second))
				assert.Contains(t, listedAt, 6, "the last member makes its own survey")
			})
		})
	}
}
