package undo_test

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/ops/revert"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

var planFlagsPattern = regexp.MustCompile(`--revision \d+ --preview-revision \d+ --yes( --allow-split)?`)

func (f *fixture) runRevert(flags ...string) (string, error) {
	return runCommand(f.t, f.Store, slices.Concat([]string{"revert", "/routes/", "--prefix", f.formatEndpointsFlag()}, flags)...)
}

func TestRevertRestoresCompactedPrefixAndSparesLocksAndNewWrites(t *testing.T) {
	f := startFixture(t, 2, time.Hour)
	ctx, lease := t.Context(), f.grantLease()
	expected := map[string]string{}
	for index := range 100 {
		expected[fmt.Sprintf("/routes/%03d", index)] = fmt.Sprint("value-", index)
	}
	expected["/routes/large"], expected["/routes/\xff\n"] = strings.Repeat("x", 1<<20), ""
	for key, value := range expected {
		f.putKey(key, value)
	}
	f.putKey("/routes/old-lock", "", clientv3.WithLease(lease))
	f.putKey("/routes/new-lock", "unleased")
	beforeMistake := f.markTime()
	testassert.RequireOK(f.client.Delete(ctx, "/routes/", clientv3.WithPrefix()))(t)
	f.putKey("/routes/000", "value-0")
	f.putKey("/routes/001", "wrong")
	f.putKey("/routes/added", "")
	f.putKey("/routes/new-lock", "held", clientv3.WithLease(lease))
	f.putKey("/routes0", "outside the prefix")
	f.retainCheckpoints(1)
	f.compactHistory()

	beforePreview := f.readValues("/routes")
	preview := testassert.RequireOK(f.runRevert("--at", beforeMistake))(t)
	for _, line := range []string{
		`update "/routes/001": (5 bytes) -> (7 bytes)`, `create "/routes/\xff\n": absent -> (0 bytes)`, `delete "/routes/added"`,
		`skip-leased "/routes/old-lock"`, `skip-leased "/routes/new-lock"`, "100 keys to create, 1 to update, 1 to delete, and 2 leased keys",
	} {
		assert.Contains(t, preview, line)
	}
	assert.NotContains(t, preview, "not atomic")
	require.Equal(t, beforePreview, f.readValues("/routes"))

	changedValues := map[string]string{"/routes/001": "newer", "/routes/002": "newer", "/routes/added": "newer", "/routes/later": "newer"}
	for key, value := range changedValues {
		f.putKey(key, value)
	}
	// An interrupted run has written this one. The preview's revision is compacted too.
	f.putKey("/routes/003", "value-3")
	f.compactHistory()
	events := f.client.Watch(ctx, "/routes/099", clientv3.WithRev(f.putKey("unrelated", "")))
	planFlags := strings.Fields(planFlagsPattern.FindString(preview))
	output, err := f.runRevert(planFlags...)
	require.ErrorContains(t, err, "3 keys changed after the preview")
	assert.Contains(t, output, `skip-changed "/routes/002"`)
	assert.Contains(t, output, "Reverted 98 keys; 1 were already reverted, and 3 had changed")
	maps.Copy(expected, changedValues)
	expected["/routes/new-lock"], expected["/routes0"] = "held", "outside the prefix"
	assert.Equal(t, expected, f.readValues("/routes"))
	assert.Equal(t, "value-99", string((<-events).Events[0].Kv.Value))

	output, _ = f.runRevert(planFlags...)
	assert.Contains(t, output, "Reverted 0 keys; 99 were already reverted, and 3 had changed")
}

func TestRevertOfRecentStateNeedsNoLog(t *testing.T) {
	f := startFixture(t, 1, 0)
	ctx, liveLease, endedLease := t.Context(), f.grantLease(), f.grantLease()
	f.putKey("/routes/a", "1")
	f.putKey("/routes/live", "2", clientv3.WithLease(liveLease))
	revision := f.putKey("/routes/ended", "3", clientv3.WithLease(endedLease))
	beforeMistake := f.markTime()
	testassert.RequireOK(f.client.Delete(ctx, "/routes/", clientv3.WithPrefix()))(t)
	testassert.RequireOK(f.client.Revoke(ctx, endedLease))(t)
	f.writeUntil("the log is truncated", func() bool { return f.readStatus().Recovery.OldestRevision > revision+10 })

	output := testassert.RequireOK(f.runRevert("--at", beforeMistake, "--yes", "--show-values", "-w", "json"))(t)
	assert.Equal(t, "1", string(decodeLines[revert.StepDescription](t, output)[0].Target.Value))
	assert.True(t, decodeLines[revert.Summary](t, output)[3].IsAtomic)
	assert.Equal(t, revert.Outcome{Written: 1}, decodeLines[revert.Outcome](t, output)[4])
	assert.Equal(t, map[string]string{"/routes/a": "1"}, f.readValues("/routes"))

	testassert.RequireOK(f.runRevert("--revision", fmt.Sprint(revision), "--yes", "--include-leased"))(t)
	testassert.RequireOK(f.client.Revoke(ctx, liveLease))(t)
	assert.Equal(t, map[string]string{"/routes/a": "1", "/routes/ended": "3"}, f.readValues("/routes"))

	f.compactHistory()
	current := fmt.Sprint(f.putKey("unrelated", ""))
	other := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	for expected, flags := range map[string][]string{
		"give --at or --revision":          {"--yes"},
		"is outside the recovery window":   {"--revision", fmt.Sprint(revision)},
		"required revision is a future":    {"--revision", "99999999"},
		"precedes the target's revision":   {"--revision", current, "--preview-revision", "1"},
		"--preview-revision must be posit": {"--at", "0s", "--preview-revision", "-1"},
	} {
		_, err := f.runRevert(flags...)
		assert.ErrorContains(t, err, expected)
	}
	_, err := runCommand(t, f.Store, "revert", "key", "--at", "1m", "--endpoints", other.Endpoints()[0])
	assert.ErrorContains(t, err, "but --store holds cluster")
}

func TestResumedRevertLeavesKeyThatWasDeletedSince(t *testing.T) {
	f := startFixture(t, 1, time.Hour)
	f.putKey("/routes/kept", "value")
	revision := f.putKey("/routes/deleted", "value")
	testassert.RequireOK(f.client.Delete(t.Context(), "/routes/", clientv3.WithPrefix()))(t)
	planFlags := strings.Fields(planFlagsPattern.FindString(testassert.RequireOK(f.runRevert("--revision", fmt.Sprint(revision), "--yes"))(t)))
	testassert.RequireOK(f.client.Delete(t.Context(), "/routes/deleted"))(t)
	f.retainCheckpoints(1)
	f.compactHistory()

	_, err := f.runRevert(planFlags...)
	require.ErrorContains(t, err, "1 keys changed after the preview")
	assert.Equal(t, map[string]string{"/routes/kept": "value"}, f.readValues("/routes"))
}
