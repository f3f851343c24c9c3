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
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/localfs"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/retry"
	"github.com/nilvane/tailrace/internal/scheduler"
)

const (
	pinPrefix     = "pins/"
	retiredPrefix = "retired/"
	// pinTimeout is short, because the log waits once it reaches the segment.
	pinTimeout = time.Second
	// maxLatePutDelay is how long the key of a failed PUT is deleted again with
	// each release. A PUT that is later still costs one segment of tombstones.
	maxLatePutDelay = 10 * time.Minute
)

func formatRetiredKey(segment uint64) string { return fmt.Sprintf("%s%020d", retiredPrefix, segment) }
func formatPinPrefix(segment uint64) string  { return fmt.Sprintf("%s%020d/", pinPrefix, segment) }

// IsRetired reports whether the collector has retired segment. Without a pin,
// false may be out of date at once.
func IsRetired(ctx context.Context, store retry.Store, segment uint64) (bool, error) {
	_, err := store.Get(ctx, formatRetiredKey(segment))
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// PinsConfig configures Pins.
type PinsConfig struct {
	Scheduler scheduler.Scheduler
	Store     objectstore.Store
	FS        vfs.FS
	// Directory holds one empty file for each pin. No other running process
	// may use it, because OpenPins releases the pins that it finds there.
	Directory string
	Logger    *slog.Logger
}

// Pins implements sharedlog.Pins.
//
// A member confirms its pin and then finds the segment not retired. A collector
// confirms the retirement and then lists the pins. The store is strongly
// consistent, so a collector sees every valid pin until its owner removes it.
// Each attempt has a fresh key, which no earlier DELETE can remove.
type Pins struct {
	config   PinsConfig
	store    retry.Store
	released scheduler.Signal

	mutex        sync.Mutex
	heldKeys     map[uint64][]string
	releasedKeys []string
	// failureTimes holds the keys whose PUT may yet take effect.
	failureTimes map[string]time.Duration
	// repeatedKeys are those of them that were deleted before.
	repeatedKeys []string
}

// OpenPins queues the pins that an earlier process recorded, for Run to delete.
func OpenPins(config PinsConfig) (*Pins, error) {
	if err := config.FS.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, fmt.Errorf("create pin directory: %w", err)
	}
	names, err := config.FS.List(config.Directory)
	if err != nil {
		return nil, fmt.Errorf("list recorded pins: %w", err)
	}
	slices.Sort(names)
	pins := &Pins{
		config:       config,
		store:        retry.Store{Scheduler: config.Scheduler, Store: config.Store, Logger: config.Logger, Timeout: pinTimeout},
		released:     config.Scheduler.NewSignal(),
		heldKeys:     map[uint64][]string{},
		failureTimes: map[string]time.Duration{},
	}
	for _, name := range names {
		if segment, id, isPin := strings.Cut(name, "-"); isPin {
			pins.releasedKeys = append(pins.releasedKeys, pinPrefix+segment+"/"+id)
		}
	}
	return pins, nil
}

// Acquire pins segment, and returns false if it is retired.
func (p *Pins) Acquire(ctx context.Context, segment uint64) (bool, error) {
	var key string
	err := p.store.Do(ctx, formatPinPrefix(segment), func(ctx context.Context) error {
		key = fmt.Sprintf("%s%016x%016x", formatPinPrefix(segment), p.config.Scheduler.Uint64(), p.config.Scheduler.Uint64())
		if err := localfs.CreateMarker(p.config.FS, p.getRecordPath(key)); err != nil {
			// An unrecorded pin costs only tombstones, and only after a crash.
			p.config.Logger.Warn("cannot record a pin in the data directory", "key", key, "error", err)
		}
		err := p.config.Store.Put(ctx, key, nil)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.heldKeys[segment] = append(p.heldKeys[segment], key)
		if err != nil {
			p.failureTimes[key] = p.config.Scheduler.Now()
		}
		return err
	})
	if err != nil {
		return false, err
	}
	isRetired, err := IsRetired(ctx, p.store, segment)
	if err != nil {
		return false, err
	}
	if isRetired {
		p.Release(segment)
	}
	return !isRetired, nil
}

// Release queues the pins on segment for deletion.
func (p *Pins) Release(segment uint64) {
	p.mutex.Lock()
	p.releasedKeys = append(p.releasedKeys, p.heldKeys[segment]...)
	delete(p.heldKeys, segment)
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
// Pins that remain when ctx ends are released by the next OpenPins.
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
	var finishedKeys []string
	p.mutex.Lock()
	p.releasedKeys, p.repeatedKeys = p.releasedKeys[releasedCount:], nil
	for _, key := range keys {
		if failureTime, hasFailed := p.failureTimes[key]; hasFailed && p.config.Scheduler.Now()-failureTime < maxLatePutDelay {
			p.repeatedKeys = append(p.repeatedKeys, key)
		} else {
			delete(p.failureTimes, key)
			finishedKeys = append(finishedKeys, key)
		}
	}
	p.mutex.Unlock()
	for _, key := range finishedKeys {
		_ = p.config.FS.Remove(p.getRecordPath(key)) // A remaining record only repeats the DELETE.
	}
	return nil
}

func (p *Pins) getRecordPath(key string) string {
	return p.config.FS.PathJoin(p.config.Directory, strings.Replace(strings.TrimPrefix(key, pinPrefix), "/", "-", 1))
}
