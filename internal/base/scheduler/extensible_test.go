package scheduler_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/scheduler"
)

func TestExtensibleTimeoutExpiresAfterItsLastExtension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expiryCount, startTime := 0, time.Now()
		ctx, cancel := scheduler.System{}.WithExtensibleTimeout(t.Context(), time.Second, func() bool { expiryCount++; return expiryCount < 3 })
		defer cancel()
		child, cancelChild := context.WithCancel(ctx)
		defer cancelChild()
		<-child.Done()
		require.Equal(t, 3*time.Second, time.Since(startTime))
		for _, err := range []error{ctx.Err(), context.Cause(ctx), child.Err(), context.Cause(child)} {
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
	})
}

func TestExtensibleTimeoutEndsWithItsParent(t *testing.T) {
	parent, cancelParent := context.WithCancel(t.Context())
	ctx, cancel := scheduler.System{}.WithExtensibleTimeout(parent, time.Hour, func() bool { return true })
	defer cancel()
	require.NoError(t, ctx.Err())
	cancelParent()
	<-ctx.Done()
	require.ErrorIs(t, ctx.Err(), context.Canceled)
}
