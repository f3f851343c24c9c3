// Package selftest checks, with a few requests, that a running store keeps the parts of the contract on which safety depends.
package selftest

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

const (
	// A flaw that shows in one of 10 PUTs passes RunRepeatedly in under 1% of the tests.
	repeatedRoundCount = 23
	// concurrentRoundCount keeps the requests in flight below those of a fullRound, because the store may queue them.
	concurrentRoundCount    = 3
	objectBytes, rangeBytes = 256, 32
	// keyWriteInterval outlasts R2's limit of one write a second for each key, which precedes its check of the condition.
	keyWriteInterval = 1200 * time.Millisecond
)

// round has the sample sizes of one test.
type round struct {
	createdKeyCount, racerCount int
	// readerCount concurrent reads follow a PUT, because only some of a store's servers or caches may lack the object.
	readerCount   int
	checksListing bool
}

var (
	fullRound = round{createdKeyCount: 3, racerCount: 4, readerCount: 8, checksListing: true}
	// A repeated round has no race. SeaweedFS delays each loser by 2 s, so a PUT that timed out would arrive after the deletion.
	repeatedRound = round{createdKeyCount: 2, racerCount: 1, readerCount: 1}
)

// ErrCreateOnlyViolated reports a store on which the log would lose writes.
var ErrCreateOnlyViolated = errors.New("object store does not enforce create-only PUTs (If-None-Match: *); use a store that does")

// ErrStaleRead reports a store on which reads would miss writes and the collector would miss pins.
var ErrStaleRead = errors.New("object store does not show a new object at once; use a strongly consistent store, with no cache in front of it")

// ErrWrongContent reports a store from which no checkpoint could be verified or restored.
var ErrWrongContent = errors.New("object store returns other bytes than were written; use a store that supports ranged GETs and transforms no object")

// ErrWrongListing reports a store on which members would misjudge what is pinned or truncated.
var ErrWrongListing = errors.New("object store does not list exactly the keys after start-after; use a store that does")

// Run checks that the store lets exactly one of several concurrent
// Create calls win and refuses a later one, that Get, GetPrefix, GetRange and List see a new object,
// and that ListAfter starts where it should and keeps the order. It takes four round trips, retries transient errors and deletes its objects.
func Run(ctx context.Context, store objectstore.Store) error {
	return RunAndReport(ctx, store, func(error) {})
}

// RunAndReport is Run, and passes the result of the checks to report before the deletion, which waits for a second on GCS.
func RunAndReport(ctx context.Context, store objectstore.Store, report func(error)) error {
	return fullRound.run(ctx, store, report)
}

func (r round) run(ctx context.Context, store objectstore.Store, report func(error)) error {
	var keys []string
	var group errgroup.Group
	getPrefix := func(ctx context.Context, key string) ([]byte, error) { return store.GetPrefix(ctx, key, rangeBytes) }
	for _, method := range []readMethod{{"GET", store.Get, objectBytes}, {"ranged GET", getPrefix, rangeBytes}} {
		key := objectstore.FormatSelfTestKey(rand.Text())
		keys = append(keys, key)
		group.Go(func() error { return checkReadAfterWrite(ctx, store, method, key, r.readerCount) })
	}
	for range r.createdKeyCount {
		key := objectstore.FormatSelfTestKey(rand.Text())
		keys = append(keys, key)
		group.Go(func() error { return checkCreateOnly(ctx, store, key, r.racerCount) })
	}
	if r.checksListing {
		listedPrefix := objectstore.FormatSelfTestKey(rand.Text()) + "/"
		keys = append(keys, formatListedKeys(listedPrefix)...)
		group.Go(func() error { return checkListAfter(ctx, store, listedPrefix) })
	}
	err := group.Wait()
	report(err)
	if err = cmp.Or(err, deleteKeys(ctx, store, keys...)); err != nil {
		return fmt.Errorf("create-only self-test: %w", err)
	}
	return nil
}

// RunAtStart is Run with a quick check of the size of requests beside it.
func RunAtStart(ctx context.Context, store objectstore.Store) error {
	var group errgroup.Group
	group.Go(func() error { return Run(ctx, store) })
	group.Go(func() error { return checkCommonObject(ctx, store) })
	return group.Wait()
}

