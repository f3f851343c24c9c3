package auth

import (
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"

	"github.com/nilvane/tailrace/internal/codec"
	"github.com/nilvane/tailrace/internal/keyrange"
)

// The formats in this file are versioned by the command and the state that contain them.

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
	if kind < uint64(Enable) || kind > uint64(RoleRevokePermission) {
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

// Encode appends the state to w. Equal states have equal encodings.
func (s *State) Encode(w *codec.Writer) {
	w.WriteUint(s.revision)
	w.WriteBytes(s.tokenKey)
	w.WriteCount(len(s.roles))
	for _, name := range slices.Sorted(maps.Keys(s.roles)) {
		w.WriteString(name)
		codec.WriteList(w, s.roles[name], writePermission)
	}
	w.WriteCount(len(s.users))
	for _, name := range slices.Sorted(maps.Keys(s.users)) {
		account := s.users[name]
		w.WriteString(name)
		w.WriteBytes(account.passwordHash)
		w.WriteBool(account.noPassword)
		w.WriteUint(account.credentialRevision)
		codec.WriteList(w, account.roles, (*codec.Writer).WriteString)
	}
}

// DecodeState reads what State.Encode wrote. The state aliases the reader's input.
func DecodeState(r *codec.Reader) *State {
	s := NewState()
	s.revision, s.tokenKey = r.ReadUint(), r.ReadBytes()
	for range r.ReadCount() {
		name := r.ReadString()
		s.roles[name] = codec.ReadList(r, func() Permission { return readPermission(r) })
	}
	for range r.ReadCount() {
		s.storeUser(r.ReadString(), user{
			passwordHash:       r.ReadBytes(),
			noPassword:         r.ReadBool(),
			credentialRevision: r.ReadUint(),
			roles:              codec.ReadList(r, r.ReadString),
		})
	}
	return s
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
