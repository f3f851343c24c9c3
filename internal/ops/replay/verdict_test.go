package replay_test

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/ops/inspect"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/state/command"
)

func TestToolsNameObjectThatStaysUnreadable(t *testing.T) {
	t.Parallel()
	for key, needsObject := range map[string]bool{
		logformat.FormatKey(5): false, logformat.FormatKey(12): false, "retired/00000000000000000000": false,
		"members/0000000000000001": true, "stops/0000000000000001": true,
	} {
		t.Run(key, func(t *testing.T) {
			t.Parallel()
			// Simulated time, so that the timeout measures the backoff and not the machine.
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, command.DefaultSettings())
				f.appendPuts(12)
				if needsObject {
					require.NoError(t, f.bucket.Put(t.Context(), key, nil))
				}
				f.failReads(key, objectstore.ErrInternal).readCount.Store(math.MinInt64)
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				defer cancel()
				_, openErr := f.Open(ctx, t.TempDir(), replay.Point{})
				_, verifyErr := (&inspect.Bucket{Source: f.Source}).Verify(ctx, t.TempDir())
				for _, err := range []error{openErr, verifyErr} {
					assert.ErrorIs(t, err, retry.ErrUnreadable)
					assert.ErrorContains(t, err, key)
				}
			})
		})
	}
}
