// Package retention truncates the log safely: members pin the segments that
// they use, and the collector retires and deletes segments.
package retention

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

const (
	pinPrefix = "pins/"
	// pinTimeout is short, because the log waits once it reaches the segment.
	pinTimeout = time.Second
	// maxLatePutDelay is how long the key of a failed PUT is deleted again with
	// each release. A PUT that is later still costs one segment of tombstones.
	maxLatePutDelay = 10 * time.Minute
)

func formatPinPrefix(segment uint64) string { return fmt.Sprintf("%s%020d/", pinPrefix, segment) }

// CountPins returns the number of pins that all processes have in segment.
func CountPins(ctx context.Context, store objectstore.Store, segment uint64) (int, error) {
	pins, err := store.List(ctx, formatPinPrefix(segment), 0)
	return len(pins), err
}

// PinsConfig configures Pins.
type PinsConfig struct {
	Scheduler scheduler.Scheduler
	Store     objectstore.Store
	Clock     objectstore.Clock
	Logger    *slog.Logger
	LogStore  *logstore.Store
}

// Pins implements log.Pins.
//
// A member confirms its pin and then finds the segment not retired. A collector
// confirms the retirement and then lists the pins. The store is strongly
// consistent, so a collector sees every valid pin until its owner removes it.
// Each attempt has a fresh key, which no earlier DELETE can remove.
//
// Only the process that created a pin deletes it, and its key is stored nowhere else.
// A later process cannot know that the owner has ended: its data directory may be a
// copy, on a clone of the whole machine. So a crash leaves pins, and their tombstones.
type Pins struct {
	config   PinsConfig
	store    retry.Store
	logStore *logstore.Store
	released scheduler.Signal

	mutex    sync.Mutex
	heldKeys map[uint64][]string
	// validKeys holds the one of each segment's heldKeys that protects it.
	validKeys    map[uint64]string
	releasedKeys []string
	// failureTimes holds the keys whose PUT may yet take effect.
	failureTimes map[string]time.Duration
	// repeatedKeys are those of them that were deleted before.
	repeatedKeys []string
}

// NewPins returns an empty set of pins.
func NewPins(config PinsConfig) *Pins {
	return &Pins{
		config:       config,
		store:        retry.Store{Scheduler: config.Scheduler, Store: config.Store, Clock: config.Clock, Logger: config.Logger, Timeout: pinTimeout},
		logStore:     config.LogStore.WithTimeout(pinTimeout),
		released:     config.Scheduler.NewSignal(),
		heldKeys:     map[uint64][]string{},
		validKeys:    map[uint64]string{},
		failureTimes: map[string]time.Duration{},
	}
}

// Acquire pins segment, and returns false if it is retired.
func (p *Pins) Acquire(ctx context.Context, segment uint64) (bool, error) {
	key, isRetired, err := p.createPin(ctx, segment)
	if err != nil {
		return false, err
	}
	if isRetired {
		p.Release(segment)
		return false, nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.validKeys[segment] = key
	return true, nil
}

// createPin returns the key of a confirmed pin, which is valid unless isRetired.
func (p *Pins) createPin(ctx context.Context, segment uint64) (key string, isRetired bool, err error) {
	err = p.store.Do(ctx, formatPinPrefix(segment), func(ctx context.Context) error {
		key = fmt.Sprintf("%s%016x%016x", formatPinPrefix(segment), p.config.Scheduler.Uint64(), p.config.Scheduler.Uint64())
		err := p.config.Store.Put(ctx, key, nil)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.heldKeys[segment] = append(p.heldKeys[segment], key)
		if err != nil {
			p.failureTimes[key] = p.config.Scheduler.Now()
		}
		return err
	})
	if err == nil {
		isRetired, err = p.hasRetirementRecord(ctx, segment)
	}
	return key, isRetired, err
}

// Verify checks that the valid pins still exist, with one GET each. A lifecycle rule can
// delete one, and so can another process that was restored from a snapshot of this one's
// memory. A lost pin is replaced, unless its segment was retired meanwhile: the member may
// then have trusted deleted positions, and Verify returns an *objectstore.ContradictionError.
func (p *Pins) Verify(ctx context.Context) error {
	p.mutex.Lock()
	validKeys := maps.Clone(p.validKeys)
	p.mutex.Unlock()
	for _, segment := range slices.Sorted(maps.Keys(validKeys)) {
		_, err := p.store.ReadObject(ctx, validKeys[segment])
		if errors.Is(err, objectstore.ErrNotFound) {
			err = p.replacePin(ctx, segment, validKeys[segment])
		}
		if err != nil && !errors.Is(err, retry.ErrUnreadable) {
			return err
		}
	}
	return nil
}

func (p *Pins) replacePin(ctx context.Context, segment uint64, lostKey string) error {
	// Release may run at any time, and makes the key's absence normal.
	replaceIfHeld := func(key string) bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		isHeld := p.validKeys[segment] == lostKey
		if isHeld {
			p.validKeys[segment] = key
		}
		return isHeld
	}
	if !replaceIfHeld(lostKey) {
		return nil
	}
	key, isRetired, err := p.createPin(ctx, segment)
	switch {
	case err != nil:
		return err
	case !replaceIfHeld(key):
		p.Release(segment)
	case isRetired:
		return &objectstore.ContradictionError{Key: lostKey, Evidence: "was deleted while this member held it, and its segment is retired"}
	default:
		p.config.Logger.Warn("replaced a pin that was deleted (check the bucket's lifecycle rules)", "key", lostKey)
	}
	return nil
}

