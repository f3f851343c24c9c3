package log

import (
	"time"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/log/logformat"
)

// The messages between a follower and its parent.
const (
	kindFollowerReport = 30
	kindParentReport   = 31
	kindSubmission     = 32
	kindOpening        = 33
	kindUpdate         = 34
)

// followerReport is a follower's heartbeat to its parent, or its query to a possible one.
type followerReport struct {
	// sentAt is on the sender's clock.
	sentAt time.Duration
	// isAttached asks for openings and updates, and its absence ends them. The remaining fields count only if it is set.
	isAttached bool
	committed  uint64
	// memberCount counts the sender and all members below it.
	memberCount uint64
	// donatedPercent is how much of their shares of the GET budget the receiver may spend.
	donatedPercent uint64
	// writeRate is the records per second that they append.
	writeRate uint64
}

// parentReport answers every followerReport. It also refers a core member that has contacted a follower to the core.
type parentReport struct {
	reportSentAt time.Duration
	committed    uint64
	state        parentState
	isInCore     bool
	view         groupView
}

// parentState orders the members that a follower could attach to.
type parentState uint64

const (
	// parentDetached has no path to a core.
	parentDetached parentState = iota
	// parentDegraded has a path on which some member is late, lags or cannot claim.
	parentDegraded
	parentHealthy
)

// groupView is what a core member tells the members below it of its group.
type groupView struct {
	// coreIDs are the members of the core that can claim.
	coreIDs []uint64
	// memberCount includes the followers.
	memberCount uint64
	// usualDelay is group.usualDelay, and probeSlowdownPercent is from Plan.ProbeSlowdown.
	usualDelay           time.Duration
	probeSlowdownPercent uint64
}

// submission asks the parent to bring batches into the log. One without batches asks for an empty entry.
type submission struct {
	batches []logformat.Batch
}

// opening says that the group races for position.
type opening struct {
	position uint64
	// cutDelay is the time until the sender next passes batches toward the racers.
	cutDelay time.Duration
}

// update holds the batches that the sender has pooled since its last one, and describes the entries that it has decided.
type update struct {
	batches       []logformat.Batch
	announcements []announcement
}

func (m followerReport) writeTo(w *codec.Writer) {
	w.WriteUint(kindFollowerReport)
	w.WriteInt(int64(m.sentAt))
	w.WriteBool(m.isAttached)
	w.WriteUint(m.committed)
	w.WriteUint(m.memberCount)
	w.WriteUint(m.donatedPercent)
	w.WriteUint(m.writeRate)
}

func (m parentReport) writeTo(w *codec.Writer) {
	w.WriteUint(kindParentReport)
	w.WriteInt(int64(m.reportSentAt))
	w.WriteUint(m.committed)
	w.WriteUint(uint64(m.state))
	w.WriteBool(m.isInCore)
	codec.WriteList(w, m.view.coreIDs, (*codec.Writer).WriteUint)
	w.WriteUint(m.view.memberCount)
	w.WriteInt(int64(m.view.usualDelay))
	w.WriteUint(m.view.probeSlowdownPercent)
}

func (m submission) writeTo(w *codec.Writer) {
	w.WriteUint(kindSubmission)
	codec.WriteList(w, m.batches, logformat.WriteBatch)
}

func (m opening) writeTo(w *codec.Writer) {
	w.WriteUint(kindOpening)
	w.WriteUint(m.position)
	w.WriteInt(int64(m.cutDelay))
}

func (m update) writeTo(w *codec.Writer) {
	w.WriteUint(kindUpdate)
	codec.WriteList(w, m.batches, logformat.WriteBatch)
	codec.WriteList(w, m.announcements, func(w *codec.Writer, a announcement) { a.writeTo(w) })
}

// readTreeMessage reads a message of one of the kinds in this file.
func readTreeMessage(r *codec.Reader, kind uint64) message {
	readDuration := func() time.Duration { return time.Duration(r.ReadInt()) }
	switch kind {
	case kindFollowerReport:
		return followerReport{readDuration(), r.ReadBool(), r.ReadUint(), r.ReadUint(), r.ReadUint(), r.ReadUint()}
	case kindParentReport:
		return parentReport{
			readDuration(), r.ReadUint(), parentState(min(r.ReadUint(), uint64(parentHealthy))), r.ReadBool(),
			groupView{codec.ReadList(r, r.ReadUint), r.ReadUint(), readDuration(), r.ReadUint()},
		}
	case kindSubmission:
		return submission{logformat.ReadBatches(r)}
	case kindOpening:
		return opening{r.ReadUint(), readDuration()}
	default:
		return update{logformat.ReadBatches(r), codec.ReadList(r, func() announcement { return readAnnouncement(r, r.ReadUint() == kindLinkedAnnouncement) })}
	}
}
