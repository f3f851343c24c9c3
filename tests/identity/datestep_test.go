package identity

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

func TestRaiseAfterDateStepNeedsRunningMember(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{0, 5 * time.Minute, -5 * time.Minute, 48 * time.Hour} {
		for _, hasPeerLinks := range []bool{true, false} {
			t.Run(fmt.Sprintf("offset=%v,links=%v", offset, hasPeerLinks), func(t *testing.T) {
				t.Parallel()
				requireWaitAfterDateStep(t, 0, offset, hasPeerLinks)
			})
		}
	}
}

func TestRaiseAfterDateStepNeedsRestartedMember(t *testing.T) {
	t.Parallel()
	c := startOldPair(t, 0, false)
	upgraded, old := c.Members[0], c.Members[1]
	upgraded.Stop()
	startBlockedMember(t, upgraded, old)
	c.Store.UpdateFaults(t, func(faults *devstore.Faults) { faults.DateOffset = 48 * time.Hour })
	old.Kill() // A stop would end the wait.
	old.Restart()
	requireNoRaise(t, upgraded, old)
}

func TestRaiseAfterDateCorrectionNeedsRunningMember(t *testing.T) {
	t.Parallel()
	for offset, hasPeerLinks := range map[time.Duration]bool{-5 * time.Minute: false, -48 * time.Hour: true} {
		t.Run(offset.String(), func(t *testing.T) {
			t.Parallel()
			requireWaitAfterDateStep(t, offset, 0, hasPeerLinks)
		})
	}
}

// A member whose date has stepped deletes the records that it takes for old.
func TestRaiseNeedsMemberWhoseRecordWasDeleted(t *testing.T) {
	t.Parallel()
	c := startUpgradeBesideUnrecordedMember(t)
	c.Members[1].Resume()
	waitForLogLine(t, c.Members[0], `[\"member-1\"]`)
	requireNoRaise(t, c.Members[0], c.Members[1])
}

func TestRaiseNeedsMemberThatStaysPausedWithoutRecord(t *testing.T) {
	t.Parallel()
	c := startUpgradeBesideUnrecordedMember(t)
	c.Members[0].WaitReady()
	assert.NotContains(knownbug.ExpectFailure(t, "6.40"), c.Members[0].ReadLog(), "raised the cluster's feature version")
	c.Members[1].Kill()
}

// startUpgradeBesideUnrecordedMember upgrades the first of two members of release 0.3, while the second is paused and has no record.
func startUpgradeBesideUnrecordedMember(t *testing.T) *testcluster.Cluster {
	c := startOldPair(t, 0, false)
	c.Members[0].Stop()
	c.Members[1].Pause() // Its next heartbeat would write the record again.
	key := registry.FormatKey(registry.DeriveMemberID(c.Members[1].Name))
	require.NoError(t, c.Store.Open(t, devcluster.StoreURL).Delete(t.Context(), key))
	startWaitingMember(t, c.Members[0], "unknown to these members")
	return c
}

func TestPinOfKilledProcessOnlyDelaysRaise(t *testing.T) {
	t.Parallel()
	member := testcluster.Start(t, testcluster.Options{MemberCount: 1, Release: testtool.FeatureVersion4Release}).Members[0]
	putValue(t, member, "key", "value")
	member.Kill()
	startWaitingMember(t, member, "a process without a record")
	member.WaitReady()
	assert.Equal(t, "value", readValues(t, member)["key"])
}

// requireWaitAfterDateStep changes the offset of the store's date under two members of release 0.3, and upgrades one.
func requireWaitAfterDateStep(t *testing.T, initialOffset, finalOffset time.Duration, hasPeerLinks bool) {
	c := startOldPair(t, initialOffset, hasPeerLinks)
	c.Store.UpdateFaults(t, func(faults *devstore.Faults) { faults.DateOffset = finalOffset })
	c.Members[0].Stop()
	startBlockedMember(t, c.Members[0], c.Members[1])
	requireNoRaise(t, c.Members[0], c.Members[1])
}

// requireNoRaise lets upgraded repeat its check, because a refresh of the records must not delete that of old.
func requireNoRaise(t *testing.T, upgraded, old *testcluster.Member) {
	time.Sleep(3 * time.Second)
	assert.False(t, upgraded.IsReady())
	assert.NotContains(t, upgraded.ReadLog(), "the log's date is ahead")
	assert.NotContains(t, upgraded.ReadLog(), "raised the cluster's feature version")
	assert.True(t, old.IsReady())
}

func startOldPair(t *testing.T, dateOffset time.Duration, hasPeerLinks bool) *testcluster.Cluster {
	c := testcluster.Start(t, testcluster.Options{
		MemberCount: 2, Release: testtool.FeatureVersion4Release, Faults: &devstore.Faults{DateOffset: dateOffset},
	})
	if !hasPeerLinks {
		// A link that CutPeerLink has cut still accepts connections, like a paused member.
		for _, member := range c.Members {
			server := httptest.NewServer(http.NotFoundHandler())
			t.Cleanup(server.Close)
			member.ServeFlags = append(slices.Clip(member.ServeFlags), "--advertise-peer-urls", "https://"+server.Listener.Addr().String())
			member.Restart()
		}
	}
	return c
}
