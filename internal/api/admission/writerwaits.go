package admission

import (
	"time"

	"github.com/nilvane/tailrace/internal/base/codec"
)

const (
	// waitReportTag is the first byte of encoded writerWaits. It is invalid in a writerReport, so release 0.4 ignores the payload.
	waitReportTag = 2
	// baseWait is added to each wait, so that short ones, which differ by chance, barely change a share.
	baseWait = 500 * time.Millisecond
)

// writerWaits describes where the heavy writes of one member wait.
type writerWaits struct {
	// clients has the age of each client's oldest write at the gate HeavyWrites, by the client's hash.
	//
	// A client's share is divided between its members in proportion to them. With equal parts, the calls of a closed
	// loop over all members would collect at the one whose rate is slightly the lowest, and nothing would move them.
	clients map[uint64]time.Duration
	// applyDelay is the standing queue of apply, and applyWait the age of the oldest write at the gate Apply.
	applyDelay, applyWait time.Duration
}

func measureWriterWaits(gates *[resourceCount]gate, now time.Time, applyDelay time.Duration) *writerWaits {
	waits := &writerWaits{clients: map[uint64]time.Duration{}, applyDelay: applyDelay}
	gates[HeavyWrites].visitWaitingCallers(func(caller Caller, arrivedAt time.Time) {
		hash := caller.Client.getHash()
		waits.clients[hash] = max(waits.clients[hash], now.Sub(arrivedAt))
	})
	gates[Apply].visitWaitingCallers(func(_ Caller, arrivedAt time.Time) { waits.applyWait = max(waits.applyWait, now.Sub(arrivedAt)) })
	return waits
}

// getWeight is positive.
func (w *writerWaits) getWeight(client uint64) float64 {
	return (w.clients[client] + baseWait).Seconds()
}

func (w *writerWaits) encode(clients []uint64) []byte {
	payload := codec.Writer{waitReportTag}
	writeWait := func(wait time.Duration) { payload.WriteUint(uint64(max(wait.Milliseconds(), 0))) }
	writeWait(w.applyDelay)
	writeWait(w.applyWait)
	payload.WriteCount(len(clients))
	for _, client := range clients {
		payload.WriteUint(client)
		writeWait(w.clients[client])
	}
	return payload
}

// decodeWriterWaits returns nil for an invalid payload.
func decodeWriterWaits(payload []byte) *writerWaits {
	r := codec.NewReader(payload)
	if r.ReadUint() != waitReportTag {
		return nil
	}
	readWait := func() time.Duration {
		return time.Duration(min(r.ReadUint(), uint64(maxHeavyWait.Milliseconds()))) * time.Millisecond
	}
	waits := &writerWaits{map[uint64]time.Duration{}, readWait(), readWait()}
	for range min(r.ReadCount(), maxReportedClients) {
		client := r.ReadUint()
		waits.clients[client] = readWait()
	}
	if r.Finish() != nil {
		return nil
	}
	return waits
}
