package log

import (
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/codec"
)

// MinIO and versitygw read the whole log for each listing, so concurrent surveys all end late. The members of a core
// therefore survey a long log one after another, and the claims of the first serve the others meanwhile.
// This changes only when a survey starts. Every member still verifies the tail by its own.

const (
	// Releases up to 0.2 ignore kindSurveyNotice.
	kindSurveyNotice = 16
	// minOrderedSurveyPosition is the committed position from which a listing can take a second.
	minOrderedSurveyPosition = 250_000
	// surveyStagger is the time that each peer with a lower ID has to start its survey and send a notice.
	surveyStagger = 500 * time.Millisecond
	// A survey delays those of peers for at most maxSurveyNoticeAge, because its requests may be lost.
	maxSurveyNoticeAge = 10 * time.Second
	maxSurveyDelay     = time.Minute
)

// surveyNotice accompanies the heartbeats of a member that surveys a long log.
type surveyNotice struct{}

func (surveyNotice) writeTo(w *codec.Writer) { w.WriteUint(kindSurveyNotice) }

type surveyOrder struct {
	// isWaiting means that a survey has been due since dueAt.
	isWaiting bool
	dueAt     time.Duration
	// noticeAt is when the last notice arrived.
	noticeAt time.Duration
	// startedAt is that of this member's last survey.
	startedAt time.Duration
}

func (p *protocol) isSurveyOrdered() bool {
	return p.committed >= minOrderedSurveyPosition && !p.tail.isVerified && !p.isStarting() && !p.role.isFollower
}

// mayStartSurvey takes whether a survey could start now, if this member had no peers.
func (p *protocol) mayStartSurvey(isSurveyDue bool) bool {
	order := &p.tail.order
	if !order.isWaiting {
		order.dueAt = p.now
	}
	if order.isWaiting = isSurveyDue; !isSurveyDue {
		return false
	}
	if p.isSurveyOrdered() {
		startAt := max(order.dueAt, order.noticeAt+racerTimeout)
		for _, member := range p.members {
			if member.ID < p.group.self.ID && !member.canClaim {
				startAt += surveyStagger
			}
		}
		if !p.isDue(min(startAt, order.dueAt+maxSurveyDelay)) {
			return false
		}
	}
	order.isWaiting, order.startedAt = false, p.now
	return true
}

func (p *protocol) sendSurveyNotice() {
	t := &p.tail
	if p.isSurveyOrdered() && t.isSurveying && p.now-t.order.startedAt < maxSurveyNoticeAge && !p.health.isFailing(p.now) {
		p.effects.multicasts = append(p.effects.multicasts, multicast{p.group.mesh, surveyNotice{}})
	}
}

// needsReadPosition reports whether waiting reads need a position for their token, because this member's 404s do not count yet.
func (p *protocol) needsReadPosition(requestedEpoch uint64) bool {
	// A token that has missed its position needs another one.
	hasWaitingRead := p.barriers.needsToken(requestedEpoch) || requestedEpoch > p.barriers.provenEpoch && p.frontier == p.committed
	return hasWaitingRead && p.isSurveyOrdered() && (p.tail.order.isWaiting || p.tail.isSurveying) && !p.health.isFailing(p.now) &&
		slices.ContainsFunc(p.members, func(member *peerState) bool { return member.canClaim })
}
