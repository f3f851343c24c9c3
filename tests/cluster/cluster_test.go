// Package cluster_test runs real member processes and drives them through clientv3.
package cluster_test

import (
	"context"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

const (
	testTimeout  = 3 * time.Minute
	pollInterval = 20 * time.Millisecond
)

// fixture is a cluster with one client per member.
type fixture struct {
	*testcluster.Cluster
	ctx     context.Context
	clients []*clientv3.Client
}

func startFixture(t *testing.T, options testcluster.Options) *fixture {
	f := &fixture{Cluster: testcluster.Start(t, options)}
	var cancel context.CancelFunc
	f.ctx, cancel = context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	for _, member := range f.Members {
		f.clients = append(f.clients, member.NewClient())
	}
	return f
}

func TestCluster(t *testing.T) {
	t.Parallel()
	for _, kind := range teststore.Kinds {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, testcluster.Options{MemberCount: 7, Store: kind})
			f.checkReadsSeeWrites(t, "key")
			f.checkCounter(t, "counter", 5)
			f.checkWatchAndLease(t)
			expected := f.readAll(t, 0)

			f.Members[0].Wipe()
			f.Members[1].Kill()
			f.Members[2].Stop()
			for index, member := range f.Members[:3] {
				member.Restart()
				assert.Equal(t, expected, f.readAll(t, index, clientv3.WithSerializable()), "%s served before it caught up", member.Name)
			}

			for _, member := range f.Members {
				member.Wipe()
			}
			for _, member := range f.Members {
				member.Start()
			}
			f.WaitReady()
			for index := range f.Members {
				assert.Equal(t, expected, f.readAll(t, index))
			}
			f.checkReadsSeeWrites(t, "key")
		})
	}
}

func TestUnknownOutcomesAreInvisibleToClients(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{Faults: &devstore.Faults{UnknownRate: 0.1, ConflictRate: 0.05, MaxLateDelay: time.Second}})
	f.checkCounter(t, "counter", 10)
	f.checkReadsSeeWrites(t, "key")
}

func TestMembersServeWithoutPeerLinks(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{ProxyPeerLinks: true})
	require.Eventually(t, func() bool { return f.GetPeerByteCount(f.Members[0], f.Members[1]) > 0 }, testTimeout, pollInterval)
	f.CutPeerLink(f.Members[0], f.Members[1])
	f.checkReadsSeeWrites(t, "one-way")
	f.CutFromPeers(f.Members...)
	f.checkReadsSeeWrites(t, "isolated")
	f.checkCounter(t, "isolated-counter", 3)
	f.HealPeerLinks()
	f.checkCounter(t, "healed-counter", 3)
}

func TestPausedMemberBlocksNobodyAndCatchesUp(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	f.Members[2].Pause()
	for index := range 20 {
		_, err := f.clients[index%2].Put(f.ctx, strconv.Itoa(index), "value")
		require.NoError(t, err)
	}
	expected := f.readAll(t, 0)
	f.Members[2].Resume()
	assert.Equal(t, expected, f.readAll(t, 2))
}

func TestOnlyStaleReadsSucceedDuringStoreOutage(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	f.checkReadsSeeWrites(t, "key")
	expected := f.readAll(t, 0)

	f.CutFromStore(devstore.FailureTimeout)
	for _, operation := range []clientv3.Op{clientv3.OpGet("key"), clientv3.OpPut("other", "value")} {
		ctx, cancel := context.WithTimeout(f.ctx, time.Second)
		_, err := f.clients[0].Do(ctx, operation)
		cancel()
		require.Error(t, err)
	}
	assert.Equal(t, expected, f.readAll(t, 0, clientv3.WithSerializable()))

	f.HealStore()
	for _, client := range f.clients {
		require.Eventually(t, func() bool {
			_, err := client.Put(f.ctx, "other", "value")
			return err == nil
		}, testTimeout, pollInterval)
	}
	f.checkReadsSeeWrites(t, "key")
}

// readAll describes every key of one member, and its revision.
func (f *fixture) readAll(t *testing.T, index int, options ...clientv3.OpOption) []string {
	t.Helper()
	// A new client does not wait out the reconnection backoff of an old one.
	f.clients[index] = f.Members[index].NewClient()
	response, err := f.clients[index].Get(f.ctx, "", append(options, clientv3.WithPrefix())...)
	require.NoError(t, err)
	lines := []string{fmt.Sprint("revision ", response.Header.Revision)}
	for _, pair := range response.Kvs {
		lines = append(lines, pair.String())
	}
	return lines
}

// checkReadsSeeWrites writes through each member and reads through all.
func (f *fixture) checkReadsSeeWrites(t *testing.T, key string) {
	t.Helper()
	var previousRevision int64
	for index, writer := range f.clients {
		written, err := writer.Put(f.ctx, key, strconv.Itoa(index))
		require.NoError(t, err)
		require.Greater(t, written.Header.Revision, previousRevision)
		previousRevision = written.Header.Revision
		for _, reader := range f.clients {
			read, err := reader.Get(f.ctx, key)
			require.NoError(t, err)
			require.Len(t, read.Kvs, 1)
			require.Equal(t, strconv.Itoa(index), string(read.Kvs[0].Value))
			require.Equal(t, written.Header.Revision, read.Kvs[0].ModRevision)
		}
	}
}

// checkCounter races compare-and-swap increments through all members. A lost,
// repeated or doubly won transaction changes the final version.
func (f *fixture) checkCounter(t *testing.T, key string, incrementsPerMember int) {
	t.Helper()
	var group errgroup.Group
	for _, client := range f.clients {
		group.Go(func() error {
			var version int64
			for winCount := 0; winCount < incrementsPerMember; {
				response, err := client.Txn(f.ctx).If(clientv3.Compare(clientv3.Version(key), "=", version)).
					Then(clientv3.OpPut(key, strconv.FormatInt(version+1, 10))).Else(clientv3.OpGet(key)).Commit()
				switch {
				case err != nil:
					return err
				case response.Succeeded:
					winCount++
					version++
				default:
					version = response.Responses[0].GetResponseRange().Kvs[0].Version
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	response, err := f.clients[0].Get(f.ctx, key)
	require.NoError(t, err)
	expected := incrementsPerMember * len(f.clients)
	require.Len(t, response.Kvs, 1)
	require.EqualValues(t, expected, response.Kvs[0].Version)
	require.Equal(t, strconv.Itoa(expected), string(response.Kvs[0].Value))
}

// checkWatchAndLease uses a different member for each step.
func (f *fixture) checkWatchAndLease(t *testing.T) {
	t.Helper()
	lease, err := f.clients[0].Grant(f.ctx, 600)
	require.NoError(t, err)
	written, err := f.clients[1].Put(f.ctx, "leased", "value", clientv3.WithLease(lease.ID))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	responses := f.clients[2].Watch(ctx, "leased", clientv3.WithRev(written.Header.Revision))
	_, err = f.clients[3].Revoke(f.ctx, lease.ID)
	require.NoError(t, err)

	var events []string
	for response := range responses {
		require.NoError(t, response.Err())
		for _, event := range response.Events {
			events = append(events, fmt.Sprint(event.Type, " ", event.Kv.ModRevision-written.Header.Revision))
		}
		if len(events) >= 2 {
			break
		}
	}
	require.Equal(t, []string{"PUT 0", "DELETE 1"}, events)
}
