package faults

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// valueVersion is one version of the key with an index. A deletion has only an index and a revision.
type valueVersion struct {
	index     int
	revision  int64
	checksum  uint32
	isDeleted bool
}

// valueRead is a successful read of the indexes from first to before end.
type valueRead struct {
	session    string
	first, end int
	// revision is the one that the response shows, which must be at least minRevision.
	revision, minRevision int64
	isKeysOnly            bool
	versions              []valueVersion
}

// valueWatch has the events of a watch of the indexes from first to before end, and the previous versions that came with them.
type valueWatch struct {
	session    string
	first, end int
	// progressRevision is that of the last progress notification, or 0.
	startRevision, progressRevision int64
	events, previous                []valueVersion
}

// valueHistory knows the outcome of every write, so each read has exactly one correct response.
type valueHistory struct {
	// versions has the versions of each index in revision order.
	versions [][]valueVersion
	reads    []valueRead
	watches  []valueWatch
}

func (h *valueHistory) listViolations() (violations []string) {
	for _, read := range h.reads {
		if expected := h.listVisibleVersions(read); read.revision < read.minRevision || !slices.Equal(read.versions, expected) {
			violations = append(violations, fmt.Sprintf("read %+v, expected %+v", read, expected))
		}
	}
	for _, watch := range h.watches {
		expected := slices.DeleteFunc(slices.Concat(h.versions[watch.first:watch.end]...), func(v valueVersion) bool { return v.revision < watch.startRevision })
		slices.SortFunc(expected, func(a, b valueVersion) int { return cmp.Compare(a.revision, b.revision) })
		for len(expected) > len(watch.events) && expected[len(expected)-1].revision > watch.progressRevision {
			expected = expected[:len(expected)-1]
		}
		if !slices.Equal(watch.events, expected) {
			violations = append(violations, fmt.Sprintf("watch %+v, expected %+v", watch, expected))
		}
		for _, previous := range watch.previous {
			if !slices.Contains(h.versions[previous.index], previous) {
				violations = append(violations, fmt.Sprintf("a watch of %q has the previous version %+v, which was never written", watch.session, previous))
			}
		}
	}
	return violations
}

func (h *valueHistory) listVisibleVersions(read valueRead) (visible []valueVersion) {
	for _, versions := range h.versions[read.first:read.end] {
		count, _ := slices.BinarySearchFunc(versions, read.revision+1, func(v valueVersion, revision int64) int { return cmp.Compare(v.revision, revision) })
		if count == 0 || versions[count-1].isDeleted {
			continue
		}
		version := versions[count-1]
		if read.isKeysOnly {
			version.checksum = 0
		}
		visible = append(visible, version)
	}
	return visible
}

func TestValueHistoryReportsWrongResponses(t *testing.T) {
	first, second := valueVersion{revision: 2, checksum: 7}, valueVersion{revision: 4, checksum: 8}
	damaged, deletion := valueVersion{revision: 4, checksum: 7}, valueVersion{revision: 6, isDeleted: true}
	countViolations := func(h valueHistory) int {
		h.versions = [][]valueVersion{{first, second, deletion}}
		return len(h.listViolations())
	}
	require.Zero(t, countViolations(valueHistory{
		reads:   []valueRead{{end: 1, revision: 4, minRevision: 4, versions: []valueVersion{second}}, {end: 1, revision: 6}},
		watches: []valueWatch{{end: 1, startRevision: 3, events: []valueVersion{second}, previous: []valueVersion{first}}},
	}))
	for name, read := range map[string]valueRead{
		"old revision":  {end: 1, revision: 3, minRevision: 4, versions: []valueVersion{first}},
		"old version":   {end: 1, revision: 4, versions: []valueVersion{first}},
		"damaged value": {end: 1, revision: 4, versions: []valueVersion{damaged}},
		"missing key":   {end: 1, revision: 5},
		"deleted key":   {end: 1, revision: 6, versions: []valueVersion{second}},
	} {
		require.Equal(t, 1, countViolations(valueHistory{reads: []valueRead{read}}), name)
	}
	for name, watch := range map[string]valueWatch{
		"missing event":          {end: 1, events: []valueVersion{first, deletion}},
		"early progress":         {end: 1, progressRevision: 4, events: []valueVersion{first}},
		"repeated event":         {end: 1, events: []valueVersion{first, second, deletion, deletion}},
		"damaged previous value": {end: 1, previous: []valueVersion{damaged}},
	} {
		require.Equal(t, 1, countViolations(valueHistory{watches: []valueWatch{watch}}), name)
	}
}
