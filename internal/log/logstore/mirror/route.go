package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// A route is a create-only object that names the chain of one segment. It precedes every claim in the segment, so each
// position has one location, however long a member was paused. Routes are created in order, and each continues the
// chain of the one before or begins a new chain. So a route also covers all segments from the first one of its chain.

const (
	routePrefix = "routes/"
	// routePageSize lets one listing pass a few routes of another log.
	routePageSize = 4
	// maxRouteLead bounds Store.routeLead, beyond the claim window.
	maxRouteLead = 512
)

// errNoRoute reports a segment in which no position has been claimed yet.
var errNoRoute = fmt.Errorf("its segment has no route yet: %w", objectstore.ErrNotFound)

type routeObject struct {
	objectHeader
	cluster.Chain
}

// formatRouteKey sorts the newest route first, so that one request finds it.
func formatRouteKey(segment uint64) string {
	return fmt.Sprintf("%s%020d", routePrefix, math.MaxUint64-segment)
}

// lookUpChain returns the chain of segment, or else nil and the segment whose route tells most: the last one before the next known chain, if any.
func (s *Store) lookUpChain(segment uint64) (_ *chain, unknownSegment uint64, hasLaterChain bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	unknownSegment = segment
	for _, c := range slices.Backward(s.chains) {
		if c.FirstSegment > segment {
			unknownSegment, hasLaterChain = c.FirstSegment-1, true
		} else if segment <= c.lastSegment {
			return c, 0, false
		}
	}
	return nil, unknownSegment, hasLaterChain
}

func (s *Store) getLastChain() *chain {
	c, _ := s.getLastRoute()
	return c
}

func (s *Store) getLastRoute() (_ *chain, segment uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := s.chains[len(s.chains)-1]
	return c, c.lastSegment
}

// listOpenChains returns the known chains that the member has not passed, in ascending order. Without Advance, that is the last one.
func (s *Store) listOpenChains() []*chain {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	first, position := len(s.chains)-1, s.nextPosition.Load()
	for position != 0 && first > 0 && s.chains[first-1].lastSegment >= s.getSegment(position) {
		first--
	}
	return slices.Clone(s.chains[first:])
}

// findChain returns the chain of segment, or errNoRoute.
func (s *Store) findChain(ctx context.Context, segment uint64) (*chain, error) {
	for {
		// Until then, a deleted route would look like the end of the log.
		if err := s.loadRoutes(ctx); err != nil {
			return nil, err
		}
		c, unknownSegment, hasLaterChain := s.lookUpChain(segment)
		if c != nil {
			c.markUsed()
			return c, nil
		}
		if err := s.readRoute(ctx, unknownSegment); errors.Is(err, errNoRoute) && hasLaterChain {
			return nil, fmt.Errorf("%w: %s, the route of segment %d, was deleted", objectstore.ErrInternal, formatRouteKey(unknownSegment), unknownSegment)
		} else if err != nil {
			return nil, err
		}
	}
}

// routeSegment is findChain, but continues the last chain through segment if that has no route.
func (s *Store) routeSegment(ctx context.Context, segment uint64) (*chain, error) {
	c, err := s.findChain(ctx, segment)
	if !errors.Is(err, errNoRoute) {
		return c, err
	}
	if _, lastSegment := s.getLastRoute(); lastSegment+1 < segment {
		if err := s.readLastRoute(ctx); err != nil {
			return nil, err
		}
	}
	for last, lastSegment := s.getLastRoute(); lastSegment < segment; last, lastSegment = s.getLastRoute() {
		if err := s.createRoute(ctx, lastSegment+1, last.Chain); err != nil {
			return nil, err
		}
	}
	if c, err = s.findChain(ctx, segment); errors.Is(err, errNoRoute) {
		return nil, fmt.Errorf("%s was deleted", formatRouteKey(segment))
	}
	return c, err
}

// createRoute returns nil once it knows the route of segment, which need not be proposal.
func (s *Store) createRoute(ctx context.Context, segment uint64, proposal cluster.Chain) error {
	if s.config.Role == RoleReader {
		return errors.New("a read-only log store cannot create a route")
	}
	object := routeObject{s.newObjectHeader(), proposal}
	if err := createOwnObject(ctx, s, formatRouteKey(segment), &object); err != nil {
		return err
	}
	return s.addRoute(segment, object.Chain)
}

