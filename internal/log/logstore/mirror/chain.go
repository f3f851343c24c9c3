package mirror

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
)

const (
	registerPrefix = "survivors/"
	// A read waits for the head's answer for minHeadDelay, plus latencyFactor times the latency of the tail's.
	minHeadDelay = 50 * time.Millisecond
)

// errFailedOver has a request repeated in the survivor.
var errFailedOver = errors.New("the chain has a survivor")

type registerObject struct {
	FormatVersion int               `json:"format_version"`
	Survivor      cluster.LogBucket `json:"survivor"`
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
	// pendingRequests use both buckets, and are cancelled once there is a survivor.
	pendingRequests []*context.CancelFunc
	usedAt          time.Duration
}

func (s *Store) newChain(route cluster.Chain, lastSegment uint64) *chain {
	c := &chain{Chain: route, store: s, lastSegment: lastSegment, usedAt: distantPast, failedOverAt: distantPast}
	c.links = []link{{s.getBucket(route.Head.URL), route.Head.ID, s.tasks.Now()}}
	if route.Tail.URL == "" {
		c.sole = &c.links[0]
	} else {
		c.links = append(c.links, link{s.getBucket(route.Tail.URL), route.Tail.ID, s.tasks.Now()})
	}
	return c
}

func (c *chain) getHead() link { return c.links[0] }
func (c *chain) getTail() link { return c.links[1] }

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

// checkAvailable fails for a closed chain without a working bucket. Its entries then count as unreadable,
// so that members write and restore checkpoints above them instead of waiting.
func (c *chain) checkAvailable() error {
	if c.isClosed() && !slices.ContainsFunc(c.listActiveLinks(), func(l link) bool { return !l.hasFailed() }) {
		return fmt.Errorf("%w: the entries from segment %d on are only in %v, which has failed", objectstore.ErrInternal, c.FirstSegment, c.listActiveURLs())
	}
	return nil
}

