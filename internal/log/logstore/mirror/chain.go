package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
)

const (
	registerPrefix = "survivors/"
	// The register replaces a check of the head that is later than the tail's by minHeadDelay, plus latencyFactor times the tail's latency.
	minHeadDelay = 50 * time.Millisecond

	// wholeChain is the MirroredEnd of a closed chain that is committed.
	wholeChain = math.MaxUint64

	// These index chain.links.
	headIndex, tailIndex = 0, 1
)

var (
	// errFailedOver has a request repeated in the survivor.
	errFailedOver      = errors.New("the chain has a survivor")
	errHeadUnreachable = errors.New("the head of the log is unreachable, and the chain has no survivor yet")
)

type registerObject struct {
	objectHeader
	Survivor cluster.LogBucket `json:"survivor"`
	// The positions below MirroredEnd were committed before the register existed, so both buckets got them. Release 0.4 omits it.
	MirroredEnd uint64 `json:"mirrored_end,string,omitempty"`
}

// chain is a range of segments and the buckets that hold them.
//
// Invariant: sole is set at most once. In a chain of two it is what the register names, except under RoleReader.
type chain struct {
	cluster.Chain
	store *Store
	// links has the head, and then any tail.
	links []link

	// lastSegment is the last one that is known to be in the chain.
	lastSegment uint64
	// sole is the only bucket that decides, or nil while the chain is mirrored. This process learnt it at failedOverAt.
	sole         *link
	failedOverAt time.Duration
	// mirroredEnd is that of the register.
	mirroredEnd uint64
	// pendingRequests use both buckets, and are cancelled once there is a survivor.
	pendingRequests []*context.CancelFunc
	usedAt          time.Duration
	// isDispensable is set once a member has found the chain both unavailable and dispensable.
	isDispensable atomic.Bool
	// hasLaterEntries is set once a later chain is known to have an entry. isReportedMissing and lacksCopies are set by a command's first warning.
	hasLaterEntries, isReportedMissing, lacksCopies atomic.Bool
}

func (s *Store) newChain(route cluster.Chain, lastSegment uint64) *chain {
	c := &chain{Chain: route, store: s, lastSegment: lastSegment, usedAt: distantPast, failedOverAt: distantPast}
	c.links = []link{s.newLink(route.Head)}
	if route.Tail.URL == "" {
		c.sole = &c.links[0]
	} else {
		c.links = append(c.links, s.newLink(route.Tail))
	}
	return c
}

func (c *chain) getHead() link { return c.links[headIndex] }
func (c *chain) getTail() link { return c.links[tailIndex] }

func (c *chain) getSole() *link {
	c.store.mutex.Lock()
	defer c.store.mutex.Unlock()
	return c.sole
}

func (c *chain) listActiveLinks() []link {
	if sole := c.getSole(); sole != nil {
		return []link{*sole}
	}
	return c.links
}

func (c *chain) listActiveURLs() (urls []string) {
	for _, l := range c.listActiveLinks() {
		urls = append(urls, l.url)
	}
	return urls
}

func (c *chain) markUsed() {
	c.store.mutex.Lock()
	defer c.store.mutex.Unlock()
	c.usedAt = c.store.tasks.Now()
}

// isClosed reports whether a later chain is known.
func (c *chain) isClosed() bool { return c.store.getLastChain() != c }

// execute returns a confirmed answer. It calls onBoth while the chain is mirrored, and onSole if there is a survivor, or
// onBoth has no confirmed answer by then. onBoth returns the tail's answer, and whether the head has given the same one.
func (c *chain) execute(ctx context.Context, urgency checkUrgency, onBoth func(context.Context) (bool, error), onSole func(context.Context, link) error) error {
	if err := c.checkAvailable(ctx); err != nil {
		return err
	}
	s := c.store
	s.mutex.Lock()
	sole := c.sole
	if sole == nil {
		mirroredContext, cancel := s.tasks.WithCancel(ctx)
		c.pendingRequests = append(c.pendingRequests, &cancel)
		s.mutex.Unlock()
		headAgrees, err := onBoth(mirroredContext)
		if isAnswer(err) {
			err = cmp.Or(c.confirmTail(mirroredContext, urgency, headAgrees), err)
		}
		cancel()
		s.mutex.Lock()
		c.pendingRequests = slices.DeleteFunc(c.pendingRequests, func(pending *context.CancelFunc) bool { return pending == &cancel })
		if sole = c.sole; sole == nil || isAnswer(err) {
			s.mutex.Unlock()
			return err
		}
	}
	s.mutex.Unlock()
	err := onSole(ctx, *sole)
	if isAnswer(err) {
		return cmp.Or(sole.confirmMarker(ctx, urgency), err)
	}
	return err
}

