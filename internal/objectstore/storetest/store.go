// Package storetest checks the contract of package objectstore. StoreChecks
// are for every Store, fakes included. RunBackendChecks adds those that need a server.
package storetest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// Subject is an empty Store under test, with the context and the scheduler of the task that runs the check.
type Subject struct {
	objectstore.Store
	Context   context.Context
	Scheduler scheduler.Scheduler
	// Clock belongs to Store, which has not yet sent a request.
	Clock        objectstore.Clock
	Capabilities objectstore.Capabilities
	// MayFailLosers allows the loser of a race another error than ErrExists, as from a server that rejects overlapping writes.
	MayFailLosers bool
	// GetStoreTime returns the true time of the store.
	GetStoreTime func() time.Time
}

// StoreChecks holds each check by name. Each needs a Subject of its own.
var StoreChecks = map[string]func(Subject, require.TestingT){
	"Copy":          Subject.checkCopy,
	"PutAndGet":     Subject.checkPutAndGet,
	"BodyOwnership": Subject.checkBodyOwnership,
	"GetRange":      Subject.checkGetRange,
	"GetPrefix":     Subject.checkGetPrefix,
	"Create":        Subject.checkCreate,
	"CreateRace":    Subject.checkCreateRace,
	"ListOrder":     Subject.checkListOrder,
	"ListAfter":     Subject.checkListAfter,
	"ListNumbers":   Subject.checkListNumbers,
	"ListPages":     Subject.checkListPages,
	"Delete":        Subject.checkDelete,
	"Cancellation":  Subject.checkCancellation,
	"Clock":         Subject.checkClock,
}

// maxDateError allows for a loaded machine, but not for a wrong time zone.
const maxDateError = 10 * time.Minute

func generateBody(size int) []byte {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(body) // It never fails.
	return body
}

func (s Subject) requireBody(t require.TestingT, key string, expected []byte) {
	body, err := s.Get(s.Context, key)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, body), "body of %s differs", key)
}

func (s Subject) requireVacant(t require.TestingT, key string) {
	_, err := s.Get(s.Context, key)
	require.ErrorIs(t, err, objectstore.ErrNotFound)
}

// listKeys calls List if afterKey is empty, and ListAfter otherwise.
func (s Subject) listKeys(t require.TestingT, prefix, afterKey string, limit int) []string {
	var objects []objectstore.ObjectInfo
	var err error
	if afterKey == "" {
		objects, err = s.List(s.Context, prefix, limit)
	} else {
		objects, err = s.ListAfter(s.Context, prefix, afterKey, limit)
	}
	require.NoError(t, err)
	keys := []string{}
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	return keys
}

// createLogKeys stores keyCount empty objects under log/, and returns their keys in order.
func (s Subject) createLogKeys(t require.TestingT, keyCount int) []string {
	keys := make([]string, keyCount)
	require.NoError(t, scheduler.ForEach(s.Context, s.Scheduler, keyCount, 8, func(ctx context.Context, index int) error {
		keys[index] = fmt.Sprintf("log/%03d/%05d", index/100, index)
		return s.Put(ctx, keys[index], nil)
	}))
	return keys
}

func (s Subject) checkPutAndGet(t require.TestingT) {
	for _, key := range []string{"a/b", "with space+plus&<xml>%2F?é"} {
		s.requireVacant(t, key)
		for _, size := range []int{1, 5 << 20, 0, 1000} {
			body := generateBody(size)
			require.NoError(t, s.Put(s.Context, key, body))
			s.requireBody(t, key, body)
			objects, err := s.List(s.Context, key, 0)
			require.NoError(t, err)
			require.Len(t, objects, 1, "a whole key is a prefix")
			assert.Equal(t, key, objects[0].Key)
			assert.Equal(t, int64(size), objects[0].Size)
			assert.WithinDuration(t, s.GetStoreTime(), objects[0].LastModified, maxDateError)
		}
	}
}

func (s Subject) checkBodyOwnership(t require.TestingT) {
	sent := []byte("body")
	require.NoError(t, s.Put(s.Context, "key", sent))
	clear(sent)
	received, err := s.Get(s.Context, "key")
	require.NoError(t, err)
	clear(received)
	s.requireBody(t, "key", []byte("body"))
}

