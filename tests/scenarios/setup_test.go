// Package scenarios_test restates publicly reported failures of etcd and compatible stores as tests
// of real member processes. The comment on each test is the report.
package scenarios_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// testTimeout only turns a hang into a failure.
	testTimeout = 2 * time.Minute
)

// startTest marks t as parallel and returns the context for its requests.
func startTest(t *testing.T) context.Context {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func putKey(ctx context.Context, t *testing.T, client *clientv3.Client, key, value string, options ...clientv3.OpOption) (revision int64) {
	t.Helper()
	response, err := client.Put(ctx, key, value, options...)
	require.NoError(t, err)
	return response.Header.Revision
}

func getKeys(ctx context.Context, t *testing.T, client *clientv3.Client, key string, options ...clientv3.OpOption) *clientv3.GetResponse {
	t.Helper()
	response, err := client.Get(ctx, key, options...)
	require.NoError(t, err)
	return response
}

func formatKey(prefix string, index int) string { return fmt.Sprintf("%s%06d", prefix, index) }

// putKeys writes keyCount keys under prefix, in transactions of 100.
func putKeys(ctx context.Context, t *testing.T, client *clientv3.Client, prefix string, keyCount int, value string, options ...clientv3.OpOption) {
	t.Helper()
	for first := 0; first < keyCount; first += 100 {
		var operations []clientv3.Op
		for index := first; index < min(first+100, keyCount); index++ {
			operations = append(operations, clientv3.OpPut(formatKey(prefix, index), value, options...))
		}
		_, err := client.Txn(ctx).Then(operations...).Commit()
		require.NoError(t, err)
	}
}

func receiveEvents(t *testing.T, responses clientv3.WatchChan, eventCount int) (events []*clientv3.Event) {
	t.Helper()
	for len(events) < eventCount {
		response, isOpen := <-responses
		require.True(t, isOpen, "the watch ended after %d of %d events", len(events), eventCount)
		require.NoError(t, response.Err())
		events = append(events, response.Events...)
	}
	return events
}
