// Package mirror keeps the log in buckets of its own, and presents them to package logstore as one objectstore.Store.
//
// Each segment lies in a chain of one or two buckets. In a chain of two, the head picks the winner of a position, and
// only its copy in the tail decides. A create-only register may name either bucket as the survivor, which a member
// that has read the register uses alone. No member has to read it: one that follows the old rule stays correct.
//
//	route.go       which chain holds a segment
//	chain.go       claims and reads in a chain, and its register
//	difference.go  what follows if the tail holds another object than the head
//	object.go      which routes and registers are this log's
//	copies.go      whether both buckets still have the same entries
//	listing.go     listings across chains
//	bucket.go      whether a bucket answers
//	marker.go      whether a bucket still held its entries when it answered
//	loss.go        what follows if a chain has no bucket left
//	adoption.go    when an emptied bucket gets a new marker
//	condition.go   whether a bucket takes each kind and size of request
//	monitor.go     when a chain fails over, and when a new one begins
//	report.go      what the other members say of each bucket
//
// The last three decide only when something happens, so a mistake in them costs availability, never agreement.
// model/mirror.pml checks the rules, and journal/mirrored-log.md has the alternatives.
package mirror

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// Bucket is the client of one log store.
type Bucket interface {
	objectstore.Store
	objectstore.Clock
}

// Opener returns the client of the log store at storeURL, and the same one at each call. Its caller closes the clients.
type Opener func(ctx context.Context, storeURL string) (Bucket, error)

// Role says what a process may decide for the cluster.
type Role int

const (
	// RoleReader writes nothing. If a bucket fails and no member chooses a survivor, it reads the other one.
	RoleReader Role = iota
	// RoleWriter also creates routes and chooses survivors.
	RoleWriter
	// RoleMember also begins new chains.
	RoleMember
)

// Options are the parts of Config that depend on the process.
type Options struct {
	OpenBucket Opener
	Role       Role
	// SkipsUnreachable has a command take the entries of an unreachable earlier chain for missing. It needs the operator's consent to a gap.
	SkipsUnreachable bool
	// CountMembers, if set, returns the number of members that may be running. Reports from most of them shorten a failover.
	CountMembers func() int
	// HasTwoCheckpointsFrom, if set, reports whether two verified checkpoints are at or above position. Without it, no chain is dispensable.
	HasTwoCheckpointsFrom func(ctx context.Context, position uint64) (bool, error)
}

// Config configures Start.
type Config struct {
	Options
	// Main is the cluster's own prefix.
	Main     retry.Store
	Identity cluster.Identity
	// IsRetired reports whether position may have been truncated.
	IsRetired func(ctx context.Context, position uint64) (bool, error)
	// OnContradiction is told that the end of the log is lost, or that its routes have changed. It does not block.
	OnContradiction func(*objectstore.ContradictionError)
}

// Store sends the requests for keys of the log to their chains, and all others to the cluster's own prefix.
// It keeps the contract of objectstore.Store, except that a failed bucket may keep an object that was deleted or overwritten.
type Store struct {
	objectstore.Store
	config Config
	tasks  scheduler.Scheduler
	logger *slog.Logger
	// main repeats the requests of background work.
	main retry.Store
	// ctx ends background work, and the requests that outlive their calls.
	ctx context.Context
	// processID names this process in reports.
	processID uint64
	// reportSequence numbers the reports of this process.
	reportSequence atomic.Uint64
	// nextPosition follows the member's committed prefix, or is 0 before the first Advance.
	nextPosition atomic.Uint64
	// boundary is the first position of the last known chain, or 0 if that is the initial one.
	boundary atomic.Uint64
	// routeLead is the distance in positions at which this process creates a route. It is random, so that few members race.
	routeLead     uint64
	routeDue      scheduler.Signal
	hasReadRoutes atomic.Bool

	// mutex also guards the variable fields of each chain and bucket.
	mutex      sync.Mutex
	layout     cluster.LogLayout
	buckets    []*bucket
	ownReports ownReports
	// chains is in ascending order, starts with the initial chain, and may have gaps.
	chains []*chain
}