func (s *Store) readRoute(ctx context.Context, segment uint64) error {
	var object routeObject
	if _, err := s.readOwnObject(ctx, formatRouteKey(segment), &object); errors.Is(err, objectstore.ErrNotFound) {
		return errNoRoute
	} else if err != nil {
		return err
	}
	return s.addRoute(segment, object.Chain)
}

func (s *Store) addRoute(segment uint64, route cluster.Chain) error {
	if err := route.Validate(); err != nil {
		return fmt.Errorf("%s: %w", formatRouteKey(segment), err)
	}
	added := s.newChain(route, segment)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, isKnown := slices.BinarySearchFunc(s.chains, route.FirstSegment, func(c *chain, first uint64) int { return cmp.Compare(c.FirstSegment, first) })
	overlaps := func(c *chain) bool {
		return c.Chain != route && c.FirstSegment <= segment && route.FirstSegment <= c.lastSegment
	}
	if route.FirstSegment > segment || slices.ContainsFunc(s.chains, overlaps) {
		contradiction := &objectstore.ContradictionError{Key: formatRouteKey(segment), Evidence: "names another chain than the routes that were read before"}
		s.config.OnContradiction(contradiction)
		return contradiction
	}
	if !isKnown {
		s.chains = slices.Insert(s.chains, index, added)
	}
	s.chains[index].lastSegment = max(s.chains[index].lastSegment, segment)
	s.boundary.Store(s.chains[len(s.chains)-1].FirstSegment * s.config.Identity.SegmentSize)
	return nil
}

// loadRoutes is readLastRoute, unless that has succeeded before.
func (s *Store) loadRoutes(ctx context.Context) error {
	if s.hasReadRoutes.Load() {
		return nil
	}
	return s.readLastRoute(ctx)
}

// readLastRoute finds a route that was the last one during the call. The listing is only a shortcut, because a faulty one can be empty.
func (s *Store) readLastRoute(ctx context.Context) error {
	objects, err := s.Store.List(ctx, routePrefix+"1", routePageSize)
	if err != nil {
		return err
	}
	for _, object := range objects {
		number, parseErr := strconv.ParseUint(strings.TrimPrefix(object.Key, routePrefix), 10, 64)
		if _, lastSegment := s.getLastRoute(); parseErr == nil && math.MaxUint64-number > lastSegment {
			if err := s.readRoute(ctx, math.MaxUint64-number); err != nil && !errors.Is(err, errNoRoute) {
				return err
			}
		}
	}
	for err == nil {
		_, lastSegment := s.getLastRoute()
		err = s.readRoute(ctx, lastSegment+1)
	}
	if !errors.Is(err, errNoRoute) {
		return err
	}
	s.hasReadRoutes.Store(true)
	return nil
}

// findLastSegment returns the last segment that c had at some moment of the call, and whether a later chain follows it.
func (s *Store) findLastSegment(ctx context.Context, c *chain) (lastSegment uint64, isClosed bool, err error) {
	if !c.isClosed() {
		if err := s.readLastRoute(ctx); err != nil {
			return 0, false, err
		}
	}
	later, lastSegment := s.getLastRoute()
	for ; later != c; isClosed = true {
		lastSegment = later.FirstSegment - 1
		if later, err = s.findChain(ctx, lastSegment); err != nil {
			return 0, false, err
		}
	}
	return lastSegment, isClosed, nil
}

// runRouting keeps the creation of routes off the path of claims.
func (s *Store) runRouting() {
	for s.routeDue.Wait(s.ctx, scheduler.NoTimeout) == nil {
		_ = s.main.Do(s.ctx, routePrefix, func(ctx context.Context) error { // It fails only once s.ctx has ended.
			// A replay must not stop at a chain that it has yet to look up.
			if _, err := s.routeSegment(ctx, s.getSegment(s.nextPosition.Load())); err != nil {
				return err
			}
			_, err := s.routeSegment(ctx, s.getSegment(s.nextPosition.Load()+s.routeLead))
			return err
		})
	}
}
