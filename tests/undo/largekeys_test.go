package undo_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestRevertSkipsKeyAboveTheLimit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Options{MemberCount: 1})
	f.putKey("/routes/"+strings.Repeat("k", 2000), "value")
	revision := f.putKey("/routes/small", "value")
	testassert.RequireOK(f.client.Delete(t.Context(), "/routes/", clientv3.WithPrefix()))(t)
	f.requireOutput("settings", f.formatEndpointsFlag(), "--max-key-size", "1KiB")

	output, err := f.runRevert("--revision", fmt.Sprint(revision), "--yes")
	require.ErrorContains(t, err, "--max-key-size")
	assert.Contains(t, output, `skip-too-large "/routes/kkk`)
	assert.Equal(t, map[string]string{"/routes/small": "value"}, f.readValues("/routes/"))
}

func TestRevertSkipsChangedKeysWhoseValuesExceedOneResponse(t *testing.T) {
	t.Parallel()
	const keyCount, changedCount = 60, 40
	f := newFixture(t, testcluster.Options{MemberCount: 1, ServeFlags: []string{"--memory-mib", "256"}})
	putKeys := func(count int, value string) (revision int64) {
		for index := range count {
			revision = f.putKey(fmt.Sprintf("/routes/%02d", index), value)
		}
		return revision
	}
	revision, previewRevision := putKeys(keyCount, "good"), putKeys(keyCount, strings.Repeat("x", 1<<20))
	putKeys(changedCount, strings.Repeat("y", 1<<20))

	output, _ := f.runRevert("--revision", fmt.Sprint(revision), "--preview-revision", fmt.Sprint(previewRevision), "--yes")
	assert.Equal(t, changedCount, strings.Count(output, "skip-changed \""))
	assert.Contains(t, output, fmt.Sprintf("Reverted %d keys", keyCount-changedCount))
}

func TestRevertSplitsKeysThatExceedTheCostOfOneCommand(t *testing.T) {
	t.Parallel()
	const keyCount = 10_000
	f := newFixture(t, testcluster.Options{MemberCount: 1})
	f.requireOutput("settings", f.formatEndpointsFlag(), "--max-txn-ops", fmt.Sprint(keyCount), "--max-command-keys", "114688")
	puts := make([]clientv3.Op, keyCount)
	for index := range puts {
		puts[index] = clientv3.OpPut(fmt.Sprintf("/routes/%05d", index), "value")
	}
	revision := testassert.RequireOK(f.client.Txn(t.Context()).Then(puts...).Commit())(t).Header.Revision
	testassert.RequireOK(f.client.Delete(t.Context(), "/routes/", clientv3.WithPrefix()))(t)

	testassert.RequireOK(f.runRevert("--revision", fmt.Sprint(revision), "--yes", "--allow-split"))(t)
	assert.Len(t, f.readValues("/routes/"), keyCount)
}
