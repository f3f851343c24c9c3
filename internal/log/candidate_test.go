package log

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
)

func TestFingerprintIdentifiesOnlyItsCandidate(t *testing.T) {
	const memberID, incarnation = 1, 100
	peerBatch := logformat.Batch{ID: logformat.BatchID{Incarnation: 200, Sequence: 1}, Payload: []byte("peer")}
	// claimPosition returns a process that has claimed position 1, and the object of that claim.
	claimPosition := func(incarnation uint64) (*protocol, []byte) {
		p := newProtocol(Config{ClusterID: testClusterID, SegmentSize: 1024, MemberID: memberID}, rand.NewPCG(1, 1), &intake{}, incarnation)
		p.pinAndObserveEmptyLog()
		p.addToPool(&pooledBatch{Batch: peerBatch, target: 1})
		p.cutBatch(p.createToken(), 1)
		p.claim(p.getSlot(1))
		return p, *p.effects.claims[0].object
	}
	for name, testCase := range map[string]struct {
		getStoredObject func(p *protocol) []byte
		isMatch         bool
	}{
		"candidate": {func(p *protocol) []byte { return *p.effects.claims[0].object }, true},
		"tombstone": {func(*protocol) []byte { return []byte{} }, false},
		"another process with the same member ID and time": {func(*protocol) []byte {
			_, object := claimPosition(incarnation + 1)
			return object
		}, false},
		"retry at the same time with another second batch": {func(p *protocol) []byte {
			p.pool.byID[peerBatch.ID].isDecided = true
			p.addToPool(&pooledBatch{Batch: logformat.Batch{ID: logformat.BatchID{Incarnation: 300}}, target: 1})
			p.claim(p.getSlot(1))
			return *p.effects.claims[1].object
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			p, _ := claimPosition(incarnation)
			object := testCase.getStoredObject(p)
			p.handleFetchResult(fetchResult{fetchRequest: fetchRequest{Fetch: integrity.Fetch{Position: 1}, isPrefixOnly: true}, body: object[:min(len(object), maxFingerprintBytes)]})
			p.passConfirmations()
			require.True(t, p.slots[1].isOccupied)
			require.Equal(t, testCase.isMatch, p.slots[1].entry != nil)
		})
	}
}

func TestProbesDoNotDownloadLargeEntries(t *testing.T) {
	c := newTestCluster(t, 1)
	c.tuning.LargeEntryBytes, c.bucket.SplitLatency = 1, true
	var wholeObjectCount int
	c.wrapStore = func(_ Config, store objectstore.Store) objectstore.Store {
		return downloadCounter{store, &wholeObjectCount}
	}
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 7)
		c.runLoad(ctx, foreignClaimantTimeout+time.Second, 100, 100)
		wholeObjectCount = 0
		c.runLoad(ctx, 2*time.Second, 100, 100)
		require.Less(t, wholeObjectCount, 10)
		c.sleep(ctx, time.Second)
	})
	requireAllCompleted(t, c.members)
}

type downloadCounter struct {
	objectstore.Store
	count *int
}

func (d downloadCounter) Get(ctx context.Context, key string) ([]byte, error) {
	if key != cluster.IdentityKey {
		*d.count++
	}
	return d.Store.Get(ctx, key)
}
