package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/objectstore/selftest"
)

// DurabilityPolicy says whether a server that is known to acknowledge before it syncs can take a new cluster.
type DurabilityPolicy bool

const (
	// CheckDurability refuses such a server.
	CheckDurability DurabilityPolicy = false
	// AssumeDurability accepts it. It is not the default, because no request can show that the server syncs.
	// Select it if its data is mounted synchronously, or is disposable. See journal/durable-stores.md.
	AssumeDurability DurabilityPolicy = true
)

// BucketFindings is what a bucket's settings say about its suitability for a cluster.
type BucketFindings struct {
	// Problems forbid a new cluster.
	Problems []error
	// Advice is about settings that cost money or time, and about what the operator has assumed.
	Advice []string
	// CheckErrors are those of checks without a result. They forbid nothing, because the permissions for the checks are optional.
	CheckErrors []error
}

// InspectBucket runs all checks of objectstore.Admin. It fails if the check that policy requires has no result.
func InspectBucket(ctx context.Context, store objectstore.Backend, policy DurabilityPolicy) (BucketFindings, error) {
	var findings BucketFindings
	switch err := retry.DoBounded(ctx, store.CheckDurability); {
	case err == nil:
	case policy == AssumeDurability:
		findings.Advice = []string{"durability is assumed, not checked: " + err.Error()}
	case errors.Is(err, objectstore.ErrNotDurable):
		findings.Problems = []error{fmt.Errorf("%w (use another store, or make this one sync and pass --assume-durable-store, which is Store.AssumeDurable in Go)", err)}
	default:
		return BucketFindings{}, fmt.Errorf("check the store's durability: %w", err)
	}
	runCheck := func(errProblem error, check func(context.Context) error) {
		if err := retry.DoBounded(ctx, check); errors.Is(err, errProblem) {
			findings.Problems = append(findings.Problems, err)
		} else if err != nil {
			findings.CheckErrors = append(findings.CheckErrors, err)
		}
	}
	runCheck(objectstore.ErrUnsafeLifecycle, store.CheckLifecycle)
	runCheck(objectstore.ErrUnsupportedBucket, func(ctx context.Context) error {
		advice, err := store.CheckSettings(ctx)
		findings.Advice = append(findings.Advice, advice...)
		return err
	})
	return findings, ctx.Err()
}

// CheckStore returns nil if store passes the self-test and InspectBucket finds no problem. It precedes the creation of a cluster.
func CheckStore(ctx context.Context, store objectstore.Backend, policy DurabilityPolicy, logger *slog.Logger) error {
	if !store.Capabilities().HasOrderedListing {
		return fmt.Errorf("%w: it does not list keys in order", objectstore.ErrUnsupportedBucket)
	}
	return CheckLogStore(ctx, store, policy, logger)
}

// CheckLogStore is CheckStore for a store that holds only the log. The caller decides whether a zonal one suffices.
func CheckLogStore(ctx context.Context, store objectstore.Backend, policy DurabilityPolicy, logger *slog.Logger) error {
	if err := selftest.RunOnBackend(ctx, store); err != nil {
		return err
	}
	findings, err := InspectBucket(ctx, store, policy)
	if err != nil {
		return err
	}
	for _, err := range findings.CheckErrors {
		logger.Info("a check of the bucket has no result", "error", err)
	}
	for _, advice := range findings.Advice {
		logger.Warn(advice)
	}
	if err := errors.Join(findings.Problems...); err != nil {
		return err
	}
	return selftest.CheckLargestObject(ctx, store)
}
