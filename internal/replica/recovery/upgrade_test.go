package recovery_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// emptyGuard implements replica.UpgradeGuard for a cluster without old members.
type emptyGuard struct{}

func (emptyGuard) ListMembersWithout(context.Context, uint64) ([]string, error) { return nil, nil }

func (emptyGuard) ReportBlockers([]string, error) {}

// raiseWithin reports whether member has raised the cluster to the serving version before timeout.
func (f *fixture) raiseWithin(member *testMember, timeout time.Duration) bool {
	ctx, cancel := f.WithTimeout(f.ctx, timeout)
	defer cancel()
	return member.opened.RaiseToServingVersion(ctx, emptyGuard{}) == nil
}

// startVersion4Cluster leaves the request IDs untracked up to a date that is ahead by offset, as are both clocks.
func (f *fixture) startVersion4Cluster(offset time.Duration) *testMember {
	f.initialSettings.FeatureVersion = command.FeatureDeferredDeletion
	f.bucket.Faults.DateOffset, f.bucket.Faults.HostDateOffset = offset, offset
	member := f.addMember()
	f.sleepFor(5 * time.Second)
	raised := f.initialSettings
	raised.FeatureVersion = command.FeatureStrictApply
	for _, proposal := range []command.Command{newPut("key"), {Settings: &raised}, newPut("key")} {
		require.NoError(f.t, testassert.RequireOK(member.opened.Propose(f.ctx, proposal))(f.t).Err)
	}
	return member
}

func (f *fixture) putWithNewUUID(member *testMember) error {
	proposal, millis := newPut("key"), f.bucket.Now().UnixMilli()
	proposal.RequestID = uuid.MustParse(fmt.Sprintf("%012x70008000000000000000", millis)).String()
	return testassert.RequireOK(member.opened.Propose(f.ctx, proposal))(f.t).Err
}

func TestRaiseFollowsAnyOrderOfClockCorrections(t *testing.T) {
	t.Parallel()
	const offset = 48 * time.Hour
	for _, intermediate := range [][2]time.Duration{{0, offset}, {offset, 0}, {-offset, offset}, {offset, -offset}, {0, 2 * time.Hour}} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("store=%v,host=%v,restarted=%v", intermediate[0], intermediate[1], isRestarted), func(t *testing.T) {
				runSeed(t, 1, 0, func(f *fixture) {
					member := f.startVersion4Cluster(offset)
					f.restartWithDateOffsets(member, intermediate[0], intermediate[1])
					require.False(t, f.raiseWithin(member, 30*time.Second), "the raise would keep UUIDv7s refused")
					if f.bucket.Faults.DateOffset, f.bucket.Faults.HostDateOffset = 0, 0; isRestarted {
						f.restartWithDateOffsets(member, 0, 0)
					}
					require.True(t, f.raiseWithin(member, 20*time.Second))
					require.ErrorIs(t, f.putWithNewUUID(member), state.ErrRequestIDTooOld, "the ID may have been evicted untracked")
					f.sleepFor(state.RequestWindow + time.Minute)
					require.NoError(t, f.putWithNewUUID(member))
				})
			})
		}
	}
}

// A raise would have to forget which request IDs were evicted, on the word of the wrong clock.
func TestRaiseWaitsWhileOneClockIsFarBehind(t *testing.T) {
	t.Parallel()
	const offset = -48 * time.Hour
	for _, offsets := range [][2]time.Duration{{0, offset}, {offset, 0}} {
		runSimulation(t, 1, 0, func(f *fixture) {
			member := f.startVersion4Cluster(0)
			f.restartWithDateOffsets(member, offsets[0], offsets[1])
			assert.True(knownbug.ExpectFailure(t, "41.1"), f.raiseWithin(member, time.Minute), "the raise with offsets %v", offsets)
			f.bucket.Faults.DateOffset, f.bucket.Faults.HostDateOffset = 0, 0
			require.True(t, f.raiseWithin(member, 20*time.Second))
			require.NoError(t, f.putWithNewUUID(member))
		})
	}
}

// A member that waits for the raise fills positions beside members whose release cannot decode a predecessor.
func TestEntriesNamePredecessorsFromFeatureVersion3(t *testing.T) {
	t.Parallel()
	for version, isExpected := range map[uint64]bool{command.FeatureDeferredDeletion: false, command.FeatureBoundedApply: true} {
		runSimulation(t, 1, 0, func(f *fixture) {
			f.initialSettings.FeatureVersion = version
			member := f.addMember()
			f.sleepFor(5 * time.Second)
			for range 3 {
				testassert.RequireOK(member.opened.Propose(f.ctx, newPut("key")))(t)
			}
			position := member.opened.State().Position()
			object, _ := f.bucket.Lookup(logformat.FormatKey(position))
			entry := testassert.RequireOK(logformat.DecodeEntry(object, identity.ClusterID, position))(t)
			require.Equal(t, isExpected, entry.Predecessor != logformat.Predecessor{}, "feature version %d", version)
		})
	}
}

// Below feature version 5 a member acknowledges whatever it applies, so no write is applied before a check of the identity.
func TestWriteWaitsForIdentityCheckBeforeTheRaise(t *testing.T) {
	runSeed(t, 1, 0, func(f *fixture) {
		f.initialSettings.FeatureVersion = command.FeatureStrictApply
		member := f.addMember()
		f.sleepFor(5 * time.Second)
		testassert.RequireOK(member.opened.Propose(f.ctx, newPut("key")))(t)
		revision := member.opened.State().Revision()
		member.client.Intercept = func(_ simstore.Operation, key string) *simstore.Outcome {
			if key == cluster.IdentityKey {
				return &simstore.Outcome{DropResponse: true}
			}
			return nil
		}
		ctx, cancel := f.WithTimeout(f.ctx, 5*time.Second)
		defer cancel()
		_, err := member.opened.Propose(ctx, newPut("key"))
		require.Error(t, err)
		require.Equal(t, revision, member.opened.State().Revision())
	})
}
