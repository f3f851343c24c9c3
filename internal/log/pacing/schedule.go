package pacing

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A schedule starts at startEntryCount entries with records within busyWindow. At
	// a lower rate few claims collide, and its empty entries would be most of the cost.
	// It ends busyPeriod after the last window with keepEntryCount, since each change costs latency.
	startEntryCount = 16
	keepEntryCount  = 4
	busyWindow      = time.Second
	busyPeriod      = 3 * time.Second
	// With more than maxGroupCount groups, a round is too long for a group that lost its class to regain it
	// in time. The schedule is then suspended for crowdedPeriod, because open races are faster.
	maxGroupCount = 16
	crowdedPeriod = time.Minute
	// writerTimeout is how long a group keeps its class without records.
	writerTimeout = 5 * time.Second
	// A group loses its class after timeoutRoundCount slow PUTs, or at least
	// minGroupTimeout, and as many rounds without an entry.
	minGroupTimeout   = 400 * time.Millisecond
	timeoutRoundCount = 4
	marginLifetime    = time.Second
	// maxDebtRoundCount bounds how many overdue positions a group opens at once.
	maxDebtRoundCount = 2
	// lagSmoothing is the inverse weight of one sample in the lag.
	lagSmoothing = 8
	// phaseSmoothing is the inverse share of a difference in lag that one foreign entry corrects. The long
	// round of many groups thus corrects more, but at most 1/minRoundSmoothing. Two groups would oscillate at that.
	phaseSmoothing, minRoundSmoothing = 32, 8
	// maxCorrectionDivisor keeps corrections from changing the rate by more than an eighth.
	maxCorrectionDivisor = 8
)

// ScheduleHint is what a group that has seen foreign claimants says in each of its entries.
type ScheduleHint struct {
	// GroupID is the lowest member ID in the group.
	GroupID uint64
	// Interval is the shortest time between positions that the group accepts, or 0 if it follows no schedule.
	Interval time.Duration
	// Lag is the mean time from a foreign position's due time until the group knows its entry.
	Lag time.Duration
	// UploadMargin is how much longer than usual the group's claims may take, because its links are congested.
	UploadMargin time.Duration
}

type groupState struct {
	ScheduleHint
	seenAt, wroteAt time.Duration
	// uploadMargin is the highest recent UploadMargin, of marginAt. Small claims overtake the large ones that need it.
	uploadMargin, marginAt time.Duration
}

// Schedule divides the log among groups that see each other only through the store.
//
// With n groups, the one with the i-th lowest ID opens the positions equal to i
// modulo n, its class, even if it has nothing to write. Positions are due one
// interval apart. The groups share no clock. One that runs early waits longer
// for foreign entries than the others wait for its own, so each group publishes
// that lag, and shifts its due times until the lags are equal.
//
// Views of the schedule may disagree, which costs only lost races and holes.
type Schedule struct {
	// groups have written a hint recently, and are sorted by ID.
	groups []groupState
	// blockedUntil follows the entry of a foreign claimant that writes no hints, or too many groups.
	blockedUntil, busyUntil time.Duration
	// writeCount entries with records have been seen since countedSince.
	writeCount   int
	countedSince time.Duration

	// The remaining fields are valid while classCount is not 0.
	class, classCount uint64
	interval, lag     time.Duration
	// anchorPosition is due at anchorAt.
	anchorPosition uint64
	anchorAt       time.Duration
}

// IsActive reports whether this member follows the schedule.
func (s *Schedule) IsActive() bool { return s.classCount > 0 }

// IsBusy reports whether the groups write often enough for a schedule.
func (s *Schedule) IsBusy(now time.Duration) bool { return now < s.busyUntil }

// HasFollowers reports whether any group says that it follows the schedule.
func (s *Schedule) HasFollowers() bool {
	return slices.ContainsFunc(s.groups, func(g groupState) bool { return g.Interval > 0 })
}

// CountGroups returns the number of classes, or 0 unless the schedule is active.
func (s *Schedule) CountGroups() int { return int(s.classCount) }

// GetLag returns the value for ScheduleHint.Lag.
func (s *Schedule) GetLag() time.Duration { return max(s.lag, 0) }

// ObserveScheduleHint records an entry of this member's group or of a foreign one.
func (s *Schedule) ObserveScheduleHint(hint ScheduleHint, hasRecords bool, now time.Duration) {
	index, isKnown := slices.BinarySearchFunc(s.groups, hint.GroupID, func(g groupState, id uint64) int { return cmp.Compare(g.GroupID, id) })
	if !isKnown {
		if !hasRecords {
			return
		}
		s.groups = slices.Insert(s.groups, index, groupState{})
	}
	group := &s.groups[index]
	group.ScheduleHint, group.seenAt = hint, now
	if hint.UploadMargin >= group.uploadMargin || now-group.marginAt > marginLifetime {
		group.uploadMargin, group.marginAt = hint.UploadMargin, now
	}
	if !hasRecords {
		return
	}
	group.wroteAt = now
	if now-s.countedSince > busyWindow {
		s.writeCount, s.countedSince = 0, now
	}
	// Congested groups write few entries, and lose most from a collision.
	if s.writeCount++; s.writeCount >= startEntryCount || hint.UploadMargin > 0 || s.writeCount >= keepEntryCount && hint.Interval > 0 {
		s.busyUntil = now + busyPeriod
	}
}

