package log

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestOversizedWriteOnFollowerFailsAlone(t *testing.T) {
	const bodyLimitBytes = 1 << 20
	for _, memberCount := range []int{10, 24} {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 1)
			oversizedCounts := map[uint64]int{}
			c.tuning.FanOut = 2
			c.adjustConfig = func(config *Config) { config.OnOversized = func(uint64) { oversizedCounts[config.MemberID]++ } }
			c.bucket.Policy = func(_ simstore.Operation, _ string, bodyBytes int) error {
				if bodyBytes > bodyLimitBytes {
					return objectstore.ErrTooLarge
				}
				return nil
			}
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
