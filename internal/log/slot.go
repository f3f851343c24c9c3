package log

import (
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

// attempts records this member's requests of one kind for one position.
type attempts struct {
	count         int
	inFlightCount int
	lastSentAt    time.Duration
	// busySince is when inFlightCount last rose from zero.
	busySince time.Duration
}

func (a *attempts) observeRequest(now time.Duration) {
	if a.inFlightCount == 0 {
		a.busySince = now
	}
	a.count++
	a.inFlightCount++
	a.lastSentAt = now
}

// slot is what this member knows of one position above the committed prefix.
type slot struct {
	position uint64
	// entry is the position's content, once known. It never changes.
	entry *logformat.Entry
	// announcement is kept while some of its batches are missing.
	announcement *announcement
	// isOccupied means that the position holds an object, whether or not entry is known.
	isOccupied bool
	// isConfirming means that a response has shown the entry, and has needed a confirmation.
	isConfirming bool
	// heldBytes is the total size of the entries that were downloaded with isConfirming set.
	heldBytes int
	// fetchAt is when the entry of an occupied position should first be fetched. If awaitsMessages, the margin for the queues is added.
	fetchAt        time.Duration
	awaitsMessages bool
	// awaitsRelay means that the parent is asked for the entry instead of the store, until relayDueAt.
	awaitsRelay bool
	relayDueAt  time.Duration

	// isOpen means that the group is racing for the position, since openedAt.
	isOpen          bool
	openedAt        time.Duration
	rank            int
	usedClaimOffset float64
	// skipsGathering means that this member's first claim waits for no peer's proposal.
	skipsGathering bool
	// isSequential means that the position was opened on an idle log, just after a commit.
	isSequential bool
	// isPlanned means that the budget has paid for the racers' first claims.
	isPlanned bool
	// isHole means that the position was opened only to fill it.
	isHole bool
	// isLost means that a foreign claimant has taken the open position.
	isLost bool
	// isRejected means that the store has refused a claim of this member, perhaps because of another claim.
	isRejected bool
	// claimedBatchIDs has one element for each claim by a member of the group.
	claimedBatchIDs [][]logformat.BatchID
	lastClaimAt     time.Duration
	claimedBytes    int
	candidates      []candidate
	repair          repair
	// uploadBytes is the size of this member's last claim.
	uploadBytes int
	// ownChecksums are those of this member's claims.
	ownChecksums []uint32
	// firstClaimTimestamp is the entry timestamp of this member's first claim.
	firstClaimTimestamp int64
	// objectPrefix is the start of the stored object, if hasObjectPrefix.
	hasObjectPrefix bool
	objectPrefix    []byte

	// passedAt is when a higher position was first known to be in use, if isPassed.
	isPassed bool
	passedAt time.Duration

	claims, fetches attempts
	// answeredPollCount of the fetches have only shown whether the position is occupied, and so are no failed downloads.
	answeredPollCount int
	downloads         downloads
	// Early reads are due at earlyReadAt, if needsEarlyReads.
	needsEarlyReads bool
	earlyReadAt     time.Duration
	// pollCount counts the GETs of pollForeignPositions, which fetches omits.
	pollCount int
	// vacantAt is the send time of the last GET that returned 404, if wasVacant.
	wasVacant          bool
	vacantAt           time.Duration
	decodeFailureCount int
}

// isUndecided reports whether the group may still win s, which is nil once committed.
func (s *slot) isUndecided() bool {
	return s != nil && s.entry == nil && !s.isLost
}

// isUnidentified reports whether nothing shows yet which claim won an undecided position.
func (s *slot) isUnidentified() bool {
	return s.announcement == nil && !s.hasObjectPrefix
}

// willCommit reports whether the batch commits here if the group wins the position.
func (s *slot) willCommit(id logformat.BatchID) bool {
	if !s.isUndecided() {
		return false
	}
	if s.announcement != nil {
		return slices.Contains(s.announcement.batchIDs, id)
	}
	for _, ids := range s.claimedBatchIDs {
		if !slices.Contains(ids, id) {
			return false
		}
	}
	return true
}
