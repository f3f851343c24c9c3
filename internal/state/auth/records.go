package auth

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/nilvane/tailrace/internal/base/codec"
)

// recordsVersion covers all records. It is stored in the header.
const recordsVersion = 1

// The first byte of a record's key. A record refers only to records that sort before it.
const (
	headerRecord      = 0
	roleRecord        = 1 // + ID
	permissionRecord  = 2 // + ID
	userRecord        = 3 // + name
	deletedUserRecord = 4 // + hashUserName, from feature version 4
)

// ErrUnknownRecordsVersion reports records that a newer release wrote.
var ErrUnknownRecordsVersion = errors.New("unknown version of the auth records")

// Record is one separately stored part of a State. A nil Value deletes it.
type Record struct {
	Key, Value []byte
}

// HasRecords reports whether the state is stored as records, and must change through ApplyToRecords.
func (s *State) HasRecords() bool { return s.hasRecords }

func formatRoleKey(id uint64) []byte { return binary.BigEndian.AppendUint64([]byte{roleRecord}, id) }

func formatPermissionKey(id uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{permissionRecord}, id)
}

func formatUserKey(name string) []byte { return append([]byte{userRecord}, name...) }

func (s *State) newHeaderRecord() Record {
	var w codec.Writer
	w.WriteUint(recordsVersion)
	w.WriteUint(s.revision)
	w.WriteUint(s.lastID)
	w.WriteBytes(s.tokenKey)
	return Record{[]byte{headerRecord}, w}
}

func (r *role) newRecord() Record {
	var w codec.Writer
	w.WriteString(r.name)
	w.WriteBool(r.isDefined)
	return Record{formatRoleKey(r.id), w}
}

func (p grantedPermission) newRecord(roleID uint64) Record {
	var w codec.Writer
	w.WriteUint(roleID)
	writePermission(&w, p.Permission)
	return Record{formatPermissionKey(p.id), w}
}

func (u *user) newRecord(name string) Record {
	var w codec.Writer
	u.encodeCredentials(&w)
	codec.WriteList(&w, u.roleIDs, (*codec.Writer).WriteUint)
	return Record{formatUserKey(name), w}
}

func newDeletedUserRecord(digest string, date int64) Record {
	var w codec.Writer
	w.WriteInt(date)
	return Record{append([]byte{deletedUserRecord}, digest...), w}
}

// listRecords returns all records of a state without orphans.
func (s *State) listRecords() []Record {
	records := []Record{s.newHeaderRecord()}
	for id, listed := range s.rolesByID.iterateRows() {
		records = append(records, listed.newRecord())
		listed.permissions.visitPermissions(func(permission grantedPermission) bool {
			records = append(records, permission.newRecord(id))
			return true
		})
	}
	for name, account := range s.users.iterateRows() {
		records = append(records, account.newRecord(name))
	}
	for digest, date := range s.deletedUsers.iterateRows() {
		records = append(records, newDeletedUserRecord(digest, date))
	}
	return records
}

// LoadRecords returns the state whose records scan visits in key order, or nil
// if there are none. It does not retain the arguments of visit.
func LoadRecords(scan func(visit func(Record) error) error) (*State, error) {
	s := NewState()
	if err := scan(func(record Record) error {
		r := codec.NewReader(bytes.Clone(record.Value))
		s.loadRecord(record.Key, r)
		if err := r.Finish(); err != nil {
			return fmt.Errorf("decode auth record %.64q: %w", record.Key, err)
		}
		return nil
	}); err != nil || !s.hasRecords {
		return nil, err
	}
	s.initializeEstimatedBytes()
	return s, nil
}

func (s *State) loadRecord(key []byte, r *codec.Reader) {
	const idKeySize = 1 + 8
	switch {
	case len(key) == 1 && key[0] == headerRecord:
		if version := r.ReadUint(); version != recordsVersion {
			r.Fail(fmt.Errorf("%w: %d, expected %d", ErrUnknownRecordsVersion, version, recordsVersion))
		}
		s.hasRecords, s.revision, s.lastID, s.tokenKey = true, r.ReadUint(), r.ReadUint(), r.ReadBytes()
	case !s.hasRecords:
		r.Fail(errors.New("the header record is missing"))
	case len(key) == idKeySize && key[0] == roleRecord:
		s.storeRole(&role{id: binary.BigEndian.Uint64(key[1:]), name: r.ReadString(), isDefined: r.ReadBool()})
	case len(key) == idKeySize && key[0] == permissionRecord:
		roleID, permission := r.ReadUint(), grantedPermission{readPermission(r), binary.BigEndian.Uint64(key[1:])}
		if owner := s.rolesByID.get(roleID); owner != nil {
			owner.permissions = owner.permissions.insertPermission(permission)
		} else {
			s.orphans.set(roleID, s.orphans.get(roleID).insertPermission(permission))
		}
	case len(key) > 0 && key[0] == userRecord:
		account := decodeCredentials(r, r.ReadBytes(), r.ReadUint())
		if account.roleIDs = codec.ReadList(r, r.ReadUint); !slices.IsSorted(account.roleIDs) {
			r.Fail(errors.New("role IDs are not sorted"))
		}
		s.users.set(string(key[1:]), account)
	case len(key) > 0 && key[0] == deletedUserRecord:
		s.deletedUsers.set(string(key[1:]), r.ReadInt())
	default:
		r.Fail(errors.New("unknown kind of key"))
	}
}
