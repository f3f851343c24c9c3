package log

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

func TestTimelinesKeepFirstTimeOfEachStep(t *testing.T) {
	var l Log
	p := new(protocol)
	batch := logformat.Batch{ID: logformat.BatchID{Sequence: 1}, Payload: []byte{1}, IsOwn: true}
	pooled := &pooledBatch{Batch: batch, isOwn: true}
	observeTwice := func(now time.Duration, delivery Delivery) {
		for p.now = now; p.now < now+2; p.now++ {
			l.timelines.observeStep(p, delivery)
		}
	}
	requireTimes := func(timeline Timeline, isKnown bool) {
		require.True(t, isKnown)
		require.Equal(t, []time.Duration{10, 20, 30}, []time.Duration{timeline.SentAt, timeline.ReachedStoreAt, timeline.DeliveredAt})
	}
	p.pool.ownBatches, p.cutThrough, p.barriers.sealedEpoch = []*pooledBatch{pooled}, 1, 2
	observeTwice(10, Delivery{})
	pooled.claimCount, p.barriers.provenEpoch = 1, 2
	observeTwice(20, Delivery{})
	_, isKnown := l.GetBatchTimeline(1)
	require.False(t, isKnown, "the batch is not delivered")
	observeTwice(30, Delivery{Entries: []logformat.Entry{{Batches: []logformat.Batch{batch}}}, BarrierEpoch: 2})
	requireTimes(l.GetBatchTimeline(1))
	requireTimes(l.GetBarrierTimeline(1))
	requireTimes(l.GetBarrierTimeline(2))

	p.cutThrough += timelineCount
	observeTwice(40, Delivery{})
	_, isKnown = l.GetBatchTimeline(1)
	require.False(t, isKnown, "a later batch has taken its entry in the ring")
}
