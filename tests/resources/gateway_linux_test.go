package resources

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// readCPUMicroseconds returns utime plus stime of the member, which /proc has in units of 10 ms.
func readCPUMicroseconds(b *testing.B, member *testcluster.Member) (total float64) {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", member.PID()))
	require.NoError(b, err)
	for _, field := range strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))[11:13] {
		ticks, err := strconv.ParseFloat(field, 64)
		require.NoError(b, err)
		total += ticks * 1e4
	}
	return total
}

func postJSON(client *http.Client, url string, body []byte) error {
	response, err := client.Post(url, "application/json", bytes.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err = io.Copy(io.Discard, response.Body); response.StatusCode != http.StatusOK {
		return fmt.Errorf("POST %s: %s", url, response.Status)
	}
	return err
}

// BenchmarkGateway compares a member's CPU time for a call through the JSON gateway with that through gRPC.
// Each iteration is one call on each of 64 connections.
func BenchmarkGateway(b *testing.B) {
	const connectionCount = 64
	member := testcluster.Start(b, testcluster.Options{MemberCount: 1}).Members[0]
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: connectionCount}}
	defer httpClient.CloseIdleConnections()
	var clients [connectionCount]*clientv3.Client
	for index := range clients {
		clients[index] = member.NewClient()
	}
	for _, valueSize := range []int{100, 1000, 100_000} {
		key, value := "key", strings.Repeat("v", valueSize)
		putBody, putErr := json.Marshal(map[string][]byte{"key": []byte(key), "value": []byte(value)})
		rangeBody, rangeErr := json.Marshal(map[string][]byte{"key": []byte(key)})
		require.NoError(b, errors.Join(putErr, rangeErr))
		for _, kind := range []struct {
			name string
			call func(*clientv3.Client) error
		}{
			{"put/grpc", func(client *clientv3.Client) error { _, err := client.Put(b.Context(), key, value); return err }},
			{"put/json", func(*clientv3.Client) error { return postJSON(httpClient, member.Endpoint()+"/v3/kv/put", putBody) }},
			{"range/grpc", func(client *clientv3.Client) error { _, err := client.Get(b.Context(), key); return err }},
			{"range/json", func(*clientv3.Client) error { return postJSON(httpClient, member.Endpoint()+"/v3/kv/range", rangeBody) }},
		} {
			b.Run(fmt.Sprint(valueSize, "/", kind.name), func(b *testing.B) {
				before := readCPUMicroseconds(b, member)
				for b.Loop() {
					var calls errgroup.Group
					for _, client := range clients {
						calls.Go(func() error { return kind.call(client) })
					}
					require.NoError(b, calls.Wait())
				}
				b.ReportMetric((readCPUMicroseconds(b, member)-before)/float64(b.N*connectionCount), "member-µs/call")
			})
		}
	}
}
