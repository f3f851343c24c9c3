package lease

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	// ageAnswerTimeout covers a query and its answer between members without a peer link.
	ageAnswerTimeout = 3 * time.Second
	// An answer has at most maxAnswerAges ages, each rounded up to ageResolution.
	maxAnswerAges = 1024
	ageResolution = 250 * time.Millisecond
)

// ageQuery gets upper bounds on the ages of the renewals that this member missed in an absence. It logs a query,
// and every serving member logs an answer. The LogTime of an answer is the position that its proposer had
// applied, and its IDs are pairs of a position and the greatest age, in milliseconds, of a renewal from that position on.
type ageQuery struct {
	// isDue and isAnswerDue are set while this member has to log a query or an answer.
	isDue, isAnswerDue bool
	// vacancy precedes this member's last query, and so each answer whose proposer had applied its Position.
	vacancy Vacancy
	// answeredBy is the scheduler time by which the answers have usually arrived.
	answeredBy time.Duration
	// answers holds those that the timers have yet to adopt, each in order of position.
	answers [][]Vacancy
}

func (q *ageQuery) observeAnswer(answer *command.LeaseExpire) {
	if q.vacancy.Position == 0 || uint64(answer.LogTime) < q.vacancy.Position {
		return
	}
	var bounds []Vacancy
	for pairs := answer.IDs; len(pairs) >= 2; pairs = pairs[2:] {
		bounds = append(bounds, Vacancy{Position: uint64(pairs[0]), At: q.vacancy.At - time.Duration(pairs[1])*time.Millisecond})
	}
	q.answers = append(q.answers, bounds)
}

// exchangeAges logs a query or an answer if one is due, and adopts the answers of others.
func (e *Expirer) exchangeAges(ctx context.Context) {
	e.mutex.Lock()
	q, isServing := e.query, e.timers.serving.isServing
	e.query.answers = nil
	for _, bounds := range q.answers {
		e.visitTimers(func(t *timer) {
			if count := sort.Search(len(bounds), func(index int) bool { return bounds[index].Position > t.RenewedPosition }); count > 0 {
				t.committedAfter = max(t.committedAfter, bounds[count-1].At)
			}
		})
	}
	e.mutex.Unlock()
	if isServing && q.isAnswerDue {
		e.proposeAgeAnswer(ctx)
	}
	if isServing && q.isDue && e.callStore(ctx, e.config.Barrier) {
		e.proposeAgeQuery(ctx)
	}
}

func (e *Expirer) proposeAgeQuery(ctx context.Context) {
	e.mutex.Lock()
	e.query.vacancy = e.bounds.reached
	hasNoLease := len(e.timers.timers) == 0
	e.mutex.Unlock()
	if hasNoLease || e.propose(ctx, command.Command{LeaseExpire: &command.LeaseExpire{Position: ageQueryPosition}}) {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.query.isDue, e.query.answeredBy = false, e.config.Scheduler.Now()+ageAnswerTimeout
	}
}

func (e *Expirer) proposeAgeAnswer(ctx context.Context) {
	e.mutex.Lock()
	now, answer := e.config.Scheduler.Now(), &command.LeaseExpire{Position: ageAnswerPosition, LogTime: int64(e.timers.position)}
	e.query.isAnswerDue = false
	firstPositions := map[time.Duration]uint64{}
	e.visitTimers(func(t *timer) {
		if startedAfter := max(t.committedAfter, e.timers.activatedAfter); startedAfter != unknownTime {
			age := max(now-startedAfter, 0).Truncate(ageResolution) + ageResolution
			firstPositions[age] = min(cmp.Or(firstPositions[age], t.RenewedPosition), t.RenewedPosition)
		}
	})
	e.mutex.Unlock()
	ages := slices.Sorted(maps.Keys(firstPositions))
	// A bound holds for all later positions too, so a greater age is of use only for a lower position.
	lowestPosition := ^uint64(0)
	for chunk := range slices.Chunk(ages, len(ages)/maxAnswerAges+1) {
		if age := chunk[len(chunk)-1]; firstPositions[age] < lowestPosition {
			lowestPosition = firstPositions[age]
			answer.IDs = slices.Insert(answer.IDs, 0, int64(lowestPosition), age.Milliseconds())
		}
	}
	// The new member would otherwise log the next tick, without the time before its start.
	e.proposeEarlyTick(ctx)
	if len(answer.IDs) > 0 {
		e.propose(ctx, command.Command{LeaseExpire: answer})
	}
}

// WaitForAge returns once this member knows the age of a lease, or no longer expects to learn it. It waits at most ageAnswerTimeout.
func (e *Expirer) WaitForAge(ctx context.Context, id int64) {
	isExpected := func() bool {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		t := e.timers.timers[id]
		isUnknown := t != nil && max(t.committedAfter, e.timers.activatedAfter) == unknownTime
		return isUnknown && (e.query.isDue || e.config.Scheduler.Now() < e.query.answeredBy)
	}
	if !isExpected() {
		return
	}
	ctx, cancel := e.config.Scheduler.WithTimeout(ctx, ageAnswerTimeout)
	defer cancel()
	// A member that started together with this one may know the age, and be missing from the last listing.
	if e.config.CountLiveMembers() <= 1 && e.config.RefreshMembers(ctx) != nil {
		return
	}
	for isExpected() && e.config.CountLiveMembers() > 1 {
		if e.config.Scheduler.Sleep(ctx, pollInterval) != nil {
			return
		}
	}
}
