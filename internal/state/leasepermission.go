package state

import (
	"errors"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// CanRenewLease reports whether apply would now permit a renewal. It is also false if the check fails, or would have to skip deleted keys.
func (m *Machine) CanRenewLease(identity auth.Identity, id int64) bool {
	if m.Auth().CheckAdmin(identity) == nil {
		return true
	}
	view, err := m.openView(func(permissions *auth.State, reader mvcc.Reader) error {
		if err := permissions.CheckUser(identity); err != nil {
			return err
		}
		return authorizeLeaseWrite(permissions, identity, reader, id, func(int64) error { return errors.ErrUnsupported })
	})
	if err == nil {
		view.Close()
	}
	return err == nil
}
