package mistakes_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

const year = 365 * 24 * time.Hour

func setDateOffset(t *testing.T, c *testcluster.Cluster, offset time.Duration) {
	c.Store.UpdateFaults(t, func(faults *devstore.Faults) { faults.DateOffset = offset })
}

// newRequestIDClient returns a client whose writes carry UUIDv7 request IDs.
func newRequestIDClient(t *testing.T, member *testcluster.Member) *clientv3.Client {
	return testcluster.NewClient(t, clientv3.Config{Endpoints: []string{member.Endpoint()}, DialOptions: client.DialOptions(client.Options{})})
}

func TestShortJumpOfTheStoreDateRefusesNoWrite(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2})
	idClient := newRequestIDClient(t, c.Members[0])
	putFor := func(duration time.Duration) {
		for startTime := time.Now(); time.Since(startTime) < duration; {
			testassert.RequireOK(idClient.Put(t.Context(), "key", "value"))(t)
		}
	}
	setDateOffset(t, c, year)
	started := c.AddMember()
	putFor(3 * time.Second)
	setDateOffset(t, c, 0)
	started.WaitReady()
	idClient = newRequestIDClient(t, started)
	putFor(time.Second)
}

func TestClusterRecoversFromLastingJumpOfTheStoreDate(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{
		MemberCount: 1, SegmentSize: 16, ServeFlags: []string{"--checkpoint-interval", "1s", "--log-retention", "1s"},
	})
	ctx, member, store := t.Context(), c.Members[0], c.Store.Open(t, devcluster.StoreURL)
	setDateOffset(t, c, year)
	member.Restart()
	plainClient, idClient := member.NewClient(), newRequestIDClient(t, member)
	countCheckpoints := func() int { return strings.Count(member.ReadLog(), "uploaded a checkpoint") }
	testassert.WaitUntil(t, "a checkpoint starts at the wrong date", func() bool {
		testassert.RequireOK(plainClient.Put(ctx, "key", "value"))(t)
		return countCheckpoints() > 0
	})
	_, err := idClient.Put(ctx, "key", "value")
	require.ErrorContains(t, err, "in the past")

	setDateOffset(t, c, 0)
	testassert.WaitUntil(t, "request IDs are accepted", func() bool {
		_, err := idClient.Put(ctx, "key", "value")
		return err == nil
	})
	objects := testassert.RequireOK(store.List(ctx, "log/", 0))(t)
	testassert.WaitUntil(t, "the entries with the wrong date are truncated", func() bool {
		testassert.RequireOK(idClient.Put(ctx, "key", "value"))(t)
		body, _ := store.Get(ctx, objects[len(objects)-1].Key)
		return len(body) == 0
	})
	member.Wipe()
	member.Restart()
	testassert.RequireOK(idClient.Put(ctx, "key", "value"))(t)
}
