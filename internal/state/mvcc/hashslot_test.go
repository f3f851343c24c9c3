package mvcc

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHashKVWaitsForTheRunningCall(t *testing.T) {
	store := openTestStore(t, Options{})
	putKeys(t, store, 0, 10)
	view := openTestView(t, store)
	store.hashSlot <- struct{}{}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := view.HashKV(ctx, 0)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	<-store.hashSlot
	_, err = view.HashKV(t.Context(), 0)
	require.NoError(t, err)
	require.Empty(t, store.hashSlot)
}
