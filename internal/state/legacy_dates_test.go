package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// newDateStepHarness keeps history for as long as responses.
func newDateStepHarness(t *testing.T, featureVersion uint64) *harness {
	h := newHarnessAtVersion(t, featureVersion)
	h.updateSettings(func(s *command.Settings) { s.HistoryRetention, s.HistoryBytes = RequestWindow, 1 })
	return h
}

func (h *harness) putWithTextID(requestID string) error {
	return h.applyCommand(command.Command{RequestID: requestID, Put: newPut("key", "value", 0)}).Err
}

// writeHistory overwrites a key, first under requestID, and applies the entry that marks that history.
func (h *harness) writeHistory(requestID string) {
	h.requireApplied(command.Command{RequestID: requestID, Put: newPut("key", "value", 0)}, newPutCommand("key", "value", 0))
	h.advanceTime(time.Second)
}

func (h *harness) followBackwardStep(step time.Duration) {
	h.now -= step.Milliseconds()
	h.correctTime()
}

func TestUndoneCorrectionsAgeNeitherHistoryNorResponses(t *testing.T) {
	for _, step := range []time.Duration{2 * time.Minute, dateJump} {
		h := newDateStepHarness(t, command.FeatureStrictApply)
		h.writeHistory("before")
		for range 10 {
			h.followBackwardStep(step)
			h.followBackwardStep(time.Second) // A second member corrects the same lead.
			require.NoError(t, h.putWithTextID("during"))
			h.restart()
			h.advanceTime(step)
			h.restart()
		}
		h.advanceTime(RequestWindow - 5*time.Second)
		assert.LessOrEqual(t, h.store.CompactedRevision(), int64(0))
		assert.NoError(t, h.putWithTextID("before"))
		assert.NoError(t, h.putWithTextID("during"))
		assert.Equal(t, ErrRequestIDTooOld, h.putWithIDAt(h.now-(RequestWindow+time.Second).Milliseconds()))

		h.advanceTime(20 * time.Second)
		assert.Positive(t, h.store.CompactedRevision())
		assert.Zero(t, h.applier.chunkCount)
	}
}

func TestCorrectionDiscountsOnlyOneIdlePeriod(t *testing.T) {
	h := newDateStepHarness(t, command.FeatureStrictApply)
	h.followBackwardStep(2 * time.Minute)
	h.writeHistory("job")
	h.advanceTime(RequestWindow)
	h.advanceTime(RequestWindow)
	assert.Positive(t, h.store.CompactedRevision())
	assert.Zero(t, h.applier.chunkCount)
}

func TestStalledLogTimeDoesNotAgeHistory(t *testing.T) {
	h := newDateStepHarness(t, command.FeatureStrictApply)
	h.now += (4*time.Minute - dateJump).Milliseconds()
	h.writeHistory("job")
	h.restart()
	h.advanceTime(dateJump)
	h.advanceTime(RequestWindow - 5*time.Second)
	assert.LessOrEqual(t, h.store.CompactedRevision(), int64(0))
	h.advanceTime(10 * time.Second)
	assert.Positive(t, h.store.CompactedRevision())
}

func TestHistoryAndResponsesAgeBesideMemberWithLaggingDate(t *testing.T) {
	const lag, interval = 40 * time.Second, 10 * time.Second
	h := newDateStepHarness(t, command.FeatureStrictApply)
	h.writeHistory("job")
	for range RequestWindow/interval + 1 {
		h.advanceTime(-lag)
		h.advanceTime(lag + interval)
	}
	assert.Positive(t, h.store.CompactedRevision())
	assert.Zero(t, h.applier.chunkCount)
}

func TestCorrectionToWrongDateKeepsUntrackedIDRefused(t *testing.T) {
	for featureVersion, step := range map[uint64]time.Duration{command.FeatureStrictApply: time.Hour, command.FeatureAgeClock: dateJump} {
		h := newHarnessAtVersion(t, 1)
		timestamp := h.now
		require.NoError(t, h.putWithIDAt(timestamp))
		h.advanceTime(RequestWindow + time.Minute)
		h.updateSettings(func(s *command.Settings) { s.FeatureVersion = featureVersion })
		h.followBackwardStep(step)
		h.restart()
		h.now = timestamp
		assert.Equal(t, ErrRequestIDTooOld, h.putWithIDAt(timestamp), "feature version %d", featureVersion)
	}
}

func TestCorrectionOfUntrackedJumpRefusesNewIDsForBoundedTime(t *testing.T) {
	for jump, refusalDuration := range map[time.Duration]time.Duration{80 * time.Minute: 70 * time.Minute, 365 * 24 * time.Hour: RequestWindow} {
		h := newHarness(t)
		h.jumpDate(jump)
		h.updateSettings(func(s *command.Settings) { s.FeatureVersion = command.FeatureStrictApply })
		h.correctTime()
		h.advanceTime(refusalDuration)
		assert.NoError(t, h.putWithIDAt(h.now), "jump %v", jump)
	}
}

func TestUnknownDateReturnVersionIsRefused(t *testing.T) {
	err := decodeRecord([]byte{prefixDateReturn}, []byte{dateReturnVersion + 1, 0, 0, 0}, new(dateReturn).decode)
	require.ErrorIs(t, err, mvcc.ErrUnknownFormat)
}

func TestSmallerCorrectionKeepsTheRestOfTheEvictionLag(t *testing.T) {
	const secondStep = 2 * time.Minute
	for _, secondReturn := range []time.Duration{0, secondStep} {
		h := newDateStepHarness(t, command.FeatureStrictApply)
		h.followBackwardStep(dateJump)
		h.writeHistory("job")
		h.advanceTime(dateJump)
		h.followBackwardStep(secondStep)
		h.restart()
		h.advanceTime(secondReturn)
		h.advanceTime(time.Minute)
		assert.NoError(t, h.putWithTextID("job"), secondReturn)
		for range RequestWindow / time.Minute {
			h.advanceTime(time.Minute)
		}
		assert.Zero(t, h.applier.chunkCount, secondReturn)
	}
}

func TestLateDateReturnKeepsResponses(t *testing.T) {
	h := newDateStepHarness(t, command.FeatureStrictApply)
	h.followBackwardStep(time.Hour)
	for range 100 {
		h.advanceTime(30 * time.Minute)
	}
	h.writeHistory("job")
	h.advanceTime(time.Hour)
	assert.NoError(t, h.putWithTextID("job"))
}

func TestLookupAgreesWithApplyDuringTheEvictionLag(t *testing.T) {
	h := newDateStepHarness(t, command.FeatureStrictApply)
	h.followBackwardStep(dateJump)
	h.advanceTime(dateJump)
	for age, expected := range map[time.Duration]error{RequestWindow + time.Second: ErrRequestIDTooOld, RequestWindow - time.Second: nil} {
		requestID := commandtest.FormatUUIDv7(h.now-age.Milliseconds(), 1)
		isUsed, err := h.IsRequestIDUsed(requestID)
		require.NoError(t, err)
		assert.Equal(t, expected != nil, isUsed, age)
		assert.Equal(t, expected, h.putWithTextID(requestID), age)
	}
}
