package auth

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/base/keyrange"
)

// recordStore is a State with the records that a member would have stored.
type recordStore struct {
	*State
	records map[string][]byte
}

func newRecordStore(initial *State) *recordStore { return &recordStore{initial, map[string][]byte{}} }

func (s *recordStore) applyOperation(operation Operation) ([]Record, error) {
	next, records, err := s.ApplyToRecords(&operation)
	if err == nil {
		s.State = next
	}
	for _, record := range records {
		if s.records[string(record.Key)] = record.Value; record.Value == nil {
			delete(s.records, string(record.Key))
		}
	}
	return records, err
}

func (s *recordStore) requireApplied(t testing.TB, operations ...Operation) {
	for _, operation := range operations {
		_, err := s.applyOperation(operation)
		require.NoError(t, err)
	}
}

func (s *recordStore) loadState() (*State, error) {
	return LoadRecords(func(visit func(Record) error) error {
		for _, key := range slices.Sorted(maps.Keys(s.records)) {
			if err := visit(Record{[]byte(key), s.records[key]}); err != nil {
				return err
			}
		}
		return nil
	})
}

func drawRange(random *rand.Rand) keyrange.Range {
	drawKey := func() []byte { return []byte{'a' + byte(random.IntN(8)), 0}[:1+random.IntN(2)] }
	return keyrange.Range{Key: drawKey(), End: [][]byte{nil, nil, {0}, drawKey(), drawKey(), drawKey(), drawKey()}[random.IntN(7)]}
}

func drawOperation(random *rand.Rand) Operation {
	operation := Operation{
		Kind: OperationKind(1 + random.IntN(int(RoleRevokePermission))), Secret: []byte{byte(random.Uint32())},
		User: []string{"root", "alice", "bob"}[random.IntN(3)], Role: []string{"root", "a", "b", "c"}[random.IntN(4)],
		Permission: Permission{Type: authpb.Permission_Type(random.IntN(4)), Range: drawRange(random)},
	}
	if random.IntN(8) != 0 {
		operation.Kind = []OperationKind{RoleGrantPermission, RoleGrantPermission, RoleRevokePermission, UserGrantRole, Enable}[random.IntN(5)]
	}
	return operation
}

// mergePermissions computes the access of a user from the responses of the queries.
func mergePermissions(s *State, name string, excluded authpb.Permission_Type) keyrange.Set {
	var ranges []keyrange.Range
	account, _ := s.GetUser(root, name)
	for _, roleName := range account.GetRoles() {
		if roleName == RootName {
			return keyrange.NewSet([]keyrange.Range{{End: []byte{0}}})
		}
		held, _ := s.GetRole(root, roleName)
		for _, permission := range held.Perm {
			if permission.PermType != excluded && permission.PermType <= authpb.Permission_READWRITE {
				ranges = append(ranges, keyrange.Range{Key: permission.Key, End: permission.RangeEnd})
			}
		}
	}
	return keyrange.NewSet(ranges)
}

// Three members apply the same operations: one stores the whole state, one
// converts to records midway, and one does the same but restarts after each operation.
func TestRecordsAgreeWithWholeState(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		whole := NewState()
		for range random.IntN(300) {
			if next, err := whole.Apply(new(drawOperation(random))); err == nil {
				whole = next
			}
		}
		running, restarting := newRecordStore(whole), newRecordStore(DecodeState(codec.NewReader(encodeState(whole))))
		for range 600 {
			operation, older := drawOperation(random), running.State
			next, expectedErr := whole.Apply(&operation)
			if expectedErr == nil {
				whole = next
			}
			records, err := running.applyOperation(operation)
			require.Equal(t, expectedErr, err)
			restartedRecords, _ := restarting.applyOperation(operation)
			require.Equal(t, records, restartedRecords, "seed %d: %v", seed, &operation)
			if restarting.HasRecords() {
				restarting.State, err = restarting.loadState()
				require.NoError(t, err)
			}
			require.Equal(t, encodeState(whole), encodeState(restarting.State))
			requireChecksMatchQueries(t, older, running.State, drawRange(random))
		}
	}
}

func requireChecksMatchQueries(t *testing.T, older, s *State, keys keyrange.Range) {
	if !s.IsEnabled() {
		return
	}
	readable := mergePermissions(s, "alice", authpb.Permission_WRITE)
	require.Equal(t, readable.Covers(keys), s.CheckRead(alice, keys.Key, keys.End) == nil)
	require.Equal(t, mergePermissions(s, "alice", authpb.Permission_READ).Covers(keys), s.CheckWrite(alice, keys.Key, keys.End) == nil)
	if older.IsEnabled() {
		require.Equal(t, readable.CoversSet(mergePermissions(older, "alice", authpb.Permission_WRITE)), s.RetainsReadAccess(older, alice))
	}
}

