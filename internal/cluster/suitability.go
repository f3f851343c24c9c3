package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/objectstore/selftest"
)

// BucketFindings is what a bucket's settings say about its suitability for a cluster.
type BucketFindings struct {
	// Problems forbid a new cluster.
	Problems []error
	// Advice is about settings that only cost money or time.
	Advice []string
	// CheckErrors are those of checks without a result. They forbid nothing, because the permissions for the checks are optional.
	CheckErrors []error
}

// InspectBucket runs all checks of objectstore.Admin.
func InspectBucket(ctx context.Context, store objectstore.Backend) (findings BucketFindings) {
	runCheck := func(errProblem error, check func(context.Context) error) {
		if err := retry.DoBounded(ctx, check); errors.Is(err, errProblem) {
			findings.Problems = append(findings.Problems, err)
		} else if err != nil {
			findings.CheckErrors = append(findings.CheckErrors, err)
		}
	}
	if !store.Capabilities().HasOrderedListing {
		findings.Problems = append(findings.Problems, fmt.Errorf("%w: it does not list keys in order", objectstore.ErrUnsupportedBucket))
	}
	runCheck(objectstore.ErrUnsafeLifecycle, store.CheckLifecycle)
	runCheck(objectstore.ErrUnsupportedBucket, func(ctx context.Context) (err error) {
		findings.Advice, err = store.CheckSettings(ctx)
		return err
	})
	return findings
}

// CheckStore returns nil if store passes the self-test and InspectBucket finds no problem. It precedes the creation of a cluster.
func CheckStore(ctx context.Context, store objectstore.Backend, logger *slog.Logger) error {
	if err := selftest.Run(ctx, store); err != nil {
		return err
	}
	findings := InspectBucket(ctx, store)
	for _, err := range findings.CheckErrors {
		logger.Info("a check of the bucket has no result", "error", err)
	}
	for _, advice := range findings.Advice {
		logger.Warn(advice)
	}
	return cmp.Or(errors.Join(findings.Problems...), ctx.Err())
}
