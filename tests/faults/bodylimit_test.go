package faults

import (
	"context"
	"crypto/rand"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestPutAboveNewBodyLimitFailsAlone(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{MemberCount: 3})
	cluster.Store.UpdateFaults(t, func(faults *devstore.Faults) { faults.MaxBodyBytes = 1 << 20 })
	putRandom := func(client *clientv3.Client, key string, byteCount int) error {
		value := make([]byte, byteCount)
		rand.Read(value)
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		_, err := client.Put(ctx, key, string(value))
		return err
	}
	var clients []*clientv3.Client
	var others errgroup.Group
	ctx, stopOthers := context.WithCancel(t.Context())
	defer stopOthers()
	for _, member := range cluster.Members {
		client := member.NewClient()
		clients = append(clients, client)
		others.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				if err = putRandom(client, "small", 100); err == nil {
					_, err = client.Get(t.Context(), "small")
				}
			}
			return err
		})
	}
	for _, client := range clients {
		assert.ErrorContains(t, putRandom(client, "large", 1100_000), "rejects the request as too large")
	}
	// Together these exceed the limit.
	var medium errgroup.Group
	for index := range 12 {
		medium.Go(func() error { return putRandom(clients[index%len(clients)], "medium", 400_000) })
	}
	assert.NoError(t, medium.Wait())
	stopOthers()
	assert.NoError(t, others.Wait())
	response, err := clients[0].Get(t.Context(), "large")
	require.NoError(t, err)
	assert.Empty(t, response.Kvs)
}

func TestCheckpointCompletesUnderNewBodyLimit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{MemberCount: 1, ServeFlags: []string{"--checkpoint-interval", "1s"}})
	cluster.Store.UpdateFaults(t, func(faults *devstore.Faults) { faults.MaxBodyBytes = 1 << 20 })
	member, client, value := cluster.Members[0], cluster.NewClient(), make([]byte, 400_000)
	uploadAfterRejection := regexp.MustCompile(`(?s)uploading smaller chunks.*uploaded a checkpoint`)
	keyCount := 0
	testassert.WaitUntil(t, "a chunk is rejected", func() bool {
		rand.Read(value)
		testassert.RequireOK(client.Put(t.Context(), fmt.Sprint(keyCount), string(value)))(t)
		keyCount++
		return strings.Contains(member.ReadLog(), "uploading smaller chunks")
	})
	testassert.WaitUntil(t, "a checkpoint follows", func() bool { return uploadAfterRejection.MatchString(member.ReadLog()) })
	member.Stop()
	output, err := testcluster.NewCommand(t, waitTimeout, "verify", "--store", cluster.StoreURL(), "--s3-endpoint", cluster.Store.Endpoint).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
