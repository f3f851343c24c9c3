package api

import (
	"context"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

func TestLargeReadRunsBesideTheShareOfASlowClient(t *testing.T) {
	for _, memoryBytes := range []int64{1 << 30, 8 << 30} {
		slowClientCount := 1
		readPercentOfLimit := func(percent int64) error {
			clients := budget.NewClients(budget.DivideMemory(memoryBytes, 0).Clients)
			for range slowClientCount {
				for slow := clients.Admit(netip.IPv6Loopback(), func() {}); slow.Responses.IsWithinShare(); {
					slow.Responses.Charge(chunkBytes)
				}
			}
			ctx, cancel := context.WithCancel(budget.WithClient(t.Context(), clients.Admit(netip.Addr{}, func() {})))
			cancel() // A reservation now fails instead of waiting.
			limitBytes, _ := getResponseLimit(ctx)
			return runRead(ctx, func(maxBytes int64) error {
				if maxBytes < limitBytes*percent/100 {
					return state.ErrResponseTooLarge
				}
				return nil
			})
		}
		assert.NoError(t, readPercentOfLimit(30))
		assert.NoError(t, readPercentOfLimit(65))
		assert.NoError(t, readPercentOfLimit(100))
		slowClientCount = 2
		assert.NoError(knownbug.ExpectFailure(t, "4.17"), readPercentOfLimit(100))
	}
}