// Start returns the log of config.Identity, and watches its buckets until ctx ends.
func Start(ctx context.Context, config Config) *Store {
	tasks, layout := config.Main.Scheduler, config.Identity.Log
	s := &Store{
		Store: config.Main.Store, config: config, tasks: tasks, logger: config.Main.Logger, main: config.Main, ctx: ctx, layout: layout,
		processID: tasks.Uint64(), routeDue: tasks.NewSignal(),
		routeLead: logformat.ClaimWindow + min(config.Identity.SegmentSize, maxRouteLead)*(2+tasks.Uint64()%63)/64,
	}
	s.main.Timeout = mainTimeout
	s.chains = []*chain{s.newChain(layout.InitialChain, layout.LastInitialSegment)}
	s.startMonitor()
	return s
}

// Get implements objectstore.Store.
func (s *Store) Get(ctx context.Context, key string) (body []byte, err error) {
	if err := s.readObject(ctx, key, &body, func(ctx context.Context, store objectstore.Store) (err error) {
		body, err = store.Get(ctx, key)
		return err
	}); err != nil {
		return nil, err
	}
	return body, nil
}

// GetPrefix implements objectstore.Store.
func (s *Store) GetPrefix(ctx context.Context, key string, maxBytes int) (prefix []byte, err error) {
	err = s.readObject(ctx, key, nil, func(ctx context.Context, store objectstore.Store) (err error) {
		prefix, err = store.GetPrefix(ctx, key, maxBytes)
		return err
	})
	return prefix, err
}

// GetRange implements objectstore.Store.
func (s *Store) GetRange(ctx context.Context, key string, offset int64, buffer []byte) error {
	return s.readObject(ctx, key, nil, func(ctx context.Context, store objectstore.Store) error {
		return store.GetRange(ctx, key, offset, buffer)
	})
}

// readObject takes the body of chain.readEntry.
func (s *Store) readObject(ctx context.Context, key string, body *[]byte, read request) error {
	position, isEntry := logformat.ParseKey(key)
	if !isEntry || position == 0 {
		return read(ctx, s.Store)
	}
	// Every claim follows the route of its segment, so errNoRoute shows a vacancy.
	c, err := s.findChain(ctx, s.getSegment(position))
	if err != nil {
		return err
	}
	err = c.readEntry(ctx, key, body, read)
	if errors.Is(err, objectstore.ErrNotFound) && position < c.getMirroredEnd() {
		return c.readLostEntry(ctx, position, read)
	}
	if errors.Is(err, errOmitted) && c.isDispensable.Load() {
		return fmt.Errorf("%w: %w", retry.ErrUnreadable, err) // Further attempts would only delay the restore.
	}
	isUnavailable := errors.Is(err, errUnavailable) && s.config.Role != RoleMember
	if isUnavailable && position < c.getMirroredEnd() {
		if isRead, copyErr := c.readFormerMirror(ctx, read); isRead || copyErr != nil {
			return copyErr
		}
	}
	if isUnavailable && errors.Is(err, errOmitted) {
		c.reportOmission()
		// Without later entries, a gap would look like the end of the log.
		if hasLaterEntries, _ := c.checkLaterEntries(ctx); hasLaterEntries {
			return fmt.Errorf("%s was only in %v: %w", key, c.listActiveURLs(), objectstore.ErrNotFound)
		}
	}
	return err
}

// Create implements objectstore.Store.
func (s *Store) Create(ctx context.Context, key string, body []byte) error {
	position, isEntry := logformat.ParseKey(key)
	if !isEntry {
		return s.Store.Create(ctx, key, body)
	}
	c, err := s.routeSegment(ctx, s.getSegment(position))
	if err != nil {
		return err
	}
	return c.createEntry(ctx, key, body)
}

// Put implements objectstore.Store. The only PUT of an entry is that of its tombstone.
func (s *Store) Put(ctx context.Context, key string, body []byte) error {
	return s.changeObjects(ctx, []string{key}, func(ctx context.Context, store objectstore.Store, _ []string) error { return store.Put(ctx, key, body) })
}

// Delete implements objectstore.Store.
func (s *Store) Delete(ctx context.Context, keys ...string) error {
	return s.changeObjects(ctx, keys, func(ctx context.Context, store objectstore.Store, keys []string) error {
		return store.Delete(ctx, keys...)
	})
}

