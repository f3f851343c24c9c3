package client

import (
	"context"
	"hash/maphash"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// Each watch stream looks for returned members after a random time, so that a member with cold
	// caches gets its streams gradually. With the reconnection, that takes at most 30 s.
	minRebalanceInterval = 10 * time.Second
	maxRebalanceInterval = 27 * time.Second
	// maxResumeAge is below the default history of 5 minutes. clientv3 resumes an idle watch at the revision
	// of its creation or of its last progress notification, and fails it if that revision is compacted.
	maxResumeAge = 3 * time.Minute
	// maxMovingWatchCount limits the streams that are between two members.
	maxMovingWatchCount = 64
	// streamWatchID marks a progress notification for all watches of a stream.
	streamWatchID = -1
)

var errRebalanced = status.Error(codes.Unavailable, "tailrace: the stream moves to a member that has returned or joined")

// watchPlacement keeps watch streams evenly spread by reservoir sampling: a stream moves to a member with the
// probability with which it would have chosen that one. No stream moves while the same members stay available.
// Packed streams move together.
type watchPlacement struct {
	mutex  sync.Mutex
	conn   *failoverConn
	member readyMember
	// offeredAddresses are those of the members that the stream has had its chance to choose.
	offeredAddresses []string
	// resumableAt is the time of the revision at which the stream's idle watches would resume.
	resumableAt time.Time
}

// placeStream returns the member for a new stream: a waiting target of a move, or else selected.
func (w *watchPlacement) placeStream(picker *failoverPicker, selected readyMember) readyMember {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var target *memberHealth
	select {
	case target = <-picker.conn.watchTargets:
	default:
	}
	w.conn, w.member, w.offeredAddresses, w.resumableAt = picker.conn, selected, nil, time.Now()
	for index, status := range picker.rankMembers(time.Now()) {
		if member := picker.members[index]; status.rank == normalRank || member == selected {
			w.offeredAddresses = append(w.offeredAddresses, member.address)
			if member.health == target {
				w.member = member
			}
		}
	}
	w.offeredAddresses = w.member.health.shareOffers(w.offeredAddresses)
	return w.member
}

func (w *watchPlacement) observeProgress() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.resumableAt = time.Now()
}

// runRebalancing returns once ctx has ended, or once it has called cancel so that the stream moves.
func (w *watchPlacement) runRebalancing(ctx context.Context, cancel context.CancelCauseFunc, refreshProgress func(context.Context) bool) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(minRebalanceInterval + rand.N(maxRebalanceInterval-minRebalanceInterval)):
		}
		if refreshProgress(ctx) && w.reserveTarget() {
			cancel(errRebalanced)
		}
	}
}

// reserveTarget reports whether the stream should move, and then leaves its new member in watchTargets.
func (w *watchPlacement) reserveTarget() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// conn is nil if another balancer has opened the stream.
	if w.conn == nil || time.Since(w.resumableAt) > maxResumeAge {
		return false
	}
	picker := w.conn.picker.Load()
	statuses := picker.rankMembers(time.Now())
	isLocal := func(status healthStatus) bool { return picker.zone != "" && status.zone == picker.zone }
	isOnLocalMember := isLocal(w.member.health.getStatus(time.Now()))
	hasLocalMember := slices.ContainsFunc(statuses, func(status healthStatus) bool { return status.rank == normalRank && isLocal(status) })

	var added []readyMember
	offeredCount := 0
	for index, member := range picker.members {
		switch status := statuses[index]; {
		case (hasLocalMember || isOnLocalMember) && !isLocal(status):
		case slices.Contains(w.offeredAddresses, member.address) && hasLocalMember == isOnLocalMember:
			offeredCount++
		case status.rank == normalRank:
			added = append(added, member)
		}
	}
	if len(added) == 0 {
		return false
	}
	draw := rand.Uint64()
	if w.member.health.hasPackedStreams() {
		slices.SortFunc(added, func(a, b readyMember) int { return strings.Compare(a.address, b.address) })
		draw = maphash.Comparable(w.conn.seed, [2]*memberHealth{w.member.health, added[0].health})
	}
	if index, _ := bits.Mul64(draw, uint64(len(added)+offeredCount)); index < uint64(len(added)) {
		select {
		case w.conn.watchTargets <- added[index].health:
			return true
		default:
			return false
		}
	}
	for _, member := range added {
		w.offeredAddresses = append(w.offeredAddresses, member.address)
	}
	return false
}
