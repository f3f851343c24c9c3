package state

import (
	"fmt"
	"time"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// clockRecordVersion starts the records under prefixClock, prefixResponseAges and prefixCheckpointAges.
const clockRecordVersion = 1

// The age clock loses one commit latency for each tick, so ticks are as rare as the history's marks allow.
const (
	minTickInterval = 500 * time.Millisecond
	maxTickInterval = 5 * time.Second
)

// AgeClock measures the age of history, stored responses and checkpoints, without any date.
//
// Each tick adds monotonic time that its proposer measured after it had applied the previous tick. So between
// the commits of two ticks, Millis advances by no more than real time. An age starts at the first tick in
// or after the entry that creates its subject, and is therefore a lower bound.
type AgeClock struct {
	// TickPosition is that of the last tick, or 0.
	TickPosition uint64
	Millis       int64
}

// clockState is what apply knows of time from FeatureAgeClock on. It is zero until isStarted is set.
type clockState struct {
	isStarted bool
	age       AgeClock
	date      logDate
	evidence  dateEvidence
	// disputePosition, unless 0, is that of the last change of credentials whose two dates are not settled.
	disputePosition uint64
}

func (s *snapshot) hasAgeClock() bool { return s.clock.isStarted }

// AcceptsClockReadings reports whether every member can decode a command with a ClockReading.
func (m *Machine) AcceptsClockReadings() bool {
	return m.committed.Load().rules.usesAgeClock
}

// AgeClock returns the age clock as of the last applied entry.
func (m *Machine) AgeClock() AgeClock { return m.committed.Load().clock.age }

// GetTickInterval returns the time after a tick from which commands should carry the next.
func (m *Machine) GetTickInterval() time.Duration {
	return min(max(m.committed.Load().settings.HistoryRetention/markCount, minTickInterval), maxTickInterval)
}

// startAgeClock precedes the first entry at FeatureAgeClock, in a raised cluster as in a new one.
// Earlier ages came from dates, so everything starts at age 0.
func (a *applier) startAgeClock() error {
	a.clock = clockState{isStarted: true, date: logDate{millis: a.getDate(), position: a.position}}
	if a.auth.HasDisputedDates() {
		a.clock.disputePosition = a.position
	}
	a.provisionalPosition, a.dateReturn = 0, dateReturn{}
	a.batch.DeleteMetadata([]byte{prefixDateReturn})
	for index := range a.marks {
		a.marks[index].time, a.markedHistoryBytes = 0, a.marks[index].totalHistoryBytes
	}
	a.writeHashedRecord([]byte{prefixMarks}, a.encodeMarks)
	return a.startResponseAges()
}

// applyClockReading precedes the command that carries reading, so that a tick frees the space that the command needs.
func (a *applier) applyClockReading(reading *command.ClockReading) error {
	if reading == nil || !a.hasAgeClock() {
		return nil
	}
	a.clock.evidence.observeReading(reading)
	a.settleCredentialDates(reading)
	age := &a.clock.age
	if !reading.IsTick || reading.Position < age.TickPosition || age.TickPosition == a.position {
		return nil
	}
	// The first tick's proposer may have started to measure before anything that has age 0 existed.
	if age.TickPosition != 0 {
		age.Millis += reading.ElapsedMillis
	}
	age.TickPosition = a.position
	a.responseAges.dropOldCohorts(age.Millis)
	a.releaseEvictedResponses()
	return a.removeExpiredData()
}

// finishClockEntry runs at the end of each entry from FeatureAgeClock on.
func (a *applier) finishClockEntry() {
	c := &a.clock
	if c.evidence.finishEntry(c.date.millis, a.hasCommand); a.hasCommand {
		a.origins.observeBounds(c.evidence.bounds)
	}
	hasTick := c.age.TickPosition == a.position
	if hasTick {
		a.responseAges.closeCohort(c.age.Millis)
		if a.markRecentHistory() {
			a.markedHistoryBytes = a.batch.Stats().TotalHistoryBytes
		}
		a.writeHashedRecord([]byte{prefixMarks}, a.encodeMarks)
	}
	if hasTick || a.responseAges.isDirty {
		a.responseAges.isDirty = false
		a.writeHashedRecord([]byte{prefixResponseAges}, a.responseAges.encode)
	}
	if hasTick || a.hasCatalogChange {
		a.startCheckpointAges()
	}
	a.updateHash(int64(c.age.TickPosition), c.age.Millis, c.date.millis, c.evidence.bounds.Earliest, c.evidence.bounds.Latest)
}

func (c *clockState) listFields() ([3]*uint64, [7]*int64) {
	e := &c.evidence
	return [...]*uint64{&c.age.TickPosition, &c.date.position, &c.disputePosition},
		[...]*int64{&c.age.Millis, &c.date.millis, &c.date.lagStart, &e.storeDate, &e.hostLeadMillis, &e.bounds.Earliest, &e.bounds.Latest}
}

func (c *clockState) encode(w *codec.Writer) {
	w.WriteUint(clockRecordVersion)
	positions, times := c.listFields()
	for _, field := range positions {
		w.WriteUint(*field)
	}
	for _, field := range times {
		w.WriteInt(*field)
	}
}

func (c *clockState) decode(r *codec.Reader) {
	readClockRecordVersion(r)
	c.isStarted = true
	positions, times := c.listFields()
	for _, field := range positions {
		*field = r.ReadUint()
	}
	for _, field := range times {
		*field = r.ReadInt()
	}
}

func readClockRecordVersion(r *codec.Reader) {
	if version := r.ReadUint(); version != clockRecordVersion {
		r.Fail(fmt.Errorf("%w: clock record version %d", mvcc.ErrUnknownFormat, version))
	}
}
