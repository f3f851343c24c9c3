package integrity

import "time"

const (
	// TailTimeout is how long a member may go without seeing the tail before it scans the log again.
	TailTimeout = 3 * time.Second
	// IdlePollInterval is how often a member that learns nothing else must read the tail.
	IdlePollInterval = time.Second
	// A member polls more often if it sees the tail with more than slowTailDelay.
	slowTailDelay   = IdlePollInterval / 2
	marginPollCount = 8
	minPollInterval = 25 * time.Millisecond
)

// tailCheck keeps a member from taking a deleted entry for the tail.
//
// A 404 does not tell the two apart. So a member that starts, or that has not
// seen the tail for TailTimeout, first scans the bucket for witnesses. Until
// then it claims nothing, and no 404 releases a read. Positions that a witness
// covers count as occupied, so they are fetched and never claimed. See
// missingEntry for what follows if one of them is vacant.
//
// Invariant: if isVerified, a scan that started at or after expiredAt has finished.
type tailCheck struct {
	isVerified bool
	expiredAt  time.Duration
	// seenAt is when the member last saw a vacant position, or the end of a race. It is the time of
	// the request, because the store may have evaluated it long before the response arrived.
	seenAt time.Duration
	// The member has seen one at least every TailTimeout from watchedSince to watchedAt, verified or not.
	watchedSince, watchedAt time.Duration
	// Until fastPollUntil, responses take so much of TailTimeout that the member polls more often.
	fastPollUntil time.Duration
	// delay is the age at its arrival of the newest 404 or entry that showed the tail, as of delaySampledAt.
	delay, delaySampledAt time.Duration
	// vacantPosition was proven vacant at vacantAt or later. It is the most recent such pair, or 0.
	vacantPosition uint64
	vacantAt       time.Duration
}

func newTailCheck() tailCheck {
	return tailCheck{expiredAt: distantPast + 1, watchedAt: distantPast, fastPollUntil: distantPast, delaySampledAt: distantPast}
}

func (c *Checker) checkTailInvariants() {
	c.assert(!c.tail.isVerified || c.scanner.scannedAt >= c.tail.expiredAt, "the tail is verified by a scan that followed its expiry")
}

// Fetch records what was known when a GET was sent, which determines what its 404 means.
type Fetch struct {
	Position uint64
	SentAt   time.Duration
	// IsExpected means that something said that the position is occupied. If isProven, its entry was committed.
	IsExpected               bool
	isProven, isTailVerified bool
}

// BeginFetch describes a GET of position that is about to be sent.
func (c *Checker) BeginFetch(position uint64, isExpected bool) Fetch {
	return Fetch{
		Position: position, SentAt: c.config.Now(), IsExpected: isExpected,
		isProven: position <= c.witnesses.proof.Position, isTailVerified: c.tail.isVerified,
	}
}

// ObserveNotFound takes the 404 to a fetch of a pinned position. It reports whether that proves
// that nothing at or above the position had been acknowledged when the GET was sent.
func (c *Checker) ObserveNotFound(fetch Fetch) (isProof bool) {
	c.assert(c.IsPinned(fetch.Position), "a 404 counts only under a pin")
	if !fetch.IsExpected {
		c.observeApparentTail(fetch.Position, fetch.SentAt)
	}
	if isProof = fetch.isTailVerified && !c.tail.hasExpiredSince(fetch.SentAt) && !fetch.IsExpected; isProof {
		c.ObserveVacancy(fetch.Position, fetch.SentAt)
	}
	return isProof
}

// ObserveRaceEnd takes the end of the race for position, which began at openedAt. A member that is far
// behind loses every race, and a slow link delivers old entries. Each shows the tail only at its own time.
func (c *Checker) ObserveRaceEnd(position uint64, openedAt, entryAge time.Duration) {
	if entryAge < TailTimeout {
		c.observeApparentTail(position, min(openedAt, c.config.Now()-entryAge))
	}
}

// ObserveVacancy takes a proof that position was vacant at vacantAt or later.
func (c *Checker) ObserveVacancy(position uint64, vacantAt time.Duration) {
	if t := &c.tail; t.vacantPosition == 0 || vacantAt > t.vacantAt {
		t.vacantPosition, t.vacantAt = position, vacantAt
	}
}

// GetLastVacancy returns the most recent proven vacancy, or position 0 before the first.
func (c *Checker) GetLastVacancy() (position uint64, vacantAt time.Duration) {
	return c.tail.vacantPosition, c.tail.vacantAt
}

// IsTailVerified reports whether a 404 to a GET that is sent now can be a proof.
func (c *Checker) IsTailVerified() bool { return c.tail.isVerified }

// IsTailExpiring reports whether the next observation of the tail is overdue, but can still avoid a scan.
func (c *Checker) IsTailExpiring() bool {
	t := &c.tail
	return c.config.Now()-t.watchedAt < TailTimeout && c.config.IsDue(t.watchedAt+t.delay+IdlePollInterval)
}

// IsTailSlow reports whether responses take so much of TailTimeout that IdlePollInterval is too long.
func (c *Checker) IsTailSlow() bool { return c.config.Now() < c.tail.fastPollUntil }

// GetSlowPollInterval returns the time between polls while IsTailSlow or the store is failing. Several
// must fit into what their delay leaves of TailTimeout, because not each finds its position vacant.
// If the delay is that of this member's links (isQueued), further polls would only add to it.
func (c *Checker) GetSlowPollInterval(isQueued bool) time.Duration {
	margin := TailTimeout - c.tail.delay
	if margin < 0 || isQueued || !c.IsTailSlow() {
		return IdlePollInterval / 4
	}
	return min(max(margin/marginPollCount, minPollInterval), IdlePollInterval/4)
}

// observeApparentTail records that position appeared uncommitted at an unknown time from sentAt to now.
// An entry can be written and deleted unseen between the previous request and this response.
func (c *Checker) observeApparentTail(position uint64, sentAt time.Duration) {
	t, now := &c.tail, c.config.Now()
	if sentAt > t.delaySampledAt {
		if t.delay, t.delaySampledAt = now-sentAt, sentAt; t.delay > slowTailDelay {
			t.fastPollUntil = now + TailTimeout
		}
	}
	if now-t.watchedAt > TailTimeout {
		t.watchedSince = now
	}
	t.watchedAt = max(t.watchedAt, sentAt)
	if t.isVerified {
		t.seenAt = max(t.seenAt, sentAt)
		c.pins.markIncomplete(c.getSegment(position), sentAt)
	}
}

func (t *tailCheck) hasExpiredSince(since time.Duration) bool {
	return !t.isVerified || t.expiredAt > since
}

func (c *Checker) expireUnseenTail() {
	if c.tail.isVerified && c.config.Now()-c.tail.seenAt > TailTimeout {
		c.expireTail()
	}
}

func (c *Checker) expireTail() {
	now := c.config.Now()
	c.tail.isVerified, c.tail.expiredAt, c.scanner.dueAt = false, now, now
}

// verifyTail accepts the last scan, or has it repeated if it is too old.
func (c *Checker) verifyTail() (isVerified bool) {
	t, now, scannedAt := &c.tail, c.config.Now(), c.scanner.scannedAt
	age := now - scannedAt
	if now-t.watchedAt <= TailTimeout {
		// The member would have read an entry that was written while it watched, so a slow listing does not age meanwhile.
		age = max(t.watchedSince-scannedAt, 0)
	}
	if age > TailTimeout {
		c.expireTail()
		return false
	}
	t.isVerified, t.seenAt, c.scanner.gap = true, max(scannedAt, t.watchedAt), 0
	return true
}
