package log

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/objectstore/selftest"
)

// runConfirmation reads the retirement marker after the responses. No object is removed before its segment has one.
func (l *Log) runConfirmation(ctx context.Context, request integrity.Confirmation) {
	ctx, cancel := l.config.Scheduler.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var isRetired bool
	var err error
	if request.ChecksRetirement {
		isRetired, err = l.config.Pins.ConfirmRetirement(ctx, request.Segment, l.config.SegmentSize)
	}
	if err == nil && request.IdentitySince != integrity.NoWrites {
		err = l.config.WaitForIdentity(ctx, request.IdentitySince)
	}
	if err != nil {
		return
	}
	l.enqueueInput(func(p *protocol) { p.checker.HandleConfirmation(request, isRetired) })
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
func (l *Log) runAudit(ctx context.Context, request integrity.AuditRequest) error {
	result, damage, err := l.readAuditedObject(ctx, request)
	if err != nil {
		return err
	}
	if damage != "" || result.StoredChecksum != 0 {
		switch isRetired, err := l.config.IsRetired(ctx, request.Position/l.config.SegmentSize); {
		case err != nil:
			return err
		case isRetired:
			result.StoredChecksum = 0
		case damage != "" && l.config.OnDamage != nil:
			l.config.OnDamage(request.Position, &objectstore.ContradictionError{Key: FormatKey(request.Position), Evidence: damage, IsUnreadable: true})
		}
	}
	l.enqueueInput(func(p *protocol) { p.checker.HandleAuditResult(result) })
	return nil
}

// readAuditedObject describes in damage an object that is missing or undecodable.
func (l *Log) readAuditedObject(ctx context.Context, request integrity.AuditRequest) (result integrity.AuditResult, damage string, err error) {
	key, store := FormatKey(request.Position), l.newRetryingStore()
	result.AuditRequest = request
	if request.ConfirmedPrefix != nil {
		var prefix []byte
		// The download below handles every other outcome.
		_ = store.DoRead(ctx, key, func(ctx context.Context) (err error) {
			prefix, err = l.config.Store.GetPrefix(ctx, key, maxFingerprintBytes)
			return err
		})
		if bytes.Equal(prefix, request.ConfirmedPrefix) {
			return result, "", nil
		}
		result.ConfirmedPrefix = nil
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
		if _, err := DecodeEntry(object, l.config.ClusterID, request.Position); err != nil {
			damage = fmt.Sprintf("is damaged (%v), but this member has committed it", err)
			continue
		}
		if checksum := ReadChecksum(object); request.Checksum != 0 && checksum != request.Checksum {
			result.StoredChecksum = checksum
		}
		result.ConfirmedPrefix = bytes.Clone(object[:min(len(object), maxFingerprintBytes)])
		return result, "", nil
	}
	return result, damage, nil
}
