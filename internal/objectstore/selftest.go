package objectstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

const (
	selfTestKeyPrefix  = "selftest/"
	selfTestKeyCount   = 3
	selfTestRacerCount = 4
)

// ErrCreateOnlyViolated reports a store on which the log would lose writes.
var ErrCreateOnlyViolated = errors.New("object store does not enforce create-only PUTs (If-None-Match: *); use a store that does")

// RunSelfTest checks that the store lets exactly one of several concurrent
// Create calls win and refuses a later one. It takes four round trips,
// retries transient errors and deletes its objects.
func RunSelfTest(ctx context.Context, store Store) error {
	var keys []string
	var group errgroup.Group
	for range selfTestKeyCount {
		key := selfTestKeyPrefix + rand.Text()
		keys = append(keys, key)
		group.Go(func() error { return checkCreateOnly(ctx, store, key) })
	}
	err := group.Wait()
	deleteErr := Retry(ctx, func(ctx context.Context) error { return store.Delete(ctx, keys...) })
	if err == nil {
		err = deleteErr
	}
	if err != nil {
		return fmt.Errorf("create-only self-test: %w", err)
	}
	return nil
}

func checkCreateOnly(ctx context.Context, store Store, key string) error {
	var hasWon [selfTestRacerCount]bool
	var racers errgroup.Group
	for racer := range hasWon {
		racers.Go(func() error {
			err := CreateWithRetry(ctx, store, key, []byte(strconv.Itoa(racer)))
			hasWon[racer] = err == nil
			if errors.Is(err, ErrExists) {
				return nil
			}
			return err
		})
	}
	if err := racers.Wait(); err != nil {
		return err
	}

	switch err := CreateWithRetry(ctx, store, key, []byte("late")); {
	case err == nil:
		return fmt.Errorf("%w: a PUT overwrote %s", ErrCreateOnlyViolated, key)
	case !errors.Is(err, ErrExists):
		return err
	}

	body, err := GetWithRetry(ctx, store, key)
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

// IsSelfTestKey reports whether key belongs to a running or interrupted self-test.
func IsSelfTestKey(key string) bool { return strings.HasPrefix(key, selfTestKeyPrefix) }
