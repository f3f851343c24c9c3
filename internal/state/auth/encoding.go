package auth

import (
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/base/keyrange"
)

// The formats in this file are versioned by the command and the state that contain them.

// Encode appends the conditions to w.
func (c Conditions) Encode(w *codec.Writer) {
	w.WriteUint(uint64(c.TokenKeyID))
	w.WriteBool(c.RequiresAuth)
}

// DecodeConditions reads what Conditions.Encode wrote.
func DecodeConditions(r *codec.Reader) Conditions {
	return Conditions{TokenKeyID: uint32(r.ReadUint()), RequiresAuth: r.ReadBool()}
}

// Encode appends the operation to w.
func (o *Operation) Encode(w *codec.Writer) {
	w.WriteUint(uint64(o.Kind))
	w.WriteString(o.User)
	w.WriteString(o.Role)
	writePermission(w, o.Permission)
	w.WriteBool(o.NoPassword)
	w.WriteBytes(o.Secret)
}

// DecodeOperation reads what Operation.Encode wrote.
func DecodeOperation(r *codec.Reader) *Operation {
	kind := r.ReadUint()
	if kind < uint64(Enable) || kind > uint64(ReplaceTokenKey) {
		r.Fail(fmt.Errorf("unknown auth operation kind %d", kind))
	}
	return &Operation{
		Kind:       OperationKind(kind),
		User:       r.ReadString(),
		Role:       r.ReadString(),
		Permission: readPermission(r),
		NoPassword: r.ReadBool(),
		Secret:     r.ReadBytes(),
	}
}

// Encode appends the whole state to w. Equal states have equal encodings.
func (s *State) Encode(w *codec.Writer) {
	w.WriteUint(s.revision)
	w.WriteBytes(s.tokenKey)
	codec.WriteList(w, s.listDefinedRoles(), func(w *codec.Writer, name string) {
		w.WriteString(name)
		codec.WriteList(w, s.rolesByName.get(name).permissions.listPermissions(), func(w *codec.Writer, granted grantedPermission) {
			writePermission(w, granted.Permission)
		})
	})
	w.WriteCount(s.users.countRows() + s.deletedUsers.countRows())
	for name, account := range s.users.iterateRows() {
		w.WriteString(name)
		account.encodeCredentials(w)
		codec.WriteList(w, s.listRoleNames(account), (*codec.Writer).WriteString)
	}
	for digest, date := range s.deletedUsers.iterateRows() {
		w.WriteString(digest)
		w.WriteBytes(nil)
		w.WriteUint(deletedUserFlag)
		w.WriteInt(date)
	}
}

// DecodeState reads what State.Encode wrote. The state aliases the reader's input.
func DecodeState(r *codec.Reader) *State {
	s := NewState()
	s.revision, s.tokenKey = r.ReadUint(), r.ReadBytes()
	for range r.ReadCount() {
		s.loadRole(r.ReadString(), codec.ReadList(r, func() Permission { return readPermission(r) }))
	}
	for range r.ReadCount() {
		if name, passwordHash, flags := r.ReadString(), r.ReadBytes(), r.ReadUint(); flags == deletedUserFlag {
			s.deletedUsers.set(name, r.ReadInt())
		} else {
			s.loadUser(name, decodeCredentials(r, passwordHash, flags), codec.ReadList(r, r.ReadString))
		}
	}
	s.initializeEstimatedBytes()
	return s
}

// loadRole adds a role to a state that is under construction.
func (s *State) loadRole(name string, permissions []Permission) {
	loaded := s.ensureRole(name)
	loaded.isDefined = true
	for _, permission := range permissions {
		loaded.permissions = loaded.permissions.insertPermission(grantedPermission{permission, s.allocateID()})
	}
}

// loadUser adds a user to a state that is under construction.
func (s *State) loadUser(name string, account *user, roleNames []string) {
	for _, roleName := range roleNames {
		account.roleIDs = append(account.roleIDs, s.ensureRole(roleName).id)
	}
	slices.Sort(account.roleIDs)
	s.users.set(name, account)
}

// The flags of a user's credentials. All but the first need feature version 4.
const (
	noPasswordFlag = 1 << iota
	credentialDateFlag
	passwordChangedFlag
	// deletedUserFlag stands alone, and ends a row of State.Encode that has a digest in place of a name.
	deletedUserFlag
	disputedDateFlag
)

func (u *user) encodeCredentials(w *codec.Writer) {
	var flags uint64
	if u.noPassword {
		flags |= noPasswordFlag
	}
	if u.credentialDate != 0 {
		flags |= credentialDateFlag
	}
	if u.isPasswordChanged {
		flags |= passwordChangedFlag
	}
	if u.disputedDate != 0 {
		flags |= disputedDateFlag
	}
	w.WriteBytes(u.passwordHash)
	w.WriteUint(flags)
	w.WriteUint(u.credentialRevision)
	if u.credentialDate != 0 {
		w.WriteInt(u.credentialDate)
	}
	if u.disputedDate != 0 {
		w.WriteInt(u.disputedDate)
	}
}

// decodeCredentials reads what encodeCredentials wrote after passwordHash and flags.
func decodeCredentials(r *codec.Reader, passwordHash []byte, flags uint64) *user {
	if flags&^disputedDateFlag >= deletedUserFlag {
		r.Fail(fmt.Errorf("%w: credential flags %#x", ErrUnknownRecordsVersion, flags))
	}
	account := &user{
		passwordHash: passwordHash, credentialRevision: r.ReadUint(),
		noPassword: flags&noPasswordFlag != 0, isPasswordChanged: flags&passwordChangedFlag != 0,
	}
	if flags&credentialDateFlag != 0 {
		account.credentialDate = r.ReadInt()
	}
	if flags&disputedDateFlag != 0 {
		account.disputedDate = r.ReadInt()
	}
	return account
}

func writePermission(w *codec.Writer, permission Permission) {
	w.WriteInt(int64(permission.Type))
	w.WriteBytes(permission.Range.Key)
	w.WriteBytes(permission.Range.End)
}

func readPermission(r *codec.Reader) Permission {
	return Permission{
		Type:  authpb.Permission_Type(r.ReadInt()),
		Range: keyrange.Range{Key: r.ReadBytes(), End: r.ReadBytes()},
	}
}
