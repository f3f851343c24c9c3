package log

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

func TestOldBatchIsSubmittedAgainAfterChangeOfParent(t *testing.T) {
	for age, isSubmitted := range map[time.Duration]bool{heartbeatInterval: false, silenceTimeout / 2: true} {
		p := newFollower(t)
		_, _, err := p.intake.addRecord([]byte("record"), PriorityBulk, p.now)
		require.NoError(t, err)
		p.step()
		p.receive(testParentID, update{batches: []logformat.Batch{p.pool.ownBatches[0].Batch}})
		p.now += age
		p.tree.setParent(p.tree.upstream.parent)
		p.tree.submitBatches(false)
		isSubmission := func(u unicast) bool { _, ok := u.message.(submission); return ok }
		require.Equal(t, isSubmitted, slices.ContainsFunc(p.effects.unicasts, isSubmission), "age %v", age)
	}
}

func TestIdleMemberIsNoStraggler(t *testing.T) {
	p := newProtocol(Config{MemberID: 1, SegmentSize: 1024}, newTestCluster(t, 1).simulation, &intake{}, 1)
	p.group.members = append(p.group.members, newPeerState(), newPeerState())
	for _, member := range p.group.members {
		member.roundTrip, member.roundTripExpiresAt = time.Millisecond, distantFuture
	}
	p.group.self.roundTrip, p.opener.lastOpenAt = 2*stragglerMargin, p.now
	p.group.updateStragglerStatus(&p.health.roundTrip, false, p.hasLoad(), false)
	require.True(t, p.group.isStraggler)
	p.now += claimGracePeriod - heartbeatInterval
	p.group.updateStragglerStatus(&p.health.roundTrip, false, p.hasLoad(), false)
	require.False(t, p.group.isStraggler)
}
