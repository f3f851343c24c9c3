package state

import (
	"errors"
	"fmt"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// updateAuth rewrites the whole auth state below FeatureBoundedApply. From it,
// the first change converts that one record to many, and later ones write a few.
func (a *applier) updateAuth(operation *auth.Operation) error {
	if a.settings.FeatureVersion < command.FeatureBoundedApply && !a.auth.HasRecords() {
		next, err := a.auth.Apply(operation)
		if err != nil {
			return err
		}
		a.auth = next
		a.writeHashedRecord([]byte{prefixAuth}, next.Encode)
		return nil
	}
	// The name of a user is the key of its record.
	if operation.Kind == auth.UserAdd && a.meter.isEnabled && int64(len(operation.User)) > a.meter.maxKeyBytes {
		return a.newKeySizeError("user name", len(operation.User))
	}
	if err := a.meter.reserve(work{keys: int64(min(a.auth.CountVisitedRoles(operation.User), auth.MaxRolesPerUser))}); err != nil {
		return err
	}
	var date int64
	if a.settings.FeatureVersion >= command.FeatureStrictApply {
		date = a.getDate()
	}
	next, records, err := a.auth.ApplyToRecordsAt(operation, date)
	if err != nil {
		return err
	}
	if next.HasRecords() != a.auth.HasRecords() {
		a.batch.DeleteMetadata([]byte{prefixAuth})
	}
	a.auth = next
	for _, record := range records {
		key := append([]byte{prefixAuthRecord}, record.Key...)
		a.meter.add(work{keys: writeCost, bytes: int64(len(key) + len(record.Value))})
		a.updateHash(hashBytes(key), hashBytes(record.Value))
		if record.Value == nil {
			a.batch.DeleteMetadata(key)
		} else {
			a.batch.SetMetadata(key, record.Value)
		}
	}
	return nil
}

// readAuth returns the stored auth state, in either form.
func readAuth(reader mvcc.Reader) (*auth.State, error) {
	stored, err := auth.LoadRecords(func(visit func(auth.Record) error) error {
		return scanRecords(reader, []byte{prefixAuthRecord}, []byte{prefixAuthRecord + 1}, func(key, value []byte) error {
			return visit(auth.Record{Key: key[1:], Value: value})
		})
	})
	if errors.Is(err, auth.ErrUnknownRecordsVersion) {
		err = fmt.Errorf("%w: %w", mvcc.ErrUnknownFormat, err)
	}
	if stored != nil || err != nil {
		return stored, err
	}
	stored = auth.NewState()
	_, err = readRecord(reader, []byte{prefixAuth}, func(r *codec.Reader) { stored = auth.DecodeState(r) })
	return stored, err
}
