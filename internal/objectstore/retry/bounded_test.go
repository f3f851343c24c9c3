package retry_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

func TestRetryReportsUnavailableStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		err := retry.DoBounded(t.Context(), func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		})
		assert.ErrorIs(t, err, objectstore.ErrUnavailable)
	})
}
