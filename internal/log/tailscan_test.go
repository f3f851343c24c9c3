package log

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestSurveyRepeatsListingOnlyIfItMayBeLost(t *testing.T) {
	for name, test := range map[string]struct {
		listingTime, outageDuration, deadline time.Duration
		lostCount, expectedCount              int
		isShort                               bool
	}{
		"slow listing":      {listingTime: 20 * time.Second, deadline: 21 * time.Second, expectedCount: 2},
		"one lost listing":  {lostCount: 1, deadline: checkTimeout + time.Second, expectedCount: 2},
		"two lost listings": {lostCount: 2, deadline: 40 * time.Second, expectedCount: 3},
		"short log":         {isShort: true, lostCount: 2, deadline: 4 * checkTimeout, expectedCount: 3},
		"outage":            {lostCount: 2, outageDuration: 5 * time.Second, deadline: 15 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1)
			if !test.isShort {
				c.adjustConfig, c.isBucketDamaged = func(config *Config) { config.Position = 1_000_000 }, true
			}
			listingCount := 0
			c.run(func(ctx context.Context) {
				c.startMembers(ctx, 1)
				outageStart := c.simulation.Now() + checkTimeout + time.Second
				c.members[0].store.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
					isLost := c.simulation.Now() >= outageStart && c.simulation.Now() < outageStart+test.outageDuration
					if operation != simstore.OperationList || key != logformat.KeyPrefix {
						return &simstore.Outcome{DropResponse: isLost}
					}
					listingCount++
					return &simstore.Outcome{CommitDelay: test.listingTime, DropResponse: isLost || listingCount <= test.lostCount}
				}
				c.members[0].startRead()
				c.sleep(ctx, test.deadline)
			})
			requireAllCompleted(t, c.members)
			if test.outageDuration == 0 {
				require.Equal(t, test.expectedCount, listingCount)
			}
		})
	}
}

func TestCallsAfterOutageNeedNoListing(t *testing.T) {
	const listingTime = 10 * time.Second
	c := newTestCluster(t, 1)
	c.run(func(ctx context.Context) {
		member, _ := c.startUnlinkedPair(ctx)
		member.store.Outage = simstore.OutageRefuse
		c.sleep(ctx, 2*integrity.TailTimeout)
		member.store.Outage = simstore.OutageNone
		member.store.Intercept = func(operation simstore.Operation, _ string) *simstore.Outcome {
			if operation == simstore.OperationList {
				return &simstore.Outcome{CommitDelay: listingTime}
			}
			return nil
		}
		member.startRead()
		c.sleep(ctx, listingTime)
		assert.Empty(knownbug.ExpectFailure(t, "1.27"), member.reads)
		c.sleep(ctx, listingTime)
	})
	requireAllCompleted(t, c.members)
}
