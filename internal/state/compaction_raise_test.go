package state

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/state/command"
)

func TestMarkFromBeforeRaiseNeedsNoFurtherEntries(t *testing.T) {
	h, overwrite := newHarnessAtVersion(t, command.FeatureBoundedApply), newPutCommand("key", strings.Repeat("x", 100<<10), 0)
	h.updateSettings(func(s *command.Settings) { s.HistoryBytes, s.QuotaBytes = 1<<20, 2<<20 })
	h.requireApplied(overwrite)
	h.requireApplied(overwrite)
	h.updateSettings(func(s *command.Settings) { s.FeatureVersion = command.FeatureStrictApply })
	h.advanceTime(h.Settings().HistoryRetention)
	assert.False(t, h.IsWaitingForLogTime())
}
