package selftest_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/selftest"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// cancelingStore completes each PUT, and then calls cancel.
type cancelingStore struct {
	objectstore.Store
	cancel context.CancelFunc
}

func (s cancelingStore) Put(ctx context.Context, key string, body []byte) error {
	defer s.cancel()
	return s.Store.Put(context.WithoutCancel(ctx), key, body)
}

func (s cancelingStore) Create(ctx context.Context, key string, body []byte) error {
	defer s.cancel()
	return s.Store.Create(context.WithoutCancel(ctx), key, body)
}

func TestInterruptedSelfTestDeletesItsObjects(t *testing.T) {
	store := teststore.Start(t, teststore.Devstore).Open(t, devcluster.StoreURL)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.ErrorIs(t, selftest.Run(ctx, cancelingStore{store, cancel}), context.Canceled)
	require.Empty(t, testassert.RequireOK(store.List(t.Context(), "", 0))(t))
}
