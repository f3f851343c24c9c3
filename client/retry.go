package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/google/uuid"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const (
	backoffUnit = 10 * time.Millisecond
	maxBackoff  = time.Second
)

// retryPolicy repeats KV and Lease calls. Every attempt of a write carries the
// same request ID, so the write takes effect at most once.
//
// clientv3's own retry interceptor wraps this one, and a call that it repeats
// would get a new ID. It repeats a write after a context error that the
// caller's context did not cause, and after a token error. So once an attempt
// may have applied, those errors are replaced by ErrGRPCTimeout.
type retryPolicy struct {
	attemptTimeout time.Duration
	maxAttempts    int
}

func (p retryPolicy) interceptUnary(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	isWrite := false
	switch method {
	case pb.KV_Range_FullMethodName, pb.Lease_LeaseTimeToLive_FullMethodName, pb.Lease_LeaseLeases_FullMethodName:
	case pb.KV_Put_FullMethodName, pb.KV_DeleteRange_FullMethodName, pb.KV_Txn_FullMethodName, pb.KV_Compact_FullMethodName,
		pb.Lease_LeaseGrant_FullMethodName, pb.Lease_LeaseRevoke_FullMethodName:
		isWrite = true
		var err error
		if ctx, err = ensureRequestID(ctx); err != nil {
			return err
		}
	default:
		return invoke(ctx, method, request, response, conn, options...)
	}

	timeout, mayHaveApplied := p.attemptTimeout, false
	for attempt := 1; ; attempt++ {
		err := invokeWithTimeout(ctx, timeout, func(ctx context.Context) error {
			return invoke(ctx, method, request, response, conn, options...)
		})
		if err == nil || ctx.Err() != nil {
			return err
		}
		switch code := status.Code(err); {
		case code == codes.DeadlineExceeded || code == codes.Canceled:
			timeout *= 2
			mayHaveApplied, err = isWrite, rpctypes.ErrGRPCTimeout
		case code == codes.Unavailable:
			mayHaveApplied = isWrite
		case errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests):
		case mayHaveApplied && isCredentialError(err):
			return rpctypes.ErrGRPCTimeout
		default:
			return err
		}
		if attempt >= p.maxAttempts {
			if mayHaveApplied {
				return rpctypes.ErrGRPCTimeout
			}
			return err
		}
		select {
		case <-time.After(computeBackoff(attempt)):
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		}
	}
}

// invokeWithTimeout runs one attempt, and reports its failure to the balancer.
func invokeWithTimeout(ctx context.Context, timeout time.Duration, invoke func(context.Context) error) error {
	var selected selection
	attemptCtx, cancel := context.WithTimeout(context.WithValue(ctx, selectionKey{}, &selected), timeout)
	defer cancel()
	err := invoke(attemptCtx)
	if code := status.Code(err); ctx.Err() == nil && (code == codes.DeadlineExceeded || code == codes.Unavailable) {
		selected.reportFailure()
	}
	return err
}

func ensureRequestID(ctx context.Context) (context.Context, error) {
	if outgoing, _ := metadata.FromOutgoingContext(ctx); len(outgoing[RequestIDKey]) > 0 {
		return ctx, nil
	}
	requestID, err := uuid.NewV7()
	if err != nil {
		return nil, fmt.Errorf("generate request ID: %w", err)
	}
	return WithRequestID(ctx, requestID.String()), nil
}

func isCredentialError(err error) bool {
	return errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) || errors.Is(err, rpctypes.ErrGRPCUserEmpty) ||
		errors.Is(err, rpctypes.ErrGRPCAuthOldRevision) || errors.Is(err, rpctypes.ErrGRPCPermissionDenied)
}

// computeBackoff returns a random delay whose bound doubles with each attempt.
func computeBackoff(attempt int) time.Duration {
	return rand.N(min(backoffUnit<<min(attempt-1, 10), maxBackoff))
}
