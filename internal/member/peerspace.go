package member

import (
	"time"

	"github.com/nilvane/tailrace/internal/replica/registry"
)

// recordRetryTimeout exceeds the time that a running member needs to write its record after an outage.
const recordRetryTimeout = 5 * time.Second

// peerSpaceTracker distinguishes a peer that has crashed from one whose record the store refuses.
type peerSpaceTracker struct {
	// storeTime and pastPosition are the last arguments with which hasPeerWithSpace held.
	storeTime    time.Time
	pastPosition uint64
	// writableSince is the start of the current series of prompt commits, or zero.
	writableSince time.Time
}

// mayHaveSpace is hasPeerWithSpace, but a peer that falls silent counts until calls of commit have succeeded for recordRetryTimeout.
func (p *peerSpaceTracker) mayHaveSpace(records []registry.Record, ownID uint64, storeTime time.Time, pastPosition uint64, commit func() error) bool {
	if hasPeerWithSpace(records, ownID, storeTime, pastPosition) {
		*p = peerSpaceTracker{storeTime: storeTime, pastPosition: pastPosition}
		return true
	}
	if p.storeTime.IsZero() || !hasPeerWithSpace(records, ownID, p.storeTime, p.pastPosition) {
		return false
	}
	switch readAt := time.Now(); {
	case commit() != nil:
		p.writableSince = time.Time{}
	case p.writableSince.IsZero() || time.Since(readAt) > recordRetryTimeout:
		p.writableSince = time.Now()
	case readAt.Sub(p.writableSince) >= recordRetryTimeout:
		*p = peerSpaceTracker{}
		return false
	}
	return true
}
