package log

import (
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

const (
	// tailTimeout is how long a member may go without seeing the tail before it
	// surveys the log again. An idle member reads the tail every idlePollInterval.
	tailTimeout = 3 * time.Second
	// A member polls more often if it sees the tail with more than slowTailDelay.
	slowTailDelay = idlePollInterval / 2
	// reportDelay lets a member that merely lags reach a reported position without a survey.
	reportDelay = 2 * time.Second
	// A starting member waits gapDelay at a gap that nothing proves to be damage, so
	// that it hears its peers before it fills the gap.
	gapDelay = 1500 * time.Millisecond
	// Entries of format 1 prove little, but a crash seldom leaves
	// suspectEntryCount of them above a hole. The member then waits until every
	// running member has written its record again, and surveys every suspectSurveyInterval.
	suspectEntryCount     = 16
	suspectGapDelay       = 35 * time.Second
	suspectSurveyInterval = 5 * time.Second
	// A survey that reads more than cheapReadCount entries is not repeated within minCheckInterval, for the GET budget.
	cheapReadCount = 8
)

// Witness is an object in the bucket which says that the log is committed up to Position.
type Witness struct {
	Position uint64
	Key      string
	// IsProof is true of log entries and verified checkpoints. It is false of a
	// member record, which is the unconfirmed statement of one member.
	IsProof bool
	// WrittenAt is the store's time in a member record.
	WrittenAt time.Time
}

// tailCheck keeps a member from taking a deleted entry for the tail.
//
// A 404 does not tell the two apart. So a member that starts, or that has not
// seen the tail for tailTimeout, first surveys the bucket for witnesses. Until
// then it claims nothing, and no 404 releases a read. Positions that a witness
// covers count as occupied, so they are fetched and never claimed. See
// missingEntry for what follows if one of them is vacant.
type tailCheck struct {
	isVerified bool
	// seenAt is when the member last saw a vacant position, or the end of a race. It is the time of
	// the request, because the store may have evaluated it long before the response arrived.
	seenAt time.Duration
	// The member has seen one at least every tailTimeout from watchedSince to watchedAt, verified or not.
	watchedSince, watchedAt time.Duration
	// Until fastPollUntil, responses take so much of tailTimeout that the member polls more often.
	fastPollUntil time.Duration
	// delay is the age at its arrival of the newest 404 or entry that showed the tail, as of delaySampledAt.
	delay, delaySampledAt time.Duration
	// proof is the highest witness with IsProof. record is the highest other one
	// of the last survey before the member served its first read, unless isRecordMissed (see mayHaveMissed).
	proof, record  Witness
	isRecordMissed bool

	isSurveying bool
	// surveyAt is when the next survey is due, and pacedUntil the earliest time at which it starts.
	surveyAt, pacedUntil time.Duration
	// A survey verifies the tail only if it started at or after expiredAt.
	expiredAt time.Duration
	// surveyedAt is when the last finished survey started.
	surveyedAt time.Duration
	// Verification waits until gap is committed, or until gapDeadline.
	gap         uint64
	gapDeadline time.Duration

	// reportedPosition causes a survey unless it is committed by reportDeadline.
	reportedPosition uint64
	reportDeadline   time.Duration
}

func newTailCheck() tailCheck {
	return tailCheck{
		surveyAt: distantPast, pacedUntil: distantPast, expiredAt: distantPast + 1, surveyedAt: distantPast, gapDeadline: distantFuture,
		watchedAt: distantPast, fastPollUntil: distantPast, delaySampledAt: distantPast,
	}
}

// isStarting reports whether the log has yet to release its first read.
func (p *protocol) isStarting() bool { return p.barriers.releasedEpoch == 0 }

// addWitness makes the positions up to the witness's count as occupied.
func (p *protocol) addWitness(witness Witness) {
	highest := &p.tail.record
	if witness.IsProof {
		highest = &p.tail.proof
	}
	if witness.Position > highest.Position {
		*highest = witness
		p.occupiedThrough = max(p.occupiedThrough, witness.Position)
	}
}

// expireTailCheck runs before the inputs of a step, which may predate a pause of the process.
func (p *protocol) expireTailCheck() {
	if t := &p.tail; t.isVerified && p.now-t.seenAt > tailTimeout {
		t.expire(p.now)
	}
}

// observeApparentTail records that the tail was seen at an unknown time from sentAt to now. An entry
// can be written and deleted unseen between the previous request and this response.
func (t *tailCheck) observeApparentTail(sentAt, now time.Duration) {
	if sentAt > t.delaySampledAt {
		if t.delay, t.delaySampledAt = now-sentAt, sentAt; t.delay > slowTailDelay {
			t.fastPollUntil = now + tailTimeout
		}
	}
	if now-t.watchedAt > tailTimeout {
		t.watchedSince = now
	}
	if t.isVerified {
		t.seenAt = max(t.seenAt, sentAt)
	}
	t.watchedAt = max(t.watchedAt, sentAt)
}

func (t *tailCheck) hasExpiredSince(since time.Duration) bool {
	return !t.isVerified || t.expiredAt > since
}

func (t *tailCheck) expire(now time.Duration) {
	t.isVerified, t.expiredAt, t.surveyAt = false, now, now
}

func (p *protocol) handleReportedPosition(position uint64) {
	if t := &p.tail; position > p.committed && t.reportedPosition <= p.committed {
		t.reportedPosition, t.reportDeadline = position, p.now+reportDelay
	}
}

// checkTail starts the surveys that are due, and verifies the tail after one.
func (p *protocol) checkTail() {
	t := &p.tail
	if t.reportedPosition > p.committed && p.isDue(t.reportDeadline) {
		t.reportedPosition, t.surveyAt = 0, p.now
	}
	if !t.isVerified && t.surveyedAt >= t.expiredAt && (t.gap <= max(p.committed, t.proof.Position, t.record.Position) || p.isDue(t.gapDeadline)) {
		p.verifyTail()
	}
	// A survey that starts during an outage would be too old at its end, and delay the next one.
	isStoreSilent := p.health.isFailing(p.now) || p.health.unansweredCount > 0 && p.now-p.health.unansweredSince > idlePollInterval
	// Far below the proof, a survey would tell nothing new.
	if !t.isSurveying && t.proof.Position <= p.committed+fetchWindow && !isStoreSilent && p.isDue(max(t.surveyAt, t.pacedUntil)) {
		t.isSurveying, t.surveyAt = true, distantFuture
		p.effects.survey = &surveyRequest{committed: p.committed, startedAt: p.now}
	}
}

// verifyTail accepts the last survey, or has it repeated if it is too old.
func (p *protocol) verifyTail() {
	t := &p.tail
	age := p.now - t.surveyedAt
	if p.now-t.watchedAt <= tailTimeout {
		// The member would have read an entry that was written while it watched, so a slow listing does not age meanwhile.
		age = max(t.watchedSince-t.surveyedAt, 0)
	}
	if age > tailTimeout {
		t.expire(p.now)
		return
	}
	t.isVerified, t.seenAt, t.gap = true, max(t.surveyedAt, t.watchedAt), 0
	// The probes so far prove nothing, and must be repeated.
	p.barriers.lastEvidenceAt, p.tailReader.lastPollAt = distantPast, distantPast
}

func (p *protocol) handleSurveyResult(result surveyResult) {
	t := &p.tail
	if result.isRetired {
		p.handlePinResult((result.committed+1)/p.pins.segmentSize, false)
	}
	t.isSurveying, t.surveyedAt, t.gap = false, result.startedAt, 0
	if result.readCount > cheapReadCount {
		t.pacedUntil = p.now + minCheckInterval
	}
	if p.isStarting() {
		// Serving members may have contradicted the record since the last survey.
		t.record = Witness{}
	}
	for _, witness := range result.witnesses {
		if witness.IsProof || p.isStarting() {
			p.addWitness(witness)
		} else if p.mayHaveMissed(witness) {
			t.record, t.isRecordMissed = Witness{}, true
			p.addWitness(witness)
		}
	}
	if result.gap == 0 {
		// Otherwise every probe would download one of the last entries again.
		p.occupiedThrough = max(p.occupiedThrough, result.lastPosition)
	}
	if t.isVerified || !p.isStarting() || result.gap == 0 {
		return
	}
	t.gap = result.gap
	delay := gapDelay
	if result.plainEntryCount >= suspectEntryCount && result.gap > max(p.committed, t.proof.Position, t.record.Position) {
		p.logger.Warn("waiting for other members to report whether a missing log object was committed",
			"key", logformat.FormatKey(result.gap), "later_entry_count", result.plainEntryCount)
		delay, t.surveyAt = suspectGapDelay, min(t.surveyAt, p.now+suspectSurveyInterval)
	}
	t.gapDeadline = min(t.gapDeadline, p.now+delay)
}

// mayHaveMissed reports whether record can be true of a time in which this member did not see the tail.
// The member's own last sight of it refutes an earlier record, and one that is further ahead than
// the PUT budget allows. So a wrong record stops no member that is serving.
func (p *protocol) mayHaveMissed(record Witness) bool {
	sightTime := time.UnixMilli(p.storeTime).Add(p.vacantAt - p.now)
	// The store's dates have a resolution of a second.
	growthTime := record.WrittenAt.Add(time.Second).Sub(sightTime)
	return !p.tail.isVerified && growthTime > 0 &&
		record.Position < p.vacantPosition+logformat.ClaimWindow+uint64(growthTime.Seconds()*float64(p.tuning.PutBudget))
}
