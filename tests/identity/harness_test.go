// Package identity tests, on real processes, what an operator may duplicate by
// mistake: a bucket prefix, a data directory and a member name.
package identity

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

const requestTimeout = time.Minute

func putValue(t *testing.T, member *testcluster.Member, key, value string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
	defer cancel()
	_, err := member.NewClient().Put(ctx, key, value)
	require.NoError(t, err, member.Name)
}

// readValues returns all keys of the member's first answer.
func readValues(t *testing.T, member *testcluster.Member) map[string]string {
	t.Helper()
	client, values := member.NewClient(), map[string]string{}
	testassert.WaitUntil(t, member.Name+" answers", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		response, err := client.Get(ctx, "", clientv3.WithPrefix())
		if err == nil {
			for _, keyValue := range response.Kvs {
				values[string(keyValue.Key)] = string(keyValue.Value)
			}
		}
		return err == nil
	})
	return values
}

// startWriter puts new keys under keyPrefix through member. stop returns the acknowledged keys.
func startWriter(t *testing.T, member *testcluster.Member, keyPrefix string) (stop func() []string) {
	ctx, cancel := context.WithCancel(t.Context())
	client := member.NewClient()
	var writer sync.WaitGroup
	var keys []string
	writer.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			key := fmt.Sprint(keyPrefix, index)
			if _, err := client.Put(ctx, key, "value"); err == nil {
				keys = append(keys, key)
			}
			time.Sleep(5 * time.Millisecond)
		}
	})
	stop = func() []string {
		cancel()
		writer.Wait()
		return keys
	}
	t.Cleanup(func() { stop() })
	return stop
}

// readMetric returns 0 if the member does not export the metric now.
func readMetric(t *testing.T, member *testcluster.Member, name string) (value float64) {
	t.Helper()
	response, err := http.Get(member.Endpoint() + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	if _, rest, isFound := strings.Cut(string(body), "\ntailrace_"+name+" "); isFound {
		_, err = fmt.Sscan(rest, &value)
		require.NoError(t, err)
	}
	return value
}

func waitForGroupSize(t *testing.T, size int, members ...*testcluster.Member) {
	t.Helper()
	for _, member := range members {
		testassert.WaitUntil(t, fmt.Sprintf("%s is in a group of %d", member.Name, size), func() bool {
			return readMetric(t, member, "log_group_members") == float64(size)
		})
	}
}

// waitForPositions waits until the member has committed count more positions.
func waitForPositions(t *testing.T, member *testcluster.Member, count float64) {
	t.Helper()
	expected := readMetric(t, member, "log_committed_position") + count
	testassert.WaitUntil(t, member.Name+" commits more positions", func() bool { return readMetric(t, member, "log_committed_position") >= expected })
}

func waitForLogLine(t *testing.T, member *testcluster.Member, text string) {
	t.Helper()
	testassert.WaitUntil(t, fmt.Sprintf("%s logs %q", member.Name, text), func() bool { return strings.Contains(member.ReadLog(), text) })
}
