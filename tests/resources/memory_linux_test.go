package resources

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// requireService checks that a new client can write and read a large value. A
// write may be refused until the memory of stalled calls has been reclaimed.
func requireService(t *testing.T, member *testcluster.Member) {
	t.Helper()
	client, value := member.NewClient(), newValue(mebibyte)
	testassert.RequireOK(client.Put(t.Context(), "small", "value"))(t)
	testassert.WaitUntil(t, "a large put is admitted", func() bool {
		_, err := client.Put(t.Context(), "large", value)
		if err != nil {
			require.ErrorIs(t, err, rpctypes.ErrTooManyRequests)
		}
		return err == nil
	})
	require.Equal(t, value, string(testassert.RequireOK(client.Get(t.Context(), "large"))(t).Kvs[0].Value))
}

func waitForResets(t *testing.T, member *testcluster.Member) {
	t.Helper()
	testassert.WaitUntil(t, "stalled calls are reset", func() bool { return readMetric(t, member, "client_calls_reset_total") > 0 })
}

func TestDefaultsFollowTheCgroup(t *testing.T) {
	member := startContainedMember(t)
	require.EqualValues(t, containerBytes, readMetric(t, member, "memory_budget_bytes"))
	client := member.NewClient()
	for range 6 {
		putValues(t, client, 400, 256<<10)
	}
	for index := range 400 {
		require.Len(t, testassert.RequireOK(client.Get(t.Context(), formatKey(index)))(t).Kvs[0].Value, 256<<10)
	}
	_, err := client.Get(t.Context(), "data/", clientv3.WithPrefix())
	require.ErrorContains(t, err, "response is too large")

	member.Wipe()
	member.Restart()
	require.EqualValues(t, 400, testassert.RequireOK(client.Get(t.Context(), "data/", clientv3.WithPrefix(), clientv3.WithCountOnly()))(t).Count)
}

func TestMetadataIsBounded(t *testing.T) {
	member := startContainedMember(t)
	for _, field := range []hpack.HeaderField{
		{Name: "key-bin", Value: strings.Repeat(",", 3900)},
		{Name: "token", Value: strings.Repeat("t", 3900)},
	} {
		for range 4 {
			client := dialStalled(t, member)
			for range 5000 {
				client.openStream(pb.KV_Put_FullMethodName, slices.Repeat([]hpack.HeaderField{field}, 15)...)
			}
			client.waitForServer()
		}
	}
	requireService(t, member)

	request := testassert.RequireOK(http.NewRequestWithContext(t.Context(), http.MethodPost, member.Endpoint()+"/v3/kv/range", strings.NewReader(`{"key":"YQ=="}`)))(t)
	request.Header["Grpc-Metadata-Tailrace-Min-Revision"] = slices.Repeat([]string{"1"}, 17)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Contains(t, string(testassert.RequireOK(io.ReadAll(response.Body))(t)), "more than 16 values")
}

func TestPartialRequestsAreBoundedOverAllConnections(t *testing.T) {
	member := startContainedMember(t)
	partial := encodeMessage(t, &pb.PutRequest{Key: []byte("key"), Value: make([]byte, mebibyte)})[:240<<10]
	for range 16 {
		client := dialStalled(t, member)
		for range 200 {
			client.openStream(pb.KV_Put_FullMethodName)
			client.sendData(partial, false)
		}
		client.waitForServer()
	}
	waitForResets(t, member)
	requireService(t, member)
}

func TestPartialJSONRequestsAreBoundedOverAllConnections(t *testing.T) {
	member := startContainedMember(t)
	partial := "POST /v3/kv/put HTTP/1.1\r\nHost: test\r\nContent-Length: 3000000\r\n\r\n" + `{"value":"` + strings.Repeat("A", 2*mebibyte)
	for range 300 {
		_, _ = io.WriteString(dialTCP(t, member), partial) // The member may refuse it and close.
	}
	waitForResets(t, member)
	requireService(t, member)
}