func (s Subject) checkGetRange(t require.TestingT) {
	body := generateBody(1000)
	require.NoError(t, s.Put(s.Context, "key", body))
	for _, bounds := range [][2]int{{0, 1000}, {0, 1}, {999, 1000}, {100, 600}, {5, 5}} {
		buffer := make([]byte, bounds[1]-bounds[0])
		require.NoError(t, s.GetRange(s.Context, "key", int64(bounds[0]), buffer))
		assert.Equal(t, body[bounds[0]:bounds[1]], buffer)
	}
	for _, offset := range []int64{991, 1000} {
		assertNoAnswer(t, s.GetRange(s.Context, "key", offset, make([]byte, 10)), "range past the end")
	}
	assert.ErrorIs(t, s.GetRange(s.Context, "missing", 0, make([]byte, 10)), objectstore.ErrNotFound)
}

// assertNoAnswer checks that err is neither a success nor a statement about an object.
func assertNoAnswer(t assert.TestingT, err error, label string) {
	for _, answer := range []error{nil, objectstore.ErrNotFound, objectstore.ErrExists, objectstore.ErrModified} {
		assert.NotErrorIs(t, err, answer, label)
	}
}

func (s Subject) checkGetPrefix(t require.TestingT) {
	for _, size := range []int{0, 1, 75, 1000} {
		key, body := strconv.Itoa(size), generateBody(size)
		require.NoError(t, s.Put(s.Context, key, body))
		prefix, err := s.GetPrefix(s.Context, key, 75)
		require.NoError(t, err)
		assert.Equal(t, string(body[:min(size, 75)]), string(prefix))
	}
	_, err := s.GetPrefix(s.Context, "missing", 75)
	assert.ErrorIs(t, err, objectstore.ErrNotFound)
}

func (s Subject) checkCreate(t require.TestingT) {
	require.NoError(t, s.Create(s.Context, "key", []byte("first")))
	requireOccupied := func(body, message string) {
		require.ErrorIs(t, s.Create(s.Context, "key", []byte(body)), objectstore.ErrExists, message)
		if s.MayFailLosers {
			// This read, and not a request under test, meets a connection that the server closes after its refusal.
			_, _ = s.Get(s.Context, "key")
		}
	}
	requireOccupied("first", "the same body")
	requireOccupied("second", "another body")
	s.requireBody(t, "key", []byte("first"))

	require.NoError(t, s.Put(s.Context, "key", nil))
	requireOccupied("third", "a tombstone occupies its key")

	require.NoError(t, s.Delete(s.Context, "key"))
	require.NoError(t, s.Create(s.Context, "key", []byte("fourth")))
}

// checkCreateRace runs all races at once, because SeaweedFS takes 2 s for each loser of a key.
func (s Subject) checkCreateRace(t require.TestingT) {
	const keyCount, racerCount = 50, 7
	var errsByKey [keyCount][racerCount]error
	require.NoError(t, scheduler.ForEach(s.Context, s.Scheduler, keyCount*racerCount, keyCount*racerCount, func(ctx context.Context, index int) error {
		keyIndex, racer := index/racerCount, index%racerCount
		errsByKey[keyIndex][racer] = s.Create(ctx, strconv.Itoa(keyIndex), []byte{byte(racer)})
		return nil
	}))
	for keyIndex, errs := range errsByKey {
		winner := slices.Index(errs[:], nil)
		require.NotEqual(t, -1, winner, "no winner: %v", errs)
		for racer, err := range errs {
			require.True(t, racer == winner || errors.Is(err, objectstore.ErrExists) || s.MayFailLosers && err != nil, "racer %d: %v", racer, err)
		}
		s.requireBody(t, strconv.Itoa(keyIndex), []byte{byte(winner)})
	}
}

func (s Subject) checkListOrder(t require.TestingT) {
	keys := []string{"d/0/z", "d/1/10", "d/1/9", "d/B", "d/a", "e"}
	for _, index := range []int{3, 5, 0, 2, 4, 1} {
		require.NoError(t, s.Put(s.Context, keys[index], nil))
	}
	for prefix, expected := range map[string][]string{"": keys, "d": keys[:5], "d/": keys[:5], "d/1": keys[1:3], "d/1/1": keys[1:2], "missing/": {}} {
		assert.Equal(t, expected, s.listKeys(t, prefix, "", 0), "prefix %q", prefix)
	}
}

// checkListAfter uses a limit of 1 too, which a back end misses if it only drops an inclusive start key from the page.
func (s Subject) checkListAfter(t require.TestingT) {
	keys := []string{"d/1/1", "d/3/01", "d/3/03"}
	for _, key := range append([]string{"c", "e"}, keys...) {
		require.NoError(t, s.Put(s.Context, key, nil))
	}
	for afterKey, expected := range map[string][]string{"d/1/": keys, keys[0]: keys[1:], "d/2/": keys[1:], keys[1]: keys[2:], "d/3/02": keys[2:], keys[2]: {}} {
		assert.Equal(t, expected, s.listKeys(t, "d/", afterKey, 0), "after %s", afterKey)
		assert.Equal(t, expected[:min(1, len(expected))], s.listKeys(t, "d/", afterKey, 1), "after %s", afterKey)
	}
}

