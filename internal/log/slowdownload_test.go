package log

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/simulation/simlink"
)

// bulkDropper loses the batches for one member, as a link does that is full.
type bulkDropper struct {
	Transport
	receiverID uint64
	isDropping *bool
}

func (d bulkDropper) SendBulk(memberID uint64, message []byte) {
	if memberID != d.receiverID || !*d.isDropping {
		d.Transport.SendBulk(memberID, message)
	}
}

// Neither a hedge nor the parent repeats an entry whose download progresses, because all copies share the follower's link.
func TestFollowerReceivesMissedEntriesAboutOnce(t *testing.T) {
	const entryCount, entryBytes = 8, 400_000
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, isDropping := &faultyCluster{testCluster: newTestCluster(t, seed)}, false
			c.tuning.CoreSize = 1
			c.adjustConfig = func(config *Config) { config.Transport = bulkDropper{config.Transport, 2, &isDropping} }
			c.run(func(ctx context.Context) {
				c.startMembers(ctx, 2)
				core, follower, link := c.members[0], c.members[1], c.network.GetMemberLink(2)
				follower.store.Link = link
				link.SetRate(10 * simlink.Mbps)
				c.runLoad(ctx, 5*time.Second, 20, 20)
				require.Equal(t, []*testMember{core}, c.listCoreMembers())

				receivedBytes := link.CountReceivedBytes()
				c.paddingBytes, isDropping = entryBytes, true
				for range entryCount {
					core.startWrite()
					c.sleep(ctx, 100*time.Millisecond)
				}
				isDropping = false
				c.sleep(ctx, 20*time.Second)
				require.Equal(t, core.position, follower.position)
				require.Less(t, link.CountReceivedBytes()-receivedBytes, int64(entryCount*entryBytes*3/2))
			})
		})
	}
}
