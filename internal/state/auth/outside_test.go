package auth

import (
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/codec"
)

func TestCredentialDatesAreEncodedUnlessOmitted(t *testing.T) {
	buildState := func(date int64) (s *State) {
		s = NewState()
		for _, kind := range []OperationKind{UserAdd, UserChangePassword} {
			var err error
			s, _, err = s.ApplyToRecordsAt(&Operation{Kind: kind, User: "alice"}, date)
			require.NoError(t, err)
		}
		return s
	}
	encodeState := func(s *State) (w codec.Writer) {
		s.Encode(&w)
		return w
	}
	dated := buildState(100_000)
	decoded := DecodeState(codec.NewReader(encodeState(dated)))
	for issueSecond, isValid := range map[int64]bool{100: false, 101: true} {
		_, err := decoded.VerifyOutsideClaims(OutsideClaims{User: "alice", IssuedAt: time.Unix(issueSecond, 0)})
		require.Equal(t, isValid, err == nil, issueSecond)
	}
}

// applyDatedOperations also updates stored, and requires that it loads as the result.
func applyDatedOperations(t *testing.T, s *State, stored map[string][]byte, operations ...*Operation) *State {
	for _, operation := range operations {
		next, records, err := s.ApplyToRecordsAt(operation, 100_000)
		require.NoError(t, err)
		s = reloadRecords(t, next, stored, records)
	}
	return s
}

func reloadRecords(t *testing.T, expected *State, stored map[string][]byte, records []Record) *State {
	for _, record := range records {
		if stored[string(record.Key)] = record.Value; record.Value == nil {
			delete(stored, string(record.Key))
		}
	}
	loaded, err := LoadRecords(func(visit func(Record) error) error {
		for _, key := range slices.Sorted(maps.Keys(stored)) {
			require.NoError(t, visit(Record{[]byte(key), stored[key]}))
		}
		return nil
	})
	require.NoError(t, err)
	var expectedBytes, loadedBytes codec.Writer
	expected.Encode(&expectedBytes)
	loaded.Encode(&loadedBytes)
	require.Equal(t, expectedBytes, loadedBytes)
	return loaded
}

func restoreFromEncoding(t *testing.T, s *State) *State {
	var w codec.Writer
	s.Encode(&w)
	r := codec.NewReader(w)
	restored := DecodeState(r)
	require.NoError(t, r.Finish())
	return restored
}

func TestUserDeletionOutlastsRestartAndRestore(t *testing.T) {
	addAlice := &Operation{Kind: UserAdd, User: "alice"}
	deleted := applyDatedOperations(t, NewState(), map[string][]byte{}, addAlice, &Operation{Kind: UserDelete, User: "alice"})
	require.EqualValues(t, 100_000, restoreFromEncoding(t, deleted).deletedUsers.get(hashUserName("alice")))
	s := applyDatedOperations(t, restoreFromEncoding(t, deleted), map[string][]byte{}, &Operation{Kind: UserAdd, User: "bob"}, addAlice)
	for name, isValid := range map[string]bool{"alice": false, "bob": true} {
		_, err := s.VerifyOutsideClaims(OutsideClaims{User: name})
		require.Equal(t, isValid, err == nil, name)
	}
}

func TestDeletedUsersAreBounded(t *testing.T) {
	next := NewState().beginChange()
	next.recordUserDeletion("below feature version 4", 0)
	require.Empty(t, next.records)
	next.date = 1
	for index := range maxDeletedUsers + 2 {
		next.recordUserDeletion(strconv.Itoa(index), int64(index))
	}
	require.Equal(t, maxDeletedUsers+1, next.deletedUsers.countRows(), "further names share one row")
	require.EqualValues(t, maxDeletedUsers+1, next.deletedUsers.get(next.findDeletionKey(strconv.Itoa(maxDeletedUsers))))
	require.True(t, next.mayHaveDeletedUser(strconv.Itoa(maxDeletedUsers)))
}