// ConfirmRetirement implements log.Pins. In one bucket it sends only GETs, which a wrong listing cannot affect.
func (p *Pins) ConfirmRetirement(ctx context.Context, segment, segmentSize uint64) (bool, error) {
	if hasRecord, err := p.hasRetirementRecord(ctx, segment); err != nil {
		return false, err
	} else if !hasRecord {
		return p.logStore.IsDispensable(ctx, segment*segmentSize)
	}
	// A true record follows the first entry of the next segment, which is deleted only after that segment's record.
	switch isOccupied, err := p.logStore.IsOccupied(ctx, (segment+1)*segmentSize); {
	case isOccupied, errors.Is(err, retry.ErrUnreadable):
		return true, nil
	case err == nil:
		return p.hasRetirementRecord(ctx, segment+1)
	default:
		return false, err
	}
}

// hasRetirementRecord reads the record that precedes the removal of the segment's objects. It retries until ctx ends.
func (p *Pins) hasRetirementRecord(ctx context.Context, segment uint64) (bool, error) {
	for {
		if hasRecord, err := p.logStore.HasRetirementRecord(ctx, segment); !errors.Is(err, retry.ErrUnreadable) {
			return hasRecord, err
		}
	}
}

// GetLastKey returns the key of the valid pin with the highest segment, or "".
func (p *Pins) GetLastKey() (lastKey string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, key := range p.validKeys {
		lastKey = max(lastKey, key)
	}
	return lastKey
}

// Release queues the pins on segment for deletion.
func (p *Pins) Release(segment uint64) {
	p.mutex.Lock()
	p.releasedKeys = append(p.releasedKeys, p.heldKeys[segment]...)
	delete(p.heldKeys, segment)
	delete(p.validKeys, segment)
	p.mutex.Unlock()
	p.released.Notify()
}

// Run deletes released pins until ctx ends.
func (p *Pins) Run(ctx context.Context) error {
	for {
		if err := p.deleteReleased(ctx); err != nil {
			return err
		}
		if err := p.released.Wait(ctx, scheduler.NoTimeout); err != nil {
			return err
		}
	}
}

// ReleaseAll deletes every pin. Call it after Run and the log have stopped.
// Pins that remain when ctx ends stay forever.
func (p *Pins) ReleaseAll(ctx context.Context) error {
	p.mutex.Lock()
	segments := slices.Sorted(maps.Keys(p.heldKeys))
	p.mutex.Unlock()
	for _, segment := range segments {
		p.Release(segment)
	}
	return p.deleteReleased(ctx)
}

func (p *Pins) deleteReleased(ctx context.Context) error {
	p.mutex.Lock()
	releasedCount, keys := len(p.releasedKeys), slices.Concat(p.releasedKeys, p.repeatedKeys)
	p.mutex.Unlock()
	if err := p.store.Delete(ctx, keys...); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.releasedKeys, p.repeatedKeys = p.releasedKeys[releasedCount:], nil
	for _, key := range keys {
		if failureTime, hasFailed := p.failureTimes[key]; hasFailed && p.config.Scheduler.Now()-failureTime < maxLatePutDelay {
			p.repeatedKeys = append(p.repeatedKeys, key)
		} else {
			delete(p.failureTimes, key)
		}
	}
	return nil
}
