package log

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

const bodyLimitBytes = 1 << 20

func rejectLargeBody(_ simstore.Operation, _ string, bodyBytes int) error {
	if bodyBytes > bodyLimitBytes {
		return objectstore.ErrTooLarge
	}
	return nil
}

func TestOversizedWriteOnFollowerFailsAlone(t *testing.T) {
	for _, memberCount := range []int{10, 24} {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 1)
			oversizedCounts := map[uint64]int{}
			c.tuning.FanOut = 2
			c.adjustConfig = func(config *Config) { config.OnOversized = func(uint64) { oversizedCounts[config.MemberID]++ } }
			c.bucket.Policy = rejectLargeBody
			c.run(func(ctx context.Context) {
				c.startMembers(ctx, memberCount)
				c.runLoad(ctx, 5*time.Second, 20, 0)
				followerCount := 0
				for _, member := range c.members {
					if !member.Status().IsFollower {
						continue
					}
					followerCount, c.paddingBytes = followerCount+1, bodyLimitBytes*11/10
					member.startWrite()
					delete(member.writeStartedAt, member.lastWriteID)
					c.paddingBytes = 0
					c.runLoad(ctx, time.Second, 20, 0)
					c.sleep(ctx, time.Second)
					require.Equal(t, 1, oversizedCounts[member.config.MemberID], "oversized batches of member %d", member.config.MemberID)
					requireAllCompleted(t, c.members)
				}
				require.Positive(t, followerCount)
			})
		})
	}
}

// The second burst differs from the first only in that the member knows the limit.
func TestConcurrentWritesBelowBodyLimitSucceed(t *testing.T) {
	c := newTestCluster(t, 1)
	oversizedCount := 0
	c.adjustConfig = func(config *Config) { config.OnOversized = func(uint64) { oversizedCount++ } }
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 1) // A batch takes half of the window, of which this member has the whole.
		c.runLoad(ctx, 5*time.Second, 20, 0)
		member := c.members[0]
		checkBurst := func(reporter assert.TestingT) {
			oversizedCount = 0
			clear(member.writeStartedAt)
			for range 24 {
				for _, c.paddingBytes = range []int{200_000, 100} {
					member.startWrite()
				}
			}
			c.sleep(ctx, 5*time.Second)
			assert.Zero(reporter, oversizedCount, "oversized batches, with %d failed writes", len(member.writeStartedAt))
		}
		c.bucket.Policy = rejectLargeBody
		checkBurst(knownbug.ExpectFailure(t, "10.2"))
		checkBurst(t)
		requireAllCompleted(t, c.members)
	})
}
