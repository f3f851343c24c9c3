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

// writerWaits has the age of each client's oldest write at one member's gate HeavyWrites, by the client's hash.
//
// A client's share is divided between its members in proportion to them. With equal parts, the calls of a closed
// loop over all members would collect at the one whose rate is slightly the lowest, and nothing would move them.
type writerWaits map[uint64]time.Duration

func measureWriterWaits(g *gate, now time.Time) writerWaits {
	waits := writerWaits{}
	g.visitWaitingCallers(func(caller Caller, arrivedAt time.Time) {
		hash := caller.Client.getHash()
		waits[hash] = max(waits[hash], now.Sub(arrivedAt))
	})
	return waits
}

// getWeight is positive.
func (w writerWaits) getWeight(client uint64) float64 { return (w[client] + baseWait).Seconds() }

func (w writerWaits) encode(clients []uint64) []byte {
	payload := codec.Writer{waitReportTag}
	codec.WriteList(&payload, clients, func(payload *codec.Writer, client uint64) {
		payload.WriteUint(client)
		payload.WriteUint(uint64(w[client].Milliseconds()))
	})
	return payload
}

func decodeWriterWaits(payload []byte) (waits writerWaits, isValid bool) {
	r := codec.NewReader(payload)
	if r.ReadUint() != waitReportTag {
		return nil, false
	}
	waits = writerWaits{}
	for range min(r.ReadCount(), maxReportedClients) {
		client := r.ReadUint()
		waits[client] = time.Duration(min(r.ReadUint(), uint64(maxHeavyWait.Milliseconds()))) * time.Millisecond
	}
	return waits, r.Finish() == nil
}
