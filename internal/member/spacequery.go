package member

import (
	"bytes"
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

// A short member also asks its peers for their space, because one that has lost the store serves
// through the others, but cannot write its record. A release without these messages ignores them.
const (
	spaceMessagePrefix = "\x7fspace/1/"
	spaceQuery         = spaceMessagePrefix + "?"
	spaceConfirmation  = spaceMessagePrefix + "+"
	spaceDenial        = spaceMessagePrefix + "-"

	spaceQueryInterval = 500 * time.Millisecond
	// spaceAnswerDelay is how long the alarm waits for the answers to the first query.
	spaceAnswerDelay = 250 * time.Millisecond
	// spaceAnswerLifetime allows for lost messages.
	spaceAnswerLifetime = 3 * time.Second
)

// spaceExchange answers the queries of peers, and keeps their answers to this member's.
type spaceExchange struct {
	// servesWithSpace is the answer of this member.
	servesWithSpace atomic.Bool

	mutex sync.Mutex
	// confirmedAt is by member ID. firstQueryAt is zero unless this member is short.
	confirmedAt               map[uint64]time.Time
	firstQueryAt, lastQueryAt time.Time
}

func isSpaceMessage(message []byte) bool { return bytes.HasPrefix(message, []byte(spaceMessagePrefix)) }

// receiveMessage returns the answer to message, or nil.
func (x *spaceExchange) receiveMessage(memberID uint64, message []byte) (answer []byte) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	switch text := string(message); {
	case text == spaceQuery && x.servesWithSpace.Load():
		return []byte(spaceConfirmation)
	case text == spaceQuery:
		return []byte(spaceDenial)
	case text == spaceConfirmation && x.confirmedAt != nil:
		x.confirmedAt[memberID] = time.Now()
	case text == spaceDenial:
		delete(x.confirmedAt, memberID)
	}
	return nil
}

// updateQueries calls sendToAll whenever a query is due, and forgets all answers unless isShort is set.
func (x *spaceExchange) updateQueries(isShort bool, sendToAll func(message []byte)) {
	x.mutex.Lock()
	if !isShort {
		x.confirmedAt, x.firstQueryAt, x.lastQueryAt = nil, time.Time{}, time.Time{}
	} else if x.firstQueryAt.IsZero() {
		x.confirmedAt, x.firstQueryAt = map[uint64]time.Time{}, time.Now()
	}
	isDue := isShort && time.Since(x.lastQueryAt) >= spaceQueryInterval
	if isDue {
		x.lastQueryAt = time.Now()
	}
	x.mutex.Unlock()
	if isDue {
		sendToAll([]byte(spaceQuery))
	}
}

// mayHavePeerWithSpace is also true until the first query has had time for its answers.
func (x *spaceExchange) mayHavePeerWithSpace() bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	maps.DeleteFunc(x.confirmedAt, func(_ uint64, confirmedAt time.Time) bool { return time.Since(confirmedAt) > spaceAnswerLifetime })
	return len(x.confirmedAt) > 0 || x.firstQueryAt.IsZero() || time.Since(x.firstQueryAt) < spaceAnswerDelay
}
