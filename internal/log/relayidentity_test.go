package log

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// A member that hears no peer still broadcasts, and the writer may hear it.
func TestEntryThatWasReadWithoutLinksIsNotAnnounced(t *testing.T) {
	p := newProtocol(Config{SegmentSize: 1024, MemberID: 1}, newTestCluster(t, 1).simulation, &intake{}, 1)
	p.now = time.Minute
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
	c.confirmsAtOrigin = false
	checkCount := 0
	c.run(func(ctx context.Context) {
		reader, writer := c.startUnlinkedPair(ctx)
		writer.writeEntries(ctx, 1)
		c.sleep(ctx, 2*idlePollInterval)
		// The first confirmation times out before readableAt.
		readableAt := c.simulation.Now() + requestTimeout + 5*time.Second
		reader.store.Intercept = func(_ simstore.Operation, key string) *simstore.Outcome {
			if key != cluster.IdentityKey {
				return nil
			}
			if c.simulation.Now() < readableAt {
				return &simstore.Outcome{DropRequest: true, Err: objectstore.ErrInternal}
			}
			checkCount++
			return nil
		}
		c.network.RestoreLinks()
		c.sleep(ctx, readableAt-c.simulation.Now()+10*integrity.MinCheckInterval)
	})
	require.Equal(t, 1, checkCount, "successful checks")
}
