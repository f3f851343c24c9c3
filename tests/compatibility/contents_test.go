package compatibility_test

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// hangTimeout only turns a hang into a failure.
const hangTimeout = 2 * time.Minute

// contents is what a client can read, and a backup preserves.
type contents struct {
	Keys     []keyValue
	Leases   []lease
	Settings command.Settings
	// UserRoles is by user name, and RolePermissions by role name.
	UserRoles, RolePermissions map[string][]string
}

// keyValue has a quoted Key, since JSON strings cannot hold arbitrary bytes.
type keyValue struct {
	Key                                  string
	Value                                []byte `json:",omitempty"`
	CreateRevision, ModRevision, Version int64
	Lease                                int64 `json:",string"`
}

type lease struct {
	ID         int64 `json:",string"`
	GrantedTTL int64
	Keys       []string
}

// history is what a backup omits. A deletion is an event with version 0.
type history struct {
	CompactedRevision, Revision int64
	Events                      []keyValue
}

func convertKeyValue(source *mvccpb.KeyValue) keyValue {
	return keyValue{
		Key: strconv.Quote(string(source.Key)), Value: source.Value,
		CreateRevision: source.CreateRevision, ModRevision: source.ModRevision, Version: source.Version, Lease: source.Lease,
	}
}

func newUserClient(t *testing.T, c *testcluster.Cluster, name, password string) *clientv3.Client {
	return testcluster.NewClient(t, clientv3.Config{Endpoints: c.Endpoints(), Username: name, Password: password})
}

// putKeys puts keyCount keys below prefix and returns them in order. Every tenth has leaseID.
func putKeys(t *testing.T, root *clientv3.Client, prefix string, keyCount int, leaseID clientv3.LeaseID) (keys []string) {
	const maxTxnOperations = 128
	var puts []clientv3.Op
	for index := range keyCount {
		var options []clientv3.OpOption
		if index%10 == 9 {
			options = append(options, clientv3.WithLease(leaseID))
		}
		keys = append(keys, fmt.Sprintf("%s%05d", prefix, index))
		puts = append(puts, clientv3.OpPut(keys[index], "v", options...))
	}
	for operations := range slices.Chunk(puts, maxTxnOperations) {
		testassert.RequireOK(root.Txn(t.Context()).Then(operations...).Commit())(t)
	}
	return keys
}

func readContents(t *testing.T, root *clientv3.Client) contents {
	ctx := t.Context()
	result := contents{UserRoles: map[string][]string{}, RolePermissions: map[string][]string{}}
	for _, source := range testassert.RequireOK(root.Get(ctx, "\x00", clientv3.WithFromKey()))(t).Kvs {
		result.Keys = append(result.Keys, convertKeyValue(source))
	}
	for _, status := range testassert.RequireOK(root.Leases(ctx))(t).Leases {
		response := testassert.RequireOK(root.TimeToLive(ctx, status.ID, clientv3.WithAttachedKeys()))(t)
		described := lease{ID: int64(status.ID), GrantedTTL: response.GrantedTTL}
		for _, key := range response.Keys {
			described.Keys = append(described.Keys, string(key))
		}
		slices.Sort(described.Keys)
		result.Leases = append(result.Leases, described)
	}
	slices.SortFunc(result.Leases, func(left, right lease) int { return cmp.Compare(left.ID, right.ID) })
	for _, name := range testassert.RequireOK(root.UserList(ctx))(t).Users {
		result.UserRoles[name] = testassert.RequireOK(root.UserGet(ctx, name))(t).Roles
	}
	for _, name := range testassert.RequireOK(root.RoleList(ctx))(t).Roles {
		for _, permission := range testassert.RequireOK(root.RoleGet(ctx, name))(t).Perm {
			result.RolePermissions[name] = append(result.RolePermissions[name], fmt.Sprintf("%s %s..%s", permission.PermType, permission.Key, permission.RangeEnd))
		}
	}
	result.Settings = updateSettings(t, root, &adminpb.Settings{})
	return result
}

func updateSettings(t *testing.T, root *clientv3.Client, changes *adminpb.Settings) command.Settings {
	return testassert.RequireOK(adminpb.NewAdminClient(root.ActiveConnection()).UpdateSettings(t.Context(), changes))(t).ApplyTo(command.Settings{})
}

func readHistory(t *testing.T, root *clientv3.Client) history {
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	defer cancel()
	result := history{
		CompactedRevision: (<-root.Watch(ctx, "\x00", clientv3.WithFromKey(), clientv3.WithRev(1))).CompactRevision,
		Revision:          testassert.RequireOK(root.Get(ctx, "\x00"))(t).Header.Revision,
	}
	require.Positive(t, result.CompactedRevision)
	for response := range root.Watch(ctx, "\x00", clientv3.WithFromKey(), clientv3.WithRev(result.CompactedRevision)) {
		require.NoError(t, response.Err())
		for _, event := range response.Events {
			result.Events = append(result.Events, convertKeyValue(event.Kv))
		}
		if result.Events[len(result.Events)-1].ModRevision == result.Revision {
			break
		}
	}
	return result
}