// RunRepeatedly is Run with enough samples to decide whether the store may take a cluster.
func RunRepeatedly(ctx context.Context, store objectstore.Store) error {
	// A store that fails or does not answer gets only the requests of one round.
	if err := Run(ctx, store); err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	slots := make(chan struct{}, concurrentRoundCount)
	for range repeatedRoundCount {
		if slots <- struct{}{}; groupContext.Err() != nil {
			break
		}
		// A round frees its slot before its deletion, which waits for a second on GCS.
		group.Go(func() error { return repeatedRound.run(ctx, store, func(error) { <-slots }) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// RunOnBackend is RunRepeatedly, except that it names an unsupported type of bucket instead of the request that such a bucket rejects.
func RunOnBackend(ctx context.Context, store objectstore.Backend) error {
	err := RunRepeatedly(ctx, store)
	if errors.Is(err, objectstore.ErrRejected) {
		ctx, cancel := context.WithTimeout(ctx, retry.BoundedAttemptTimeout)
		defer cancel()
		if _, settingsErr := store.CheckSettings(ctx); errors.Is(settingsErr, objectstore.ErrUnsupportedBucket) {
			return settingsErr
		}
	}
	return err
}

// deleteKeys makes one more attempt if ctx has ended, so that an interrupted test leaves no objects.
func deleteKeys(ctx context.Context, store objectstore.Store, keys ...string) error {
	err := retry.DeleteBounded(ctx, store, keys...)
	if err != nil && ctx.Err() != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), retry.BoundedAttemptTimeout)
		defer cancel()
		_ = store.Delete(ctx, keys...) // The interruption is the result.
	}
	return err
}

// readMethod is one of the requests that probe the log's tail.
type readMethod struct {
	name string
	get  func(ctx context.Context, key string) ([]byte, error)
	// byteCount is how much of an object of objectBytes get returns.
	byteCount int
}

func (m readMethod) probeKey(ctx context.Context, key string) (body []byte, err error) {
	err = retry.DoBounded(ctx, func(ctx context.Context) error {
		body, err = m.get(ctx, key)
		return err
	})
	return body, err
}

// checkContent reads key, which has just been written.
func (m readMethod) checkContent(ctx context.Context, key string, expected []byte) error {
	switch body, err := m.probeKey(ctx, key); {
	case errors.Is(err, objectstore.ErrNotFound):
		return fmt.Errorf("%w: a %s missed %s", ErrStaleRead, m.name, key)
	case err == nil && !bytes.Equal(body, expected):
		return fmt.Errorf("%w: a %s of %s returned %d bytes that differ from the %d expected", ErrWrongContent, m.name, key, len(body), len(expected))
	default:
		return err
	}
}

// checkReadAfterWrite reads key while it is vacant first, as a probe of the
// log's tail does, so that a cache has a 404 to repeat.
func checkReadAfterWrite(ctx context.Context, store objectstore.Store, method readMethod, key string, readerCount int) error {
	switch _, err := method.probeKey(ctx, key); {
	case err == nil:
		return fmt.Errorf("a %s of %s, which was never written, returned an object", method.name, key)
	case !errors.Is(err, objectstore.ErrNotFound):
		return err
	}
	body := generateBody(objectBytes)
	if err := retry.DoBounded(ctx, func(ctx context.Context) error { return store.Put(ctx, key, body) }); err != nil {
		return err
	}
	var readers errgroup.Group
	for range readerCount {
		readers.Go(func() error { return method.checkContent(ctx, key, body[:method.byteCount]) })
	}
	readers.Go(func() error {
		const offset = 3 * rangeBytes
		getRange := func(ctx context.Context, key string) ([]byte, error) {
			buffer := make([]byte, rangeBytes)
			return buffer, store.GetRange(ctx, key, offset, buffer)
		}
		return readMethod{name: "GET at an offset", get: getRange}.checkContent(ctx, key, body[offset:offset+rangeBytes])
	})
	readers.Go(func() error {
		var objects []objectstore.ObjectInfo
		err := retry.DoBounded(ctx, func(ctx context.Context) (err error) {
			objects, err = store.List(ctx, key, 1)
			return err
		})
		if err == nil && (len(objects) == 0 || objects[0].Key != key) {
			return fmt.Errorf("%w: a LIST missed %s", ErrStaleRead, key)
		}
		return err
	})
	return readers.Wait()
}

func checkCreateOnly(ctx context.Context, store objectstore.Store, key string, racerCount int) error {
	hasWon := make([]bool, racerCount)
	var racers errgroup.Group
	for racer := range hasWon {
		racers.Go(func() error {
			err := retry.DoBounded(ctx, func(ctx context.Context) error {
				err := store.Create(ctx, key, []byte(strconv.Itoa(racer)))
				// One racer persists until the key is occupied. On a store that takes one write a second, all four would need too long.
				if hasWon[racer] = err == nil; racer > 0 && errors.Is(err, objectstore.ErrConflict) {
					return objectstore.ErrExists
				}
				return err
			})
			if errors.Is(err, objectstore.ErrExists) {
				return nil
			}
			return err
		})
	}
	if err := racers.Wait(); err != nil {
		return err
	}

	switch err := retry.CreateBounded(ctx, store, key, []byte("late")); {
	case err == nil:
		return fmt.Errorf("%w: a PUT overwrote %s", ErrCreateOnlyViolated, key)
	case !errors.Is(err, objectstore.ErrExists):
		return err
	}

	body, err := retry.GetBounded(ctx, store, key)
	if err != nil {
		return err
	}
	// After an unknown outcome the winner too sees ErrExists, so no racer need report a win.
	storedRacer, err := strconv.Atoi(string(body))
	if err != nil {
		return fmt.Errorf("%w: %s holds %q, which no racer wrote", ErrCreateOnlyViolated, key, body)
	}
	for racer := range hasWon {
		if hasWon[racer] && racer != storedRacer {
			return fmt.Errorf("%w: racer %d won %s, but it holds the body of racer %d", ErrCreateOnlyViolated, racer, key, storedRacer)
		}
	}
	return nil
}

// CheckOverwriteRefused is the part of the self-test that running members
// repeat. It sends two create-only PUTs of key, which no other request may ever
// have used, and returns *ContradictionError if both succeed. Any other error
// says nothing of the store's safety. The caller deletes key.
func CheckOverwriteRefused(ctx context.Context, store objectstore.Store, key string, sleep func(context.Context, time.Duration) error) error {
	if err := store.Create(ctx, key, []byte("first")); err != nil {
		return err
	}
	err := attemptOverwrite(ctx, store, key)
	if errors.Is(err, objectstore.ErrConflict) && sleep(ctx, keyWriteInterval) == nil {
		return attemptOverwrite(ctx, store, key)
	}
	return err
}

func attemptOverwrite(ctx context.Context, store objectstore.Store, key string) error {
	switch err := store.Create(ctx, key, []byte("second")); {
	case err == nil:
		return &objectstore.ContradictionError{Key: key, Evidence: "was overwritten by a create-only PUT, so the store no longer enforces If-None-Match (has versioning been enabled?)"}
	case errors.Is(err, objectstore.ErrExists):
		return nil
	default:
		return err
	}
}
