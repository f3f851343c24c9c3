package state

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/state/mvcc"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// listLongReads returns reads of all keys or leases of h, which stop when their context ends.
func (h *harness) listLongReads() map[string]func(context.Context) error {
	return map[string]func(context.Context) error{
		"LeaseTimeToLive": func(ctx context.Context) error {
			_, err := h.LeaseTimeToLive(ctx, anonymous, &pb.LeaseTimeToLiveRequest{ID: 1, Keys: true}, 0)
			return err
		},
		"ScanPaced": func(ctx context.Context) error {
			view, err := h.store.NewView()
			if err != nil {
				return err
			}
			defer view.Close()
			return h.ScanPaced(ctx, view, mvcc.Query{Key: []byte("key/"), End: []byte("key0")}, func(*mvccpb.KeyValue) bool { return true })
		},
		"ExportPaced": func(ctx context.Context) error {
			export, err := h.ExportPaced(ctx, anonymous)
			if err != nil {
				return err
			}
			defer export.Close()
			return export.ScanKeys(func(*mvccpb.KeyValue) error { return nil })
		},
	}
}

func TestStreamsAndLeaseListsTakeTurnsWithLongReads(t *testing.T) {
	const keyCount = 8 * sliceKeys
	h := newDiskHarness(t)
	h.putLeasedKeys(keyCount, keyCount)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	reads := h.listLongReads()
	for name, read := range reads {
		require.ErrorIs(t, read(cancelled), context.Canceled, name)
		require.Empty(t, h.scanSlots, name)
	}
	reads["RangeStream"] = func(context.Context) error {
		return h.RangeStream(anonymous, newRange("key/", "key0"), func(*pb.RangeResponse) error { return nil })
	}
	// Without a buffer, this test sees each slot that a read takes and returns.
	h.scanSlots = make(chan struct{})
	for name, read := range reads {
		finished := make(chan error)
		go func() { finished <- read(t.Context()) }()
		for turnCount, isFinished := 0, false; !isFinished; turnCount++ {
			select {
			case <-h.scanSlots:
				h.scanSlots <- struct{}{}
			case err := <-finished:
				isFinished = true
				require.NoError(t, err, name)
				require.Positive(t, turnCount, name)
			}
		}
	}
}

type writerFunc func([]byte) (int, error)

func (write writerFunc) Write(data []byte) (int, error) { return write(data) }

// The caller compresses the keys, which costs more than reading them.
func TestPacedExportHoldsItsSlotExceptDuringOutput(t *testing.T) {
	const keyCount = 2 * sliceKeys
	h := newDiskHarness(t)
	h.putLeasedKeys(keyCount, keyCount)
	export := testassert.RequireOK(h.ExportPaced(t.Context(), anonymous))(t)
	defer export.Close()
	output := export.WrapOutput(writerFunc(func(data []byte) (int, error) {
		require.Empty(t, h.scanSlots)
		return len(data), nil
	}))
	visitedCount := 0
	require.NoError(t, export.ScanKeys(func(keyValue *mvccpb.KeyValue) error {
		if visitedCount++; visitedCount > sliceKeys {
			require.Len(t, h.scanSlots, 1)
			testassert.RequireOK(output.Write(keyValue.Key))(t)
			require.Len(t, h.scanSlots, 1)
		}
		return nil
	}))
	require.Equal(t, keyCount, visitedCount)
}