func TestStalledReaderDoesNotBlockOthers(t *testing.T) {
	member := startContainedMember(t)
	putValues(t, member.NewClient(), 1, mebibyte)
	stall := func() {
		client := dialStalled(t, member)
		for range 300 {
			client.openStream(pb.KV_Range_FullMethodName)
			client.sendData(encodeMessage(t, &pb.RangeRequest{Key: []byte(formatKey(0))}), true)
		}
		client.waitForServer()
	}
	stall()
	testassert.WaitUntil(t, "responses are unsent", func() bool { return readMetric(t, member, "memory_response_bytes") > 16*mebibyte })
	requireService(t, member)
	require.Zero(t, readMetric(t, member, "client_calls_reset_total"), "the other client was served only after a reset")

	for range 16 {
		stall()
	}
	waitForResets(t, member)
	requireService(t, member)
}

func TestStalledWatchersResumeAcrossLargeDeletion(t *testing.T) {
	const keyCount, valueBytes = 400, 256 << 10
	member := startContainedMember(t)
	client := member.NewClient()
	revision := putValues(t, client, keyCount, valueBytes) + 1
	testassert.RequireOK(client.Delete(t.Context(), "data/", clientv3.WithPrefix()))(t)
	member.Restart()
	for index := range 20 {
		stalled := dialStalled(t, member)
		stalled.openStream(pb.Watch_Watch_FullMethodName)
		stalled.sendData(encodeMessage(t, &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
			Key: []byte("data/"), RangeEnd: fmt.Append(nil, "data0", index), StartRevision: revision, PrevKv: true,
		}}}), false)
	}

	requireDeletion := func(events []*clientv3.Event) {
		t.Helper()
		require.Equal(t, keyCount, len(events), "the revision must arrive as one response")
		for index, event := range events {
			require.Equal(t, formatKey(index), string(event.Kv.Key))
			require.Equal(t, valueBytes, len(event.PrevKv.Value))
		}
	}
	for _, options := range [][]clientv3.OpOption{nil, {clientv3.WithFragment()}} {
		response := <-client.Watch(t.Context(), "data/", append(options, clientv3.WithPrefix(), clientv3.WithRev(revision), clientv3.WithPrevKV())...)
		require.NoError(t, response.Err())
		requireDeletion(response.Events)
	}

	encode := base64.StdEncoding.EncodeToString
	response, err := http.Post(member.Endpoint()+"/v3/watch", "application/json", strings.NewReader(fmt.Sprintf(
		`{"create_request":{"key":%q,"range_end":%q,"start_revision":%d,"prev_kv":true}}`, encode([]byte("data/")), encode([]byte("data0")), revision)))
	require.NoError(t, err)
	defer response.Body.Close()
	lines := bufio.NewReader(response.Body)
	require.Contains(t, testassert.RequireOK(lines.ReadString('\n'))(t), `"created":true`)
	line := testassert.RequireOK(lines.ReadString('\n'))(t)
	var decoded pb.WatchResponse
	require.NoError(t, protojson.Unmarshal([]byte(strings.TrimSuffix(strings.TrimPrefix(line, `{"result":`), "}\n")), &decoded))
	requireDeletion(decoded.Events)
	requireService(t, member)
}

func TestWatchesAreBounded(t *testing.T) {
	member := startContainedMember(t)
	stream := testassert.RequireOK(pb.NewWatchClient(member.NewClient().ActiveConnection()).Watch(t.Context()))(t)
	var err error
	for index := 0; index < 1000 && err == nil; index++ {
		key := []byte(newValue(mebibyte))
		_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key}}}) // Recv has the error.
		_, err = stream.Recv()
	}
	require.ErrorContains(t, err, "share of the member's memory for watches")
	testassert.WaitUntil(t, "the watches' memory is released", func() bool { return readMetric(t, member, "memory_stream_bytes") == 0 })
	requireService(t, member)
}
