package operations_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestStatusAndLogNameMissingPeerLink(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	dialer, unreachable := cluster.Members[0], cluster.AddStoppedMember()
	wrongURL := "https://" + teststore.ReserveAddress(t)
	unreachable.ServeFlags = []string{"--advertise-peer-urls", wrongURL}
	unreachable.Start()
	unreachable.WaitReady()
	etcd := dialer.NewClient()
	readStatus := func() string {
		testassert.RequireOK(etcd.Put(t.Context(), "key", ""))(t) // A busy member reports sooner.
		return requireSuccess(t, cluster.Store, "status")
	}
	testassert.WaitUntil(t, "status names the link", func() bool {
		return strings.Contains(readStatus(), fmt.Sprintf("to %s at %s from %s\n", unreachable.Name, wrongURL, dialer.Name))
	})
	assert.Contains(t, dialer.ReadLog(), "a peer link is missing")
	assert.NotContains(t, unreachable.ReadLog(), "a peer link is missing")

	unreachable.ServeFlags = nil
	unreachable.Restart()
	testassert.WaitUntil(t, "status names no link", func() bool { return !strings.Contains(readStatus(), "No link") })
}
