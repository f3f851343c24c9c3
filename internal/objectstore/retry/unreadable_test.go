package retry_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestOnlyTruncationsAtOneOffsetMakeObjectUnreadable(t *testing.T) {
	for offsetStep, expected := range []error{retry.ErrUnreadable, nil} {
		runWithStore(t, func(ctx context.Context, store retry.Store, _ *simstore.Client) {
			require.NoError(t, store.Put(ctx, "cluster.json", nil))
			attemptCount := 0
			assert.ErrorIs(t, store.DoRead(ctx, "key", func(context.Context) error {
				if attemptCount++; attemptCount > 50 {
					return nil
				}
				return objectstore.TruncatedResponseError{ReceivedBytes: 100 + attemptCount*offsetStep}
			}), expected)
		})
	}
}
