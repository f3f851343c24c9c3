package operator_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/ops/history"
	"github.com/nilvane/tailrace/internal/replica/datadir"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

var planFlagsPattern = regexp.MustCompile(`--undo [\d-]+ --preview-revision \d+ --yes( --allow-split)?`)

func buildUndo(revisions any, flags ...string) []string {
	return append([]string{"revert", "/app/routes/", "--prefix", "--undo", fmt.Sprint(revisions)}, flags...)
}

func (f *fixture) listChanges(user string, flags ...string) []history.Change {
	f.t.Helper()
	return decodeLines[history.Change](f.t, f.requireOutput(user, append([]string{"history", "/app/routes/", "--prefix", "-w", "json"}, flags...)...))
}

func TestUndoOfLargestTransactionIsOneTransactionOfItsCaller(t *testing.T) {
	f := startFixture(t, testcluster.Options{MemberCount: 2})
	deployer := f.connect("deployer", 1)
	f.putTable(deployer, 0, 100, "good")
	expected, _ := f.readValues()
	badRevision := f.putTable(deployer, 0, command.MaxTxnOperations, "bad")
	f.putKey(deployer, "/app/routes/later", "kept")
	expected["/app/routes/later"] = "kept"

	_, previousRevision := f.readValues()
	assert.Contains(t, f.requireOutput("deployer", buildUndo(badRevision)...), "0 keys to create, 100 to update, 28 to delete")
	assert.Contains(t, f.requireOutput("deployer", buildUndo(badRevision, "--yes")...), "Reverted 128 keys")
	values, revision := f.readValues()
	assert.Equal(t, expected, values)
	assert.Equal(t, previousRevision+1, revision)
	changes := f.listChanges("watchman")
	assert.Equal(t, []any{revision, "deployer"}, []any{changes[len(changes)-1].Revision, changes[len(changes)-1].User})
	assert.Contains(t, f.requireOutput("deployer", buildUndo(badRevision, "--yes")...), "Reverted 0 keys")
}

func TestUndoOfRangeLeavesKeysThatChangedSince(t *testing.T) {
	f := startFixture(t, testcluster.Options{MemberCount: 1})
	f.putTable(f.root, 0, 6, "good")
	first := f.putTable(f.root, 0, 4, "bad")
	last := testassert.RequireOK(f.root.Delete(t.Context(), formatRoute(4), clientv3.WithRange(formatRoute(6))))(t).Header.Revision
	f.putKey(f.root, formatRoute(0), "fixed")
	f.putKey(f.root, formatRoute(5), "created again")
	testassert.RequireOK(f.root.Delete(t.Context(), formatRoute(1)))(t)

	preview := f.requireOutput("deployer", buildUndo(fmt.Sprint(first, "-", last))...)
	assert.Contains(t, preview, fmt.Sprint("3 keys have changed since revision ", last))
	previousRevision := f.putKey(f.root, formatRoute(2), "after the preview")
	output := f.requireFailure("4 keys changed after revision", "deployer", append([]string{"revert", "/app/routes/", "--prefix"}, strings.Fields(planFlagsPattern.FindString(preview))...)...)
	for _, index := range []int{0, 1, 2, 5} {
		assert.Contains(t, output, fmt.Sprintf("skip-changed %q", formatRoute(index)))
	}
	values, revision := f.readValues()
	assert.Equal(t, map[string]string{
		formatRoute(0): "fixed", formatRoute(2): "after the preview", formatRoute(3): "good", formatRoute(4): "good", formatRoute(5): "created again",
	}, values)
	assert.Equal(t, previousRevision+1, revision)
}

func TestUndoBeyondTheLimitsSplitsOnlyWithConsent(t *testing.T) {
	f := startFixture(t, testcluster.Options{MemberCount: 1})
	f.putTable(f.root, 0, 100, "good")
	f.putTable(f.root, 100, 29, "good")
	expected, _ := f.readValues()
	deleteRoutes := func() int64 {
		return testassert.RequireOK(f.root.Delete(t.Context(), "/app/routes/", clientv3.WithPrefix()))(t).Header.Revision
	}
	deletion := deleteRoutes()
	assert.Contains(t, f.requireFailure("--allow-split", "deployer", buildUndo(deletion, "--yes")...), "129 keys")
	_, revision := f.readValues()
	require.Equal(t, deletion, revision)
	f.requireOutput("deployer", buildUndo(deletion, "--yes", "--allow-split")...)
	values, _ := f.readValues()
	assert.Equal(t, expected, values)

	deletion = deleteRoutes()
	f.requireOutput("root", "settings", "--max-txn-ops", "129")
	f.requireOutput("deployer", buildUndo(deletion, "--yes")...)
	values, revision = f.readValues()
	assert.Equal(t, expected, values)
	assert.Equal(t, deletion+1, revision)
}

