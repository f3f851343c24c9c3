package log

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

func TestUpcomingEntriesAreBoundedAndDeliveredLater(t *testing.T) {
	const entryCount, payloadBytes = 100, targetDeliveryBytes / 4
	var queue deliveryQueue
	for position := range uint64(entryCount) {
		queue.push(Delivery{Entries: []logformat.Entry{{Position: position, Batches: []logformat.Batch{{Payload: make([]byte, payloadBytes)}}}}, BarrierEpoch: position})
	}
	for next := uint64(0); next < entryCount; {
		delivery, _ := queue.pop()
		for index, entry := range append(delivery.Entries, delivery.Upcoming...) {
			require.Equal(t, next+uint64(index), entry.Position)
		}
		next += uint64(len(delivery.Entries))
		require.Len(t, delivery.Upcoming, min(targetUpcomingBytes/payloadBytes, entryCount-int(next)))
	}
}
