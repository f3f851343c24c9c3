package auth

import (
	"crypto/sha256"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// The date of a change is an estimate within half a second, and issuers round the issue time down to a
// second. With these margins, no token outlasts a password change, and one for a new user is valid at once.
const (
	passwordChangeMargin = 500 * time.Millisecond
	userCreationMargin   = 2 * time.Second
)

// maxDeletedUsers bounds State.deletedUsers, and is an apply rule. From this count on, every name counts as deleted.
const maxDeletedUsers = 1 << 16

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
	credentialTime := time.UnixMilli(max(account.credentialDate, account.disputedDate))
	// This applies beside a revision too, which may be a constant that the cluster has reached since the token's issue.
	isCurrent := claims.IssuedAt.IsZero() && !account.isPasswordChanged || claims.IssuedAt.After(credentialTime.Add(-userCreationMargin))
	switch {
	// Revision 1 precedes every user. It and a future revision are constants of an issuer that does not follow the cluster.
	case claims.Revision > 1 && claims.Revision <= s.revision:
		isCurrent = isCurrent && claims.Revision >= account.credentialRevision
	case account.isPasswordChanged:
		isCurrent = claims.IssuedAt.After(credentialTime.Add(passwordChangeMargin))
	}
	if !isCurrent {
		return Identity{}, rpctypes.ErrGRPCInvalidAuthToken
	}
	return Identity{User: claims.User, CredentialRevision: account.credentialRevision}, nil
}

// HasDisputedDates reports whether SettleDisputedDates would change a user.
func (s *State) HasDisputedDates() bool {
	for _, account := range s.users.iterateRows() {
		if account.disputedDate != 0 {
			return true
		}
	}
	return false
}

// SettleDisputedDates takes a date from after all changes of credentials, and returns the records
// to write. A disputed date falls to it, but never below the earlier date of its change.
func (s *State) SettleDisputedDates(date int64) (*State, []Record) {
	next := s.beginChange()
	for name, account := range s.users.iterateRows() {
		if account.disputedDate != 0 {
			settled := *account
			settled.credentialDate, settled.disputedDate = max(account.credentialDate, min(account.disputedDate, date)), 0
			next.writeUser(name, &settled)
		}
	}
	if len(next.records) == 0 {
		return s, nil
	}
	return next.finishRecords()
}

func hashUserName(name string) string {
	digest := sha256.Sum256([]byte(name))
	return string(digest[:8])
}

// findDeletionKey returns the key of name in deletedUsers. The names that no longer fit share the empty key.
func (s *State) findDeletionKey(name string) string {
	if digest := hashUserName(name); s.deletedUsers.countRows() < maxDeletedUsers || s.deletedUsers.get(digest) != 0 {
		return digest
	}
	return ""
}

func (s *State) mayHaveDeletedUser(name string) bool {
	return s.deletedUsers.countRows() >= maxDeletedUsers || s.deletedUsers.get(hashUserName(name)) != 0
}

// recordUserDeletion keeps the outside tokens of name from becoming valid for a later user of that name.
func (c *change) recordUserDeletion(name string, credentialDate int64) {
	if c.date != 0 {
		key := c.findDeletionKey(name)
		date := max(c.date, credentialDate, c.deletedUsers.get(key))
		c.deletedUsers.set(key, date)
		c.records = append(c.records, newDeletedUserRecord(key, date))
	}
}
