package auth

import (
	"bytes"

	"golang.org/x/crypto/bcrypt"
)

// HasOtherPassword reports whether the user of operation has a password that operation does not set.
// password is the plain text of its request.
func (s *State) HasOtherPassword(operation *Operation, password string) bool {
	account := s.users.get(operation.User)
	if account == nil || account.noPassword || bytes.Equal(account.passwordHash, operation.Secret) {
		return false
	}
	// The second comparison fails for a request that has only a hash.
	return bcrypt.CompareHashAndPassword(account.passwordHash, []byte(password)) != nil ||
		password == "" && bcrypt.CompareHashAndPassword(operation.Secret, nil) != nil
}
