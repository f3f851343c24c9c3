package log

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/stretchr/testify/require"
)

// A member that hears no peer still broadcasts, and the writer may hear it.
func TestEntryThatWasReadWithoutLinksIsNotAnnounced(t *testing.T) {
	p := newProtocol(Config{SegmentSize: 1024, MemberID: 1}, newTestCluster(t, 1).simulation, &intake{}, 1)
	p.checksIdentity, p.now = true, time.Minute
	p.pinAndObserveEmptyLog()
	p.setPeers([]Peer{{ID: 2}})
	p.step()
	p.markOpen(p.getSlot(1))
	entry := logformat.Entry{Position: 1, ClaimantID: 2, Batches: []logformat.Batch{{ID: logformat.BatchID{Incarnation: 2, Sequence: 1}, Payload: []byte("write")}}}
	p.handleFetchResult(fetchResult{fetchRequest: fetchRequest{Fetch: integrity.Fetch{Position: 1}}, body: logformat.EncodeEntry(entry, testClusterID), entry: entry})
	require.NotNil(t, p.getSlot(1).entry)
	require.Empty(t, p.effects.multicasts)
}

func TestIdentityCheckAfterRestoredLinkIsRepeatedUntilItPasses(t *testing.T) {
	c := newTestCluster(t, 1)
	checkCount := 0
	c.adjustConfig = func(config *Config) {
		config.WaitForIdentity = func(context.Context, time.Duration) error {
			if checkCount++; checkCount < 3 {
				return errors.New("cluster.json is unreadable")
			}
			return nil
		}
	}
	c.run(func(ctx context.Context) {
		_, writer := c.startUnlinkedPair(ctx)
		writer.writeEntries(ctx, 1)
		c.sleep(ctx, 2*idlePollInterval)
		require.Zero(t, checkCount)
		c.network.RestoreLinks()
		c.sleep(ctx, 10*integrity.MinCheckInterval)
	})
	require.Equal(t, 3, checkCount)
}