func TestCompactedHistoryNeedsTheGrant(t *testing.T) {
	f := startFixture(t, testcluster.Options{MemberCount: 1, ServeFlags: []string{"--checkpoint-interval", "300ms"}})
	deployer := f.connect("deployer", 0)
	f.putTable(deployer, 0, 3, "good")
	expected, _ := f.readValues()
	badRevision := f.putTable(deployer, 0, 3, "bad")
	held := f.listChanges("oncall", "--show-values")
	require.Len(t, held, 6)
	f.compactHistory()

	for user, flags := range map[string][]string{"deployer": {"--since", "1h"}, "oncall": nil} {
		output, warnings, err := f.runCommand(user, append([]string{"history", "/app/routes/", "--prefix"}, flags...)...)
		require.NoError(t, err)
		assert.Empty(t, output)
		assert.Contains(t, warnings, "omitting the changes that the member no longer holds")
	}
	assert.Equal(t, held, f.listChanges("oncall", "--since", "1h", "--show-values"))
	assert.Len(t, f.listChanges("watchman", "--since", "1h", "--by-user", "deployer"), len(held))
	f.requireFailure("permission denied", "watchman", "history", "/app/routes/", "--prefix", "--since", "1h", "--show-values")
	assert.Empty(t, f.requireFailure("--operator-role", "deployer", buildUndo(badRevision, "--show-values")...))
	assert.Empty(t, f.requireFailure("permission denied", "watchman", buildUndo(badRevision, "--show-values")...))
	f.requireOutput("oncall", buildUndo(badRevision, "--yes")...)
	values, _ := f.readValues()
	assert.Equal(t, expected, values)
	_, err := os.Stat(filepath.Join(f.Members[0].DataDirectory, datadir.InspectionName))
	assert.ErrorIs(t, err, os.ErrNotExist)

	f.Members[0].ServeFlags = append(f.Members[0].ServeFlags, "--memory-mib", "512")
	f.Members[0].Restart()
	f.requireFailure("a replay needs a member with 1024 MiB", "oncall", buildUndo(badRevision)...)
}

func TestPagesOfChangesSplitRevisions(t *testing.T) {
	f := startFixture(t, testcluster.Options{MemberCount: 2})
	for first := range 3 {
		f.putTable(f.root, first, 10, "value")
	}
	testassert.RequireOK(f.root.Delete(t.Context(), "/app/routes/", clientv3.WithPrefix()))(t)
	var expected []string
	for _, change := range f.listChanges("watchman") {
		expected = append(expected, fmt.Sprint(change.Revision, string(change.Key)))
	}
	require.Len(t, expected, 42)
	clients := []*clientv3.Client{f.connect("watchman", 0), f.connect("watchman", 1)}
	for _, olderChanges := range []adminpb.ChangesRequest_OlderChanges{adminpb.ChangesRequest_OMIT, adminpb.ChangesRequest_REPLAY} {
		var listed []string
		request := &adminpb.ChangesRequest{Key: []byte("/app/"), RangeEnd: []byte("/app0"), Limit: 7, OlderChanges: olderChanges}
		for pageCount := 1; pageCount == 1 || request.PageToken != ""; pageCount++ {
			client := adminpb.NewOperatorClient(clients[pageCount%2].ActiveConnection())
			require.NoError(t, adminpb.ReceiveStream(t.Context(), client.ListChanges, request, func(response *adminpb.ChangesResponse) error {
				for _, change := range response.Changes {
					listed = append(listed, fmt.Sprint(change.Revision, string(change.Key)))
				}
				request.PageToken = response.NextPageToken
				return nil
			}))
			require.Len(t, listed, 7*pageCount)
		}
		assert.Equal(t, expected, listed)
		f.compactHistory()
	}
}

func TestUndoLeavesKeyThatWasCreatedAndDeletedAgain(t *testing.T) {
	f := startFixture(t, testcluster.Options{MemberCount: 1, ServeFlags: []string{"--checkpoint-interval", "300ms"}})
	f.putTable(f.root, 0, 4, "good")
	deletion := testassert.RequireOK(f.root.Delete(t.Context(), "/app/routes/", clientv3.WithPrefix()))(t).Header.Revision
	createAndDelete := func(index int) {
		f.putKey(f.root, formatRoute(index), "later")
		testassert.RequireOK(f.root.Delete(t.Context(), formatRoute(index)))(t)
	}
	createAndDelete(0)
	preview := f.requireOutput("deployer", buildUndo(deletion)...)
	assert.Contains(t, preview, fmt.Sprintf("skip-changed %q", formatRoute(0)))

	createAndDelete(1)
	f.compactHistory()
	createAndDelete(2)
	f.requireFailure("3 keys changed after revision", "oncall", append([]string{"revert", "/app/routes/", "--prefix"}, strings.Fields(planFlagsPattern.FindString(preview))...)...)
	values, _ := f.readValues()
	assert.Equal(t, map[string]string{formatRoute(3): "good"}, values)
}

func TestUndoWithoutPrefixFlagNamesIt(t *testing.T) {
	f := startFixture(t, testcluster.Options{MemberCount: 1})
	_, warnings, err := f.runCommand("deployer", "revert", "/app/routes/", "--undo", fmt.Sprint(f.putTable(f.root, 0, 3, "bad")))
	require.NoError(t, err)
	assert.Contains(t, warnings, "add --prefix")
}
