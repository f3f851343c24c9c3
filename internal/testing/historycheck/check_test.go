package historycheck

import (
	"compress/gzip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The versions of the keys in newValidHistory, named by key and revision.
var (
	a2 = KeyValue{Key: "/a", Value: "put", CreateRevision: 2, ModRevision: 2, Version: 1}
	a3 = KeyValue{Key: "/a", Value: "winner", CreateRevision: 2, ModRevision: 3, Version: 2}
	a4 = KeyValue{Key: "/a", Value: "transaction", CreateRevision: 2, ModRevision: 4, Version: 3}
	b4 = KeyValue{Key: "/b", Value: "transaction", CreateRevision: 4, ModRevision: 4, Version: 1}
	b5 = KeyValue{Key: "/b", Value: "late", CreateRevision: 4, ModRevision: 5, Version: 2}
	a6 = KeyValue{Key: "/a", ModRevision: 6}
	c7 = KeyValue{Key: "/c", Value: "leased", CreateRevision: 7, ModRevision: 7, Version: 1, Lease: 1}
	c8 = KeyValue{Key: "/c", ModRevision: 8}
)

// The indexes of the operations in newValidHistory.
const (
	firstPut = iota
	firstRead
	winningSwap
	losingSwap
	staleRead
	repeatedPut
	transactionPutA
	transactionPutB
	latePut
	lostPut
	readBeforeLatePut
	unknownDelete
	leasedPut
	pastRead
	finalRead
)

func newOperation(start time.Duration, request Request, revision int64, keyValues ...KeyValue) Operation {
	operation := Operation{Request: request, Interval: Interval{start, start + 5}, Outcome: Unknown}
	if revision != 0 {
		operation.Outcome, operation.Response = Succeeded, Response{Revision: revision, KeyValues: keyValues}
	}
	return operation
}

func newValidHistory() *History {
	a, b, all := KeyRange{Key: "/a"}, KeyRange{Key: "/b"}, KeyRange{Key: "/", IsPrefix: true}
	h := &History{
		Operations: []Operation{
			firstPut:          newOperation(10, Request{Kind: Put, KeyRange: a, Value: a2.Value, RequestID: "id"}, 2),
			firstRead:         newOperation(20, Request{Kind: Get, KeyRange: a}, 2, a2),
			winningSwap:       newOperation(30, Request{Kind: CompareAndSwap, KeyRange: a, Value: a3.Value, ExpectedRevision: 2}, 3, a2),
			losingSwap:        newOperation(29, Request{Kind: CompareAndSwap, KeyRange: a, Value: "loser", ExpectedRevision: 2}, 3, a3),
			staleRead:         newOperation(40, Request{Kind: Get, KeyRange: a, IsStale: true}, 2, a2),
			repeatedPut:       newOperation(50, Request{Kind: Put, KeyRange: a, Value: a2.Value, RequestID: "id"}, 2),
			transactionPutA:   newOperation(60, Request{Kind: Put, KeyRange: a, Value: a4.Value}, 4, a3),
			transactionPutB:   newOperation(60, Request{Kind: Put, KeyRange: b, Value: b4.Value}, 4),
			latePut:           newOperation(70, Request{Kind: Put, KeyRange: b, Value: b5.Value}, 0),
			lostPut:           newOperation(70, Request{Kind: Put, KeyRange: b, Value: "lost"}, 0),
			readBeforeLatePut: newOperation(80, Request{Kind: Get, KeyRange: b}, 4, b4),
			unknownDelete:     newOperation(90, Request{Kind: Delete, KeyRange: a}, 0),
			leasedPut:         newOperation(110, Request{Kind: Put, KeyRange: KeyRange{Key: "/c"}, Value: c7.Value, Lease: 1}, 7),
			pastRead:          newOperation(120, Request{Kind: Get, KeyRange: all, ReadRevision: 4}, 7, a4, b4),
			finalRead:         newOperation(210, Request{Kind: Get, KeyRange: all}, 8, b5),
		},
		Leases: []Lease{
			{ID: 1, TTL: 50, Renewals: []Interval{{100, 105}, {140, 145}}, MissingTime: 205},
			{ID: 2, TTL: 50, Renewals: []Interval{{0, 5}}, IsHeld: true},
		},
		Hashes:   []Hash{{"x", "revision 8", 1}, {"y", "revision 8", 1}, {"y", "revision 4", 2}},
		Outages:  []Interval{{39, 56}, {68, 82}},
		Restarts: []Restart{{"y", 18}},
	}
	h.Workloads = []Workload{Keys, Locks, RangeDeletions, Access}
	h.Locks, h.Ranges, h.Rights = newValidLockHistory(), newValidRangeHistory(), newValidRights()
	h.Operations[winningSwap].IsSwapped = true
	h.Operations[staleRead].Session = "y"
	for range 2 {
		h.Watches = append(h.Watches, Watch{KeyRange: all, StartRevision: 2, Responses: []WatchResponse{
			{Time: 36, Revision: 3, Events: []Event{{a2, KeyValue{}}, {a3, a2}}},
			{Time: 66, Revision: 4, Events: []Event{{a4, a3}, {b4, KeyValue{}}}},
			{Time: 67, Revision: 4},
			{Time: 116, Revision: 7, Events: []Event{{b5, b4}, {a6, a4}, {c7, KeyValue{}}}},
			{Time: 200, Revision: 8, Events: []Event{{c8, c7}}},
		}})
	}
	h.Watches = append(h.Watches, Watch{KeyRange: b, StartRevision: 5, Responses: []WatchResponse{{Time: 201, Revision: 8, Events: []Event{{b5, b4}}}}})
	return h
}

func listFailedChecks(h *History) (names []string) {
	for _, result := range Check(h).Results {
		if result.ViolationCount > 0 {
			names = append(names, result.Name)
		}
	}
	return names
}

func appendEvent(h *History, event Event) {
	h.Watches[0].Responses = append(h.Watches[0].Responses, WatchResponse{Time: 300, Revision: event.ModRevision, Events: []Event{event}})
}

func setResponse(index int, revision int64, keyValues ...KeyValue) func(*History) {
	return func(h *History) { h.Operations[index].Response = Response{Revision: revision, KeyValues: keyValues} }
}

// defects maps each check to changes of newValidHistory that it must report.
var defects = map[string]map[string]func(*History){
	"linearizability": {
		"a read misses an acknowledged write": setResponse(firstRead, 1),
		"a read sees a later write":           setResponse(firstRead, 3, a3),
		"a write has a wrong previous value":  setResponse(transactionPutA, 4, a2),
		"a write applies before its call": func(h *History) {
			h.Operations[latePut].Interval, h.Operations[finalRead].KeyRange = Interval{400, 405}, KeyRange{Key: "/b"}
		},
	},
	"revision order": {
		"a read misses a write of another key": func(h *History) { h.Operations[readBeforeLatePut].Interval = Interval{130, 135} },
		"a read misses a delivered event":      func(h *History) { h.Watches[2].Responses[0].Time = 79 },
		"a write takes a visible revision":     func(h *History) { h.Operations[leasedPut].Interval = Interval{130, 135} },
	},
	"monotonic sessions": {
		"a stale read goes back in time": func(h *History) { h.Operations[winningSwap].Session = "y" },
	},
	"catch-up after restart": {
		"a member answers from its old disk": func(h *History) { h.Restarts[0].Time = 38 },
	},
	"responses match revisions": {
		"a stale read reports a newer revision": setResponse(staleRead, 3, a2),
		"a past read has a newer value":         setResponse(pastRead, 7, a4, b5),
		"a range lacks a key":                   setResponse(finalRead, 8),
	},
	"durability": {
		"an acknowledged write has no event": func(h *History) {
			h.Operations[lostPut].Outcome, h.Operations[lostPut].Revision = Succeeded, 9
		},
		"another write has its revision": func(h *History) { h.Operations[leasedPut].Value = "other" },
	},
	"no spurious events": {
		"a refused write applies":  func(h *History) { h.Operations[latePut].Outcome = Refused },
		"a key vanishes":           func(h *History) { appendEvent(h, Event{KeyValue{Key: "/b", ModRevision: 9}, b5}) },
		"a refused delete applies": func(h *History) { h.Operations[unknownDelete].Outcome = Refused },
	},
	"atomic transactions": {
		"half of a transaction applies": func(h *History) { h.Operations[lostPut].Key, h.Operations[lostPut].Value = "/d", b5.Value },
		"two writes share a revision":   setResponse(leasedPut, 4),
	},
	"one winner": {
		"both swaps win":  func(h *History) { h.Operations[losingSwap].IsSwapped, h.Operations[losingSwap].Revision = true, 4 },
		"both swaps lose": setResponse(winningSwap, 2, a2),
	},
	"at most once": {
		"a retry applies again": func(h *History) {
			appendEvent(h, Event{KeyValue: KeyValue{Key: "/a", Value: a2.Value, CreateRevision: 9, ModRevision: 9, Version: 1}})
		},
		"a retry gets another response": setResponse(repeatedPut, 3),
	},
	"watches": {
		"an error ends the watch":         func(h *History) { h.Watches[1].Error = "invalid auth token" },
		"gap":                             func(h *History) { h.Watches[1].Responses = slices.Delete(h.Watches[1].Responses, 0, 1) },
		"duplicate":                       func(h *History) { appendEvent(h, Event{c8, c7}) },
		"reordering":                      func(h *History) { slices.Reverse(h.Watches[1].Responses[0].Events) },
		"half of a revision":              func(h *History) { h.Watches[1].Responses[1].Events = []Event{{a4, a3}} },
		"early progress":                  func(h *History) { h.Watches[1].Responses[2].Revision = 5 },
		"different values":                func(h *History) { h.Watches[2].Responses[0].Events[0].Value = "other" },
		"no previous value":               func(h *History) { h.Watches[2].Responses[0].Events[0].Previous = KeyValue{} },
		"event before the start revision": func(h *History) { h.Watches[2].StartRevision = 6 },
	},
	"store outages": {
		"a read succeeds":    func(h *History) { h.Outages[1].End = 86 },
		"a write succeeds":   func(h *History) { h.Outages[0].End = 66 },
		"a renewal succeeds": func(h *History) { h.Outages[0] = Interval{139, 146} },
	},
	"leases": {
		"the key expires early":       func(h *History) { h.Watches[1].Responses[4].Time = 189 },
		"the lease is missing early":  func(h *History) { h.Leases[0].MissingTime = 189 },
		"an expired lease is renewed": func(h *History) { h.Leases[0].Renewals[1] = Interval{220, 225} },
		"a held lease is lost":        func(h *History) { h.Leases[1].MissingTime = 100 },
		"a lease never expires":       func(h *History) { h.Leases[1].IsHeld = false },
		"a key outlives its lease":    setResponse(finalRead, 8, b5, c7),
	},
	"mutual exclusion":       exclusionDefects,
	"failed lock calls":      abandonmentDefects,
	"fencing":                fencingDefects,
	"leader order":           leaderDefects,
	"atomic range deletions": rangeDeletionDefects,
	"range deletion events":  rangeEventDefects,
	"revocations":            revocationDefects,
	"grants":                 grantDefects,
	"equal hashes": {
		"members differ": func(h *History) { h.Hashes[1].Value = 3 },
	},
}

func TestValidHistoryHasNoViolation(t *testing.T) {
	assert.Empty(t, listFailedChecks(newValidHistory()))
}

func TestEachCheckReportsItsDefects(t *testing.T) {
	for _, check := range checks {
		require.NotEmpty(t, defects[check.name], check.name)
		for name, injectDefect := range defects[check.name] {
			t.Run(check.name+"/"+name, func(t *testing.T) {
				h := newValidHistory()
				injectDefect(h)
				assert.Contains(t, listFailedChecks(h), check.name)
				assert.ErrorContains(t, Check(h).Err(), check.name+": ")
			})
		}
	}
}

func TestCoverageRejectsFewSuccesses(t *testing.T) {
	report := Check(newValidHistory())
	assert.ErrorContains(t, report.Err(), "coverage: 5 acknowledged writes, expected at least 100")
	for _, shortage := range []string{"2 locks and elections won", "0 large deletions", "1 revocations"} {
		assert.ErrorContains(t, report.Err(), "coverage: "+shortage)
	}
	assert.Contains(t, report.Coverage, Count{"unacknowledged writes that applied", 2, 0})
	assert.Error(t, Check(&History{}).Err())
}

func TestFileRoundTrip(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.json.gz")
	require.NoError(t, newValidHistory().WriteFile(path))
	loaded, err := ReadFile(path)
	require.NoError(t, err)
	assert.Equal(t, newValidHistory(), loaded)
}

func TestReadFileRefusesUnknownVersion(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "history.json.gz"))
	require.NoError(t, err)
	defer file.Close()
	compressor := gzip.NewWriter(file)
	_, err = compressor.Write([]byte(`{"FormatVersion": 3}`))
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	_, err = ReadFile(file.Name())
	assert.ErrorContains(t, err, "format version 3")
}
