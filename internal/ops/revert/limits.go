package revert

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/state/command"
)

// stepOverheadBytes bounds the encoded size of a step beside its keys and its value.
const stepOverheadBytes = 80

// readOverheadBytes bounds the encoded size of an operation of probeLimit beside its key.
const readOverheadBytes = 16

// findTransactionLimit returns the largest transaction that the cluster accepts, up to maxTransactionKeys
// and maxTransactionBytes. It tries read-only ones, because only the root role can read the settings.
func (o *Options) findTransactionLimit(ctx context.Context) (transactionSize, error) {
	limit := transactionSize{keyCount: maxTransactionKeys, byteCount: maxTransactionBytes}
	for attemptCount := 1; limit.keyCount > 1 && limit.byteCount > 0; {
		switch err := o.probeLimit(ctx, limit); {
		case err == nil:
			return limit, nil
		case errors.Is(err, rpctypes.ErrTooManyOps):
			limit.keyCount--
		case errors.Is(err, rpctypes.ErrRequestTooLarge):
			limit.byteCount /= 2
		case isTransient(err) && attemptCount < maxAttemptCount:
			attemptCount++
			if err := (scheduler.System{}).Sleep(ctx, retryDelay); err != nil {
				return limit, err
			}
		default:
			return limit, fmt.Errorf("find the cluster's limits for a transaction: %w", err)
		}
	}
	return limit, nil
}

// probeLimit returns the error that a transaction of size limit would get.
func (o *Options) probeLimit(ctx context.Context, limit transactionSize) error {
	key, padding := string(o.Keys.Key), strings.Repeat("x", limit.byteCount+limit.keyCount*stepOverheadBytes)
	reads := []clientv3.Op{clientv3.OpGet(key, clientv3.WithCountOnly())}
	if !o.IsReadOnly {
		operations := slices.Repeat([]clientv3.Op{clientv3.OpTxn(nil, reads, nil)}, limit.keyCount)
		_, err := o.Client.Txn(ctx).If(clientv3.Compare(clientv3.Value(key), "=", padding)).Then(operations...).Commit()
		return err
	}
	// Members propose a nested transaction as a write. Its nesting counts as one more operation.
	if _, err := o.Client.Txn(ctx).Then(slices.Repeat(reads, limit.keyCount+1)...).Commit(); err != nil {
		return err
	}
	// The size limit does not apply to reads, so it stays unknown to a user who cannot read the settings.
	settings, err := adminpb.NewAdminClient(o.Client.ActiveConnection()).UpdateSettings(ctx, &adminpb.Settings{})
	probeBytes := int64(len(padding) + (limit.keyCount+1)*(len(key)+readOverheadBytes))
	if err == nil && probeBytes > settings.ApplyTo(command.Settings{}).WorkLimits.GetRequestBytes() {
		return rpctypes.ErrRequestTooLarge
	}
	return nil
}
