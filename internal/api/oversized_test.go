package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestWriteThatWasTooLargeDoesNotApplyAfterLimitIsRaised(t *testing.T) {
	f, settings := startFixture(t), newSettingsCommand()
	settings.Settings.WorkLimits.RequestBytes = 2 << 10
	testassert.RequireOK(f.backend.applyCommands(settings))(t)
	put := &pb.PutRequest{Key: testKey, Value: make([]byte, 4<<10)}
	for range 2 {
		require.ErrorIs(t, getError(pb.NewKVClient(f.dial()).Put(withMetadata(t, requestIDKey, "id"), put)), rpctypes.ErrGRPCRequestTooLarge)
	}
	revision := f.backend.machine.Revision()
	testassert.RequireOK(f.backend.applyCommands(newSettingsCommand(), command.Command{RequestID: "id", Put: put}))(t)
	assert.Equal(t, revision, f.backend.machine.Revision())
}

func TestRequestIDDoesNotRaiseTheMessageLimitOfARange(t *testing.T) {
	kv, request := pb.NewKVClient(startFixture(t).dial()), &pb.RangeRequest{Key: make([]byte, 3<<20)}
	refusal := getError(kv.Range(t.Context(), request))
	require.Error(t, refusal)
	require.ErrorIs(t, getError(kv.Range(withMetadata(t, requestIDKey, "id"), request)), refusal)
}

func TestLateRetryOfWriteThatWasTooLargeIsNotReportedAsApplied(t *testing.T) {
	f := startFixture(t)
	kv, put := pb.NewKVClient(f.dial()), &pb.PutRequest{Key: testKey, Value: make([]byte, 1600<<10)}
	for _, age := range []time.Duration{0, 2 * state.RequestWindow} {
		f.backend.dateOffset.Store(int64(age))
		require.ErrorIs(t, getError(kv.Put(withMetadata(t, requestIDKey, "id"), put)), rpctypes.ErrGRPCRequestTooLarge, "age=%v", age)
	}
}
