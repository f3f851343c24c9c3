package auth

import (
	"bytes"
	"slices"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/base/keyrange"
)

// These are apply rules: changing one needs a new feature version.
const (
	// MaxRolesPerUser bounds the work of a change to a user, and of a permission check.
	MaxRolesPerUser = 4096
	// orphansPerChange is the number of permission records of deleted roles that each change removes.
	orphansPerChange = 16
)

var errTooManyRoles = status.Errorf(codes.FailedPrecondition,
	"tailrace: a user can hold at most %d roles; grant several permissions to one role instead", MaxRolesPerUser)

// change builds the next State, and lists the records that differ from the previous one.
type change struct {
	*State
	records []Record
	// date is in Unix milliseconds, or 0 if it must not be stored.
	date, disputedDate int64
}

// Apply returns the state after operation, or the error for the client, for a
// caller that stores the result of Encode. The caller has checked the sender
// with CheckAdmin. The result shares no memory with operation, and the receiver
// is unchanged. Calls on one State must not be concurrent.
func (s *State) Apply(operation *Operation) (*State, error) {
	if s.isSatisfied(operation) {
		return s, nil
	}
	next := s.beginChange()
	if err := next.applyOperation(operation); err != nil {
		return nil, err
	}
	return next.State, nil
}

// ApplyToRecords is Apply for a caller that stores separate records, and also
// returns those to write. Their number does not depend on the size of the
// state, except that the first change of a state without records returns all.
func (s *State) ApplyToRecords(operation *Operation) (*State, []Record, error) {
	return s.ApplyToRecordsAt(operation, 0)
}

// ApplyToRecordsAt is ApplyToRecords, and stores date with a new user or password.
// date is in Unix milliseconds, and needs feature version 4 unless it is 0.
func (s *State) ApplyToRecordsAt(operation *Operation, date int64) (*State, []Record, error) {
	return s.ApplyWithDisputedDate(operation, date, 0)
}

// ApplyWithDisputedDate is ApplyToRecordsAt. disputedDate, unless 0, is a later date that holds until SettleDisputedDates.
func (s *State) ApplyWithDisputedDate(operation *Operation, date, disputedDate int64) (*State, []Record, error) {
	if s.isSatisfied(operation) {
		return s, nil, nil
	}
	if operation.Kind == UserGrantRole && s.countRoles(s.users.get(operation.User)) >= MaxRolesPerUser {
		return nil, nil, errTooManyRoles
	}
	next := s.beginChange()
	next.date, next.disputedDate = date, disputedDate
	if err := next.applyOperation(operation); err != nil {
		return nil, nil, err
	}
	result, records := next.finishRecords()
	return result, records, nil
}

// finishRecords returns the next state and the records to write, which are all for a state that had none.
func (c *change) finishRecords() (*State, []Record) {
	if !c.hasRecords {
		// Encode omits the IDs, so those in memory depend on when the member last started.
		var encoded codec.Writer
		c.Encode(&encoded)
		converted := DecodeState(codec.NewReader(encoded))
		converted.hasRecords = true
		return converted, converted.listRecords()
	}
	return c.State, append(c.records, c.newHeaderRecord())
}

// isSatisfied reports whether operation succeeds without a change.
func (s *State) isSatisfied(operation *Operation) bool {
	switch operation.Kind {
	case Enable:
		return s.IsEnabled()
	case Disable, ReplaceTokenKey:
		return !s.IsEnabled()
	case UserGrantRole:
		return s.users.get(operation.User).hasRole(s.rolesByName.get(operation.Role))
	default:
		return false
	}
}

func (s *State) countRoles(account *user) (count int) {
	for range s.iterateRoles(account) {
		count++
	}
	return count
}

func (s *State) beginChange() *change {
	next := *s
	next.users, next.rolesByName, next.rolesByID, next.orphans = s.users.clone(), s.rolesByName.clone(), s.rolesByID.clone(), s.orphans.clone()
	next.deletedUsers, next.failureCost = s.deletedUsers.clone(), new(atomic.Int32)
	return &change{State: &next}
}

