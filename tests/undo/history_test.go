package undo_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/ops/history"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

func (f *fixture) listChanges(arguments ...string) []history.Change {
	f.t.Helper()
	return decodeLines[history.Change](f.t, f.requireOutput(slices.Concat([]string{"history", "-w", "json"}, arguments)...))
}

func summarizeChanges(changes []history.Change) (summaries []string) {
	for _, change := range changes {
		summaries = append(summaries, strings.TrimSpace(fmt.Sprintf("%s %s=%s %s %s", change.Operation, change.Key, change.Value, change.Command, change.User)))
	}
	return summaries
}

func TestHistoryShowsWhoChangedPrefix(t *testing.T) {
	f := startFixture(t, 2, time.Hour)
	ctx := t.Context()
	for _, user := range []string{"root", "alice"} {
		testassert.RequireOK(f.client.UserAdd(ctx, user, "password"))(t)
		testassert.RequireOK(f.client.UserGrantRole(ctx, user, "root"))(t)
	}
	testassert.RequireOK(f.client.AuthEnable(ctx))(t)
	f.client = testcluster.NewClient(t, clientv3.Config{Endpoints: f.Endpoints(), Username: "root", Password: "password"})
	alice := testcluster.NewClient(t, clientv3.Config{Endpoints: f.Endpoints(), Username: "alice", Password: "password"})

	firstRevision := f.putKey("/routes/a", "secret")
	f.putKey("/routesX", "outside the prefix")
	f.retainCheckpoints(1)
	middle := f.markTime()
	testassert.RequireOK(alice.Txn(ctx).If(clientv3.Compare(clientv3.Value("/routes/a"), "=", "other")).
		Then(clientv3.OpPut("/routes/refused", "")).Else(clientv3.OpPut("/routes/b\n", "2")).Commit())(t)
	lease := f.grantLease()
	f.putKey("/routes/c", "3", clientv3.WithLease(lease))
	testassert.RequireOK(f.client.Revoke(ctx, lease))(t)
	testassert.RequireOK(alice.Delete(ctx, "/routes/", clientv3.WithPrefix()))(t)

	changes := f.listChanges("/routes/", "--prefix", "--show-values")
	require.Equal(t, []string{
		"put /routes/a=secret Put root", "put /routes/b\n=2 Txn alice", "put /routes/c=3 Put root", "delete /routes/c= LeaseRevoke root",
		"delete /routes/a= DeleteRange alice", "delete /routes/b\n= DeleteRange alice",
	}, summarizeChanges(changes))
	assert.Equal(t, firstRevision, changes[0].Revision)
	assert.True(t, changes[0].Address.Addr().IsLoopback())
	assert.NotEqual(t, changes[0].Address, changes[1].Address)
	assert.WithinDuration(t, time.Now(), changes[0].Time, time.Hour)

	// The members answer without a replay, which could not use this directory.
	members := []string{f.formatEndpointsFlag(), "--user", "root:password"}
	for _, source := range [][]string{nil, append(members, "--work-dir", "/missing")} {
		listChanges := func(arguments ...string) []history.Change {
			return f.listChanges(slices.Concat(arguments, source, []string{"--show-values"})...)
		}
		assert.Equal(t, changes, listChanges("/routes/", "--prefix", "--since", "40m"))
		assert.Equal(t, changes[1:], listChanges("/routes/", "--prefix", "--since", middle))
		assert.Equal(t, changes[:1], listChanges("/routes/", "--prefix", "--until", middle))
		assert.Equal(t, changes[4:5], listChanges("/routes/a", "--by-user", "alice"))
		assert.Empty(t, listChanges("/routes/refused"))
	}
	f.compactHistory()
	assert.Equal(t, changes, f.listChanges(append(members, "/routes/", "--prefix", "--show-values")...))
	for _, member := range f.Members {
		member.Stop()
	}
	text := f.requireOutput("history", "/routes/", "--prefix")
	assert.Regexp(t, `(?m)^20\S+Z  revision=\d+  put "/routes/b\\n" \(1 bytes\)  command=Txn  user="alice"  address=127.0.0.1:\d+$`, text)
	assert.NotContains(t, text, "secret")

	proposals := f.requireOutput("log", "/routes/refused")
	assert.Contains(t, proposals, `then [Put "/routes/refused" (0 bytes)]`)
	assert.Contains(t, proposals, `DeleteRange "/routes/".."/routes0" user="alice" address=127.0.0.1:`)
	assert.NotContains(t, proposals, "unrelated")
	assert.NotContains(t, f.requireOutput("log", "/routes/", "--prefix", "--by-user", "root"), "alice")
	assert.NotContains(t, f.requireOutput("log", "/routes/", "--prefix", "--until", middle), "alice")
	assert.NotContains(t, f.requireOutput("log", "--since", middle), `Put "/routes/a"`)
	assert.Contains(t, f.requireOutput("log", "--since", middle), `Put "/routes/c"`)
}

func TestMembersTellHistoryWhoseLogIsTruncated(t *testing.T) {
	f := startFixture(t, 1, 0)
	revision := f.putKey("key", "1")
	f.writeUntil("the log is truncated", func() bool { return f.countObjects("retired/") > 1 })
	changes := f.listChanges("key", "--show-values", f.formatEndpointsFlag())
	require.Equal(t, []string{"put key=1"}, summarizeChanges(changes))
	assert.Equal(t, revision, changes[0].Revision)
	assert.Empty(t, f.listChanges("key"))
}

func TestAddressIsRecordedOnlyFromFeatureVersion3(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Options{MemberCount: 1, Release: testtool.FeatureVersion2Release})
	f.putKey("key", "1")
	f.Members[0].Upgrade()
	f.putKey("key", "2")
	changes := f.listChanges("key")
	require.Len(t, changes, 2)
	assert.False(t, changes[0].Address.IsValid())
	assert.True(t, changes[1].Address.IsValid())
}
