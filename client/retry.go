package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"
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
	// In an outage of the store, a call backs off as after outageAttemptCount more attempts, and has a longer
	// attempt timeout. Its attempts would otherwise multiply the load, and delay the stale reads.
	outageAttemptCount  = 7
	outageTimeoutFactor = 8
)

// retryPolicy repeats calls. Every attempt of a write carries the
// same request ID, so the write takes effect at most once.
//
// clientv3's own retry interceptor wraps this one, and a call that it repeats
// would get a new ID. It repeats a write after a context error that the
// caller's context did not cause, and after a token error. So once an attempt
// may have applied, those errors are replaced by ErrGRPCTimeout.
type retryPolicy struct {
	attemptTimeout  time.Duration
	maxAttempts     int
	overloadTimeout time.Duration
	callers         *callerTable
}

func (p retryPolicy) interceptUnary(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) (err error) {
	policy := getMethodPolicy(method)
	if policy.strategy == passThrough {
		return invoke(ctx, method, request, response, conn, options...)
	}
	if policy.strategy == failOverCandidate {
		ctx = markRepeatableLock(ctx)
	}
	if policy.isWrite && !hasMetadata(ctx, RequestIDKey) {
		if ctx, err = addRequestID(ctx); err != nil {
			return err
		}
		// This call makes all attempts under the ID, and returns a refusal only if each got one.
		defer func() { err = finalizeRefusal(err) }()
	}
	// A caller of the proxy that has sent the key converts the error itself.
	if policy.strategy == failOver && policy.isWrite && !hasMetadata(ctx, RecordedErrorsKey) {
		ctx = setMetadata(ctx, RecordedErrorsKey, "true")
		defer func() {
			if errors.Is(err, errRecordedUserNotFound) {
				err = rpctypes.ErrGRPCUserNotFound
			}
		}()
	}
	if policy.strategy == failOverCandidate {
		return p.invokeCandidacy(ctx, conn, response.(proto.Message), func(ctx context.Context, header, trailer *metadata.MD) error {
			return invoke(ctx, method, request, response, conn, append(slices.Clip(options), grpc.Header(header), grpc.Trailer(trailer))...)
		})
	}
	send := func(ctx context.Context, copyResponse proto.Message) error {
		if copyResponse != response {
			return invoke(ctx, method, request, copyResponse, conn, slices.DeleteFunc(slices.Clone(options), storesResult)...)
		}
		return invoke(ctx, method, request, response, conn, options...)
	}

	var member *memberHealth
	// late owns response while it runs, so the later attempts have another result.
	var late *lateAttempt
	result := response.(proto.Message)
	responseType := result.ProtoReflect().Type()
	defer func() {
		if late != nil {
			err = late.finishCall(response.(proto.Message), result, err)
		}
	}()
	kind := classifyCall(request, policy.isWrite)
	if policy.strategy == hedge {
		send = (&responseGate{kind: kind, send: send}).sendCopy
	}
	caller := p.callers.getState(ctx)
	budget, tookCredit := &caller.writeBudget, false
	if kind == largeWrite {
		budget = &caller.largeWriteBudget
	}
	// unknownCount attempts of a write may have applied, late included.
	timeout, unknownCount := max(p.attemptTimeout, 2*caller.hedger.getLastLatency(kind)), 0
	for attempt, startTime := 1, time.Now(); ; attempt++ {
		backoffStep, avoided := attempt, member
		if caller.hedger.isInOutage(kind) {
			timeout, backoffStep = max(timeout, outageTimeoutFactor*p.attemptTimeout), attempt+outageAttemptCount
		}
		if policy.strategy == hedge {
			var started *lateAttempt
			if member, started, err = caller.hedger.invoke(ctx, kind, timeout, late == nil, member, result, send); started != nil {
				late, ctx, result = started, started.retryCtx, responseType.New().Interface()
			}
		} else {
			member, err = invokeMovable(ctx, &selection{avoided: member}, result, send)
		}
		if err == nil && kind.isWrite() {
			budget.observeSuccess(request, tookCredit)
		}
		outcome := kind.classifyOutcome(err)
		switch code := status.Code(err); {
		case outcome == finalOutcome, outcome == unknownOutcome && ctx.Err() != nil:
			return err
		case code == codes.DeadlineExceeded || code == codes.Canceled:
			timeout = extendTimeout(ctx, timeout)
			err = rpctypes.ErrGRPCTimeout
		}
		if policy.isWrite && outcome == unknownOutcome {
			unknownCount++
		}
		mayHaveApplied := unknownCount > 0
		// A token in regular use stays valid only on the members that see that use.
		if mayHaveApplied && isTokenError(err) && attempt < p.maxAttempts && refreshToken(ctx, conn) {
			outcome, member = transientRefusal, avoided
		}
		isRefused := errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests)
		hasOverloadTimeout := kind == largeWrite && isRefused && !mayHaveApplied && p.overloadTimeout > 0
		if outcome == permanentRefusal || attempt >= p.maxAttempts {
			// A caller of the proxy logs in again only if it gets the token error.
			if unknownCount == 1 && late != nil && isTokenError(err) && late.waitForRefusal(timeout) {
				return err
			}
			if mayHaveApplied {
				return selectTimeoutError(ctx, method)
			}
			return err
		}
		for ; ; backoffStep++ {
			if hasOverloadTimeout && time.Since(startTime) >= p.overloadTimeout {
				return err
			}
			if err := waitForBackoff(ctx, backoffStep); err != nil {
				return err
			}
			// In an overload, a write that has timed out probably waits in its member's queue.
			needsCredit := kind.isWrite() && (isRefused || errors.Is(err, rpctypes.ErrGRPCTimeout) && caller.hedger.isOverloaded())
			if tookCredit = needsCredit && budget.takeCredit(request); tookCredit || !needsCredit {
				break
			}
		}
	}
}

