package log

import (
	"sync"
	"time"
)

// timelineCount is the number of recent batches, and of recent epochs, that have a Timeline.
const timelineCount = 256

// Timeline holds the times at which one of this member's batches or barrier
// epochs passed through the log. It serves only for metrics.
type Timeline struct {
	// SentAt is when the batch was proposed, or the epoch was sealed.
	SentAt time.Duration
	// ReachedStoreAt is when a claim with the batch became known, or the store proved the epoch.
	ReachedStoreAt time.Duration
	// DeliveredAt is when the batch or the epoch was queued for the consumer.
	DeliveredAt time.Duration

	key                          uint64
	hasReachedStore, isDelivered bool
}

// timelineRing is indexed by a key that only rises.
type timelineRing struct {
	timelines [timelineCount]Timeline
	sentKey   uint64
}

func (r *timelineRing) find(key uint64) *Timeline {
	if timeline := &r.timelines[key%timelineCount]; timeline.key == key {
		return timeline
	}
	return new(Timeline)
}

func (r *timelineRing) markSentThrough(key uint64, now time.Duration) {
	for ; r.sentKey < key; r.sentKey++ {
		r.timelines[(r.sentKey+1)%timelineCount] = Timeline{key: r.sentKey + 1, SentAt: now}
	}
}

func (t *Timeline) markReachedStore(now time.Duration) {
	if !t.hasReachedStore {
		t.hasReachedStore, t.ReachedStoreAt = true, now
	}
}

func (t *Timeline) markDelivered(now time.Duration) {
	if t.markReachedStore(now); !t.isDelivered {
		t.isDelivered, t.DeliveredAt = true, now
	}
}

// timelineRecorder derives timelines from the protocol's state, so the protocol does not know of it.
type timelineRecorder struct {
	mutex                      sync.Mutex
	batches, epochs            timelineRing
	provenEpoch, releasedEpoch uint64
}

// observeStep is called after each step, before its delivery is queued.
func (r *timelineRecorder) observeStep(p *protocol, delivery Delivery) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.batches.markSentThrough(p.cutThrough, p.now)
	for _, batch := range p.pool.ownBatches {
		if batch.isOwn && len(batch.Payload) > 0 && batch.claimCount > 0 {
			r.batches.find(batch.ID.Sequence).markReachedStore(p.now)
		}
	}
	for _, entry := range delivery.Entries {
		for _, batch := range entry.Batches {
			if batch.IsOwn && len(batch.Payload) > 0 {
				r.batches.find(batch.ID.Sequence).markDelivered(p.now)
			}
		}
	}
	r.epochs.markSentThrough(p.barriers.sealedEpoch, p.now)
	for ; r.provenEpoch < p.barriers.provenEpoch; r.provenEpoch++ {
		r.epochs.find(r.provenEpoch + 1).markReachedStore(p.now)
	}
	for ; r.releasedEpoch < delivery.BarrierEpoch; r.releasedEpoch++ {
		r.epochs.find(r.releasedEpoch + 1).markDelivered(p.now)
	}
}

func (r *timelineRecorder) getTimeline(ring *timelineRing, key uint64) (timeline Timeline, isKnown bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	timeline = *ring.find(key)
	return timeline, timeline.isDelivered
}

// GetBatchTimeline describes the batch of a Ticket, if that was delivered recently.
func (l *Log) GetBatchTimeline(sequence uint64) (timeline Timeline, isKnown bool) {
	return l.timelines.getTimeline(&l.timelines.batches, sequence)
}

// GetBarrierTimeline describes an epoch from RequestBarrier, if that was delivered recently.
func (l *Log) GetBarrierTimeline(epoch uint64) (timeline Timeline, isKnown bool) {
	return l.timelines.getTimeline(&l.timelines.epochs, epoch)
}
