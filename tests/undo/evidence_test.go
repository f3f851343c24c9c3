package undo_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/replica/audit"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestRestoreRefusesBucketWithReplacedEntryThatAMemberReports(t *testing.T) {
	f := startFixture(t, 1, time.Hour)
	f.putKey("key", "value")
	f.Members[0].Stop()
	identity := testassert.RequireOK(cluster.Load(t.Context(), f.bucket))(t)
	report := audit.StopReport{FormatVersion: 1, ClusterID: identity.ClusterID, Position: 1, FaultKey: logformat.FormatKey(1), Evidence: "has changed"}
	require.NoError(t, f.bucket.Put(t.Context(), "stops/0000000000000001", testassert.RequireOK(json.Marshal(report))(t)))
	arguments := []string{"restore", "--from", devcluster.StoreURL, "--store", "s3://tailrace/copy"}
	_, err := runCommand(t, f.Store, arguments...)
	require.ErrorContains(t, err, "stops/0000000000000001 says")
	require.Contains(t, f.requireOutput(append(arguments, "--accept-gap")...), "Stopped at a gap")
}

func TestVerifyRefusesMissingCheckpointListing(t *testing.T) {
	f := startFixture(t, 1, time.Hour)
	f.retainCheckpoints(2)
	f.Members[0].Stop()
	f.requireOutput("verify")
	// The log is whole, so the bucket yields the right state even without a checkpoint.
	for _, described := range f.readStatus().Checkpoints {
		require.NoError(t, f.bucket.Delete(t.Context(), checkpoint.FormatVerifiedKey(described.ID)))
	}
	output, err := runCommand(t, f.Store, "verify")
	require.Error(t, err)
	require.Contains(t, output, "is missing, so no member can restore")
}
