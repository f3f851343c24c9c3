package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// outageTimeout is how long a command waits for the unreachable buckets of an earlier chain.
const outageTimeout = 10 * time.Second

var (
	// errUnavailable reports a closed chain without a working bucket. Its entries are unreadable, which is not absent.
	errUnavailable = errors.New("the log stores of earlier entries")
	// errUnreachable is the errUnavailable of a command that has waited for outageTimeout. It ends the retries.
	errUnreachable = fmt.Errorf("%w: %w are unreachable", retry.ErrUnreadable, errUnavailable)
	// errOmitted is an errUnavailable for entries that the process does without. A member writes and
	// restores checkpoints above them. A command reports a gap, and needs proof that their buckets were emptied.
	errOmitted = fmt.Errorf("%w: %w have failed", objectstore.ErrInternal, errUnavailable)
)

// isLost reports whether no active bucket has the chain's entries.
func (c *chain) isLost() bool {
	return !slices.ContainsFunc(c.listActiveLinks(), func(l link) bool { return !l.isLost() })
}

// checkAvailable returns errUnavailable, nil or the error of ctx. A command first waits out a short outage.
func (c *chain) checkAvailable(ctx context.Context) error {
	s := c.store
	for c.isClosed() && !slices.ContainsFunc(c.listActiveLinks(), link.isReadable) {
		if s.config.Role == RoleMember || !slices.ContainsFunc(c.listActiveLinks(), func(l link) bool { return !l.isLost() && !l.hasLongOutage() }) {
			return c.newUnavailableError()
		}
		c.markUsed()
		if err := s.tasks.Sleep(ctx, tickInterval); err != nil {
			return err
		}
	}
	return nil
}

// hasLongOutage reports whether the bucket has answered no check, or has failed the reads of its tests, for outageTimeout.
func (b *bucket) hasLongOutage() bool {
	b.store.mutex.Lock()
	defer b.store.mutex.Unlock()
	now := b.store.tasks.Now()
	return b.checks.isOverdue(now, outageTimeout, minFailureCount) || b.tests.hasFailedReadsFor(now, outageTimeout)
}

func (c *chain) newUnavailableError() error {
	s, cause := c.store, errUnreachable
	if s.config.Role == RoleMember || s.config.SkipsUnreachable || c.isLost() {
		cause = errOmitted
	}
	return fmt.Errorf("%w: %v, from position %d", cause, c.listActiveURLs(), c.FirstSegment*s.config.Identity.SegmentSize)
}

// reportOmission warns a command's user once.
func (c *chain) reportOmission() {
	if s := c.store; s.config.Role != RoleMember && !c.isReportedMissing.Swap(true) {
		s.logger.Warn("the log stores of earlier entries are emptied or unreachable, so those entries count as missing",
			"log_stores", c.listActiveURLs(), "first_position", max(c.FirstSegment*s.config.Identity.SegmentSize, c.getMirroredEnd()))
	}
}

func (c *chain) getMirroredEnd() uint64 {
	c.store.mutex.Lock()
	defer c.store.mutex.Unlock()
	return c.mirroredEnd
}

