package log

import (
	"context"
	"testing"
	"time"

	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// A listing shows that entries exist, but only a GET makes the member independent of their deletion.
func TestSlowMemberThatFetchesNoEntryStopsAtItsDeletion(t *testing.T) {
	delayed, failed := simstore.Outcome{CommitDelay: 5500 * time.Millisecond}, simstore.Outcome{DropRequest: true, Err: simstore.ErrConnectionReset}
	slow := simstore.Outcome{ResponseDelay: 1700 * time.Millisecond}
	for name, test := range map[string]struct {
		get, other          simstore.Outcome
		entryAge            time.Duration
		lastRemovedPosition uint64
	}{
		"slow GETs":     {delayed, slow, 4500 * time.Millisecond, 2},
		"failing GETs":  {failed, slow, 20 * time.Second, 6},
		"slow requests": {delayed, delayed, 4500 * time.Millisecond, 6},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1)
			c.adjustConfig = c.readWitnessesFromStore
			c.bucket.DrawLatency = func() time.Duration { return 10 * time.Millisecond }
			c.run(func(ctx context.Context) {
				lagging, writer := c.startUnlinkedPair(ctx)
				writer.writeEntries(ctx, 1)
				get, other := slow, slow
				lagging.store.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
					if _, isEntry := logformat.ParseKey(key); isEntry && operation == simstore.OperationGet {
						return &get
					}
					return &other
				}
				c.sleep(ctx, 10*time.Second)
				get, other = test.get, test.other
				c.sleep(ctx, 100*time.Millisecond)
				writer.writeEntries(ctx, 5)
				c.witnesses = []integrity.Witness{{Position: 6, WrittenAt: writer.store.EstimateTime()}}
				lagging.startRead()
				c.sleep(ctx, test.entryAge)
				c.removeEntries(2, test.lastRemovedPosition)
				get, other = slow, slow
				lagging.startWrite()
				c.sleep(ctx, time.Minute)
			})
			c.members[0].requireStoppedAtGap(2)
		})
	}
}
