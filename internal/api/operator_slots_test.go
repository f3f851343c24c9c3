package api

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/api/admission"
)

func TestOneClientCannotHoldAllCallSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots, greedy := newCallSlots(2, 1), admission.Client{User: "greedy"}
		ctx, cancel := context.WithCancel(t.Context())
		var runningCount atomic.Int64
		for range maxCallsPerClient {
			go func() {
				_ = slots.runInSlot(ctx, greedy, func(func()) error {
					runningCount.Add(1)
					<-ctx.Done()
					return nil
				})
			}()
		}
		synctest.Wait()
		assert.Equal(t, int64(1), runningCount.Load())
		assert.Equal(t, errTooManyRequests, slots.runInSlot(ctx, greedy, nil))
		assert.NoError(t, slots.runInSlot(ctx, admission.Client{User: "other"}, func(func()) error { return nil }))
		cancel()
		synctest.Wait()
		assert.Empty(t, slots.clients)
	})
}
