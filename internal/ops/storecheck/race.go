package storecheck

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/objectstore/selftest"
)

const (
	// bodyBytes is the size of a log entry of a busy cluster.
	bodyBytes = 64 << 10
	// concurrentRoundCount is about the number of positions that a busy cluster has open.
	concurrentRoundCount = 8
	attemptTimeout       = 30 * time.Second
)

// scratchArea is a prefix that only this process uses.
type scratchArea struct {
	store  objectstore.Store
	prefix string
	// keys may exist. storedKeys is the part of them that is known to.
	keys, storedKeys []string
}

// attempt is one create-only PUT.
type attempt struct {
	body    []byte
	latency time.Duration
	err     error
	// readBack is what a GET returned right after a success.
	readBack []byte
	readErr  error
}

// round is a race for one key.
type round struct {
	getLatency time.Duration
	attempts   []attempt
}

func (s *scratchArea) runRounds(ctx context.Context, racerCount, roundCount int) ([]round, error) {
	rounds, firstIndex := make([]round, roundCount), len(s.keys)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentRoundCount)
	for index := 0; index < roundCount && ctx.Err() == nil; index++ {
		key := fmt.Sprintf("%s%020d", s.prefix, len(s.keys))
		s.keys = append(s.keys, key)
		group.Go(func() (err error) {
			rounds[index], err = s.runRound(ctx, key, racerCount)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index, round := range rounds {
		if slices.ContainsFunc(round.attempts, func(a attempt) bool { return a.err == nil }) {
			s.storedKeys = append(s.storedKeys, s.keys[firstIndex+index])
		}
	}
	return rounds, nil
}

// runRound reads the vacant key first, as a member does, so that a cache has a 404 to repeat.
func (s *scratchArea) runRound(ctx context.Context, key string, racerCount int) (result round, err error) {
	err = retry.DoBounded(ctx, func(ctx context.Context) error {
		startTime := time.Now()
		_, err := s.store.Get(ctx, key)
		result.getLatency = time.Since(startTime)
		return err
	})
	if err == nil {
		return result, fmt.Errorf("a GET of %s, which was never written, returned an object", key)
	} else if !errors.Is(err, objectstore.ErrNotFound) {
		return result, err
	}
	result.attempts = make([]attempt, racerCount)
	for index := range result.attempts {
		result.attempts[index].body = generateBody()
	}
	var racers sync.WaitGroup
	for index := range result.attempts {
		racers.Go(func() { s.runAttempt(ctx, key, &result.attempts[index]) })
	}
	racers.Wait()
	return result, cmp.Or(ctx.Err(), checkAttempts(key, result.attempts))
}

func generateBody() []byte {
	body := make([]byte, bodyBytes)
	rand.Read(body)
	return body
}

func (s *scratchArea) runAttempt(ctx context.Context, key string, a *attempt) {
	// The PUT outlives an interruption, or it could commit after the deletion of its key.
	attemptCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), attemptTimeout)
	defer cancel()
	startTime := time.Now()
	a.err = s.store.Create(attemptCtx, key, a.body)
	if a.latency = time.Since(startTime); a.err == nil {
		a.readBack, a.readErr = retry.GetBounded(ctx, s.store, key)
	}
}

// checkAttempts also releases the bodies.
func checkAttempts(key string, attempts []attempt) error {
	winnerCount := 0
	for index := range attempts {
		a := &attempts[index]
		switch {
		case a.err != nil:
		case errors.Is(a.readErr, objectstore.ErrNotFound):
			return fmt.Errorf("%w: a GET missed %s", selftest.ErrStaleRead, key)
		case a.readErr != nil:
			return a.readErr
		case winnerCount > 0 || !bytes.Equal(a.readBack, a.body):
			return fmt.Errorf("%w: two of %d simultaneous PUTs wrote %s", selftest.ErrCreateOnlyViolated, len(attempts), key)
		default:
			winnerCount++
		}
		a.body, a.readBack = nil, nil
	}
	return nil
}

// checkListing requires a LIST to have every stored key, in order.
func (s *scratchArea) checkListing(ctx context.Context) error {
	var objects []objectstore.ObjectInfo
	if err := retry.DoBounded(ctx, func(ctx context.Context) (err error) {
		objects, err = s.store.List(ctx, s.prefix, 0)
		return err
	}); err != nil {
		return err
	}
	missingKeys := s.storedKeys
	for _, object := range objects {
		if len(missingKeys) > 0 && object.Key == missingKeys[0] {
			missingKeys = missingKeys[1:]
		}
	}
	if len(missingKeys) > 0 {
		return fmt.Errorf("%w: a LIST lacks %s, or has it out of order", selftest.ErrStaleRead, missingKeys[0])
	}
	return nil
}

func (s *scratchArea) deleteKeys(ctx context.Context) error {
	return retry.DeleteBounded(ctx, s.store, s.keys...)
}
