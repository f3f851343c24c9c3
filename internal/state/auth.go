package state

import (
	"errors"
	"fmt"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// These are apply rules: how far the log's date may be behind or ahead of the proposer's clock, and still date
// a credential alone. The second exceeds the lifetime of a command.
const (
	maxDateLagMillis  = 4000
	maxDateLeadMillis = 60_000
)

// updateAuth rewrites the whole auth state below FeatureBoundedApply. From it,
// the first change converts that one record to many, and later ones write a few.
func (a *applier) updateAuth(operation *auth.Operation, hostDate int64) error {
	if a.settings.FeatureVersion < command.FeatureBoundedApply && !a.auth.HasRecords() {
		next, err := a.auth.Apply(operation)
		if err != nil {
			return err
		}
		a.setAuth(next)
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
	date, disputedDate := a.selectCredentialDates(hostDate)
	next, records, err := a.auth.ApplyWithDisputedDate(operation, date, disputedDate)
	if err == nil {
		a.storeAuth(next, records)
	}
	return err
}

// selectCredentialDates takes Annotations.HostDate. The later of the two clocks ends the outside tokens.
func (a *applier) selectCredentialDates(hostDate int64) (date, disputedDate int64) {
	switch date = a.getDate(); {
	case !a.isStrict():
		return 0, 0
	case hostDate-date > maxDateLagMillis:
		return hostDate, 0
	case hostDate != 0 && date-hostDate > maxDateLeadMillis:
		return hostDate, date
	}
	return date, 0
}

func (a *applier) setAuth(next *auth.State) {
	if keyID := a.auth.GetTokenKeyID(); keyID != next.GetTokenKeyID() {
		a.lastRotation = tokenKeyRotation{replacedKeyID: keyID, revision: a.batch.Stats().Revision}
	}
	a.auth = next
}

func (a *applier) storeAuth(next *auth.State, records []auth.Record) {
	if next.HasRecords() != a.auth.HasRecords() {
		a.batch.DeleteMetadata([]byte{prefixAuth})
	}
	a.setAuth(next)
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
