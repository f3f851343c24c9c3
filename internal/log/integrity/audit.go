package integrity

import (
	"fmt"
	"slices"
	"time"
)

const (
	// AuditInterval is how often a member reads its last entry again, unless the log
	// has grown by busyEntryCount entries in that time.
	AuditInterval  = 10 * time.Second
	busyEntryCount = 100
	// SelfTestInterval is the mean time between two self-tests in a group of any size.
	SelfTestInterval = 30 * time.Second
	// maxQueuedAudits bounds the requests that peers can cause.
	maxQueuedAudits = 4
)

// AuditRequest asks whether the store still holds the entry that this member knows at Position.
type AuditRequest struct {
	Position uint64
	// Checksum is that of the entry that this member knows, or 0.
	Checksum uint32
	// ConfirmedPrefix, if set, saves the download of an object that starts with it.
	ConfirmedPrefix []byte
}

// AuditResult answers an AuditRequest. Its ConfirmedPrefix is the start of the object, if that is intact.
type AuditResult struct {
	AuditRequest
	// StoredChecksum is set if the store holds a valid entry other than the known one.
	StoredChecksum uint32
}

// auditor checks that the store still holds what this member has read from it.
//
// Invariant: at most maxQueuedAudits positions are queued, and none of them is 0.
type auditor struct {
	queuedPositions []uint64
	isInFlight      bool
	startedAt       time.Duration
	// The last periodic audit was due at periodStartAt, at periodStartPosition.
	periodStartAt       time.Duration
	periodStartPosition uint64
	// confirmedPrefix is the start of the object that the last audit found intact.
	confirmedPosition uint64
	confirmedPrefix   []byte
}

// selfTester checks that the store still refuses to overwrite an object.
type selfTester struct {
	isInFlight bool
	// dueAt is when the next self-test is due, or distantPast before it is scheduled.
	dueAt, startedAt time.Duration
	// isRetry means that the last self-test had no result.
	isRetry bool
}

func (c *Checker) checkAuditInvariants() {
	queued := c.auditor.queuedPositions
	c.assert(len(queued) <= maxQueuedAudits && !slices.Contains(queued, 0), "the audit queue is bounded, and holds positions of entries")
}

// RequestAudit has the store compared with the entry that this member has decided at position, unless too many audits wait.
func (c *Checker) RequestAudit(position uint64) {
	if a := &c.auditor; position > 0 && len(a.queuedPositions) < maxQueuedAudits && !slices.Contains(a.queuedPositions, position) {
		a.queuedPositions = append(a.queuedPositions, position)
	}
}

// RequestSelfTest makes the next self-test due now.
func (c *Checker) RequestSelfTest() { c.selfTester.dueAt = c.config.Now() }

// HandleCheckRequest has the store compared with what this member knows of position.
// isConflict means that the sender has seen two winners, rather than a missing entry.
func (c *Checker) HandleCheckRequest(position uint64, isConflict bool) {
	if position <= c.committed || c.checksums.get(position) != 0 {
		c.RequestAudit(position)
	}
	if isConflict {
		c.RequestSelfTest()
	}
}

// ScheduleAudits starts the audits and self-tests that are due, unless isPostponed. memberCount members share the self-tests.
func (c *Checker) ScheduleAudits(memberCount int, isPostponed bool) {
	a, t, now := &c.auditor, &c.selfTester, c.config.Now()
	if c.config.IsDue(a.periodStartAt + AuditInterval) {
		if c.committed-a.periodStartPosition < busyEntryCount {
			c.RequestAudit(c.committed)
		}
		a.periodStartAt, a.periodStartPosition = now, c.committed
	}
	if t.dueAt == distantPast {
		t.dueAt = c.drawSelfTestTime(memberCount)
	}
	if isPostponed {
		return
	}
	if len(a.queuedPositions) > 0 && !a.isInFlight && (c.suspension.isActive || c.config.IsDue(a.startedAt+MinCheckInterval)) {
		request := AuditRequest{Position: a.queuedPositions[0], Checksum: c.checksums.get(a.queuedPositions[0])}
		if request.Position == a.confirmedPosition && !c.suspension.isActive {
			request.ConfirmedPrefix = a.confirmedPrefix
		}
		a.queuedPositions, a.isInFlight, a.startedAt = a.queuedPositions[1:], true, now
		c.requests.Audit = &request
	}
	if !t.isInFlight && c.config.IsDue(max(t.dueAt, t.startedAt+MinCheckInterval)) {
		t.isInFlight, t.startedAt, t.dueAt = true, now, c.drawSelfTestTime(memberCount)
		c.requests.StartsSelfTest = true
	}
}

// PostponeSelfTest follows a refused claim, which shows the same. A busy group thus sends no self-test.
func (c *Checker) PostponeSelfTest(memberCount int) {
	if now := c.config.Now(); c.selfTester.dueAt > now {
		// All members postpone together. Spread over one whole turn, they test at the usual rate as soon as the load ends.
		intervalCount := 0.75 + c.config.Random.Float64()*(float64(memberCount)-0.5)
		c.selfTester.dueAt = now + time.Duration(intervalCount*float64(SelfTestInterval))
	}
}

func (c *Checker) drawSelfTestTime(memberCount int) time.Duration {
	return c.config.Now() + time.Duration(float64(SelfTestInterval)*float64(memberCount)*(0.75+c.config.Random.Float64()/2))
}

// HandleAuditResult stops the log if the store holds another entry than the known one.
func (c *Checker) HandleAuditResult(result AuditResult) {
	a := &c.auditor
	c.assert(a.isInFlight, "an audit result answers the audit in flight")
	a.isInFlight, a.confirmedPosition, a.confirmedPrefix = false, result.Position, result.ConfirmedPrefix
	if result.StoredChecksum != 0 {
		c.stopOnConflict(result.Position, fmt.Sprintf("has checksum %08x, but had %08x when this member read it", result.StoredChecksum, result.Checksum))
	}
}

// HandleSelfTestResult takes a self-test that found no overwritten object. One that
// ended with an error instead of a refusal is repeated once, and then isAbandoned.
func (c *Checker) HandleSelfTestResult(hasPassed bool) (isAbandoned bool) {
	t := &c.selfTester
	c.assert(t.isInFlight, "a self-test result answers the self-test in flight")
	isAbandoned = !hasPassed && t.isRetry
	if t.isInFlight, t.isRetry = false, !hasPassed && !t.isRetry; t.isRetry {
		c.RequestSelfTest()
	}
	return isAbandoned
}
