package log

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// In both cases, no 404 arrives between the evidence that the position is occupied and the peer's entry.
func TestDeletedEntryIsReportedIfPeerSuppliesItFirst(t *testing.T) {
	for name, isResponseLate := range map[string]bool{"404 before the evidence": false, "404 after the entry": true} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1)
			c.run(func(ctx context.Context) {
				c.startMembers(ctx, 1)
				c.members[0].writeEntries(ctx, 3)
				c.removeEntries(2, 2)
				c.startMembers(ctx, 1)
				c.cutPeerLinks(1)
				added, linkTime := c.members[1], c.simulation.Now()+1500*time.Millisecond
				added.store.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
					isLinked := c.simulation.Now() >= linkTime
					isFailing := operation == simstore.OperationList || key == logformat.FormatKey(3) ||
						isResponseLate && key == logformat.FormatKey(1) || key == logformat.FormatKey(2) && isLinked != isResponseLate
					switch {
					case added.position >= 2:
					case isFailing:
						return &simstore.Outcome{DropRequest: true, Err: simstore.ErrConnectionReset}
					case key == logformat.FormatKey(2) && isResponseLate:
						return &simstore.Outcome{CommitDelay: 900 * time.Millisecond}
					}
					return nil
				}
				c.sleep(ctx, linkTime-c.simulation.Now())
				c.network.RestoreLinks()
				c.sleep(ctx, 5*time.Second)
				require.Contains(t, added.damagedPositions, uint64(2))
			})
		})
	}
}
