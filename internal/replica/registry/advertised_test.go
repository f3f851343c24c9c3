package registry

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestOutageDoesNotShrinkAdvertisedMembers(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		first, second := f.startMember(ctx, "first"), f.startMember(ctx, "second")
		require.NoError(t, f.Sleep(ctx, 10*time.Minute))
		// The store returns for the first member only.
		f.bucket.Outage, second.config.Store.(*simstore.Client).Outage = simstore.OutageRefuse, simstore.OutageRefuse
		require.NoError(t, f.Sleep(ctx, 2*livenessTimeout))
		f.bucket.Outage = 0
		for range 6 {
			require.NoError(t, first.Refresh(ctx))
			assert.Len(t, first.GetAdvertisedMembers(), 2)
			require.NoError(t, f.Sleep(ctx, 10*time.Second))
		}
		require.NoError(t, f.Sleep(ctx, livenessTimeout+idleRefreshInterval))
		assert.Len(t, first.GetAdvertisedMembers(), 1)
	})
}

func TestDateStepDoesNotShrinkAdvertisedMembers(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		first, second := f.startMember(ctx, "first"), f.startMember(ctx, "second")
		require.NoError(t, f.Sleep(ctx, 10*time.Minute))
		f.bucket.Faults.DateOffset = 48 * time.Hour
		second.process.Kill()
		second = f.startMember(ctx, "second")
		require.NoError(t, f.Sleep(ctx, 70*time.Second))
		for range 40 {
			require.Len(t, first.GetAdvertisedMembers(), 2)
			require.Len(t, second.GetAdvertisedMembers(), 2)
			require.NoError(t, f.Sleep(ctx, 10*time.Second))
		}
	})
}
