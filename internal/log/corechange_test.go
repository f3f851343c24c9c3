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

func TestRepairMessageKeepsNoFollowerInMesh(t *testing.T) {
	for _, m := range []message{batchRequest{position: 1}, batchResponse{position: 1}} {
		p := newProtocol(Config{MemberID: 1, SegmentSize: 1024, Tuning: Tuning{CoreSize: 1}}, newTestCluster(t, 1).simulation, &intake{}, 1)
		p.group.setPeers([]Peer{{ID: 2}})
		p.receive(2, linkReport{isLeaving: true})
		p.group.updateMesh()
		require.Len(t, p.group.mesh, 1)
		p.now += silenceTimeout
		p.receive(2, m)
		p.group.updateMesh()
		require.Zero(t, len(p.group.mesh), "peers in the mesh after a %T", m)
	}
}
