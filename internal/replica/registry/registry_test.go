package registry

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

const testClusterID = 7

type testMember struct {
	*Registry
	process        *simscheduler.Process
	changeCount    int
	duplicateCount int
}

type fixture struct {
	*simscheduler.Simulation
	bucket *simstore.Bucket
}

func runFixture(t *testing.T, test func(ctx context.Context, f fixture)) {
	simulation := simscheduler.New(1)
	defer simulation.Close()
	simulation.TimeLimit = 24 * time.Hour
	require.NoError(t, simulation.Run(func(ctx context.Context) { test(ctx, fixture{simulation, simstore.NewBucket(simulation)}) }))
}

func (f fixture) startMember(ctx context.Context, name string) *testMember {
	member := &testMember{process: f.NewProcess(name)}
	client := f.bucket.NewClient(member.process)
	member.Registry = New(Config{
		Scheduler: member.process, Store: client, Clock: client, Logger: slog.New(slog.DiscardHandler),
		Member: Member{ID: DeriveMemberID(name), Name: name, FeatureVersion: unstatedFeatureVersion + 1}, LogRetention: 10 * time.Minute,
		ClusterID: testClusterID, OnDuplicate: func(Member) { member.duplicateCount++ },
		OnChange: func([]Member) { member.changeCount++ },
	})
	member.process.Go(func() { _ = member.Run(ctx) })
	return member
}

func TestDeadMemberLeavesLiveMembersAndThenBucket(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		first, second := f.startMember(ctx, "first"), f.startMember(ctx, "second")
		require.NoError(t, f.Sleep(ctx, 10*time.Minute))
		assert.Len(t, first.GetLiveMembers(), 2)
		assert.Equal(t, first.GetLiveMembers(), second.GetLiveMembers())
		assert.Equal(t, 1, first.changeCount)

		second.process.Kill()
		require.NoError(t, f.Sleep(ctx, livenessTimeout+2*idleRefreshInterval))
		assert.Len(t, first.GetLiveMembers(), 1)
		assert.Len(t, first.GetRecords(), 2)
		require.NoError(t, f.Sleep(ctx, minimumRecordLifetime))
		assert.Len(t, f.bucket.ListKeys(keyPrefix), 1)
	})
}

func TestRefreshSeesStartStopAndRestore(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		first := f.startMember(ctx, "first")
		f.bucket.Set(keyPrefix+"damaged", []byte("{"))
		require.NoError(t, f.Sleep(ctx, 10*time.Minute))
		secondContext, stopSecond := f.WithCancel(ctx)
		second := f.startMember(secondContext, "second")
		require.NoError(t, second.Refresh(ctx))
		second.SetProgress(Progress{RestoringCheckpointID: 7})
		require.NoError(t, f.Sleep(ctx, 100*time.Millisecond))
		require.NoError(t, first.Refresh(ctx))
		require.Len(t, first.GetRecords(), 2)
		assert.EqualValues(t, 7, first.GetRecords()[0].RestoringCheckpointID+first.GetRecords()[1].RestoringCheckpointID)

		stopSecond()
		require.NoError(t, second.MarkStopped(ctx))
		require.NoError(t, first.Refresh(ctx))
		assert.Len(t, first.GetLiveMembers(), 1)
	})
}

func TestStuckMemberIsLiveButNotProgressing(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		member := f.startMember(ctx, "member")
		member.SetProgress(Progress{AppliedPosition: 5})
		require.NoError(t, f.Sleep(ctx, 5*time.Minute))
		require.NoError(t, member.Refresh(ctx))
		record := member.GetRecords()[0]
		assert.True(t, record.IsLive(f.bucket.Now()))
		assert.False(t, record.IsProgressing(f.bucket.Now(), 4*time.Minute))
		assert.True(t, record.IsProgressing(f.bucket.Now(), 6*time.Minute))
	})
}

func TestIdleClusterStaysWithinRequestBudget(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		for index := range 7 {
			f.startMember(ctx, fmt.Sprint(index))
		}
		require.NoError(t, f.Sleep(ctx, time.Hour))
		counts := f.bucket.RequestCounts
		hourlyDollars := float64(counts[simstore.OperationPut]+counts[simstore.OperationList])*5e-6 + float64(counts[simstore.OperationGet])*4e-7
		assert.InDelta(t, 5.5, hourlyDollars*24*30, 0.5)
	})
}

func FuzzDecodeRecord(f *testing.F) {
	body, err := json.Marshal(Record{FormatVersion: formatVersion, Member: Member{ID: 1, Name: "a"}})
	require.NoError(f, err)
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		if record, err := decodeRecord(body); err == nil {
			require.Equal(t, formatVersion, record.FormatVersion)
		}
	})
}