// confirmTail follows an answer of the tail, and returns nil if the bucket that decides would have given it too.
//
// The tail must still be intact. The head may have become the survivor, which matters unless it agrees and is intact too.
// The register excludes that as well, but is slower.
func (c *chain) confirmTail(ctx context.Context, urgency checkUrgency, headAgrees bool) error {
	head, sentAt := c.getHead(), c.store.tasks.Now()
	var headCheck checkNumber
	if headAgrees = headAgrees && head.isReadable(); headAgrees {
		headCheck = head.requestCheck(urgency)
	}
	if err := c.getTail().confirmMarker(ctx, urgency); err != nil {
		return err
	}
	if headAgrees {
		headContext, cancel := c.store.tasks.WithTimeout(ctx, minHeadDelay+latencyFactor*(c.store.tasks.Now()-sentAt))
		defer cancel()
		if head.waitForMarker(headContext, headCheck) == nil {
			return nil
		}
	}
	if err := c.readRegister(ctx); err != nil {
		return err
	}
	if c.getSole() != nil {
		return errFailedOver
	}
	return nil
}

// createEntry returns nil or objectstore.ErrExists only for what the deciding bucket holds.
func (c *chain) createEntry(ctx context.Context, key string, body []byte) error {
	var isDifferent bool
	err := c.execute(ctx, checkAtOnce, func(ctx context.Context) (bool, error) {
		sentAt := c.store.tasks.Now()
		err := c.getHead().createObject(ctx, key, body)
		if err == nil {
			err = c.createCopy(ctx, key, body)
		} else if errors.Is(err, objectstore.ErrExists) {
			err = c.completeCopy(ctx, key, c.store.tasks.Now()-sentAt)
		}
		isDifferent = errors.Is(err, ErrCopiesDiffer)
		return true, err
	}, func(ctx context.Context, sole link) error {
		// The survivor may have lost the entry.
		if position, _ := logformat.ParseKey(key); position < c.getMirroredEnd() {
			return fmt.Errorf("%s: %w", key, objectstore.ErrExists)
		}
		return sole.createObject(ctx, key, body)
	})
	if isDifferent && errors.Is(err, objectstore.ErrExists) {
		return fmt.Errorf("%w: %w", ErrCopiesDiffer, err)
	}
	return err
}

// completeCopy follows a lost race, and returns objectstore.ErrExists once the tail is occupied. The head's entry alone does not
// occupy the position: its winner may have died, and a failover to the tail would discard it. The winner first gets copyDelay.
func (c *chain) completeCopy(ctx context.Context, key string, copyDelay time.Duration) error {
	if err := c.store.tasks.Sleep(ctx, copyDelay); err != nil {
		return err
	}
	err := c.getTail().probeKey(ctx, key)
	if errors.Is(err, objectstore.ErrNotFound) {
		err = c.copyEntry(ctx, key)
	}
	return cmp.Or(err, fmt.Errorf("%s: %w", key, objectstore.ErrExists))
}

// copyEntry sends the head's entry to the tail, and returns nil if the tail is then occupied. That is safe at any time: it equals a late PUT of the winner.
func (c *chain) copyEntry(ctx context.Context, key string) error {
	// The tail's vacancy may be that of a prefix which another cluster now uses.
	tailCheck := c.getTail().requestCheck(checkAtOnce)
	winner, err := c.getHead().getObject(ctx, key)
	if errors.Is(err, objectstore.ErrNotFound) {
		return fmt.Errorf("%s was deleted from log store %s before its copy", key, c.Head.URL)
	} else if err != nil {
		return err
	}
	if err := c.getTail().waitForMarker(ctx, tailCheck); err != nil {
		return err
	}
	if err := c.createCopy(ctx, key, winner); !errors.Is(err, objectstore.ErrExists) {
		return err
	}
	return nil
}

// readEntry reads key in the deciding bucket. body is nil, or is where read puts the whole object.
//
// An entry in the tail is in an intact head too, unless it is a stray. A position is vacant only if both buckets say so:
// the head may have become the survivor, or the tail may have lost single objects before its marker.
func (c *chain) readEntry(ctx context.Context, key string, body *[]byte, read request) error {
	var probe atomic.Pointer[headProbe]
	err := c.execute(ctx, checkShared, func(ctx context.Context) (bool, error) {
		s, sentAt := c.store, c.store.tasks.Now()
		headAnswered := s.tasks.NewLatch()
		// The probe outlives a read that finds the entry, because a cancellation would close its connection.
		s.startRequest(func(ctx context.Context) {
			probe.Store(c.probeHead(ctx, key))
			headAnswered.Open()
		})
		if err := c.getTail().sendUnlessLost(ctx, read); !errors.Is(err, objectstore.ErrNotFound) {
			return true, err
		}
		tailLatency := s.tasks.Now() - sentAt
		if err := headAnswered.Wait(ctx); err != nil {
			return false, err
		} else if headErr := probe.Load().err; headErr != nil {
			return true, headErr
		}
		switch err := c.readCopy(ctx, read, 2*tailLatency); {
		case !errors.Is(err, objectstore.ErrNotFound):
			return true, err
		case s.config.Role == RoleReader:
			return false, c.readUncopiedEntry(ctx, key, read)
		default:
			return true, c.repairCopy(ctx, key, read)
		}
	}, func(ctx context.Context, sole link) error { return sole.sendUnlessLost(ctx, read) })
	// The check of the head was sent after the probe, which has therefore nearly always ended.
	if err == nil && body != nil && c.mayBeStray(*body, probe.Load()) {
		return c.confirmStray(ctx, key, *body, read)
	}
	return err
}

