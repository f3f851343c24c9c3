package log

import (
	"context"
	"testing"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestPeerSuppliesEntryWhoseGetsFailWhileOthersSucceed(t *testing.T) {
	c := newTestCluster(t, 1)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 1)
		c.members[0].writeEntries(ctx, 3)
		c.startMembers(ctx, 1)
		c.members[1].store.Intercept = func(_ simstore.Operation, key string) *simstore.Outcome {
			if key == logformat.FormatKey(2) {
				return &simstore.Outcome{DropRequest: true, Err: simstore.ErrConnectionReset}
			}
			return nil
		}
		c.members[1].startRead()
		c.sleep(ctx, 1500*time.Millisecond)
	})
	requireAllCompleted(t, c.members)
}
