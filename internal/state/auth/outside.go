package auth

import (
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// The date of a change is an estimate within half a second, and issuers round the issue time down to a
// second. With these margins, no token outlasts a password change, and one for a new user is valid at once.
const (
	passwordChangeMargin = 500 * time.Millisecond
	userCreationMargin   = 2 * time.Second
)

// OutsideClaims is the content of an outside issuer's token, whose signature and expiry are verified.
type OutsideClaims struct {
	User string
	// Revision is the auth revision at issue. It and IssuedAt are zero if the token lacks them.
	Revision uint64
	IssuedAt time.Time
}

// VerifyOutsideClaims refuses a token that precedes its user's creation or last password change.
// The identity is bound to the present password, so that the next change ends it too.
func (s *State) VerifyOutsideClaims(claims OutsideClaims) (Identity, error) {
	account := s.users.get(claims.User)
	if account == nil {
		return Identity{}, rpctypes.ErrGRPCPermissionDenied
	}
	isCurrent, credentialTime := true, time.UnixMilli(account.credentialDate)
	switch {
	// Revision 1 precedes every user. It and a future revision are constants of an issuer that does not follow the cluster.
	case claims.Revision > 1 && claims.Revision <= s.revision:
		isCurrent = claims.Revision >= account.credentialRevision
	case account.isPasswordChanged:
		isCurrent = claims.IssuedAt.After(credentialTime.Add(passwordChangeMargin))
	case !claims.IssuedAt.IsZero():
		isCurrent = claims.IssuedAt.After(credentialTime.Add(-userCreationMargin))
	}
	if !isCurrent {
		return Identity{}, rpctypes.ErrGRPCInvalidAuthToken
	}
	return Identity{User: claims.User, CredentialRevision: account.credentialRevision}, nil
}

// OmitCredentialDates returns a copy that a cluster below feature version 4 can store.
func (s *State) OmitCredentialDates() *State {
	next := s.beginChange()
	for name, account := range s.users.iterateRows() {
		undated := *account
		undated.credentialDate, undated.isPasswordChanged = 0, false
		next.users.set(name, &undated)
	}
	return next.State
}
