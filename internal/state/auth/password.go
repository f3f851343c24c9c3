package auth

import (
	"fmt"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
)

// encodedSaltAndDigestSize is the length of a bcrypt hash after its cost.
const encodedSaltAndDigestSize = 53

// CheckPassword takes tens of milliseconds. Its error and its work are the same
// for a wrong password, an unknown user and a user without a password.
func (s *State) CheckPassword(name, password string) (Identity, error) {
	return s.checkPasswordWith(name, func(hash []byte) error { return bcrypt.CompareHashAndPassword(hash, []byte(password)) })
}

func (s *State) checkPasswordWith(name string, compare func(hash []byte) error) (Identity, error) {
	if !s.IsEnabled() {
		return Identity{}, rpctypes.ErrGRPCAuthNotEnabled
	}
	account := s.users.get(name)
	cost, hasHash := account.getHashCost()
	if !hasHash {
		_ = compare(newDecoyHash(s.getFailureCost()))
		return Identity{}, rpctypes.ErrGRPCAuthFailed
	}
	if compare(account.passwordHash) == nil {
		return Identity{User: name, CredentialRevision: account.credentialRevision}, nil
	}
	// The work doubles with each cost, so each decoy raises the total by one cost.
	for ; cost < s.getFailureCost(); cost++ {
		_ = compare(newDecoyHash(cost))
	}
	return Identity{}, rpctypes.ErrGRPCAuthFailed
}

// getHashCost fails for a nil user, and for one without a usable hash.
func (u *user) getHashCost() (cost int, hasHash bool) {
	if u == nil || u.noPassword {
		return 0, false
	}
	cost, err := bcrypt.Cost(u.passwordHash)
	return cost, err == nil
}

// getFailureCost returns the cost of every failed login: the highest of any user, from the default to MaxHashCost.
func (s *State) getFailureCost() int {
	if cached := s.failureCost.Load(); cached != 0 {
		return int(cached)
	}
	highest := bcrypt.DefaultCost
	for _, account := range s.users.iterateRows() {
		cost, _ := account.getHashCost()
		highest = max(highest, min(cost, MaxHashCost))
	}
	s.failureCost.Store(int32(highest))
	return highest
}

// newDecoyHash returns a valid hash that no password matches.
func newDecoyHash(cost int) []byte {
	return fmt.Appendf(nil, "$2a$%02d$%s", cost, strings.Repeat(".", encodedSaltAndDigestSize))
}
