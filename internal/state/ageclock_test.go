package state

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"pgregory.net/rapid"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const year = 365 * 24 * time.Hour

// stepStoreDate sets the error of the store's date, and applies an entry with it.
func (h *harness) stepStoreDate(storeError time.Duration) {
	h.storeError = storeError
	h.advanceTime(0)
}

// checkAging follows writeHistory("job"), after which no time may have passed. The history and the response must last exactly their retention.
func (h *harness) checkAging() {
	h.restart()
	h.advanceTime(RequestWindow - 2*time.Second)
	assert.LessOrEqual(h.t, h.store.CompactedRevision(), int64(0))
	assert.NoError(h.t, h.putWithTextID("job"))
	h.advanceTime(2 * time.Second)
	assert.Positive(h.t, h.store.CompactedRevision())
	assert.Zero(h.t, h.applier.chunkCount)
}

func TestForwardDateStepKeepsHistoryAndResponses(t *testing.T) {
	h := newDateStepHarness(t, command.FeatureAgeClock)
	h.writeHistory("job")
	h.stepStoreDate(dateJump)
	h.checkAging()
}

func TestDateReturnInTwoStepsKeepsHistoryAndResponses(t *testing.T) {
	h := newDateStepHarness(t, command.FeatureAgeClock)
	h.stepStoreDate(-dateJump)
	h.writeHistory("job")
	h.stepStoreDate(-dateJump / 2)
	h.stepStoreDate(0)
	h.checkAging()
}

func TestDateReturnAfterIdlePeriodKeepsHistoryAndResponses(t *testing.T) {
	h := newDateStepHarness(t, command.FeatureAgeClock)
	h.stepStoreDate(-dateJump)
	h.advanceTime(dateJump)
	h.writeHistory("job")
	h.stepStoreDate(0)
	h.checkAging()
}

func TestStalledLogTimeAgesNeitherHistoryNorResponses(t *testing.T) {
	h := newDateStepHarness(t, command.FeatureAgeClock)
	h.storeError = -dateJump
	h.advanceTime(4 * time.Minute)
	h.writeHistory("job")
	for range 10 {
		h.stepStoreDate(-dateJump)
		h.stepStoreDate(0)
	}
	h.checkAging()
}

func TestRaiseStartsAgesAndKeepsRequestIDs(t *testing.T) {
	h := newDateStepHarness(t, command.FeatureStrictApply)
	evictedTime := h.now
	require.NoError(t, h.putWithIDAt(evictedTime))
	h.advanceTime(time.Hour)
	rememberedTime := h.now
	require.NoError(t, h.putWithIDAt(rememberedTime))
	h.writeHistory("job")
	h.updateSettings(func(s *command.Settings) { s.FeatureVersion = command.FeatureAgeClock })
	h.restart()
	h.stepStoreDate(year)
	h.advanceTime(time.Second)
	h.checkAging()
	for _, timestamp := range []int64{evictedTime, rememberedTime} {
		h.stepStoreDate(time.Duration(timestamp-h.now) * time.Millisecond)
		assert.Equal(t, ErrRequestIDTooOld, h.putWithIDAt(timestamp))
	}
}

func TestRaiseWaitsForCorrectionOfUntrackedJump(t *testing.T) {
	h := newHarnessAtVersion(t, 1)
	h.jumpDate(year)
	h.updateSettings(func(s *command.Settings) { s.FeatureVersion = command.FeatureStrictApply })
	raise := command.Command{Settings: new(command.DefaultSettings())}
	require.Equal(t, ErrCorrectionPending, h.applyCommand(raise).Err)
	h.storeError, raise.Annotations.HostDate = year, h.now
	require.Equal(t, ErrCorrectionPending, h.applyCommand(raise).Err, "the store's date is still ahead")
	h.storeError = 0
	h.correctTime()
	h.requireApplied(raise)
	h.advanceTime(RequestWindow)
	assert.NoError(t, h.putWithIDAt(h.now))
}

func TestRaiseDuringDateJumpRefusesNoIDAfterIt(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureStrictApply)
	h.advanceTime(time.Second)
	h.stepStoreDate(year)
	h.requireApplied(command.Command{Settings: new(command.DefaultSettings())})
	h.stepStoreDate(0)
	assert.NoError(t, h.putWithIDAt(h.now))
}