// ObserveEntryWithoutHint suspends the schedule, because that entry's foreign claimant does not follow it.
func (s *Schedule) ObserveEntryWithoutHint(now time.Duration) {
	s.blockedUntil = max(s.blockedUntil, now+minGroupTimeout)
}

// Synchronize corrects the due times by a foreign entry that has just become known. minLatency is that of a fast PUT.
func (s *Schedule) Synchronize(position uint64, hint ScheduleHint, minLatency, now time.Duration) {
	if !s.IsActive() || hint.Interval == 0 || s.groups[position%s.classCount].GroupID != hint.GroupID {
		return
	}
	if s.ComputeDueTime(position) > now {
		// The entry exists before it is due, so this group is too far behind for small corrections.
		s.anchorPosition, s.anchorAt = position, now-minLatency
	}
	foreignCount := time.Duration(s.classCount - 1)
	s.lag += (min(now-s.ComputeDueTime(position), minGroupTimeout) - s.lag) / (lagSmoothing * foreignCount)
	if hint.Lag > 0 {
		limit := s.interval / maxCorrectionDivisor
		s.anchorAt += min(max((s.lag-hint.Lag)/max(phaseSmoothing, minRoundSmoothing*foreignCount), -limit), limit)
	}
}

// View is what Update needs to know of this member.
type View struct {
	GroupID uint64
	// CanFollow means that the group writes hints, and that this member is at the tail.
	CanFollow bool
	// Interval is that of Plan.ScheduleInterval.
	Interval time.Duration
	// NextPosition is the lowest position that may be vacant.
	NextPosition uint64
	// ResolveDelay is the latency of a slow PUT.
	ResolveDelay time.Duration
	// Margin is how long this member's congested links may delay an entry.
	Margin time.Duration
	// IsForeign reports whether a member is outside the group.
	IsForeign func(memberID uint64) bool
}

// Update drops the groups that have died, stopped writing or joined this one, and assigns the classes.
func (s *Schedule) Update(view View, now time.Duration) {
	timeout := max(minGroupTimeout, timeoutRoundCount*view.ResolveDelay) + timeoutRoundCount*time.Duration(len(s.groups))*max(s.interval, view.Interval)
	// While the log waits for one group's upload, none writes an entry.
	margin := view.Margin
	for _, group := range s.groups {
		margin = max(margin, group.uploadMargin)
	}
	s.groups = slices.DeleteFunc(s.groups, func(g groupState) bool {
		return now-g.seenAt > timeout+margin || now-g.wroteAt > writerTimeout || g.GroupID != view.GroupID && !view.IsForeign(g.GroupID)
	})
	if len(s.groups) > maxGroupCount {
		s.blockedUntil = now + crowdedPeriod
	}
	class := slices.IndexFunc(s.groups, func(g groupState) bool { return g.GroupID == view.GroupID })
	if !view.CanFollow || class < 0 || len(s.groups) < 2 || now < s.blockedUntil || !s.IsBusy(now) {
		s.classCount, s.interval, s.lag = 0, 0, 0
		return
	}
	if !s.IsActive() {
		s.anchorPosition, s.anchorAt = view.NextPosition, now
	}
	s.class, s.classCount, s.interval = uint64(class), uint64(len(s.groups)), view.Interval
	for _, group := range s.groups {
		s.interval = max(s.interval, group.Interval)
	}
}

// ComputeDueTime returns when position should open.
func (s *Schedule) ComputeDueTime(position uint64) time.Duration {
	return s.anchorAt + time.Duration(position-s.anchorPosition)*s.interval
}

// GetUploadMargin returns the UploadMargin of the foreign group whose class holds position. To fill it earlier would make that group upload its batches again.
func (s *Schedule) GetUploadMargin(position uint64) time.Duration {
	if class := position % s.classCount; class != s.class && class < uint64(len(s.groups)) {
		return s.groups[class].uploadMargin
	}
	return 0
}

// FindNextPosition returns the first position of this group's class above
// position. It skips those that are long overdue, which any group fills as holes.
func (s *Schedule) FindNextPosition(position uint64, now time.Duration) uint64 {
	position++
	if excess := now - s.ComputeDueTime(position) - maxDebtRoundCount*time.Duration(s.classCount)*s.interval; excess > 0 {
		position += uint64(excess / s.interval)
	}
	return position + (s.class+s.classCount-position%s.classCount)%s.classCount
}

// ObserveOpening keeps the members of a group on the due times of the earliest one.
func (s *Schedule) ObserveOpening(position uint64, now time.Duration) {
	if s.IsActive() && position%s.classCount == s.class {
		s.anchorPosition, s.anchorAt = position, min(s.ComputeDueTime(position), now)
	}
}

// Postpone makes position due no earlier than now, while the log cannot advance.
func (s *Schedule) Postpone(position uint64, now time.Duration) {
	s.anchorPosition, s.anchorAt = position, max(s.ComputeDueTime(position), now)
}

// ComputePollScore orders the positions that wait for a poll, lowest first. It
// spreads the polls over them, with more for those that have been due for longer.
func ComputePollScore(pollCount int, age time.Duration) float64 {
	return (float64(pollCount) + 0.5) / float64(age+time.Millisecond)
}
