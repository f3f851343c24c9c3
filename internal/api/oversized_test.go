package api

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestWriteThatWasTooLargeDoesNotApplyAfterLimitIsRaised(t *testing.T) {
	isApplied := func(featureVersion uint64) bool {
		f, settings := startFixture(t), newFeatureCommand(featureVersion)
		settings.Settings.WorkLimits.RequestBytes = 2 << 10
		testassert.RequireOK(f.backend.applyCommands(settings))(t)
		put := &pb.PutRequest{Key: testKey, Value: make([]byte, 4<<10)}
		for range 2 {
			require.ErrorIs(t, getError(pb.NewKVClient(f.dial()).Put(withMetadata(t, requestIDKey, "id"), put)), rpctypes.ErrGRPCRequestTooLarge)
		}
		revision := f.backend.machine.Revision()
		testassert.RequireOK(f.backend.applyCommands(newFeatureCommand(featureVersion), command.Command{RequestID: "id", Put: put}))(t)
		return f.backend.machine.Revision() != revision
	}
	assert.False(t, isApplied(command.FeatureStrictApply))
	assert.False(knownbug.ExpectFailure(t, "2.7", knownbug.Always), isApplied(command.FeatureBoundedApply))
}
