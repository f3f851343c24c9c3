package registry

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// startBusyMembers returns once the members, which apply 50 entries a second, know each other.
func (f fixture) startBusyMembers(ctx context.Context, t *testing.T, count int) (members []*testMember) {
	for index := range count {
		member := f.startMember(ctx, fmt.Sprint("member-", index))
		member.process.Go(func() {
			for position := uint64(1); ; position += 50 {
				member.SetProgress(Progress{IsReady: true, AppliedPosition: position})
				if member.process.Sleep(ctx, time.Second) != nil {
					return
				}
			}
		})
		members = append(members, member)
	}
	require.NoError(t, f.Sleep(ctx, time.Minute))
	return members
}

func TestRequestsOfOneMemberAreIndependentOfMemberCount(t *testing.T) {
	const duration = 2 * livenessTimeout
	for _, memberCount := range []int{7, 21, 63, 100} {
		runFixture(t, func(ctx context.Context, f fixture) {
			members := f.startBusyMembers(ctx, t, memberCount)
			changeCount := members[0].changeCount
			f.bucket.RequestCounts = simstore.RequestCounts{}
			require.NoError(t, f.Sleep(ctx, duration))
			getRate := float64(f.bucket.RequestCounts[simstore.OperationGet]) / duration.Seconds()
			putRate := float64(f.bucket.RequestCounts[simstore.OperationPut]) / duration.Seconds()
			t.Logf("%d members: %.1f GET/s, %.1f PUT/s", memberCount, getRate, putRate)
			assert.LessOrEqual(t, getRate/float64(memberCount), (routineReadCount+1)/busyInterval.Seconds())
			assert.LessOrEqual(t, putRate, busyMemberCount/busyInterval.Seconds())
			assert.Len(t, members[0].GetLiveMembers(), memberCount)
			assert.Equal(t, changeCount, members[0].changeCount)
		})
	}
}

func TestRotationSeesStopsAndDeaths(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		members := f.startBusyMembers(ctx, t, 30)
		members[1].process.Kill()
		members[2].process.Kill()
		f.storeRecord(t, "member-2", Record{IsStopped: true})
		require.NoError(t, f.Sleep(ctx, 3*busyInterval))
		assert.Len(t, members[0].GetLiveMembers(), 29)
		require.NoError(t, f.Sleep(ctx, livenessTimeout))
		assert.Len(t, members[0].GetLiveMembers(), 28)
	})
}

func TestRequestsBypassTheRotation(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		members := f.startBusyMembers(ctx, t, 30)
		countOutdated := func(m *testMember, maxAge time.Duration) (count int) {
			for _, record := range m.GetRecords() {
				if f.bucket.Now().Sub(record.ProgressedAt) > maxAge {
					count++
				}
			}
			return count
		}
		const maxAge = 2*busyInterval + modificationTimeError
		require.Positive(t, countOutdated(members[0], maxAge))
		require.NoError(t, members[0].Refresh(ctx))
		assert.Zero(t, countOutdated(members[0], maxAge))

		members[1].TrackAllRecords()
		require.NoError(t, f.Sleep(ctx, idleRefreshInterval-time.Second))
		assert.Zero(t, countOutdated(members[1], maxAge))

		members[2].process.Kill()
		f.storeRecord(t, "member-2", Record{Member: Member{Zone: "new"}})
		members[0].RequestRecord(DeriveMemberID("member-2"))
		require.NoError(t, f.Sleep(ctx, time.Second))
		assert.Contains(t, members[0].GetLiveMembers(), Member{ID: DeriveMemberID("member-2"), Name: "member-2", Zone: "new"})
	})
}