func (c *change) applyOperation(operation *Operation) error {
	defer c.removeOrphans()
	previousBytes := c.estimateChangedBytes(operation)
	defer func() { c.estimatedBytes += c.estimateChangedBytes(operation) - previousBytes }()
	if operation.Kind == Enable || operation.Kind == ReplaceTokenKey {
		return c.enable(operation.Secret)
	}
	c.revision++
	switch operation.Kind {
	case Disable:
		c.tokenKey = nil
		return nil
	case UserAdd:
		return c.addUser(operation)
	case UserDelete, UserChangePassword, UserGrantRole, UserRevokeRole:
		return c.updateUser(operation)
	case RoleAdd:
		return c.addRole(operation.Role)
	case RoleDelete:
		return c.deleteRole(operation.Role)
	case RoleGrantPermission, RoleRevokePermission:
		return c.updatePermissions(operation)
	default:
		return rpctypes.ErrGRPCInvalidAuthMgmt
	}
}

func (c *change) enable(tokenKey []byte) error {
	switch root := c.users.get(RootName); {
	case root == nil:
		return rpctypes.ErrGRPCRootUserNotExist
	case !c.isAdmin(root):
		return rpctypes.ErrGRPCRootRoleNotExist
	case len(tokenKey) == 0:
		return rpctypes.ErrGRPCInvalidAuthMgmt
	}
	c.tokenKey = bytes.Clone(tokenKey)
	return nil
}

func (c *change) addUser(operation *Operation) error {
	if operation.User == "" {
		return rpctypes.ErrGRPCUserEmpty
	}
	if c.users.get(operation.User) != nil {
		return rpctypes.ErrGRPCUserAlreadyExist
	}
	c.writeUser(operation.User, &user{
		passwordHash:       bytes.Clone(operation.Secret),
		noPassword:         operation.NoPassword,
		credentialRevision: c.revision,
		credentialDate:     max(c.date, c.deletedUsers.get(c.findDeletionKey(operation.User))),
		disputedDate:       c.disputedDate,
		isPasswordChanged:  c.date != 0 && c.mayHaveDeletedUser(operation.User),
	})
	return nil
}

func (c *change) updateUser(operation *Operation) error {
	previous := c.users.get(operation.User)
	if previous == nil {
		return rpctypes.ErrGRPCUserNotFound
	}
	account := *previous
	account.roleIDs = slices.DeleteFunc(slices.Clone(account.roleIDs), func(id uint64) bool { return c.rolesByID.get(id) == nil })
	isProtected := c.IsEnabled() && operation.User == RootName
	switch operation.Kind {
	case UserDelete:
		if isProtected {
			return rpctypes.ErrGRPCInvalidAuthMgmt
		}
		c.users.delete(operation.User)
		c.recordUserDeletion(operation.User, account.credentialDate)
		c.records = append(c.records, Record{Key: formatUserKey(operation.User)})
		return nil
	case UserChangePassword:
		account.passwordHash, account.credentialRevision = bytes.Clone(operation.Secret), c.revision
		account.credentialDate, account.isPasswordChanged = max(c.date, account.credentialDate), c.date != 0
		account.disputedDate = max(c.disputedDate, account.disputedDate)
	case UserGrantRole:
		if c.findDefinedRole(operation.Role) == nil && operation.Role != RootName {
			return rpctypes.ErrGRPCRoleNotFound
		}
		granted := c.ensureRole(operation.Role)
		if !granted.isDefined {
			c.records = append(c.records, granted.newRecord())
		}
		index, _ := slices.BinarySearch(account.roleIDs, granted.id)
		account.roleIDs = slices.Insert(account.roleIDs, index, granted.id)
	case UserRevokeRole:
		if isProtected && operation.Role == RootName {
			return rpctypes.ErrGRPCInvalidAuthMgmt
		}
		revoked := c.rolesByName.get(operation.Role)
		if !account.hasRole(revoked) {
			return rpctypes.ErrGRPCRoleNotGranted
		}
		account.roleIDs = slices.DeleteFunc(account.roleIDs, func(id uint64) bool { return id == revoked.id })
	}
	c.writeUser(operation.User, &account)
	return nil
}

