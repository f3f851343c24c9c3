package revert

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/base/scheduler"
)

// stepOverheadBytes bounds the encoded size of a step beside its keys and its value.
const stepOverheadBytes = 80

// findTransactionLimit returns the largest transaction that the cluster accepts, up to maxTransactionKeys
// and maxTransactionBytes. It tries read-only ones, because only the root role can read the settings.
func (o *Options) findTransactionLimit(ctx context.Context) (transactionSize, error) {
	limit := transactionSize{keyCount: maxTransactionKeys, byteCount: maxTransactionBytes}
	for attemptCount := 1; limit.keyCount > 1 && limit.byteCount > 0; {
		padding := strings.Repeat("x", limit.byteCount+limit.keyCount*stepOverheadBytes)
		operations := slices.Repeat([]clientv3.Op{clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpGet(string(o.Keys.Key), clientv3.WithCountOnly())}, nil)}, limit.keyCount)
		switch _, err := o.Client.Txn(ctx).If(clientv3.Compare(clientv3.Value(string(o.Keys.Key)), "=", padding)).Then(operations...).Commit(); {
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