// extendTimeout doubles timeout. The next attempt gets all the time until the deadline if the
// one after it would be no longer, because with a slow store that one would time out too.
func extendTimeout(ctx context.Context, timeout time.Duration) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) <= 4*timeout {
		return 4 * timeout
	}
	return 2 * timeout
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

// hasMetadata takes an empty value as none, as members do.
func hasMetadata(ctx context.Context, key string) bool {
	outgoing, _ := metadata.FromOutgoingContext(ctx)
	return len(outgoing[key]) > 0 && outgoing[key][0] != ""
}

func addRequestID(ctx context.Context) (context.Context, error) {
	requestID, err := uuid.NewV7()
	if err != nil {
		return nil, fmt.Errorf("generate request ID: %w", err)
	}
	return WithRequestID(ctx, requestID.String()), nil
}

// outcome is what the result of one copy says about the call.
type outcome int

const (
	// finalOutcome is a success, or an error that every copy with the same request ID gets.
	finalOutcome outcome = iota
	// unknownOutcome leaves open whether a write has taken effect.
	unknownOutcome
	// After a refusal this copy had no effect, but another one may have.
	transientRefusal
	permanentRefusal
)

func classifyOutcome(err error) outcome {
	switch code := status.Code(err); {
	case err == nil, errors.Is(err, errConnectionClosed):
		return finalOutcome
	case errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests), errors.Is(err, rpctypes.ErrGRPCNoLeader):
		return transientRefusal
	case isProvisionalRefusal(err):
		return permanentRefusal
	case code == codes.Internal && isEncodingError(status.Convert(err).Message()):
		return finalOutcome
	case code == codes.DeadlineExceeded, code == codes.Canceled, code == codes.Unavailable, code == codes.Internal, errors.Is(err, errFinalTimeout):
		return unknownOutcome
	case code == codes.ResourceExhausted, code == codes.PermissionDenied, code == codes.Unauthenticated, isTokenError(err):
		return permanentRefusal
	}
	return finalOutcome
}

// isEncodingError recognizes an invalid request, which gRPC reports with the code of a reset stream.
func isEncodingError(message string) bool {
	return strings.HasPrefix(message, "grpc: error while marshaling") || strings.HasPrefix(message, "grpc: error unmarshalling request")
}

// waitForBackoff waits for a random delay whose bound doubles with each attempt.
func waitForBackoff(ctx context.Context, attempt int) error {
	select {
	case <-time.After(rand.N(min(backoffUnit<<min(attempt-1, 10), maxBackoff))):
		return nil
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}