// changeObjects calls change for each bucket that holds any of keys. Entries are changed only in retired segments, where
// one that remains is merely garbage. So a failed bucket is skipped, and left to a later sweep.
func (s *Store) changeObjects(ctx context.Context, keys []string, change func(context.Context, objectstore.Store, []string) error) error {
	var chains []*chain
	keysByChain := map[*chain][]string{}
	for _, key := range keys {
		var c *chain
		if position, isEntry := logformat.ParseKey(key); isEntry {
			var err error
			if c, err = s.findChain(ctx, s.getSegment(position)); errors.Is(err, errNoRoute) {
				continue
			} else if err != nil {
				return err
			}
		}
		if keysByChain[c] = append(keysByChain[c], key); len(keysByChain[c]) == 1 {
			chains = append(chains, c)
		}
	}
	for _, c := range chains {
		send := func(ctx context.Context, store objectstore.Store) error { return change(ctx, store, keysByChain[c]) }
		if c == nil {
			if err := send(ctx, s.Store); err != nil {
				return err
			}
			continue
		}
		for _, l := range c.links {
			if err := l.sendUnlessFailed(ctx, send); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Store) getSegment(position uint64) uint64 { return position / s.config.Identity.SegmentSize }

// Advance takes the end of the member's committed prefix, so that routes exist before its claims need them. It does not block.
func (s *Store) Advance(committed uint64) {
	if previous := s.nextPosition.Swap(committed + 1); previous == 0 || s.getSegment(previous+s.routeLead) != s.getSegment(committed+1+s.routeLead) {
		s.routeDue.Notify()
	}
}

// GetBoundary returns the first position of the last known chain, or 0 if that is the initial one. The chain takes effect
// only once the log has reached it, and the earlier ones are dispensable only with checkpoints above it.
func (s *Store) GetBoundary() uint64 { return s.boundary.Load() }

// IsMirrored reports whether the last known chain has two buckets, even if one has failed.
func (s *Store) IsMirrored() bool { return len(s.getLastChain().links) > 1 }

// ListChainBuckets returns the buckets of the last chain that are neither lost nor unreachable.
func (s *Store) ListChainBuckets() []objectstore.Store {
	return guardLinks(slices.DeleteFunc(slices.Clone(s.getLastChain().links), func(l link) bool { return !l.isReadable() }))
}

// CountDateJumps is the sum of objectstore.Clock.CountDateJumps over the log stores.
func (s *Store) CountDateJumps() (count uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, b := range s.buckets {
		if client := b.client.Load(); client != nil {
			count += (*client).CountDateJumps()
		}
	}
	return count
}

// Status describes the redundancy of new entries.
type Status struct {
	// ExpectedURLs are the log stores in cluster.json, and ActiveURLs those that take the entries from Boundary on.
	ExpectedURLs, ActiveURLs []string
	// Boundary is the result of GetBoundary.
	Boundary uint64
	// CopyCount is the number of buckets that take the member's next entry. Without Advance, it is the length of ActiveURLs.
	CopyCount int
	// IsChangePending is set while no chain has followed the last change of ExpectedURLs. Members may then still begin one in other log stores.
	IsChangePending bool
}

// GetStatus returns what this process knows. It sends no request.
func (s *Store) GetStatus() Status {
	chains, layout := s.listOpenChains(), s.getLayout()
	last := chains[len(chains)-1]
	return Status{
		ExpectedURLs: layout.ListURLs(), ActiveURLs: last.listActiveURLs(), IsChangePending: last.Generation < layout.Generation,
		Boundary: s.GetBoundary(), CopyCount: len(chains[0].listActiveLinks()),
	}
}

// ReadStatus is GetStatus after one attempt to read the last route, its register and its markers. It omits a
// bucket that is lost or unreachable beside one that works, because no member may be running to name the survivor.
func (s *Store) ReadStatus(ctx context.Context) (Status, error) {
	if err := s.readLastRoute(ctx); err != nil {
		return Status{}, err
	}
	c := s.getLastChain()
	if err := c.readRegister(ctx); err != nil {
		return Status{}, err
	}
	var readableURLs []string
	for _, l := range c.listActiveLinks() {
		if err := c.waitForFirstCheck(ctx, l); err != nil {
			return Status{}, err
		} else if l.isReadable() {
			readableURLs = append(readableURLs, l.url)
		}
	}
	status := s.GetStatus()
	if len(readableURLs) > 0 && len(readableURLs) < len(status.ActiveURLs) {
		status.ActiveURLs, status.CopyCount = readableURLs, len(readableURLs)
	}
	return status, nil
}

// IsComplete reports whether new entries go to all of the expected log stores.
func (s Status) IsComplete() bool {
	return slices.Equal(s.ExpectedURLs, s.ActiveURLs) && s.CopyCount == len(s.ExpectedURLs) && !s.IsChangePending
}

func (s *Store) getLayout() cluster.LogLayout {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.layout
}
