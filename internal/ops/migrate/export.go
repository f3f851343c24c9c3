package migrate

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/state"
)

// The limits of one transaction are below etcd's defaults of 128 operations and 1.5 MiB.
const (
	maxTxnPuts     = 100
	maxTxnBytes    = 512 << 10
	txnConcurrency = 16
)

// CheckEmpty fails if etcd has a key.
func (e Etcd) CheckEmpty(ctx context.Context) error {
	response, err := e.Client.Get(ctx, "\x00", clientv3.WithFromKey(), clientv3.WithCountOnly())
	if err == nil && response.Count > 0 {
		return fmt.Errorf("the destination has %d keys, expected none (export into a new etcd, or delete them first)", response.Count)
	}
	return err
}

// WriteContents copies the keys and leases of source into an empty etcd, and compares the result with source.
// It then calls checkSource, and renews the leases last. directory takes a temporary file.
func (e Etcd) WriteContents(ctx context.Context, source state.Contents, directory string, checkSource func() error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	leaseTTLs := source.GetSummary().LeaseTTLs
	if err := e.grantLeases(ctx, leaseTTLs); err != nil {
		return err
	}
	candidates, err := newLeasedKeys(directory)
	if err != nil {
		return err
	}
	defer candidates.Close()
	if err := e.writeKeys(ctx, trackProgress(ctx, source, e.Logger, "writing keys"), leaseTTLs, func(keyValue *mvccpb.KeyValue) (bool, error) {
		if keyValue.Lease == 0 {
			return true, nil
		}
		return false, candidates.addKey(keyValue)
	}); err != nil {
		return err
	}
	ordering := newProgress(e.Logger, "writing leased keys in the order of their creation", "keys", int64(len(candidates.records)))
	writer := &orderedWriter{etcd: e}
	if err := candidates.scanTransactions(func(group []*mvccpb.KeyValue) error {
		puts := make([]clientv3.Op, len(group))
		for index, keyValue := range group {
			puts[index] = newPut(keyValue, leaseTTLs)
		}
		ordering.addCount(len(puts))
		return writer.addGroup(ctx, puts)
	}); err != nil {
		return err
	}
	if err := writer.flushGroups(ctx); err != nil {
		return err
	}
	if candidates.hasOmittedValues {
		if err := e.writeKeys(ctx, trackProgress(ctx, source, e.Logger, "writing large values of leased keys"), leaseTTLs, func(keyValue *mvccpb.KeyValue) (bool, error) {
			return hasDeferredValue(keyValue), nil
		}); err != nil {
			return err
		}
	}

	written, err := e.readStatus(ctx)
	if err != nil {
		return err
	}
	for id := range leaseTTLs {
		if written.leaseTTLs[id] < leaseTTLs[id] { // etcd raises a TTL to its own minimum.
			return fmt.Errorf("%w: lease %x has TTL %d, expected %d", errMismatch, id, written.leaseTTLs[id], leaseTTLs[id])
		}
	}
	if err := e.compareKeys(ctx, source, written.revision, func(exported, actual *mvccpb.KeyValue) bool {
		return bytes.Equal(exported.Key, actual.Key) && bytes.Equal(exported.Value, actual.Value) && selectLease(exported, leaseTTLs) == actual.Lease
	}); err != nil {
		return err
	}
	if err := checkSource(); err != nil {
		return err
	}
	return e.renewLeases(ctx, leaseTTLs)
}

// writeKeys writes the keys of source for which selectKey returns true.
func (e Etcd) writeKeys(ctx context.Context, source state.Contents, leaseTTLs map[int64]int64, selectKey func(*mvccpb.KeyValue) (bool, error)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(txnConcurrency)
	var puts []clientv3.Op
	putBytes := 0
	startTxn := func() {
		if txnPuts := puts; len(txnPuts) > 0 {
			group.Go(func() error { return e.commitPuts(ctx, txnPuts) })
		}
		puts, putBytes = nil, 0
	}
	err := source.ScanKeys(func(keyValue *mvccpb.KeyValue) error {
		if isSelected, err := selectKey(keyValue); err != nil || !isSelected {
			return err
		}
		size := len(keyValue.Key) + len(keyValue.Value)
		if len(puts) == maxTxnPuts || putBytes+size > maxTxnBytes {
			startTxn()
		}
		puts, putBytes = append(puts, newPut(keyValue, leaseTTLs)), putBytes+size
		return ctx.Err()
	})
	startTxn()
	return cmp.Or(group.Wait(), err)
}

// selectLease returns 0 for a key whose lease is missing, which only an import can have left.
func selectLease(keyValue *mvccpb.KeyValue, leaseTTLs map[int64]int64) int64 {
	if leaseTTLs[keyValue.Lease] == 0 {
		return 0
	}
	return keyValue.Lease
}

func newPut(keyValue *mvccpb.KeyValue, leaseTTLs map[int64]int64) clientv3.Op {
	return clientv3.OpPut(string(keyValue.Key), string(keyValue.Value), clientv3.WithLease(clientv3.LeaseID(selectLease(keyValue, leaseTTLs))))
}

func (e Etcd) commitPuts(ctx context.Context, puts []clientv3.Op) error {
	if _, err := e.Client.Txn(ctx).Then(puts...).Commit(); err != nil {
		return fmt.Errorf("write %d keys from %q on (check etcd's --quota-backend-bytes and --max-request-bytes): %w", len(puts), puts[0].KeyBytes(), err)
	}
	return nil
}
