package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/google/uuid"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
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
	hedger         *hedger
}

func (p retryPolicy) interceptUnary(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	isWrite, kind := false, defaultRead
	switch method {
	case pb.KV_Range_FullMethodName, pb.Lease_LeaseTimeToLive_FullMethodName, pb.Lease_LeaseLeases_FullMethodName:
		if allowsStaleRead(request) {
			kind = staleRead
		}
	case pb.KV_Put_FullMethodName, pb.KV_DeleteRange_FullMethodName, pb.KV_Txn_FullMethodName, pb.KV_Compact_FullMethodName,
		pb.Lease_LeaseGrant_FullMethodName, pb.Lease_LeaseRevoke_FullMethodName:
		isWrite, kind = true, write
		var err error
		if ctx, err = ensureRequestID(ctx); err != nil {
			return err
		}
	default:
		return invoke(ctx, method, request, response, conn, options...)
	}

	timeout, mayHaveApplied := p.attemptTimeout, false
	for attempt := 1; ; attempt++ {
		err := p.hedger.invoke(ctx, kind, timeout, response.(proto.Message), func(ctx context.Context, copyResponse proto.Message) error {
			if copyResponse != response {
				return invoke(ctx, method, request, copyResponse, conn, slices.DeleteFunc(slices.Clone(options), storesResult)...)
			}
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
		case mayHaveApplied && isUnrecordedRefusal(err):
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

// storesResult reports whether option writes to a variable of the caller, which two copies
// of a call cannot share. Such a variable describes the first copy.
func storesResult(option grpc.CallOption) bool {
	switch option.(type) {
	case grpc.HeaderCallOption, grpc.TrailerCallOption, grpc.PeerCallOption:
		return true
	}
	return false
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

// isUnrecordedRefusal reports an error that says nothing about other attempts with the same request ID.
func isUnrecordedRefusal(err error) bool {
	return errors.Is(err, rpctypes.ErrGRPCNoSpace) ||
		errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) || errors.Is(err, rpctypes.ErrGRPCUserEmpty) ||
		errors.Is(err, rpctypes.ErrGRPCAuthOldRevision) || errors.Is(err, rpctypes.ErrGRPCPermissionDenied)
}

// computeBackoff returns a random delay whose bound doubles with each attempt.
func computeBackoff(attempt int) time.Duration {
	return rand.N(min(backoffUnit<<min(attempt-1, 10), maxBackoff))
}
