package state

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// updateAuth writes a few records. The first change of a state that is one record converts it to many.
func (a *applier) updateAuth(c *command.Command) error {
	operation := c.Auth
	if !a.rules.splitsAuthRecords && !a.auth.HasRecords() {
		return a.rewriteAuthRecord(operation)
	}
	// The name of a user is the key of its record.
	if operation.Kind == auth.UserAdd && a.rules.limitsKeySize && int64(len(operation.User)) > a.meter.maxKeyBytes {
		return a.newKeySizeError("user name", len(operation.User))
	}
	if err := a.meter.reserve(work{keys: int64(min(a.auth.CountVisitedRoles(operation.User), auth.MaxRolesPerUser))}); err != nil {
		return err
	}
	date, disputedDate := a.selectCredentialDates(c)
	next, records, err := a.auth.ApplyWithDisputedDate(operation, date, disputedDate)
	if err != nil {
		return err
	}
	a.storeAuth(next, records)
	if a.hasAgeClock() && disputedDate != 0 && (operation.Kind == auth.UserAdd || operation.Kind == auth.UserChangePassword) {
		a.clock.disputePosition = a.position
	}
	return nil
}

// selectCredentialDates compares the log's date with the proposer's clock. The later of the two always ends the outside
// tokens. If they disagree it is disputedDate, so that one clock that is years ahead does not refuse new tokens for years.
func (a *applier) selectCredentialDates(c *command.Command) (date, disputedDate int64) {
	if !a.hasAgeClock() {
		return a.selectLegacyCredentialDates(c.Annotations.HostDate)
	}
	// A command without a reading was proposed before the raise.
	dates := command.ClockReading{StoreDate: a.getLeadingDate(), HostDate: cmp.Or(c.Annotations.HostDate, a.getDate())}
	if c.Clocks != nil {
		dates.StoreDate, dates.HostDate = max(dates.StoreDate, c.Clocks.StoreDate), c.Clocks.HostDate
	}
	if dates.HasEqualDates() {
		return max(dates.StoreDate, dates.HostDate), 0
	}
	// Date 0 would mean that none is stored.
	return max(min(dates.StoreDate, dates.HostDate), 1), max(dates.StoreDate, dates.HostDate)
}

// settleCredentialDates lowers the disputed dates to one that two clocks showed after those changes had committed.
func (a *applier) settleCredentialDates(reading *command.ClockReading) {
	if position := a.clock.disputePosition; position != 0 && position <= reading.Position && reading.HasEqualDates() {
		a.clock.disputePosition = 0
		a.storeAuth(a.auth.SettleDisputedDates(max(reading.StoreDate, reading.HostDate)))
	}
}

// HasDisputedDates reports whether a change of credentials waits for a ClockReading with equal dates.
func (m *Machine) HasDisputedDates() bool {
	s := m.committed.Load()
	return s.clock.disputePosition != 0 || !s.hasAgeClock() && s.auth.HasDisputedDates()
}

func (a *applier) setAuth(next *auth.State) {
	if keyID := a.auth.GetTokenKeyID(); keyID != next.GetTokenKeyID() {
		a.lastRotation = tokenKeyRotation{replacedKeyID: keyID, revision: a.batch.Stats().Revision}
	}
	a.pastAuth.record(a.auth, a.batch.Stats().Revision)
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
