package logstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/selftest"
)

var errEmptiedDuringTest = errors.New("the bucket may have been emptied during its self-test")

// TestCreateOnly passes the results of selftest.CheckOverwriteRefused for all buckets of the log to report.
// It then deletes the test objects, even if ctx has ended. One that remains is harmless.
func (s *Store) TestCreateOnly(ctx context.Context, report func(error)) {
	tasks, stores := s.bucket.Scheduler, s.listTestedBuckets()
	key, results := objectstore.FormatSelfTestKey(fmt.Sprintf("%016x%016x", tasks.Uint64(), tasks.Uint64())), make([]error, len(stores))
	testContext, cancelTest := tasks.WithTimeout(ctx, 2*s.bucket.Timeout)
	err := scheduler.ForEach(testContext, tasks, len(stores), len(stores), func(ctx context.Context, index int) error {
		results[index] = s.testBucket(ctx, s.GuardMutations(stores[index]), key)
		return nil
	})
	report(errors.Join(append(results, err)...))
	cancelTest()
	deleteContext, cancel := tasks.WithTimeout(context.Background(), s.bucket.Timeout/2)
	defer cancel()
	_ = scheduler.ForEach(deleteContext, tasks, len(stores), len(stores), func(ctx context.Context, index int) error {
		_ = s.GuardMutations(stores[index]).Delete(ctx, key)
		return nil
	})
}

// testBucket takes an overwrite in a separate log as evidence only if the bucket has kept its marker.
// The member outlives the deletion of a log store, which between the two PUTs looks like an overwrite.
func (s *Store) testBucket(ctx context.Context, store objectstore.Store, key string) error {
	if s.mirror == nil {
		return selftest.CheckOverwriteRefused(ctx, store, key, s.bucket.Scheduler.Sleep)
	}
	marker, err := store.Get(ctx, cluster.IdentityKey)
	if err != nil {
		return err
	}
	result := selftest.CheckOverwriteRefused(ctx, store, key, s.bucket.Scheduler.Sleep)
	if errors.As(result, new(*objectstore.ContradictionError)) {
		if current, err := store.Get(ctx, cluster.IdentityKey); err != nil || !bytes.Equal(current, marker) {
			return errors.Join(errEmptiedDuringTest, err)
		}
	}
	return result
}
