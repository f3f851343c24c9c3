package identity

import (
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

func TestOtherServerOnPeerPortDoesNotBlockRaise(t *testing.T) {
	t.Parallel()
	var peerURLs []string
	for _, server := range []*httptest.Server{httptest.NewServer(http.NotFoundHandler()), httptest.NewTLSServer(http.NotFoundHandler())} {
		t.Cleanup(server.Close)
		peerURLs = append(peerURLs, "https://"+server.Listener.Addr().String())
	}
	assert.NoError(t, raiseBesideKilledMember(t, peerURLs...))
}

func TestSilentServerOnPeerPortDoesNotBlockRaise(t *testing.T) {
	t.Parallel()
	silent := testassert.RequireOK(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer silent.Close()
	assert.NoError(knownbug.ExpectFailure(t, "6.34", knownbug.Always), raiseBesideKilledMember(t, "https://"+silent.Addr().String()))
}

// raiseBesideKilledMember gives peerURLs to the outdated record of a member of feature version 3.
func raiseBesideKilledMember(t *testing.T, peerURLs ...string) error {
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2, UsePreviousRelease: true, Release: testtool.FeatureVersion3Release})
	upgraded, old := c.Members[0], c.Members[1]
	old.Kill()
	upgraded.Upgrade()
	upgraded.Stop()
	store := c.Store.Open(t, devcluster.StoreURL)
	for _, object := range testassert.RequireOK(store.List(t.Context(), "members/", 0))(t) {
		var record registry.Record
		require.NoError(t, json.Unmarshal(testassert.RequireOK(store.Get(t.Context(), object.Key))(t), &record))
		record.WrittenAt, record.PeerURLs = record.WrittenAt.Add(-5*time.Minute), peerURLs
		require.NoError(t, store.Put(t.Context(), object.Key, testassert.RequireOK(json.Marshal(record))(t)))
	}
	upgraded.Restart()
	waitForRecordExpiry(t, upgraded)
	output, err := testcluster.NewCommand(t, requestTimeout, "settings", "--endpoints", upgraded.Endpoint(), "--feature-version", "4").CombinedOutput()
	if err != nil {
		require.Contains(t, string(output), "unknown to these live members: member-1 ")
	}
	return err
}