func TestConcurrentTicksCountOnce(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureAgeClock)
	h.advanceTime(0)
	h.now += time.Minute.Milliseconds()
	tick := command.Command{Put: newPut("key", "", 0), Clocks: h.newTick()}
	h.requireApplied(tick, tick)
	h.requireApplied(tick)
	assert.Equal(t, time.Minute.Milliseconds(), h.AgeClock().Millis)
}

func TestLogTimeResumesAfterDateReturnsAndRevivesNoBatch(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureAgeClock)
	newBatch := func() Batch {
		return Batch{Incarnation: 2, Sequence: h.Position(), ExpiresAt: h.GetLogTime(h.now) + 30_000, NeedsResults: true}
	}
	applied := newBatch()
	require.Equal(t, BatchApplied, h.applyBatches(applied)[0].Status)
	h.stepStoreDate(year)
	h.stepStoreDate(0)
	assert.NoError(t, h.putWithIDAt(h.now))
	delayed := newBatch()
	h.restart()
	h.now += lagConfirmationMillis - 100
	inFlight := newBatch()
	inFlight.Incarnation++
	h.now += 200
	require.Equal(t, BatchApplied, h.applyBatches(inFlight)[0].Status, "log time resumes without a jump")
	h.now += 30_000
	for index, outcome := range h.applyBatches(applied, delayed, newBatch()) {
		assert.Equal(t, []BatchStatus{BatchExpired, BatchExpired, BatchApplied}[index], outcome.Status)
	}
}

func TestEntryThatWasClaimedBeforeAnOutageDoesNotMoveTheDateBack(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureAgeClock)
	h.advanceTime(time.Hour)
	_, err := h.Apply([]Entry{{Position: h.Position() + 1, Timestamp: startTime, PendingCount: 1}})
	require.NoError(t, err)
	assert.Equal(t, h.now, h.Date())
}

func TestTextIDsOfAWrongDateRefuseNoUUIDAtThatDate(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureAgeClock)
	h.stepStoreDate(dateJump)
	wrongDate := h.getStoreDate()
	require.NoError(t, h.putWithTextID("job"))
	h.advanceTime(time.Hour)
	require.Zero(t, h.applier.chunkCount)
	h.stepStoreDate(0)
	h.advanceTime(dateJump - time.Hour)
	assert.NoError(t, h.putWithIDAt(wrongDate))
}

func TestRefusalWithoutRecordOutlastsItsSpan(t *testing.T) {
	h := newStrictHarness(t, 100_000, nil)
	h.updateSpaceAlarm(pb.AlarmRequest_ACTIVATE)
	for len(h.applier.responseUsage.refusedSpans) == 0 {
		h.now += 1000
		require.Equal(t, rpctypes.ErrGRPCNoSpace, h.putWithIDAt(h.now))
		require.Less(t, h.now, int64(startTime+100_000))
	}
	refusedTime := h.now
	h.updateSpaceAlarm(pb.AlarmRequest_DEACTIVATE)
	h.advanceTime(time.Hour)
	require.Empty(t, h.applier.responseUsage.refusedSpans)
	h.stepStoreDate(-time.Hour)
	assert.Equal(t, ErrRequestIDTooOld, h.putWithIDAt(refusedTime))
}

func TestManySpansOfAWrongDateLeaveThePresentOpen(t *testing.T) {
	for _, storeError := range []time.Duration{dateJump, year, -year} {
		h := newHarnessAtVersion(t, command.FeatureAgeClock)
		h.advanceTime(2 * year)
		for range maxTimeSpanCount {
			require.NoError(t, h.putWithIDAt(h.now))
			h.advanceTime(24 * time.Hour)
		}
		require.NoError(t, h.putWithIDAt(h.now))
		h.stepStoreDate(storeError)
		for range 3 * maxTimeSpanCount {
			require.NoError(t, h.putWithIDAt(h.getStoreDate()))
			h.advanceTime(2 * time.Minute)
		}
		h.stepStoreDate(0)
		assert.NoError(t, h.putWithIDAt(h.now), storeError)
		assert.Len(t, h.applier.calendar.evictedSpans, maxTimeSpanCount)
	}
}

