package log

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/objectstore/selftest"
)

const (
	// A member reads its last entry again every auditInterval, unless the log
	// has grown by busyEntryCount entries in that time.
	auditInterval  = 10 * time.Second
	busyEntryCount = 100
	// selfTestInterval is the mean time between two self-tests in a group of any size.
	selfTestInterval = 30 * time.Second
	// minCheckInterval and maxQueuedAudits bound the requests that peers can cause.
	minCheckInterval = time.Second
	maxQueuedAudits  = 4
	// After a peer announces a second winner, commits wait up to maxSuspension for
	// the check of the store. suspensionInterval bounds what a faulty peer can cost.
	maxSuspension      = 2 * time.Second
	suspensionInterval = 30 * time.Second
)

// auditor checks that the store still holds what this member has read from it,
// and still refuses to overwrite an object.
type auditor struct {
	queuedPositions []uint64
	isAuditing      bool
	lastAuditAt     time.Duration
	// The last periodic audit was due at periodStartAt, at periodStartPosition.
	periodStartAt       time.Duration
	periodStartPosition uint64
	// confirmedPrefix is the start of the object that the last audit found intact.
	confirmedPosition uint64
	confirmedPrefix   []byte

	isSelfTesting bool
	// selfTestAt is when the next self-test is due, or distantPast before it is scheduled.
	selfTestAt, lastSelfTestAt time.Duration
	hasSelfTestFailed          bool

	isSuspended bool
	suspendedAt time.Duration
}

func newAuditor(position uint64) auditor {
	return auditor{
		lastAuditAt: distantPast, periodStartAt: distantPast, periodStartPosition: position,
		selfTestAt: distantPast, lastSelfTestAt: distantPast, suspendedAt: distantPast,
	}
}

type auditRequest struct {
	position uint64
	// checksum is that of the entry that this member knows, or 0.
	checksum uint32
	// confirmedPrefix, if set, saves the download of an object that starts with it.
	confirmedPrefix []byte
}

type auditResult struct {
	auditRequest
	// storedChecksum is set if the store holds a valid entry other than the known one.
	storedChecksum uint32
}

func (p *protocol) requestAudit(position uint64) {
	if a := &p.auditor; position > 0 && len(a.queuedPositions) < maxQueuedAudits && !slices.Contains(a.queuedPositions, position) {
		a.queuedPositions = append(a.queuedPositions, position)
	}
}

func (p *protocol) handleCheckRequest(m checkRequest) {
	if m.position <= p.committed || p.getChecksum(m.position) != 0 {
		p.requestAudit(m.position)
	}
	if m.isConflict {
		p.auditor.selfTestAt = p.now
	}
}

// scheduleAudits starts the audits and self-tests that are due.
func (p *protocol) scheduleAudits() {
	a := &p.auditor
	if p.isDue(a.periodStartAt + auditInterval) {
		if p.committed-a.periodStartPosition < busyEntryCount {
			p.requestAudit(p.committed)
		}
		a.periodStartAt, a.periodStartPosition = p.now, p.committed
	}
	if a.selfTestAt == distantPast {
		a.selfTestAt = p.drawSelfTestTime()
	}
	if p.health.isFailing(p.now) {
		return
	}
	if len(a.queuedPositions) > 0 && !a.isAuditing && (a.isSuspended || p.isDue(a.lastAuditAt+minCheckInterval)) {
		request := auditRequest{position: a.queuedPositions[0], checksum: p.getChecksum(a.queuedPositions[0])}
		if request.position == a.confirmedPosition && !a.isSuspended {
			request.confirmedPrefix = a.confirmedPrefix
		}
		a.queuedPositions, a.isAuditing, a.lastAuditAt = a.queuedPositions[1:], true, p.now
		p.effects.audit = &request
	}
	if !a.isSelfTesting && p.isDue(max(a.selfTestAt, a.lastSelfTestAt+minCheckInterval)) {
		a.isSelfTesting, a.lastSelfTestAt, a.selfTestAt = true, p.now, p.drawSelfTestTime()
		p.effects.startsSelfTest = true
	}
}

// postponeSelfTest follows a refused claim, which shows the same. A busy group thus sends no self-test.
func (p *protocol) postponeSelfTest() {
	if p.auditor.selfTestAt > p.now {
		// All members postpone together. Spread over one whole turn, they test at the usual rate as soon as the load ends.
		intervalCount := 0.75 + p.random.Float64()*(float64(p.countGroupMembers())-0.5)
		p.auditor.selfTestAt = p.now + time.Duration(intervalCount*float64(selfTestInterval))
	}
}

