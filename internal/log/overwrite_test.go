package log

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// After one failed disk read, MinIO would let such a claim overwrite the acknowledged entry.
func TestAlternatingUnlinkedWritersClaimNoAcknowledgedPosition(t *testing.T) {
	var claimedKeys []string
	for seed := range uint64(16) {
		claimedKeys = append(claimedKeys, listClaimsOfAcknowledgedPositions(t, seed)...)
	}
	assert.Empty(knownbug.ExpectFailure(t, "1.9"), claimedKeys)
}

func listClaimsOfAcknowledgedPositions(t *testing.T, seed uint64) (claimedKeys []string) {
	c := newTestCluster(t, seed)
	c.bucket.DrawLatency = func() time.Duration { return 3 * time.Millisecond }
	c.run(func(ctx context.Context) {
		first, second := c.startUnlinkedPair(ctx)
		second.store.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
			if position, isEntry := logformat.ParseKey(key); isEntry && operation == simstore.OperationCreate && position <= c.acknowledgedPosition {
				claimedKeys = append(claimedKeys, key)
			}
			return nil
		}
		for range 10 {
			first.writeEntries(ctx, 1)
			second.writeEntries(ctx, 1)
		}
	})
	requireAllCompleted(t, c.members)
	return claimedKeys
}
