package log

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
)

// effects is the work that the protocol hands to its caller.
type effects struct {
	claims     []claimRequest
	fetches    []fetchRequest
	multicasts []multicast
	unicasts   []unicast
	prefetches []logformat.Batch
	// oversizedSequences are for Config.OnOversized.
	oversizedSequences []uint64
	checks             integrity.Requests
	delivery           Delivery
	// wakeAt is when step must run again, if no input comes first.
	wakeAt time.Duration
}

type multicast struct {
	receivers []*peerState
	message   message
}

type unicast struct {
	receiverID uint64
	message    message
}

// environment is what the protocol may know of the outside when it runs.
type environment struct {
	now time.Duration
	// storeTime is the estimate of the store's time, in Unix milliseconds.
	storeTime int64
	// consumerTime is storeTime as the consumer's log time.
	consumerTime int64
	// isConsumerFull stops the committed prefix until the consumer catches up.
	isConsumerFull bool
	// namesPredecessors selects entry format 2 for this member's claims.
	namesPredecessors bool
	// boundary is from logstore.Store.GetBoundary. An idle member writes empty entries up to it.
	boundary uint64
	// isSeparate and isMirrored are from logstore.Store.
	isSeparate, isMirrored bool
}

// stepContext is the input and output of one step, which the protocol and its parts share.
type stepContext struct {
	environment
	logger *slog.Logger
	random *rand.Rand

	counters Counters
	effects  effects
	// failure stops the log.
	failure error
	// finalMessages are broadcast after a failure.
	finalMessages []message
}

// isDue reports whether deadline has come, and otherwise arranges a step for it.
func (c *stepContext) isDue(deadline time.Duration) bool {
	if deadline <= c.now {
		return true
	}
	c.scheduleStep(deadline)
	return false
}

// scheduleStep arranges a step at deadline, if that lies in the future.
func (c *stepContext) scheduleStep(deadline time.Duration) {
	if deadline > c.now {
		c.effects.wakeAt = min(c.effects.wakeAt, deadline)
	}
}

func (c *stepContext) sendTo(receiverID uint64, m message) {
	c.effects.unicasts = append(c.effects.unicasts, unicast{receiverID, m})
}

// sendToEach keeps receivers, which must not change afterwards.
func (c *stepContext) sendToEach(receivers []*peerState, m message) {
	if len(receivers) > 0 {
		c.effects.multicasts = append(c.effects.multicasts, multicast{receivers, m})
	}
}