// headProbe is the start of the head's object, or else err.
type headProbe struct {
	header []byte
	err    error
}

func (c *chain) probeHead(ctx context.Context, key string) *headProbe {
	head, probe := c.getHead(), &headProbe{err: errHeadUnreachable}
	if !head.isOverdue(&head.checks) {
		probe.err = head.sendUnlessLost(ctx, func(ctx context.Context, store objectstore.Store) (err error) {
			probe.header, err = store.GetPrefix(ctx, key, logformat.MaxEntryHeaderBytes)
			return err
		})
	}
	return probe
}

// readCopy reads the tail again for an entry that only the head had. Its copy usually arrives within copyDelay.
func (c *chain) readCopy(ctx context.Context, read request, copyDelay time.Duration) error {
	if err := c.store.tasks.Sleep(ctx, copyDelay); err != nil {
		return err
	}
	return c.getTail().sendUnlessLost(ctx, read)
}

// repairCopy copies and reads an entry whose winner has died, or that the tail has lost. It never reports a vacancy.
func (c *chain) repairCopy(ctx context.Context, key string, read request) error {
	if err := c.copyEntry(ctx, key); err != nil {
		return err
	}
	if err := c.getTail().sendUnlessLost(ctx, read); !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	return fmt.Errorf("%s was deleted from log store %s after its copy", key, c.Tail.URL)
}

// readUncopiedEntry reads the head for a process that cannot copy. A member that starts would decide that entry, and it may be
// an acknowledged one that the tail has lost. Running members first get reportDelay to copy it, or to choose a survivor.
func (c *chain) readUncopiedEntry(ctx context.Context, key string, read request) error {
	if !c.lacksCopies.Load() {
		if err := c.readCopy(ctx, read, reportDelay); !errors.Is(err, objectstore.ErrNotFound) {
			return err
		}
		if !c.lacksCopies.Swap(true) {
			c.store.logger.Warn("reading entries that only the head has, of which the last may be writes with an unknown outcome", "head", c.Head.URL, "tail", c.Tail.URL, "key", key)
		}
	}
	return cmp.Or(c.getHead().sendUnlessLost(ctx, read), c.getHead().confirmMarker(ctx, checkShared))
}

// confirmLinks makes one attempt to show that the deciding bucket still has its entries.
func (c *chain) confirmLinks(ctx context.Context) error {
	return c.execute(ctx, checkAtOnce, func(context.Context) (bool, error) { return true, nil }, func(context.Context, link) error { return nil })
}

func (c *chain) formatRegisterKey() string {
	return fmt.Sprintf("%s%020d", registerPrefix, c.FirstSegment)
}

// readRegister makes one attempt to learn the survivor, unless that is known.
func (c *chain) readRegister(ctx context.Context) error {
	if c.getSole() != nil {
		return nil
	}
	var object registerObject
	if _, err := c.store.readOwnObject(ctx, c.formatRegisterKey(), &object); errors.Is(err, objectstore.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return c.applyRegister(object)
}

// proposeSurvivor returns nil once the register names a survivor, which need not be links[index]. It makes one attempt.
func (c *chain) proposeSurvivor(ctx context.Context, index int, mirroredEnd uint64) error {
	object := registerObject{c.store.newObjectHeader(), cluster.LogBucket{URL: c.links[index].url, ID: c.links[index].id}, mirroredEnd}
	if err := createOwnObject(ctx, c.store, c.formatRegisterKey(), &object); err != nil {
		return err
	}
	return c.applyRegister(object)
}

func (c *chain) applyRegister(object registerObject) error {
	index := slices.Index([]cluster.LogBucket{c.Head, c.Tail}, object.Survivor)
	if index < 0 {
		return fmt.Errorf("%s names %+v, which is not in its chain", c.formatRegisterKey(), object.Survivor)
	}
	c.setSurvivor(index, object.MirroredEnd)
	return nil
}

func (c *chain) setSurvivor(index int, mirroredEnd uint64) {
	s := c.store
	s.mutex.Lock()
	isNew, pendingRequests := c.sole == nil, c.pendingRequests
	if c.pendingRequests = nil; isNew {
		c.sole, c.failedOverAt, c.mirroredEnd = &c.links[index], s.tasks.Now(), mirroredEnd
	}
	s.mutex.Unlock()
	for _, cancel := range pendingRequests {
		(*cancel)()
	}
	if isNew && !c.isClosed() {
		s.logger.Warn("the log has no mirror", "log_store", c.links[index].url, "failed_log_store", c.links[1-index].url)
	}
}
