package identity

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

const oldMemberRefusal = "unknown to these live members: member-1 "

func TestRaiseAfterDateStepNeedsRunningMember(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{0, 5 * time.Minute, -5 * time.Minute, 48 * time.Hour} {
		for _, hasPeerLinks := range []bool{true, false} {
			t.Run(fmt.Sprintf("offset=%v,links=%v", offset, hasPeerLinks), func(t *testing.T) {
				t.Parallel()
				assert.Contains(t, raiseAfterDateStep(t, 0, offset, hasPeerLinks), oldMemberRefusal)
			})
		}
	}
}

func TestRaiseAfterDateStepNeedsRestartedMember(t *testing.T) {
	t.Parallel()
	c := startOldPair(t, 0, false)
	c.Members[0].Upgrade()
	// The refusal also completes a refresh of the records.
	assert.Contains(t, attemptRaise(t, c.Members[0]), oldMemberRefusal)
	c.Store.UpdateFaults(t, func(faults *devstore.Faults) { faults.DateOffset = 48 * time.Hour })
	c.Members[1].Restart()
	for range 2 { // The first refresh must not delete the record.
		assert.Contains(t, attemptRaise(t, c.Members[0]), oldMemberRefusal)
	}
}

func TestRaiseAfterDateCorrectionNeedsRunningMember(t *testing.T) {
	t.Parallel()
	for offset, hasPeerLinks := range map[time.Duration]bool{-5 * time.Minute: false, -48 * time.Hour: true} {
		t.Run(offset.String(), func(t *testing.T) {
			t.Parallel()
			assert.Contains(t, raiseAfterDateStep(t, offset, 0, hasPeerLinks), oldMemberRefusal)
		})
	}
}

func TestRaiseNeedsMemberWhoseRecordWasDeleted(t *testing.T) {
	t.Parallel()
	c := startOldPair(t, -48*time.Hour, false)
	c.Store.UpdateFaults(t, func(faults *devstore.Faults) { faults.DateOffset = 0 })
	c.Members[0].Restart()
	time.Sleep(time.Second) // The old release deletes the record of member-1, whose next heartbeat ends the fault.
	c.Members[0].Upgrade()
	assert.Contains(knownbug.ExpectFailure(t, "6.40", knownbug.Intermittent), attemptRaise(t, c.Members[0]), oldMemberRefusal)
}

// raiseAfterDateStep changes the offset of the store's date under two members of feature version 3,
// upgrades member-0, and returns the output of a raise through it.
func raiseAfterDateStep(t *testing.T, initialOffset, finalOffset time.Duration, hasPeerLinks bool) string {
	c := startOldPair(t, initialOffset, hasPeerLinks)
	c.Store.UpdateFaults(t, func(faults *devstore.Faults) { faults.DateOffset = finalOffset })
	c.Members[0].Upgrade()
	return attemptRaise(t, c.Members[0])
}

func startOldPair(t *testing.T, dateOffset time.Duration, hasPeerLinks bool) *testcluster.Cluster {
	c := testcluster.Start(t, testcluster.Options{
		MemberCount: 2, UsePreviousRelease: true, Release: testtool.FeatureVersion3Release, Faults: &devstore.Faults{DateOffset: dateOffset},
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

func attemptRaise(t *testing.T, upgraded *testcluster.Member) string {
	output, _ := testcluster.NewCommand(t, requestTimeout, "settings", "--endpoints", upgraded.Endpoint(), "--feature-version", "4").CombinedOutput()
	return string(output)
}
