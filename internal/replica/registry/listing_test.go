package registry

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestEmptyListingHidesNoMember(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		first, _ := f.startMember(ctx, "first"), f.startMember(ctx, "second")
		require.NoError(t, f.Sleep(ctx, 10*time.Minute))
		faultCount := 5
		first.config.Store.(*simstore.Client).Intercept = func(operation simstore.Operation, _ string) *simstore.Outcome {
			if operation != simstore.OperationList || faultCount == 0 {
				return nil
			}
			faultCount--
			return &simstore.Outcome{IsListingEmpty: true}
		}
		require.NoError(t, first.Refresh(ctx))
		assert.Len(t, first.GetLiveMembers(), 2)

		faultCount = 1
		records, err := ReadRecords(ctx, first.store)
		require.NoError(t, err)
		assert.Len(t, records, 2)
	})
}