func TestPermissionsOfOneKeyStayInOrderOfGranting(t *testing.T) {
	s := applyAll(t, newEnabledState(t), newGrant(authpb.Permission_READ, "a", "z"), newGrant(authpb.Permission_READ, "a", ""), newGrant(authpb.Permission_WRITE, "a", "c"))
	response, err := s.GetRole(root, "team")
	require.NoError(t, err)
	var ends []string
	for _, permission := range response.Perm {
		ends = append(ends, string(permission.RangeEnd))
	}
	require.Equal(t, []string{"c", "z", "", "e"}, ends)
}

func newSharedGrant(index int) Operation {
	return Operation{Kind: RoleGrantPermission, Role: "shared", Permission: Permission{Range: keyrange.Range{Key: fmt.Appendf(nil, "key-%d", index)}}}
}

// newLargeStore has size users and roles, and the role "shared", which has size permissions and is held by all users.
func newLargeStore(t testing.TB, size int) *recordStore {
	s := newRecordStore(NewState())
	s.requireApplied(t, Operation{Kind: RoleAdd, Role: "shared"})
	for index := range size {
		name := fmt.Sprint("name-", index)
		s.requireApplied(t, Operation{Kind: UserAdd, User: name}, Operation{Kind: RoleAdd, Role: name},
			Operation{Kind: UserGrantRole, User: name, Role: "shared"}, newSharedGrant(index))
	}
	return s
}

func TestWorkOfChangeDoesNotGrowWithState(t *testing.T) {
	s := newLargeStore(t, 10_000)
	revocation := newSharedGrant(7)
	revocation.Kind = RoleRevokePermission
	for _, operation := range []Operation{
		{Kind: UserAdd, User: "new"}, {Kind: UserDelete, User: "name-7"}, {Kind: UserChangePassword, User: "name-7"},
		{Kind: UserGrantRole, User: "name-7", Role: "name-8"}, {Kind: UserRevokeRole, User: "name-7", Role: "shared"},
		{Kind: RoleAdd, Role: "new"}, {Kind: RoleDelete, Role: "shared"}, newSharedGrant(-1), revocation,
	} {
		// A copy of any table, or of the role's permissions, takes thousands of allocations.
		require.Less(t, testing.AllocsPerRun(1, func() {
			_, records, err := s.ApplyToRecords(&operation)
			require.NoError(t, err)
			require.LessOrEqual(t, len(records), 3+orphansPerChange)
		}), 1000.0, "%v", &operation)
	}
}

func TestLaterChangesRemoveRecordsOfDeletedRole(t *testing.T) {
	const size = 10 * orphansPerChange
	s := newLargeStore(t, size)
	s.requireApplied(t, Operation{Kind: RoleDelete, Role: "shared"}, Operation{Kind: RoleAdd, Role: "shared"})
	account, err := s.GetUser(root, "name-1")
	require.NoError(t, err)
	require.Empty(t, account.Roles, "a new role with the same name is held by nobody")
	for range size / orphansPerChange {
		s.State, err = s.loadState()
		require.NoError(t, err)
		s.requireApplied(t, Operation{Kind: UserChangePassword, User: "name-1"})
	}
	require.Len(t, s.records, 2+2*size)
}

func TestRolesOfOneUserAreLimited(t *testing.T) {
	account := &authpb.User{Name: []byte("alice")}
	roles := []*authpb.Role{{Name: []byte("last")}}
	for index := range MaxRolesPerUser {
		account.Roles, roles = append(account.Roles, fmt.Sprint(index)), append(roles, &authpb.Role{Name: fmt.Append(nil, index)})
	}
	s, grant := newRecordStore(Import(false, 1, []*authpb.User{account}, roles)), Operation{Kind: UserGrantRole, User: "alice", Role: "last"}
	_, err := s.Apply(&grant)
	require.NoError(t, err, "earlier feature versions have no limit")
	_, err = s.applyOperation(grant)
	require.Equal(t, errTooManyRoles, err)
	s.requireApplied(t, Operation{Kind: RoleDelete, Role: "0"}, grant)
}

func TestUnknownRecordsVersionIsRefused(t *testing.T) {
	s := newLargeStore(t, 1)
	s.records[string([]byte{headerRecord})][0]++
	_, err := s.loadState()
	require.ErrorIs(t, err, ErrUnknownRecordsVersion)
}

func FuzzLoadRecords(f *testing.F) {
	s := newLargeStore(f, 2)
	for key, value := range s.records {
		f.Add([]byte(key), value)
	}
	f.Fuzz(func(t *testing.T, key, value []byte) {
		damaged := recordStore{records: maps.Clone(s.records)}
		damaged.records[string(key)] = bytes.Clone(value)
		if loaded, err := damaged.loadState(); err == nil {
			r := codec.NewReader(encodeState(loaded))
			DecodeState(r)
			require.NoError(t, r.Finish())
		}
	})
}

func BenchmarkGrantToRoleOfAllUsers(b *testing.B) {
	for _, size := range []int{300, 3000, 30_000} {
		b.Run(fmt.Sprint("users=", size), func(b *testing.B) {
			s, grant := newLargeStore(b, size), newSharedGrant(-1)
			for b.Loop() {
				if _, _, err := s.ApplyToRecords(&grant); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
