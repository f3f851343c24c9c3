package workload

import (
	"context"
	"errors"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ErrorLeaseExpired is the kind of error for a lease that expired while its client tried to renew it.
const ErrorLeaseExpired = "lease expired without a timely renewal"

// Other kinds of error that do not come from a gRPC status.
const (
	errorTimeout        = "timeout"
	errorConnectionLost = "connection lost"
	errorDropped        = "not sent: max-in-flight reached"
	errorWatchCanceled  = "watch canceled"
	errorWatchCompacted = "watch compacted"
	errorWatchBehind    = "watch stream behind at the end"
)

// classifyError maps err to one of a bounded set of kinds.
func classifyError(err error) string {
	var etcdError rpctypes.EtcdError
	if errors.As(rpctypes.Error(err), &etcdError) && strings.HasPrefix(etcdError.Error(), "etcdserver: ") {
		return etcdError.Error()
	}
	if errors.Is(err, context.DeadlineExceeded) { // clientv3 returns the context's own error.
		return errorTimeout
	}
	switch code := status.Code(err); code {
	case codes.DeadlineExceeded:
		return errorTimeout
	case codes.Unavailable, codes.Canceled:
		return errorConnectionLost
	default:
		return code.String()
	}
}

// isDisconnection reports whether another connection could serve the request.
func isDisconnection(err error) bool {
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.Canceled
}

func isTransient(err error) bool {
	return isDisconnection(err) || status.Code(err) == codes.DeadlineExceeded || isRefusal(err)
}

func isRefusal(err error) bool {
	return err != nil && errors.Is(rpctypes.Error(err), rpctypes.ErrTooManyRequests)
}
