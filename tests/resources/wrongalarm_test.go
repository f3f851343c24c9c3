package resources

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestMemberWithSpaceLiftsAlarmWithoutCompaction(t *testing.T) {
	t.Parallel()
	ctx, client := t.Context(), testcluster.Start(t, testcluster.Options{MemberCount: 1, Faults: testcluster.NewReferenceFaults(t)}).NewClient()
	revision := testassert.RequireOK(client.Put(ctx, "key", "first"))(t).Header.Revision
	testassert.RequireOK(client.Put(ctx, "key", "second"))(t)
	alarm := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: state.DiskAlarmMemberID, Alarm: pb.AlarmType_NOSPACE}
	for startedAt := time.Now(); time.Since(startedAt) < 10*time.Second; {
		testassert.RequireOK(pb.NewMaintenanceClient(client.ActiveConnection()).Alarm(ctx, alarm))(t)
	}
	testassert.WaitUntil(t, "the alarm is lifted", func() bool { return len(testassert.RequireOK(client.AlarmList(ctx))(t).Alarms) == 0 })
	_, err := client.Get(ctx, "key", clientv3.WithRev(revision))
	require.NoError(t, err)
}
