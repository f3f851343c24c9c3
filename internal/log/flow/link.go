// Package flow measures the queues on a member's links, and sizes the window of bytes that it may have in flight.
//
// It measures the queue delay: how much longer bulk data takes than it would on an idle link. Timeouts allow for all of it.
// Windows follow only the backlog delay, which is the part that smaller windows would remove.
// The types take times and byte counts and do no I/O, so a mistake here costs latency or throughput,
// never agreement. journal/flow-control.md has the alternatives and the measurements.
package flow

import (
	"cmp"
	"slices"
	"time"
)

const (
	// SampleInterval separates the marks on a link, and the adjustments of a Window.
	SampleInterval = 50 * time.Millisecond
	// TargetDelay is the backlog delay at which windows stop growing.
	TargetDelay = 80 * time.Millisecond
	// MaxDelay is the queue delay from which a link takes no further bulk data.
	MaxDelay = time.Second
	// MaxExternalDelay is the most of a queue delay that is attributed to other traffic or to busy processors.
	// Beyond it the windows shed writes, so that overloaded processors still renew leases in time.
	MaxExternalDelay = TargetDelay * 3 / 2

	// After a queue delay of pairingDelay, a ping accompanies each mark for MemoryPeriod.
	pairingDelay = CongestionDelay / 2
	// markBytes are sent between two marks at least, so that a link with little traffic carries none.
	markBytes       = 8 << 10
	minCountedBytes = 512
	// baseLifetime is how long the shortest round trip counts, in case the route changes.
	baseLifetime = 30 * time.Second
	// sampleLifetime is how long a short delay counts without a newer one.
	sampleLifetime = 6 * SampleInterval
	// initialRepairBytes is the size of the first of a series of repairs.
	initialRepairBytes = 32 << 10
	// maxPingGap is the longest time between two pings over a working link.
	maxPingGap = 7 * SampleInterval
	// maxMarkCount bounds the memory for a peer that does not answer.
	maxMarkCount = 64
)

type mark struct {
	sentAt time.Duration
	// offset is Link.sentBytes at sentAt.
	offset int64
	// hasPing means that a ping was sent at the same time. pingAnsweredAt is 0 before its answer.
	hasPing        bool
	pingAnsweredAt time.Duration
}

// Link measures the queue toward one peer. The sender puts marks behind its bulk data, and the peer
// acknowledges them, so the measurement includes the buffers of both kernels and of the network.
//
// Invariant: deliveredBytes <= markedBytes <= sentBytes, and marks are in the order of sending.
type Link struct {
	sentBytes, markedBytes, deliveredBytes int64
	// The last repair had repairBytes, and ended at repairOffset.
	repairBytes  int
	repairOffset int64
	repairedAt   time.Duration
	// marks are unacknowledged.
	marks []mark
	// The peer has answered the ping of pingedAt, at pingAnsweredAt.
	pingedAt, pingAnsweredAt time.Duration
	// heardAt is when any message of the peer last arrived.
	heardAt time.Duration
	// roundTrip was measured at acknowledgedAt, if hasAnswered.
	hasAnswered               bool
	roundTrip, acknowledgedAt time.Duration
	// pingDelay is the part of roundTrip by which the mark's ping was late too.
	pingDelay, pairedUntil time.Duration
	// base is the shortest round trip since the period before basePeriodAt, and nextBase since basePeriodAt.
	base, nextBase, basePeriodAt time.Duration
}

// ObserveSend counts a message, unless it is too small to cause a queue.
func (l *Link) ObserveSend(byteCount int) {
	if byteCount >= minCountedBytes {
		l.sentBytes += int64(byteCount)
	}
}

// GetRepairBytes returns how much data may be sent that the peer has missed, and that no Window covers. Such data
// uses only a link without a queue. Its size doubles each time that the last repair has been delivered.
func (l *Link) GetRepairBytes(now time.Duration) int {
	switch {
	case l.GetQueueDelay(now) >= CongestionDelay:
		return 0
	case now-l.repairedAt > MaxDelay:
		return initialRepairBytes
	case l.hasAnswered && l.repairBytes >= BulkBytes && l.deliveredBytes+markBytes < l.repairOffset:
		return 0
	}
	return max(2*l.repairBytes, initialRepairBytes)
}

// ObserveRepair precedes the ObserveSend of such data.
func (l *Link) ObserveRepair(byteCount int, now time.Duration) {
	if byteCount > 0 {
		l.repairBytes, l.repairOffset, l.repairedAt = byteCount, l.sentBytes+int64(byteCount), now
	}
}

// AddMark reports whether a mark must be sent now, and records it if so. Marks are repeated
// until all marked bytes are acknowledged, because a failed connection loses them.
func (l *Link) AddMark(now time.Duration) bool {
	if l.sentBytes-l.markedBytes < markBytes && len(l.marks) == 0 {
		return false
	}
	if l.markedBytes = l.sentBytes; len(l.marks) < maxMarkCount {
		l.marks = append(l.marks, mark{sentAt: now, offset: l.sentBytes})
	}
	return true
}

