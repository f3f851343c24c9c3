package registry

import (
	"context"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// storeRecord writes the record of a member that does not run, at the present time unless record has one.
func (f fixture) storeRecord(t *testing.T, name string, record Record) {
	record.FormatVersion, record.ID, record.Name = formatVersion, DeriveMemberID(name), name
	if record.WrittenAt.IsZero() {
		record.WrittenAt = f.bucket.Now()
	}
	body, err := json.Marshal(record)
	require.NoError(t, err)
	f.bucket.Set(FormatKey(record.ID), body)
}

func TestRequestCountIsIndependentOfDeadMemberCount(t *testing.T) {
	countGets := func(deadCount int) (getCount int) {
		runFixture(t, func(ctx context.Context, f fixture) {
			for index := range deadCount {
				f.storeRecord(t, fmt.Sprint("dead-", index), Record{})
			}
			require.NoError(t, f.Sleep(ctx, 2*livenessTimeout))
			first, _ := f.startMember(ctx, "first"), f.startMember(ctx, "second")
			records, err := ReadRecords(ctx, first.store)
			require.NoError(t, err)
			assert.LessOrEqual(t, len(records), 2+maxSilentRecordCount)
			require.NoError(t, f.Sleep(ctx, 15*time.Minute))
			assert.Len(t, first.GetLiveMembers(), 2)
			assert.Len(t, f.bucket.ListKeys(keyPrefix), 2+min(deadCount, maxSilentRecordCount))
			getCount = f.bucket.RequestCounts[simstore.OperationGet]
		})
		return getCount
	}
	assert.InDelta(t, countGets(0)+3*maxSilentRecordCount, countGets(10_000), 6)
}

func TestRestartOfStoppedMemberIsSeenDespiteCache(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		first := f.startMember(ctx, "first")
		for _, downtime := range []time.Duration{0, time.Minute} {
			f.storeRecord(t, "second", Record{IsStopped: true})
			require.NoError(t, f.Sleep(ctx, downtime))
			require.NoError(t, first.Refresh(ctx))
			require.Len(t, first.GetLiveMembers(), 1)
			f.storeRecord(t, "second", Record{})
			require.NoError(t, first.Refresh(ctx))
			require.Len(t, first.GetLiveMembers(), 2)
		}
	})
}

func TestRecordOfOtherClusterIsIgnored(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		f.storeRecord(t, "stray", Record{ClusterID: testClusterID + 1})
		f.storeRecord(t, "member", Record{ClusterID: testClusterID + 1, CommittedPosition: 9})
		member := f.startMember(ctx, "member")
		require.NoError(t, member.Refresh(ctx))
		require.Len(t, member.GetRecords(), 1)
		assert.Zero(t, member.GetRecords()[0].CommittedPosition)
	})
}

func TestCommittedPositionSurvivesWipeAndExpiry(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		f.storeRecord(t, "member", Record{Progress: Progress{AppliedPosition: 7}})
		f.storeRecord(t, "dead", Record{Progress: Progress{AppliedPosition: 9}})
		member := f.startMember(ctx, "member")
		require.NoError(t, f.Sleep(ctx, 2*minimumRecordLifetime))
		own, err := ReadRecord(ctx, member.store, DeriveMemberID("member"))
		require.NoError(t, err)
		assert.EqualValues(t, 7, own.CommittedPosition)
		assert.Len(t, f.bucket.ListKeys(keyPrefix), 2)

		member.SetProgress(Progress{AppliedPosition: 9})
		require.NoError(t, f.Sleep(ctx, 2*idleRefreshInterval))
		assert.Len(t, f.bucket.ListKeys(keyPrefix), 1)
	})
}

func TestRecordFromTheFutureIsNeitherLiveNorKept(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		future := f.bucket.Now().AddDate(1, 0, 0)
		record := Record{Member: Member{FeatureVersion: unstatedFeatureVersion + 1}, WrittenAt: future, ProgressedAt: future}
		assert.False(t, record.IsLive(f.bucket.Now()))
		assert.False(t, record.IsProgressing(f.bucket.Now(), 10*time.Minute))
		f.storeRecord(t, "dead", record)
		f.startMember(ctx, "member")
		require.NoError(t, f.Sleep(ctx, time.Minute))
		assert.Len(t, f.bucket.ListKeys(keyPrefix), 1)
	})
}

func TestRecordOfEarlierReleaseCountsUntilSeenUnchanged(t *testing.T) {
	for _, offset := range []time.Duration{-48 * time.Hour, 365 * 24 * time.Hour} {
		runFixture(t, func(ctx context.Context, f fixture) {
			f.storeRecord(t, "old", Record{WrittenAt: f.bucket.Now().Add(offset)})
			member := f.startMember(ctx, "member")
			require.NoError(t, f.Sleep(ctx, livenessTimeout-time.Second))
			require.Len(t, f.bucket.ListKeys(keyPrefix), 2)
			record, err := ReadRecord(ctx, member.store, DeriveMemberID("old"))
			require.NoError(t, err)
			assert.True(t, member.MayBeMisdated(record))
			require.NoError(t, f.Sleep(ctx, 2*time.Second))
			assert.False(t, member.MayBeMisdated(record))
			require.NoError(t, f.Sleep(ctx, idleRefreshInterval))
			assert.Len(t, f.bucket.ListKeys(keyPrefix), 1)
		})
	}
}
