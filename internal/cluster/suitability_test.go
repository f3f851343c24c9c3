package cluster_test

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// scriptedBucket replaces the results of a back end's checks.
type scriptedBucket struct {
	objectstore.Backend
	durabilityErr, lifecycleErr, settingsErr error
	hasUnorderedListing                      bool
}

func (b scriptedBucket) CheckDurability(context.Context) error { return b.durabilityErr }

func (b scriptedBucket) CheckLifecycle(context.Context) error { return b.lifecycleErr }

func (b scriptedBucket) CheckSettings(context.Context) ([]string, error) { return nil, b.settingsErr }

func (b scriptedBucket) Capabilities() objectstore.Capabilities {
	return objectstore.Capabilities{HasOrderedListing: !b.hasUnorderedListing}
}

func TestCheckStoreRefusesUnsuitableBucket(t *testing.T) {
	t.Parallel()
	backend := teststore.Start(t, teststore.Devstore).Open(t, devcluster.StoreURL)
	for name, test := range map[string]struct {
		bucket                      scriptedBucket
		expected, expectedIfAssumed error
	}{
		"no sync":                 {scriptedBucket{durabilityErr: objectstore.ErrNotDurable}, objectstore.ErrNotDurable, nil},
		"durability check fails":  {scriptedBucket{durabilityErr: objectstore.ErrRejected}, objectstore.ErrRejected, nil},
		"expiry rule":             {scriptedBucket{lifecycleErr: objectstore.ErrUnsafeLifecycle}, objectstore.ErrUnsafeLifecycle, objectstore.ErrUnsafeLifecycle},
		"unsupported settings":    {scriptedBucket{settingsErr: objectstore.ErrUnsupportedBucket}, objectstore.ErrUnsupportedBucket, objectstore.ErrUnsupportedBucket},
		"unordered listing":       {scriptedBucket{hasUnorderedListing: true}, objectstore.ErrUnsupportedBucket, objectstore.ErrUnsupportedBucket},
		"no optional permissions": {bucket: scriptedBucket{lifecycleErr: objectstore.ErrAccessDenied, settingsErr: objectstore.ErrAccessDenied}},
	} {
		test.bucket.Backend = backend
		logger := slog.New(slog.DiscardHandler)
		assert.ErrorIs(t, cluster.CheckStore(t.Context(), test.bucket, cluster.CheckDurability, logger), test.expected, name)
		assert.ErrorIs(t, cluster.CheckStore(t.Context(), test.bucket, cluster.AssumeDurability, logger), test.expectedIfAssumed, name)
	}
}
