package api

import (
	"errors"

	"github.com/nilvane/tailrace/internal/state/auth"
)

// writeStage is a step between the admission of a write and its proposal. Most writes pass
// all stages on the caller's goroutine. One that must wait in a stage continues on its own.
type writeStage uint8

const (
	stageAuthorization writeStage = iota
	// stageLimits lets a write above the limits pass only if it is a retry.
	stageLimits
	// stageValues fetches what apply will read on a member that still downloads its data.
	// It precedes stageResponseSize, which would fetch the same values one at a time.
	stageValues
	// stageResponseSize refuses a write that would take effect and then lose its response.
	stageResponseSize
	// stageResponseShare reserves memory for the response.
	stageResponseShare
	stageProposal
)

// errAnswered ends a write whose stage has already finished the call.
var errAnswered = errors.New("the write has been answered")

// advanceFrom takes the write through stage and all later ones. It does not block.
func (w *asyncWrite) advanceFrom(stage writeStage) error {
	for ; stage < stageProposal; stage++ {
		if mustWait := w.enterStage(stage); mustWait {
			go w.waitAndAdvance(stage)
			return nil
		}
	}
	return w.startProposal()
}

// enterStage does the part of stage that does not block.
func (w *asyncWrite) enterStage(stage writeStage) (mustWait bool) {
	isFirstVisit := stage >= w.firstUnvisitedStage
	w.firstUnvisitedStage = max(w.firstUnvisitedStage, stage+1)
	switch stage {
	case stageAuthorization:
		identity, err := w.server.authorizeLocally(w.Context, (*auth.State).CheckUser)
		w.proposal.Identity = identity
		return err != nil
	case stageLimits:
		return isFirstVisit && w.exceedsLimits
	case stageValues:
		w.annotateProposal()
		return w.server.state.MayFetchValues(&w.proposal)
	case stageResponseSize:
		return isFirstVisit && w.needsResponseCheck()
	default:
		return w.needsResponseShare()
	}
}

// waitAndAdvance does the part of stage that blocks, and then continues or finishes the write.
func (w *asyncWrite) waitAndAdvance(stage writeStage) {
	var err error
	switch stage {
	case stageAuthorization:
		// Only a decision after a barrier is final.
		w.proposal.Identity, err = w.server.authorizeAfterBarrier(w.Context, (*auth.State).CheckUser)
	case stageLimits:
		err = w.refuseUnlessRetry()
	case stageValues:
		err = convertFetchRefusal(w.fetchValues())
	case stageResponseSize:
		err = w.confirmResponseSize()
	default:
		err = w.reserveResponseShare()
	}
	if err == nil {
		err = w.advanceFrom(stage + 1)
	}
	if err != nil && !errors.Is(err, errAnswered) {
		w.finish(nil, err)
	}
}