// waitForFirstCheck returns nil once l.isReadable rests on evidence. A process that has just started has yet to find a bucket lost or silent.
func (c *chain) waitForFirstCheck(ctx context.Context, l link) error {
	for l.getMarker().lastAnswered < l.firstCheck && l.isReadable() {
		c.markUsed()
		waitContext, cancel := c.store.tasks.WithTimeout(ctx, tickInterval)
		if l.waitForCheck(waitContext, l.requestCheck(checkShared)) != nil {
			_ = c.store.tasks.Sleep(waitContext, tickInterval) // It paces the checks that fail at once.
		}
		if cancel(); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

// getFormerMirror returns the bucket that is not the survivor. Its entries count only below getMirroredEnd.
func (c *chain) getFormerMirror() link {
	if c.getSole().bucket == c.getHead().bucket {
		return c.getTail()
	}
	return c.getHead()
}

// readLostEntry follows the survivor's 404 for a position that the register shows as committed. Unless it may have been removed, that
// is no vacancy. A member takes an entry that both buckets lack for unreadable. A command has the register as a witness of the gap.
func (c *chain) readLostEntry(ctx context.Context, position uint64, read request) error {
	s, errMissing := c.store, fmt.Errorf("%s: %w", logformat.FormatKey(position), objectstore.ErrNotFound)
	if identity := s.config.Identity; identity.IsSeeded && position <= identity.GetFirstPosition() {
		return errMissing // The seed's own position has no entry.
	}
	if isRetired, err := s.config.IsRetired(ctx, position); err != nil || isRetired {
		return cmp.Or(err, errMissing)
	}
	if isDispensable, err := s.IsDispensable(ctx, position); err != nil || isDispensable {
		return cmp.Or(err, errMissing)
	}
	isRead, err := c.readFormerMirror(ctx, read)
	if isRead || s.config.Role != RoleMember && err != nil {
		return err
	} else if s.config.Role != RoleMember {
		return errMissing
	}
	return fmt.Errorf("%w: log store %s has lost %s, and %s does not return it", objectstore.ErrInternal, c.getSole().url, logformat.FormatKey(position), c.getFormerMirror().url)
}

// ReadCommittedPosition makes one attempt to find the register that shows the highest position as committed. It may return 0.
func (s *Store) ReadCommittedPosition(ctx context.Context) (position uint64, registerKey string, err error) {
	if err := s.loadRoutes(ctx); err != nil {
		return 0, "", err
	}
	// A chain begins only once the log has reached the one before.
	chains := []*chain{s.getLastChain()}
	if firstSegment := chains[0].FirstSegment; firstSegment > 0 {
		previous, err := s.findChain(ctx, firstSegment-1)
		if err != nil {
			return 0, "", err
		}
		chains = append(chains, previous)
	}
	for _, c := range chains {
		if err := c.readRegister(ctx); err != nil {
			return 0, "", err
		}
		if end := c.getMirroredEnd(); end != wholeChain && end > position+1 {
			position, registerKey = end-1, c.formatRegisterKey()
		}
	}
	return position, registerKey, nil
}

// readFormerMirror sends a read to getFormerMirror. isRead is false if that bucket is lost or lacks the entry. Its outage is an error, unless the operator accepts a gap.
func (c *chain) readFormerMirror(ctx context.Context, read request) (isRead bool, err error) {
	s, former := c.store, c.getFormerMirror()
	if err := c.waitForFirstCheck(ctx, former); err != nil {
		return false, err
	}
	switch {
	case former.isLost() || s.config.SkipsUnreachable && former.hasLongOutage():
		return false, nil
	case !former.isReadable():
		cause := fmt.Errorf("%w have stopped answering", errUnavailable)
		if former.hasLongOutage() {
			cause = errUnreachable
		}
		return false, fmt.Errorf("%w: %s, which has the copies from position %d", cause, former.url, c.FirstSegment*s.config.Identity.SegmentSize)
	}
	if err = former.sendUnlessLost(ctx, read); errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	} else if err == nil {
		err = former.confirmMarker(ctx, checkShared)
	}
	return err == nil, err
}

// IsDispensable reports whether a later chain than that of position has two checkpoints. It retries until ctx ends.
func (s *Store) IsDispensable(ctx context.Context, position uint64) (bool, error) {
	if s.config.HasTwoCheckpointsFrom == nil {
		return false, nil
	}
	var lastSegment uint64
	var isClosed bool
	err := s.main.Do(ctx, routePrefix, func(ctx context.Context) error {
		c, err := s.findChain(ctx, s.getSegment(position))
		if last, knownSegment := s.getLastRoute(); err == nil && c == last {
			err = s.readRoute(ctx, knownSegment+1) // Its 404 saves the listing of the routes.
		}
		if err == nil {
			lastSegment, isClosed, err = s.findLastSegment(ctx, c)
		}
		return err
	})
	if errors.Is(err, errNoRoute) {
		return false, nil
	} else if err != nil || !isClosed {
		return false, err
	}
	return s.config.HasTwoCheckpointsFrom(ctx, (lastSegment+1)*s.config.Identity.SegmentSize)
}

// findDispensableChains sets chain.isDispensable.
func (s *Store) findDispensableChains() {
	for _, c := range s.listWatchedChains() {
		if !c.isDispensable.Load() && c.isClosed() && !slices.ContainsFunc(c.listActiveLinks(), link.isReadable) {
			isDispensable, _ := s.IsDispensable(s.ctx, c.FirstSegment*s.config.Identity.SegmentSize) // The next call repeats it.
			c.isDispensable.Store(isDispensable)
		}
	}
}

// hasEntriesFrom reports whether the log has an object in segment or a later one.
func (s *Store) hasEntriesFrom(ctx context.Context, segment uint64) (bool, error) {
	position := segment * s.config.Identity.SegmentSize
	// The GET is cheaper, and a faulty listing can be empty.
	if _, err := s.GetPrefix(ctx, logformat.FormatKey(position), 1); !errors.Is(err, objectstore.ErrNotFound) && !errors.Is(err, errUnavailable) {
		return err == nil, err
	}
	objects, err := s.ListAfter(ctx, logformat.KeyPrefix, logformat.FormatKey(position), 1)
	return len(objects) > 0, err
}

// checkLaterEntries makes one attempt to learn whether the log continues beyond c. A later route alone does not show that.
func (c *chain) checkLaterEntries(ctx context.Context) (bool, error) {
	if c.hasLaterEntries.Load() {
		return true, nil
	}
	lastSegment, isClosed, err := c.store.findLastSegment(ctx, c)
	if err != nil || !isClosed {
		return false, err
	}
	hasEntries, err := c.store.hasEntriesFrom(ctx, lastSegment+1)
	if hasEntries {
		c.hasLaterEntries.Store(true)
	}
	return hasEntries, err
}

// ConfirmBuckets makes one attempt to show that the chain with the end of the log is intact, and each later one.
func (s *Store) ConfirmBuckets(ctx context.Context) error {
	if err := s.loadRoutes(ctx); err != nil {
		return err
	}
	for c := s.getLastChain(); ; {
		c.markUsed()
		if err := c.confirmLinks(ctx); err != nil || c.FirstSegment == 0 {
			return err
		}
		hasEntries, err := s.hasEntriesFrom(ctx, c.FirstSegment)
		if err != nil || hasEntries {
			return err
		}
		if c, err = s.findChain(ctx, c.FirstSegment-1); err != nil {
			return err
		}
	}
}

// reportLoss reports a lost chain beyond which the log does not continue. The search for later entries
// follows the loss, because a chain becomes dispensable only once they exist.
func (s *Store) reportLoss() {
	for _, c := range s.listWatchedChains() {
		if !c.isLost() {
			continue
		}
		ctx, cancel := s.tasks.WithTimeout(s.ctx, requestTimeout)
		hasLaterEntries, err := c.checkLaterEntries(ctx)
		cancel()
		if err == nil && !hasLaterEntries {
			s.config.OnContradiction(&objectstore.ContradictionError{
				Key: cluster.IdentityKey, Evidence: fmt.Sprintf("is missing or was replaced in %v, so the end of the log is lost", c.listActiveURLs()),
			})
		}
	}
}
