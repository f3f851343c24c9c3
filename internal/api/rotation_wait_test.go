package api

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestRotationOutlastsQueuedWritesBelowFeatureVersion4(t *testing.T) {
	t.Parallel()
	for featureVersion, expectsWait := range map[uint64]bool{command.FeatureBoundedApply: true, command.FeatureStrictApply: false} {
		f := startAccessFixture(t, featureVersion)
		f.interceptProposals(func(proposal command.Command) {
			if proposal.Auth == nil {
				f.backend.dateOffset.Add(int64(writeLifetime * 3 / 4))
			}
		})
		f.server.replacePeerCA = f.backend.Barrier
		lastExpiry := f.backend.machine.LogTime() + (2 * writeLifetime).Milliseconds()
		ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("token", f.issueToken(t, "alice")))
		testassert.RequireOK((&adminService{f.server}).RotateKeys(ctx, &adminpb.RotateKeysRequest{}))(t)
		assert.Equal(t, expectsWait, f.backend.machine.LogTime() > lastExpiry, "feature version %d", featureVersion)
	}
}
