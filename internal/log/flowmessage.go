package log

import (
	"time"

	"github.com/nilvane/tailrace/internal/base/codec"
)

// The messages of flow control.
const (
	kindLinkMark            = 40
	kindMarkAcknowledgement = 41
	kindQueueReport         = 42
	// Release 0.4 ignores kindBacklogReport too.
	kindBacklogReport = 43
)

// linkMark follows bulk data on its connection. sentAt is on the sender's clock.
type linkMark struct {
	sentAt time.Duration
	// isPing means that it travels with the control messages instead.
	isPing bool
}

// markAcknowledgement answers a linkMark.
type markAcknowledgement linkMark

// queueReport holds the queue delays that the sender measures. None is sent while all are negligible.
type queueReport struct {
	// linkDelay is that of the sender's link to the receiver.
	linkDelay time.Duration
	// memberDelay is shared by most links of a sender in the core. To a follower, it is the delay of the path above the sender.
	memberDelay time.Duration
	// treeDelay is shared by most links to the sender's followers.
	treeDelay time.Duration
}

// backlogReport precedes a queueReport whose delays matter, and holds their backlog delays. Without one, all of a queue delay counts.
type backlogReport queueReport

func (m queueReport) getMaxDelay() time.Duration { return max(m.linkDelay, m.memberDelay, m.treeDelay) }

func (m linkMark) writeTo(w *codec.Writer) {
	w.WriteUint(kindLinkMark)
	w.WriteInt(int64(m.sentAt))
	w.WriteBool(m.isPing)
}

func (m markAcknowledgement) writeTo(w *codec.Writer) {
	w.WriteUint(kindMarkAcknowledgement)
	w.WriteInt(int64(m.sentAt))
	w.WriteBool(m.isPing)
}

func (m queueReport) writeTo(w *codec.Writer) { m.writeWithKind(w, kindQueueReport) }

func (m backlogReport) writeTo(w *codec.Writer) { queueReport(m).writeWithKind(w, kindBacklogReport) }

func (m queueReport) writeWithKind(w *codec.Writer, kind uint64) {
	w.WriteUint(kind)
	w.WriteInt(int64(m.linkDelay))
	w.WriteInt(int64(m.memberDelay))
	w.WriteInt(int64(m.treeDelay))
}

// readFlowMessage reads a message of one of the kinds in this file.
func readFlowMessage(r *codec.Reader, kind uint64) message {
	readDelay := func() time.Duration { return min(max(time.Duration(r.ReadInt()), 0), RetryPeriod) }
	switch kind {
	case kindLinkMark:
		return linkMark{time.Duration(r.ReadInt()), r.ReadBool()}
	case kindMarkAcknowledgement:
		return markAcknowledgement{time.Duration(r.ReadInt()), r.ReadBool()}
	case kindBacklogReport:
		return backlogReport{readDelay(), readDelay(), readDelay()}
	default:
		return queueReport{readDelay(), readDelay(), readDelay()}
	}
}