func TestNoSequenceOfDatesRepeatsARequestOrAgesDataEarly(t *testing.T) {
	type request struct {
		id                  string
		appliedAt, revision int64
	}
	clockErrors := rapid.SampledFrom([]time.Duration{0, 0, 9 * time.Minute, -9 * time.Minute, time.Hour, -time.Hour, year, -year})
	rapid.Check(t, func(r *rapid.T) {
		h := newDateStepHarness(t, command.FeatureAgeClock)
		var requests []request
		r.Repeat(map[string]func(*rapid.T){
			"step": func(r *rapid.T) {
				h.storeError, h.hostError = clockErrors.Draw(r, "store"), clockErrors.Draw(r, "host")
			},
			"wait": func(r *rapid.T) {
				h.advanceTime(rapid.SampledFrom([]time.Duration{time.Second, 4 * time.Minute, 9 * time.Minute, time.Hour}).Draw(r, "duration"))
			},
			"write": func(r *rapid.T) {
				uuid := commandtest.FormatUUIDv7(h.getStoreDate()+rapid.Int64Range(-9, 9).Draw(r, "minutes")*60_000, h.Position())
				if id := rapid.SampledFrom([]string{uuid, fmt.Sprint(h.Position())}).Draw(r, "id"); h.putWithTextID(id) == nil {
					requests = append(requests, request{id: id, appliedAt: h.now, revision: h.Revision()})
				}
			},
			"retry": func(r *rapid.T) {
				revision := h.Revision()
				for _, retried := range requests {
					if err := h.putWithTextID(retried.id); h.now-retried.appliedAt < RequestWindow.Milliseconds() {
						require.NoError(r, err)
						require.Less(r, h.store.CompactedRevision(), retried.revision)
					}
					isUsed, err := h.IsRequestIDUsed(retried.id)
					require.True(r, isUsed, "error %v", err)
				}
				require.Equal(r, revision, h.Revision())
			},
		})
	})
}

func TestAddSpanNeverUncoversATimestamp(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var spans []timeSpan
		dates := rapid.Int64Range(0, 1<<48)
		starts := rapid.SliceOfN(dates, 100, 100).Draw(t, "starts")
		for _, start := range starts {
			spans = addSpan(spans, timeSpan{start: start, end: start + 1}, dates.Draw(t, "date"))
		}
		require.LessOrEqual(t, len(spans), maxTimeSpanCount)
		for _, start := range starts {
			require.True(t, containsTimestamp(spans, start))
		}
	})
}

func TestPredictedDateBoundsAreThoseOfApply(t *testing.T) {
	origin, follower := newHarness(t), newHarness(t)
	entries, _ := generateLog(origin, newClockGenerator(1))
	for _, entry := range entries {
		predicted, err := follower.PredictDateBounds(&entry)
		require.NoError(t, err)
		hasAgeClock := follower.AcceptsClockReadings()
		_, err = follower.Apply([]Entry{entry})
		require.NoError(t, err)
		if hasAgeClock {
			require.Equal(t, follower.GetDateBounds(), predicted, "position %d", entry.Position)
		}
	}
	require.Positive(t, follower.AgeClock().Millis)
}

func TestOriginsAreIncompleteForADateOnWhichClocksDisagree(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureAgeClock)
	h.advanceTime(20 * time.Minute)
	h.storeError = -10 * time.Minute
	h.requireApplied(newPutCommand("key", "", 0))
	for age, expected := range map[time.Duration]bool{15 * time.Minute: true, 5 * time.Minute: false, 0: true} {
		_, isComplete := h.ListOrigins(0, h.now-age.Milliseconds(), math.MaxInt)
		assert.Equal(t, expected, isComplete, age)
	}
}

func TestStepBackByTheIdleTimeIsNoticed(t *testing.T) {
	h := newHarness(t)
	h.advanceTime(0)
	h.storeError = -time.Hour
	h.advanceTime(time.Hour)
	assert.Equal(t, DateBounds{Earliest: startTime, Latest: h.now}, h.GetDateBounds())
}

func TestUnknownClockRecordVersionIsRefused(t *testing.T) {
	var s snapshot
	for _, decode := range []func(*codec.Reader){s.clock.decode, s.responseAges.decode, s.decodeCheckpointAges} {
		assert.ErrorIs(t, decodeRecord([]byte{prefixClock}, []byte{clockRecordVersion + 1}, decode), mvcc.ErrUnknownFormat)
	}
}
