package workload

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

func TestChecksFail(t *testing.T) {
	keys, random := keyspace{"/"}, rand.New(rand.NewPCG(1, 1))
	newPairs := func(rank uint32, modRevision int64) []*mvccpb.KeyValue {
		key := keys.formatKey(rank)
		return []*mvccpb.KeyValue{{Key: key, ModRevision: modRevision, Value: encodeValue(random, key, 100, 1, 0)}}
	}
	testCases := []struct {
		name, expectedKind string
		// prepare gives right answers, and fail then gives a wrong one.
		prepare, fail func(*checker, *watch)
	}{
		{"write reuses a revision", violationRevisionOrder,
			func(c *checker, _ *watch) { c.checkRevision(5, 5, false) },
			func(c *checker, _ *watch) { c.checkRevision(5, 5, true) }},
		{"read misses an acknowledged write that a newer one has replaced", violationKeyHistory,
			func(c *checker, _ *watch) { c.checkVersion(1, 20, 20, 0) },
			func(c *checker, _ *watch) { c.checkGet(1, observePresent(8, 8), newPairs(1, 7), 9, false) }},
		{"read returns a deleted key", violationKeyHistory,
			func(c *checker, _ *watch) { c.checkObservation(3, observeAbsent(8)) },
			func(c *checker, _ *watch) { c.checkGet(3, observation{}, newPairs(3, 7), 9, true) }},
		{"one revision has two values", violationValueMismatch,
			func(c *checker, _ *watch) { c.checkPairs(keyGroup{}, newPairs(1, 7), 9) },
			func(c *checker, _ *watch) { c.checkPairs(keyGroup{}, newPairs(1, 7), 9) }},
		{"read returns another key", violationWrongKey,
			func(c *checker, _ *watch) { c.checkPairs(keyGroup{1, 1}, newPairs(17, 7), 9) },
			func(c *checker, _ *watch) { c.checkPairs(keyGroup{1, 1}, newPairs(2, 7), 9) }},
		{"range is out of order", violationWrongKey,
			func(c *checker, _ *watch) { c.checkPairs(keyGroup{}, append(newPairs(1, 7), newPairs(2, 7)...), 9) },
			func(c *checker, _ *watch) { c.checkPairs(keyGroup{}, append(newPairs(5, 7), newPairs(4, 7)...), 9) }},
		{"range lacks a key", violationLostKey,
			func(c *checker, _ *watch) { c.checkRangeCount(keyGroup{1, 1}, 4) },
			func(c *checker, _ *watch) { c.checkRangeCount(keyGroup{1, 1}, 3) }},
		{"two transactions win", violationCAS,
			func(c *checker, _ *watch) { c.checkCASWinner(1, 7, 8) },
			func(c *checker, _ *watch) { c.checkCASWinner(1, 7, 9) }},
		{"no transaction wins", violationCAS,
			func(c *checker, _ *watch) { c.checkCASLoser(1, 6, newPairs(1, 7), 9) },
			func(c *checker, _ *watch) { c.checkCASLoser(2, 7, newPairs(2, 7), 9) }},
		{"watch skips a known write", violationWatchGap,
			func(c *checker, w *watch) { c.checkChange(w.target, 7, 7) },
			func(c *checker, w *watch) { c.checkWatchEvent(w, 8) }},
		{"skipped write is acknowledged later", violationWatchGap,
			func(c *checker, w *watch) { c.checkWatchEvent(w, 8) },
			func(c *checker, w *watch) { c.checkChange(w.target, 7, 7) }},
		{"event follows a progress notification", violationWatchOrder,
			func(c *checker, w *watch) { c.checkWatchProgress(w, 8) },
			func(c *checker, w *watch) { c.checkWatchEvent(w, 8) }},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			c, w := &checker{keys: keys, keyCount: 64}, &watch{target: &watchTarget{}, delivered: 5}
			testCase.prepare(c, w)
			assert.Empty(t, c.violations.Examples)
			testCase.fail(c, w)
			assert.Equal(t, []string{testCase.expectedKind}, slices.Collect(maps.Keys(c.violations.Counts)))
		})
	}
}

func TestLaggingWatchBeyondRetainedChangesPasses(t *testing.T) {
	c, target := &checker{keys: keyspace{"/"}}, &watchTarget{}
	for range 2 {
		w := &watch{target: target, delivered: 1}
		for revision := int64(2); revision < 20*retainedChangeCount; revision += 2 {
			c.checkWatchEvent(w, revision)
		}
	}
	assert.Empty(t, c.violations.Examples)
	assert.Less(t, len(target.changes), 2*retainedChangeCount)
}
