package log

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// runConfirmation reads the retirement record after the responses. No object is removed before its segment has one.
func (l *Log) runConfirmation(ctx context.Context, request integrity.Confirmation) {
	ctx, cancel := l.config.Scheduler.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var isRetired bool
	var err error
	if request.ChecksRetirement {
		isRetired, err = l.config.Pins.ConfirmRetirement(ctx, request.Segment, l.config.SegmentSize)
	}
	if err == nil && request.IdentitySince != integrity.NoWrites {
		err = l.store.WaitForIdentity(ctx, request.IdentitySince)
	}
	if err != nil {
		return
	}
	l.enqueueInput(func(p *protocol) { p.checker.HandleConfirmation(request, isRetired) })
}

func (l *Log) runSelfTest(ctx context.Context) {
	l.store.TestCreateOnly(ctx, func(err error) {
		l.enqueueInput(func(p *protocol) { p.handleSelfTestResult(err) })
	})
}

func (l *Log) runAudit(ctx context.Context, request integrity.AuditRequest) error {
	result, err := l.auditEntry(ctx, request)
	// An unreadable object is no evidence, and must not block later audits.
	if err != nil && !errors.Is(err, retry.ErrUnreadable) {
		return err
	}
	l.enqueueInput(func(p *protocol) { p.checker.HandleAuditResult(result) })
	return nil
}

// auditEntry passes an object that is missing or undecodable to Config.OnDamage.
func (l *Log) auditEntry(ctx context.Context, request integrity.AuditRequest) (integrity.AuditResult, error) {
	result := integrity.AuditResult{AuditRequest: request}
	if request.ConfirmedPrefix != nil {
		// The download below handles every other outcome.
		if prefix, _ := l.store.ReadPrefix(ctx, request.Position, maxFingerprintBytes); bytes.Equal(prefix, request.ConfirmedPrefix) {
			return result, nil
		}
		result.ConfirmedPrefix = nil
	}
	condition, object, err := l.store.AuditEntry(ctx, request.Position, request.Checksum)
	switch condition {
	case logstore.EntryMissing:
		l.reportDamage(request.Position, "is missing")
	case logstore.EntryDamaged:
		l.reportDamage(request.Position, fmt.Sprintf("is damaged (%v)", object.Cause))
	case logstore.EntryReplaced:
		result.StoredChecksum = object.Entry.Checksum
	}
	if object.IsDecoded() {
		result.ConfirmedPrefix = bytes.Clone(object.Body[:min(len(object.Body), maxFingerprintBytes)])
	}
	return result, err
}

func (l *Log) reportDamage(position uint64, damage string) {
	if l.config.OnDamage != nil {
		l.config.OnDamage(position, &objectstore.ContradictionError{
			Key: logformat.FormatName(position), Evidence: damage + ", but this member has committed it", IsUnreadable: true,
		})
	}
}
