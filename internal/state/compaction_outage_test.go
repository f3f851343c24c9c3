package state

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestHistoryOfAnEntryThatAnOutageDelayedIsRetained(t *testing.T) {
	for _, test := range []struct {
		featureVersion, successorCount uint64
		isRetained                     bool
	}{
		{command.FeatureStrictApply, 0, true},
		{command.FeatureStrictApply, 3, true},
		{command.FeatureBoundedApply, 3, false},
	} {
		h, overwrite := newHarnessAtVersion(t, test.featureVersion), newPutCommand("key", strings.Repeat("x", 4000), 0)
		h.updateSettings(func(s *command.Settings) { s.HistoryBytes = 1000 })
		h.requireApplied(overwrite)
		revision, retention := h.Revision(), h.Settings().HistoryRetention
		h.requireApplied(overwrite) // It and its successors are claimed early in the outage, and commit at its end.
		for index := range test.successorCount {
			h.now += retention.Milliseconds() / 8
			testassert.RequireOK(h.Apply([]Entry{{Position: h.Position() + 1, Timestamp: h.now, PendingCount: index + 1}}))(t)
			h.restart()
		}
		h.advanceTime(2 * retention)
		assert.Equal(t, test.isRetained, h.store.CompactedRevision() <= revision, "%+v", test)
		h.advanceTime(retention)
		assert.Greater(t, h.store.CompactedRevision(), revision)
	}
}
