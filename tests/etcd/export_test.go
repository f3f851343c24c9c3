package etcd_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func runExport(t *testing.T, source, destination string, flags ...string) (string, error) {
	arguments := append([]string{"export", "--endpoints", source, "--to-endpoints", destination}, flags...)
	output, err := testcluster.NewCommand(t, 2*requestTimeout, arguments...).CombinedOutput()
	return string(output), err
}

// listExported returns the keys with their values and leases, and the granted TTLs.
func listExported(t *testing.T, client *clientv3.Client) (lines []string) {
	for _, keyValue := range testassert.RequireOK(client.Get(t.Context(), "\x00", clientv3.WithFromKey()))(t).Kvs {
		lines = append(lines, fmt.Sprintf("%q=%q %x", keyValue.Key, keyValue.Value, keyValue.Lease))
	}
	for _, lease := range testassert.RequireOK(client.Leases(t.Context()))(t).Leases {
		lines = append(lines, fmt.Sprint(lease.ID, testassert.RequireOK(client.TimeToLive(t.Context(), lease.ID))(t).GrantedTTL))
	}
	return lines
}

func TestExportKeepsKeysLeasesAndLockOrder(t *testing.T) {
	t.Parallel()
	ctx, source, destination := t.Context(), testcluster.Start(t, testcluster.Options{MemberCount: 1}).Endpoints()[0], startEtcd(t)
	client := connectAs(t, "", source)
	var candidates []string
	for range 8 { // Tailrace's lease IDs are unordered, so key order differs from the order of creation.
		lease := testassert.RequireOK(client.Grant(ctx, 1000))(t).ID
		candidates = append(candidates, fmt.Sprintf("lock/%x", lease))
		testassert.RequireOK(client.Put(ctx, candidates[len(candidates)-1], "", clientv3.WithLease(lease)))(t)
	}
	for index := range 3 {
		testassert.RequireOK(client.Put(ctx, fmt.Sprint("large/", index), strings.Repeat("x", 1<<20)))(t)
	}
	fillEtcd(t, client)

	output, err := runExport(t, source, destination, "--user", "root:root")
	require.NoError(t, err, output)
	require.Contains(t, output, "Not kept: revisions and versions (restart every client), history, 3 users, 2 roles")
	exported := connectAs(t, "", destination)
	require.ElementsMatch(t, listExported(t, connectAs(t, "root", source)), listExported(t, exported))
	queue := testassert.RequireOK(exported.Get(ctx, "lock/", clientv3.WithPrefix(), clientv3.WithSort(clientv3.SortByCreateRevision, clientv3.SortAscend)))(t).Kvs
	for index, keyValue := range queue {
		require.Equal(t, candidates[index], string(keyValue.Key))
		require.Equal(t, queue[0].CreateRevision+int64(index), keyValue.CreateRevision)
	}

	output, err = runExport(t, source, destination, "--user", "root:root")
	require.Error(t, err)
	require.Contains(t, output, "keys, expected none")
}

func TestExportRefusesWrongOrChangingSource(t *testing.T) {
	t.Parallel()
	source, destination := testcluster.Start(t, testcluster.Options{MemberCount: 1}).Endpoints()[0], startEtcd(t)
	output, err := runExport(t, destination, source)
	require.Error(t, err)
	require.Contains(t, output, "--endpoints is not a Tailrace cluster")

	// The proxy in front of the destination writes to the source during the copy.
	client := connectAs(t, "", source)
	testassert.RequireOK(client.Put(t.Context(), "key", "first"))(t)
	output, err = runExport(t, source, startInterceptingProxy(t, destination, func([]byte) { _, _ = client.Put(t.Context(), "key", "second") }))
	require.Error(t, err)
	require.Contains(t, output, "the source accepted writes that the copy would lose")
}

// startInterceptingProxy forwards to endpoint, and first passes each piece of a request to intercept.
func startInterceptingProxy(t *testing.T, endpoint string, intercept interceptor) string {
	listener := testassert.RequireOK(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", strings.TrimPrefix(endpoint, "http://"))
			if err != nil {
				return
			}
			go func() { _, _ = io.Copy(client, server) }()
			go func() {
				defer client.Close()
				defer server.Close()
				_, _ = io.Copy(io.MultiWriter(intercept, server), client)
			}()
		}
	}()
	return listener.Addr().String()
}

type interceptor func(data []byte)

func (i interceptor) Write(data []byte) (int, error) {
	i(data)
	return len(data), nil
}

func TestExportOfUnrelatedLeasedKeysFitsDefaultTxnLimit(t *testing.T) {
	t.Parallel()
	ctx, source := t.Context(), testcluster.Start(t, testcluster.Options{MemberCount: 1})
	client := source.NewClient()
	lease := testassert.RequireOK(client.Grant(ctx, 1000))(t).ID
	keyCount := 0
	// Each 100 keys form a group. These counts give unbalanced bisections, the last one of the greatest depth.
	for _, groupCount := range []int{3, 31} {
		for keyCount < 100*groupCount {
			var puts []clientv3.Op
			for range 100 {
				puts = append(puts, clientv3.OpPut(fmt.Sprintf("%d/a", keyCount), "", clientv3.WithLease(lease)))
				keyCount++
			}
			testassert.RequireOK(client.Txn(ctx).Then(puts...).Commit())(t)
		}
		destination := startEtcd(t)
		output, err := runExport(t, source.Endpoints()[0], destination)
		require.NoError(t, err, output)
		require.Equal(t, listExported(t, client), listExported(t, connectAs(t, "", destination)))
	}
}
