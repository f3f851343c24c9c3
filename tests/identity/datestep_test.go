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

// A member whose date has stepped deletes the records that it takes for old.
func TestRaiseNeedsMemberWhoseRecordWasDeleted(t *testing.T) {
	t.Parallel()
	c := startOldPair(t, 0, false)
	c.Members[0].Stop()
	c.Members[1].Pause() // Its next heartbeat would write the record again.
	key := registry.FormatKey(registry.DeriveMemberID(c.Members[1].Name))
	require.NoError(t, c.Store.Open(t, devcluster.StoreURL).Delete(t.Context(), key))
	c.Members[0].Executable = testtool.BuildTailrace(t)
	c.Members[0].Restart()
	assert.Contains(knownbug.ExpectFailure(t, "6.40"), attemptRaise(t, c.Members[0]), oldMemberRefusal)
}

// raiseAfterDateStep changes the offset of the store's date under two members of the previous release,
// upgrades member-0, and returns the output of a raise through it.
func raiseAfterDateStep(t *testing.T, initialOffset, finalOffset time.Duration, hasPeerLinks bool) string {
	c := startOldPair(t, initialOffset, hasPeerLinks)
	c.Store.UpdateFaults(t, func(faults *devstore.Faults) { faults.DateOffset = finalOffset })
	c.Members[0].Upgrade()
	return attemptRaise(t, c.Members[0])
}

func startOldPair(t *testing.T, dateOffset time.Duration, hasPeerLinks bool) *testcluster.Cluster {
	c := testcluster.Start(t, testcluster.Options{
		MemberCount: 2, UsePreviousRelease: true, Faults: &devstore.Faults{DateOffset: dateOffset},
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
	output, _ := raiseFeatureVersion(t, upgraded)
	return output
}
