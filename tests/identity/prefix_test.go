package identity

import (
	"context"
	"errors"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

const refusalMessage = "refusing a peer"

func copyObjects(ctx context.Context, source, destination objectstore.Store, prefix string) error {
	objects, err := source.List(ctx, prefix, 0)
	for _, object := range objects {
		body, getErr := source.Get(ctx, object.Key)
		if getErr == nil {
			err = errors.Join(err, destination.Put(ctx, object.Key, body))
		} else if !errors.Is(getErr, objectstore.ErrNotFound) {
			return getErr
		}
	}
	return err
}

// copyPrefix copies the prefix of c to the same URL in another store, and returns a stopped member on the copy.
// If isReplicated, all later objects but the log's follow, so that the copy still accepts writes.
func copyPrefix(t *testing.T, c *testcluster.Cluster, isReplicated bool) *testcluster.Member {
	otherStore := teststore.Start(t, teststore.Devstore)
	source, destination := c.Store.Open(t, devcluster.StoreURL), otherStore.Open(t, devcluster.StoreURL)
	require.NoError(t, copyObjects(t.Context(), source, destination, ""))
	if isReplicated {
		var replicator sync.WaitGroup
		t.Cleanup(replicator.Wait)
		replicator.Go(func() {
			for ; t.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
				for _, prefix := range []string{"members/", "proofs/"} {
					if err := copyObjects(t.Context(), source, destination, prefix); t.Context().Err() == nil {
						assert.NoError(t, err)
					}
				}
			}
		})
	}
	member := c.AddStoppedMember()
	member.ServeFlags = append(member.ServeFlags, "--s3-endpoint", otherStore.Endpoint)
	return member
}

// requireSeparation writes on both sides, and checks that each has exactly its own writes.
func requireSeparation(t *testing.T, production []*testcluster.Member, staging *testcluster.Member) {
	staging.Start()
	staging.WaitReady()
	stopProduction, stopStaging := startWriter(t, production[0], "production/"), startWriter(t, staging, "staging/")
	putValue(t, staging, "route", "staging")
	// Members rewrite their records after 100 positions, which a peer of 0.1.2 waits for.
	time.Sleep(7 * time.Second)
	waitForPositions(t, production[0], 50)
	waitForPositions(t, staging, 50)
	productionKeys, stagingKeys := stopProduction(), stopStaging()
	check := func(member *testcluster.Member, route string, ownKeys []string, otherPrefix string) {
		values := readValues(t, member)
		require.Equal(t, route, values["route"], member.Name)
		for _, key := range ownKeys {
			require.Contains(t, values, key, member.Name)
		}
		for key := range values {
			require.False(t, strings.HasPrefix(key, otherPrefix), "%s has %s", member.Name, key)
		}
	}
	check(staging, "staging", stagingKeys, "production/")
	for _, member := range production {
		check(member, "production", productionKeys, "staging/")
	}
	assert.Zero(t, readMetric(t, staging, "peer_received_bytes_total"))
}

func TestCopyOfPrefixStaysSeparate(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isReplicated, isProductionOld, isStagingOld, isUpgraded bool
	}{
		"copy":                             {},
		"replica":                          {isReplicated: true},
		"copy of 0.4":                      {isProductionOld: true},
		"replica of 0.4":                   {isProductionOld: true, isReplicated: true},
		"0.4 on a copy, during upgrade":    {isProductionOld: true, isStagingOld: true, isUpgraded: true},
		"0.4 on a replica, during upgrade": {isProductionOld: true, isStagingOld: true, isUpgraded: true, isReplicated: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{MemberCount: 2, UsePreviousRelease: test.isProductionOld})
			production := c.Members[:2]
			if test.isUpgraded {
				for _, member := range production {
					member.Upgrade()
				}
			}
			putValue(t, production[0], "route", "production")
			staging := copyPrefix(t, c, test.isReplicated)
			if !test.isStagingOld {
				staging.Executable = testtool.BuildTailrace(t)
			}
			requireSeparation(t, production, staging)
			waitForGroupSize(t, 2, production...)
			waitForLogLine(t, staging, refusalMessage)
			waitForLogLine(t, production[0], refusalMessage)
			client := staging.NewClient()
			testassert.WaitUntil(t, "the copy lists only its own member", func() bool {
				response, err := client.MemberList(t.Context())
				return err == nil && len(response.Members) == 1
			})
		})
	}
}

func TestMembersOnTwoEndpointsOfOneBucketFormOneGroup(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	target, err := url.Parse(c.Store.Endpoint)
	require.NoError(t, err)
	proxy := httptest.NewServer(httputil.NewSingleHostReverseProxy(target))
	defer proxy.Close()
	member := c.AddStoppedMember()
	member.ServeFlags = append(member.ServeFlags, "--s3-endpoint", proxy.URL)
	member.Restart()
	waitForGroupSize(t, 2, c.Members...)
	member.Stop()
	assert.NotContains(t, member.ReadLog(), refusalMessage)
}

func TestMemberWithoutStoreWritesThroughRestartedPeers(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	waitForGroupSize(t, 3, c.Members...)
	isolated := c.Members[0]
	c.CutFromStore(devstore.FailureTimeout, isolated)
	for _, member := range c.Members[1:] {
		member.Restart()
		waitForGroupSize(t, 3, member, isolated)
	}
	putValue(t, isolated, "key", "value")
	assert.Equal(t, "value", readValues(t, c.Members[1])["key"])
	for _, member := range c.Members {
		assert.NotContains(t, member.ReadLog(), refusalMessage)
	}
}
