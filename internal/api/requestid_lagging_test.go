package api

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestDigestIsRetriedOnMemberThatLagsBehindTheRaise(t *testing.T) {
	const digest = "d41d8cd98f007204a9800998ecf8427e"
	f := startFixture(t)
	testassert.RequireOK(f.backend.applyCommands(newFeatureCommand(command.FeatureBoundedApply)))(t)
	first := newPutCommand("key", "value")
	first.RequestID = command.EscapeRequestID(digest)
	f.backend.commitElsewhere(newFeatureCommand(command.FeatureStrictApply), first)
	_, err := pb.NewKVClient(f.dial()).Put(withMetadata(t, requestIDKey, digest), first.Put)
	require.EqualValues(t, 2, f.backend.State().Revision())
	assert.NoError(knownbug.ExpectFailure(t, "2.28", knownbug.Always), err)
}