// execute calls onBoth while the chain is mirrored. If there is a survivor, or onBoth has no answer by then, it calls onSole.
func (c *chain) execute(ctx context.Context, onBoth func(context.Context) error, onSole func(context.Context, link) error) error {
	if err := c.checkAvailable(); err != nil {
		return err
	}
	s := c.store
	s.mutex.Lock()
	sole := c.sole
	if sole == nil {
		mirroredContext, cancel := s.tasks.WithCancel(ctx)
		c.pendingRequests = append(c.pendingRequests, &cancel)
		s.mutex.Unlock()
		err := onBoth(mirroredContext)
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
	if isAnswer(err) && len(c.links) > 1 {
		// A survivor may be lost once later chains have made it dispensable. A member that lags must not take it for an empty log.
		return cmp.Or(sole.confirmMarker(ctx, s.tasks.Now()), err)
	}
	return err
}

// createEntry returns nil or objectstore.ErrExists only for what the deciding bucket holds.
func (c *chain) createEntry(ctx context.Context, key string, body []byte) error {
	return c.execute(ctx, func(ctx context.Context) error {
		sentAt := c.store.tasks.Now()
		switch err := c.getHead().createObject(ctx, key, body); {
		case err == nil:
			return c.getTail().createObject(ctx, key, body)
		case errors.Is(err, objectstore.ErrExists):
			return c.completeCopy(ctx, key, c.store.tasks.Now()-sentAt)
		default:
			return err
		}
	}, func(ctx context.Context, sole link) error { return sole.createObject(ctx, key, body) })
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
	var winner []byte
	err := c.getHead().sendConfirmed(ctx, nil, func(ctx context.Context, store objectstore.Store) (err error) {
		winner, err = store.Get(ctx, key)
		return err
	})
	if errors.Is(err, objectstore.ErrNotFound) {
		return fmt.Errorf("%s was deleted from log store %s before its copy", key, c.Head.URL)
	} else if err != nil {
		return err
	}
	if err := c.getTail().createObject(ctx, key, winner); !errors.Is(err, objectstore.ErrExists) {
		return err
	}
	return nil
}

// readEntry reads key in the deciding bucket.
//
// A 404 of the tail is no vacancy by itself: the head may have become the survivor, or the tail may have been emptied.
// A 404 of the head excludes both, because every entry that was decided before the call is in an intact one of the two.
// Without that, the read waits for the slower register.
func (c *chain) readEntry(ctx context.Context, key string, read request) error {
	return c.execute(ctx, func(ctx context.Context) error {
		s, sentAt := c.store, c.store.tasks.Now()
		var headErr error
		headAnswered := s.tasks.NewLatch()
		// The probe outlives a read that finds the entry, because a cancellation would close its connection.
		s.startRequest(func(ctx context.Context) {
			if headErr = errFailedOver; !c.getHead().hasFailed() {
				headErr = c.getHead().probeKey(ctx, key)
			}
			headAnswered.Open()
		})
		err := c.getTail().sendConfirmed(ctx, nil, read)
		if !errors.Is(err, objectstore.ErrNotFound) {
			return err
		}
		tailLatency := s.tasks.Now() - sentAt
		headContext, cancel := s.tasks.WithTimeout(ctx, minHeadDelay+latencyFactor*tailLatency)
		defer cancel()
		if headAnswered.Wait(headContext) == nil {
			if errors.Is(headErr, objectstore.ErrNotFound) {
				return err
			} else if headErr == nil {
				if err = c.readCopy(ctx, key, read, 2*tailLatency); !errors.Is(err, objectstore.ErrNotFound) {
					return err
				}
			}
		}
		return cmp.Or(c.confirmTail(ctx), err)
	}, func(ctx context.Context, sole link) error { return sole.sendConfirmed(ctx, nil, read) })
}

// readCopy reads the tail again for an entry that only the head had. Its copy usually arrives within copyDelay.
// Otherwise a process that may write copies it, which also repairs a tail that has lost some of its objects.
func (c *chain) readCopy(ctx context.Context, key string, read request, copyDelay time.Duration) error {
	s := c.store
	if err := s.tasks.Sleep(ctx, copyDelay); err != nil {
		return err
	}
	err := c.getTail().sendConfirmed(ctx, nil, read)
	if !errors.Is(err, objectstore.ErrNotFound) || s.config.Role == RoleReader {
		return err
	}
	// Reads must continue while the store drops writes.
	copyContext, cancel := s.tasks.WithTimeout(ctx, minFailureTimeout+latencyFactor*copyDelay)
	defer cancel()
	if isCopied := c.copyEntry(copyContext, key) == nil; !isCopied {
		return err
	}
	return c.getTail().sendConfirmed(ctx, nil, read)
}

// confirmTail follows a response of the tail, and returns nil if the tail then had every decided entry.
func (c *chain) confirmTail(ctx context.Context) error {
	if err := c.getTail().readMarker(ctx); err != nil {
		return err
	}
	if err := c.readRegister(ctx); err != nil {
		return err
	}
	if c.getSole() != nil {
		return errFailedOver
	}
	return c.getTail().confirmMarker(ctx, distantPast)
}

// confirmLinks makes one attempt to show that each active bucket still had its marker at or after since.
func (c *chain) confirmLinks(ctx context.Context, since time.Duration) error {
	if sole := c.getSole(); sole != nil {
		return sole.confirmMarker(ctx, since)
	}
	return c.execute(ctx, func(ctx context.Context) error {
		var headErr error
		headAnswered := c.store.tasks.NewLatch()
		c.store.tasks.Go(func() {
			headErr = c.getHead().confirmMarker(ctx, since)
			headAnswered.Open()
		})
		tailErr := c.getTail().confirmMarker(ctx, since)
		if err := headAnswered.Wait(ctx); err != nil {
			return err
		}
		return cmp.Or(headErr, tailErr)
	}, func(ctx context.Context, sole link) error { return sole.confirmMarker(ctx, since) })
}

func (c *chain) formatRegisterKey() string {
	return fmt.Sprintf("%s%020d", registerPrefix, c.FirstSegment)
}

// readRegister makes one attempt to learn the survivor, unless that is known.
func (c *chain) readRegister(ctx context.Context) error {
	if c.getSole() != nil {
		return nil
	}
	key := c.formatRegisterKey()
	body, err := c.store.Store.Get(ctx, key)
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	var object registerObject
	if err := decodeObject(key, body, &object, &object.FormatVersion); err != nil {
		return err
	}
	index := slices.Index([]cluster.LogBucket{c.Head, c.Tail}, object.Survivor)
	if index < 0 {
		return fmt.Errorf("%s names %+v, which is not in its chain", key, object.Survivor)
	}
	c.setSurvivor(index)
	return nil
}

// proposeSurvivor makes one attempt to have the register name a survivor, which need not be links[index].
func (c *chain) proposeSurvivor(ctx context.Context, index int) error {
	body, err := json.Marshal(registerObject{formatVersion, cluster.LogBucket{URL: c.links[index].url, ID: c.links[index].id}})
	if err != nil {
		return err
	}
	switch err = c.store.Store.Create(ctx, c.formatRegisterKey(), body); {
	case err == nil:
		c.setSurvivor(index)
	case errors.Is(err, objectstore.ErrExists), errors.Is(err, objectstore.ErrConflict):
		err = c.readRegister(ctx)
	}
	return err
}

func (c *chain) setSurvivor(index int) {
	s := c.store
	s.mutex.Lock()
	isNew, pendingRequests := c.sole == nil, c.pendingRequests
	if c.pendingRequests = nil; isNew {
		c.sole, c.failedOverAt = &c.links[index], s.tasks.Now()
	}
	s.mutex.Unlock()
	for _, cancel := range pendingRequests {
		(*cancel)()
	}
	if isNew && !c.isClosed() {
		s.logger.Warn("the log has no mirror", "log_store", c.links[index].url, "failed_log_store", c.links[1-index].url)
	}
}