// checkListNumbers mixes the keys of log entries, which a back end may store under other names, with similar ones.
func (s Subject) checkListNumbers(t require.TestingT) {
	keys := []string{"log/00000000000000", "log/00000000000000001x", "log/00000000000000001/0", "log/000000000000000010000", "log/1"}
	for _, position := range []uint64{1, 999, 1000, 1001, 999_999, 1_000_000, 5_002_003, math.MaxUint64} {
		keys = append(keys, fmt.Sprintf("log/%020d", position))
	}
	slices.Sort(keys)
	for _, key := range keys {
		require.NoError(t, s.Create(s.Context, key, []byte(key)))
	}
	for index, key := range keys {
		s.requireBody(t, key, []byte(key))
		assert.Equal(t, keys[index+1:min(index+3, len(keys))], s.listKeys(t, "log/", key, 2), "after %s", key)
		prefix := key[:len(key)-1]
		assert.Equal(t, slices.DeleteFunc(slices.Clone(keys), func(other string) bool { return !strings.HasPrefix(other, prefix) }), s.listKeys(t, prefix, "", 0), "prefix %s", prefix)
	}
	require.NoError(t, s.Delete(s.Context, keys...))
	assert.Empty(t, s.listKeys(t, "", "", 0))
}

func (s Subject) checkListPages(t require.TestingT) {
	pageSize := s.Capabilities.MaxKeysPerPage
	keys := s.createLogKeys(t, pageSize+20)
	assert.Equal(t, keys, s.listKeys(t, "log/", "", 0))
	for _, limit := range []int{1, pageSize, pageSize + 1, len(keys) + 1} {
		assert.Equal(t, keys[:min(limit, len(keys))], s.listKeys(t, "log/", "", limit))
	}
	assert.Equal(t, keys[10:], s.listKeys(t, "log/", keys[9], len(keys)))
}

func (s Subject) checkDelete(t require.TestingT) {
	keys := s.createLogKeys(t, s.Capabilities.MaxKeysPerDelete+20)
	for _, deletedKeys := range [][]string{nil, {"missing"}, keys[1:2], slices.Concat([]string{"missing"}, keys[2:])} {
		require.NoError(t, s.Delete(s.Context, deletedKeys...))
	}
	s.requireVacant(t, keys[1])
	assert.Equal(t, keys[:1], s.listKeys(t, "", "", 0))
}

func (s Subject) checkCancellation(t require.TestingT) {
	ctx, cancel := s.Scheduler.WithCancel(s.Context)
	cancel()
	for name, send := range listRequests(s.Store) {
		assert.ErrorIs(t, send(ctx), context.Canceled, name)
	}
	s.requireVacant(t, "key")
}

// listRequests returns a call of each method of store for the object "key", by name.
func listRequests(store objectstore.Store) map[string]func(context.Context) error {
	const key = "key"
	return map[string]func(context.Context) error{
		"Get":        func(ctx context.Context) error { return getError(store.Get(ctx, key)) },
		"GetRange":   func(ctx context.Context) error { return store.GetRange(ctx, key, 1, make([]byte, 100)) },
		"GetPrefix":  func(ctx context.Context) error { return getError(store.GetPrefix(ctx, key, 100)) },
		"Put":        func(ctx context.Context) error { return store.Put(ctx, key, []byte("body")) },
		"Create":     func(ctx context.Context) error { return store.Create(ctx, key, []byte("body")) },
		"List":       func(ctx context.Context) error { return getError(store.List(ctx, "", 0)) },
		"ListAfter":  func(ctx context.Context) error { return getError(store.ListAfter(ctx, "", "a", 1)) },
		"Delete":     func(ctx context.Context) error { return store.Delete(ctx, key) },
		"DeleteMany": func(ctx context.Context) error { return store.Delete(ctx, key, "other") },
	}
}

func getError[Result any](_ Result, err error) error { return err }

func (s Subject) checkClock(t require.TestingT) {
	assert.Error(t, objectstore.CheckClock(s.Clock))
	s.requireVacant(t, "key")
	assert.WithinDuration(t, s.GetStoreTime(), s.Clock.EstimateTime(), maxDateError)
	assert.Positive(t, s.Clock.GetLatency())
}