func (p *protocol) drawSelfTestTime() time.Duration {
	return p.now + time.Duration(float64(selfTestInterval)*float64(p.countGroupMembers())*(0.75+p.random.Float64()/2))
}

func (p *protocol) handleAuditResult(result auditResult) {
	a := &p.auditor
	a.isAuditing, a.confirmedPosition, a.confirmedPrefix = false, result.position, result.confirmedPrefix
	if result.storedChecksum != 0 {
		p.failOnConflict(result.position, fmt.Sprintf("has checksum %08x, but had %08x when this member read it", result.storedChecksum, result.checksum))
	}
}

// handleSelfTestResult takes only an overwritten object as evidence. Any other
// error is repeated once, and then makes the member try a write of the log.
func (p *protocol) handleSelfTestResult(err error) {
	a := &p.auditor
	var contradiction *objectstore.ContradictionError
	switch a.isSelfTesting = false; {
	case errors.As(err, &contradiction):
		p.failure, p.finalMessages = contradiction, []message{checkRequest{isConflict: true}}
	case err == nil:
		a.hasSelfTestFailed, p.writes.unansweredCount = false, 0
	case a.hasSelfTestFailed:
		p.logger.Warn("cannot test the object store's create-only PUTs", "error", err)
		a.hasSelfTestFailed = false
		p.writes.startWaiting(p.now)
	default:
		a.hasSelfTestFailed, a.selfTestAt = true, p.now
	}
}

func (l *Log) runSelfTest(ctx context.Context) {
	key := objectstore.FormatSelfTestKey(fmt.Sprintf("%016x%016x", l.config.Scheduler.Uint64(), l.config.Scheduler.Uint64()))
	testContext, cancel := l.config.Scheduler.WithTimeout(ctx, 2*checkTimeout)
	err := selftest.CheckOverwriteRefused(testContext, l.config.Store, key, l.config.Scheduler.Sleep)
	cancel()
	// The object is deleted even if the log is stopping. One that remains is harmless.
	deleteContext, cancel := l.config.Scheduler.WithTimeout(context.Background(), checkTimeout/2)
	defer cancel()
	l.enqueueInput(func(p *protocol) { p.handleSelfTestResult(err) })
	_ = l.config.Store.Delete(deleteContext, key)
}

// runAudit holds no pin. Instead it reads the retirement marker after the
// object: a segment that is not retired by then has not been truncated.
func (l *Log) runAudit(ctx context.Context, request auditRequest) error {
	result, damage, err := l.readAuditedObject(ctx, request)
	if err != nil {
		return err
	}
	if damage != "" || result.storedChecksum != 0 {
		switch isRetired, err := l.config.IsRetired(ctx, request.position/l.config.SegmentSize); {
		case err != nil:
			return err
		case isRetired:
			result.storedChecksum = 0
		case damage != "" && l.config.OnDamage != nil:
			l.config.OnDamage(request.position, &objectstore.ContradictionError{Key: FormatKey(request.position), Evidence: damage, IsUnreadable: true})
		}
	}
	l.enqueueInput(func(p *protocol) { p.handleAuditResult(result) })
	return nil
}

// readAuditedObject describes in damage an object that is missing or undecodable.
func (l *Log) readAuditedObject(ctx context.Context, request auditRequest) (result auditResult, damage string, err error) {
	key, store := FormatKey(request.position), l.newRetryingStore()
	result.auditRequest = request
	if request.confirmedPrefix != nil {
		var prefix []byte
		// The download below handles every other outcome.
		_ = store.DoRead(ctx, key, func(ctx context.Context) (err error) {
			prefix, err = l.config.Store.GetPrefix(ctx, key, maxFingerprintBytes)
			return err
		})
		if bytes.Equal(prefix, request.confirmedPrefix) {
			return result, "", nil
		}
		result.confirmedPrefix = nil
	}
	for range maxDecodeFailures {
		object, err := store.ReadObject(ctx, key)
		if errors.Is(err, objectstore.ErrNotFound) {
			return result, "is missing, but this member has committed it", nil
		}
		if errors.Is(err, retry.ErrUnreadable) {
			return result, "", nil // It is no evidence, and must not block later audits.
		} else if err != nil {
			return result, "", err
		}
		if _, err := DecodeEntry(object, l.config.ClusterID, request.position); err != nil {
			damage = fmt.Sprintf("is damaged (%v), but this member has committed it", err)
			continue
		}
		if checksum := ReadChecksum(object); request.checksum != 0 && checksum != request.checksum {
			result.storedChecksum = checksum
		}
		result.confirmedPrefix = bytes.Clone(object[:min(len(object), maxFingerprintBytes)])
		return result, "", nil
	}
	return result, damage, nil
}