// ObserveAcknowledgement takes the answer to the mark of sentAt. All earlier data has arrived or is lost.
func (l *Link) ObserveAcknowledgement(sentAt, now time.Duration) {
	if len(l.marks) == 0 || sentAt < l.marks[0].sentAt || sentAt > now {
		return // A duplicate, or the answer to another process.
	}
	var acknowledged mark
	for len(l.marks) > 0 && l.marks[0].sentAt <= sentAt {
		acknowledged, l.marks = l.marks[0], l.marks[1:]
	}
	l.deliveredBytes = acknowledged.offset
	l.roundTrip, l.acknowledgedAt = now-sentAt, now
	if !l.hasAnswered {
		l.hasAnswered, l.base, l.nextBase, l.basePeriodAt = true, l.roundTrip, l.roundTrip, now
	} else if now-l.basePeriodAt > baseLifetime {
		l.base, l.nextBase, l.basePeriodAt = l.nextBase, l.roundTrip, now
	}
	l.base, l.nextBase = min(l.base, l.roundTrip), min(l.nextBase, l.roundTrip)
	if l.pingDelay = 0; acknowledged.hasPing {
		l.pingDelay = max(cmp.Or(acknowledged.pingAnsweredAt, now)-acknowledged.sentAt-l.base, 0)
	}
	if l.roundTrip-l.base >= pairingDelay {
		l.pairedUntil = now + MemoryPeriod
	}
}

// NeedsPing reports whether a mark is overdue, or one has recently been late. A ping overtakes the bulk data,
// so its answer tells a backlog from a failed link or peer, and from a delay that all messages have.
func (l *Link) NeedsPing(now time.Duration) bool {
	return len(l.marks) > 0 && (now-l.marks[0].sentAt > l.base || now < l.pairedUntil)
}

// ObservePing takes the ping that accompanies the mark of now.
func (l *Link) ObservePing(now time.Duration) {
	if m := l.findMark(now); m != nil {
		m.hasPing = true
	}
}

func (l *Link) findMark(sentAt time.Duration) *mark {
	if index := slices.IndexFunc(l.marks, func(m mark) bool { return m.sentAt == sentAt }); index >= 0 {
		return &l.marks[index]
	}
	return nil
}

// ObservePingAnswer takes the answer to the ping of sentAt.
func (l *Link) ObservePingAnswer(sentAt, now time.Duration) {
	if sentAt > now || sentAt < l.pingedAt {
		return
	}
	if len(l.marks) > 0 && sentAt-max(l.pingedAt, l.marks[0].sentAt+l.base) > maxPingGap {
		l.DiscardMarks() // Pings were lost, and so were the marks.
	}
	l.pingedAt, l.pingAnsweredAt = sentAt, now
	if m := l.findMark(sentAt); m != nil {
		m.pingAnsweredAt = now
	}
}

// ObserveMessage takes any message from the peer.
func (l *Link) ObserveMessage(now time.Duration) { l.heardAt = now }

// DiscardMarks follows an interruption, whose duration is no queue delay.
func (l *Link) DiscardMarks() { l.marks, l.deliveredBytes = nil, l.markedBytes }

// getOverdueTime returns by how long a ping has overtaken the oldest mark.
func (l *Link) getOverdueTime() time.Duration {
	if len(l.marks) == 0 {
		return 0
	}
	return max(l.pingedAt-l.marks[0].sentAt, 0)
}

// GetQueueDelay returns how long bulk data waits. It is 0 for a peer that does not answer.
func (l *Link) GetQueueDelay(now time.Duration) time.Duration {
	delay := l.measureDelay(0, now)
	// A queue in the network delays the pings too. For up to MaxDelay, a peer that is heard but does not answer shows one.
	if l.hasAnswered && len(l.marks) > 0 && now-l.marks[0].sentAt < MaxDelay {
		delay = max(delay, l.heardAt-l.marks[0].sentAt-l.base)
	}
	return delay
}

// GetBacklogDelay returns how much longer bulk data waits than a ping. Other traffic and busy processors delay both alike,
// whereas bulk data that exceeds the link's rate also waits in its own connection.
func (l *Link) GetBacklogDelay(now time.Duration) time.Duration {
	return max(l.measureDelay(l.pingDelay, now), l.GetQueueDelay(now)-MaxExternalDelay)
}

// measureDelay returns the delay of the last acknowledged mark less discount, or the longer time by which a ping has overtaken a later mark.
func (l *Link) measureDelay(discount, now time.Duration) (delay time.Duration) {
	if measured := l.roundTrip - l.base; IsCurrent(measured, now-l.acknowledgedAt) {
		delay = max(measured-discount, 0)
	}
	if overdue := l.getOverdueTime(); IsCurrent(overdue, now-max(l.acknowledgedAt, l.pingAnsweredAt)) {
		delay = max(delay, overdue)
	}
	return delay
}

// IsCurrent reports whether a delay that was measured age ago still counts. The longer the queue, the rarer are its measurements.
func IsCurrent(delay, age time.Duration) bool {
	return age <= min(max(delay, sampleLifetime), MaxDelay)
}

// IsFull reports whether the link holds more than it delivers within MaxDelay. It allows for sharedDelay,
// the queue delay of all links, which the windows remove without a loss.
func (l *Link) IsFull(sharedDelay time.Duration) bool {
	return l.getOverdueTime() > MaxDelay+2*sharedDelay
}
