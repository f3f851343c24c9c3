package retention

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestCollectOverwritesEntryThatCannotBeDeleted(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		isReplaced := false
		f.client.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
			isReplaced = isReplaced || operation == simstore.OperationPut && key == logformat.FormatKey(5)
			if operation == simstore.OperationDelete && !isReplaced {
				return &simstore.Outcome{DropRequest: true, Err: objectstore.ErrInternal}
			}
			return nil
		}
		ctx, cancel := f.simulation.WithTimeout(ctx, time.Minute)
		defer cancel()
		require.NoError(t, f.newCollector().Collect(ctx, 14))
		assert.Equal(t, "-----------eeeeeeeee", f.describeLog())
	})
}
