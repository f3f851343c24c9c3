package log

import (
	"sync"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

const (
	// maxQueuedBytes bounds the committed entries that wait for the consumer.
	maxQueuedBytes = 64 << 20
	// targetDeliveryBytes is the size beyond which a delivery takes no further entry.
	targetDeliveryBytes = 1 << 20
	// targetUpcomingBytes is the size beyond which Delivery.Upcoming takes no further entry.
	targetUpcomingBytes = 6 * targetDeliveryBytes
	// entryOverheadBytes makes empty entries count toward both limits.
	entryOverheadBytes = 1 << 10
)

// deliveryQueue decouples the protocol from the consumer, so that a storage
// stall does not stop claims.
type deliveryQueue struct {
	mutex     sync.Mutex
	items     []queuedItem
	byteCount int
}

// queuedItem is an entry, or a barrier epoch that follows the entries before it.
type queuedItem struct {
	entry        *logformat.Entry
	barrierEpoch uint64
	byteCount    int
}

func (q *deliveryQueue) push(delivery Delivery) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index := range delivery.Entries {
		entry := &delivery.Entries[index]
		item := queuedItem{entry: entry, byteCount: entryOverheadBytes + logformat.EstimateEncodedBytes(entry.Batches)}
		q.items = append(q.items, item)
		q.byteCount += item.byteCount
	}
	if delivery.BarrierEpoch != 0 {
		q.items = append(q.items, queuedItem{barrierEpoch: delivery.BarrierEpoch})
	}
}

// pop merges the oldest items into one delivery, and reports whether there were any.
func (q *deliveryQueue) pop() (delivery Delivery, ok bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	byteCount, itemCount := 0, 0
	for _, item := range q.items {
		if item.entry != nil {
			if byteCount >= targetDeliveryBytes {
				break
			}
			delivery.Entries = append(delivery.Entries, *item.entry)
		}
		delivery.BarrierEpoch = max(delivery.BarrierEpoch, item.barrierEpoch)
		byteCount += item.byteCount
		itemCount++
	}
	clear(q.items[:itemCount])
	q.items = q.items[itemCount:]
	q.byteCount -= byteCount
	for index, upcomingBytes := 0, 0; index < len(q.items) && upcomingBytes < targetUpcomingBytes; index++ {
		if item := q.items[index]; item.entry != nil {
			delivery.Upcoming, upcomingBytes = append(delivery.Upcoming, *item.entry), upcomingBytes+item.byteCount
		}
	}
	return delivery, itemCount > 0
}

func (q *deliveryQueue) isFull(bufferBytes int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.byteCount >= maxQueuedBytes || bufferBytes > 0 && q.byteCount >= bufferBytes
}