func (c *change) writeUser(name string, account *user) {
	c.users.set(name, account)
	c.records = append(c.records, account.newRecord(name))
}

// ensureRole returns the role with name. If there is none, it adds an undefined one.
func (s *State) ensureRole(name string) *role {
	found := s.rolesByName.get(name)
	if found == nil {
		found = &role{id: s.allocateID(), name: name}
		s.storeRole(found)
	}
	return found
}

func (s *State) allocateID() uint64 {
	s.lastID++
	return s.lastID
}

func (s *State) storeRole(stored *role) {
	s.rolesByName.set(stored.name, stored)
	s.rolesByID.set(stored.id, stored)
}

func (c *change) addRole(name string) error {
	if name == "" {
		return rpctypes.ErrGRPCRoleEmpty
	}
	if c.findDefinedRole(name) != nil {
		return rpctypes.ErrGRPCRoleAlreadyExist
	}
	added := *c.ensureRole(name)
	added.isDefined = true
	c.storeRole(&added)
	c.records = append(c.records, added.newRecord())
	return nil
}

func (c *change) deleteRole(name string) error {
	if c.IsEnabled() && name == RootName {
		return rpctypes.ErrGRPCInvalidAuthMgmt
	}
	deleted := c.findDefinedRole(name)
	if deleted == nil {
		return rpctypes.ErrGRPCRoleNotFound
	}
	c.rolesByName.delete(name)
	c.rolesByID.delete(deleted.id)
	if deleted.permissions != nil {
		c.orphans.set(deleted.id, deleted.permissions)
	}
	c.records = append(c.records, Record{Key: formatRoleKey(deleted.id)})
	return nil
}

// removeOrphans removes more permissions than a change can add, so orphans never accumulate.
func (c *change) removeOrphans() {
	for range orphansPerChange {
		row, found := c.orphans.tree.Min()
		if !found {
			return
		}
		first := row.value
		for first.left != nil {
			first = first.left
		}
		c.records = append(c.records, Record{Key: formatPermissionKey(first.permission.id)})
		if remaining := row.value.removePermission(first.permission.Range); remaining != nil {
			c.orphans.set(row.key, remaining)
		} else {
			c.orphans.delete(row.key)
		}
	}
}

func (c *change) updatePermissions(operation *Operation) error {
	keys := operation.Permission.Range
	isGrant := operation.Kind == RoleGrantPermission
	if isGrant && (len(keys.Key) == 0 || keys.IsEmpty()) {
		return rpctypes.ErrGRPCInvalidAuthMgmt
	}
	previous := c.findDefinedRole(operation.Role)
	if previous == nil {
		return rpctypes.ErrGRPCRoleNotFound
	}
	updated := *previous
	permission, found := updated.permissions.findPermission(keys)
	switch {
	case found:
		updated.reductionCount++
	case isGrant:
		permission.id, permission.Range = c.allocateID(), keyrange.Range{Key: bytes.Clone(keys.Key), End: bytes.Clone(keys.End)}
	default:
		return rpctypes.ErrGRPCPermissionNotGranted
	}
	if isGrant {
		permission.Type = operation.Permission.Type
		updated.permissions = updated.permissions.insertPermission(permission)
		c.records = append(c.records, permission.newRecord(updated.id))
	} else {
		updated.permissions = updated.permissions.removePermission(keys)
		c.records = append(c.records, Record{Key: formatPermissionKey(permission.id)})
	}
	c.storeRole(&updated)
	return nil
}
