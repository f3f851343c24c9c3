package client

import (
	"context"
	"errors"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

var (
	// errFinalTimeout reaches the caller of clientv3 as rpctypes.ErrTimeout, but has no code after which clientv3 repeats a call.
	errFinalTimeout = status.Error(codes.Unknown, rpctypes.ErrorDesc(rpctypes.ErrGRPCTimeout))
	// errConnectionClosed is gRPC's error after ClientConn.Close.
	errConnectionClosed = status.Error(codes.Canceled, "grpc: the client connection is closing")
	// errRecordedUserNotFound answers RecordedErrorsKey. ErrGRPCUserNotFound is also the refusal of a caller whose user is absent.
	errRecordedUserNotFound = status.Error(codes.FailedPrecondition, "tailrace: every attempt under this request ID gets: etcdserver: user name not found")
)

// provisionalRefusalPrefix starts the message of a refusal for space that the cluster could not record under
// the request ID. Members give it the code Unavailable, because they do not know whether the ID has other attempts.
const provisionalRefusalPrefix = "tailrace: another attempt under this request ID may still take effect, but this one was refused: "

func isProvisionalRefusal(err error) bool {
	return status.Code(err) == codes.Unavailable && strings.HasPrefix(status.Convert(err).Message(), provisionalRefusalPrefix)
}

// finalizeRefusal returns the cause of a provisional refusal, or else err. No attempt of the call may have an unknown outcome.
func finalizeRefusal(err error) error {
	if !isProvisionalRefusal(err) {
		return err
	}
	return status.Error(codes.ResourceExhausted, strings.TrimPrefix(status.Convert(err).Message(), provisionalRefusalPrefix))
}

// finalWriteErrors are those that every copy of a write gets.
var finalWriteErrors = []error{
	errConnectionClosed,
	// These depend on the request alone.
	rpctypes.ErrGRPCEmptyKey, rpctypes.ErrGRPCValueProvided, rpctypes.ErrGRPCLeaseProvided, rpctypes.ErrGRPCDuplicateKey, rpctypes.ErrGRPCInvalidSortOption,
	rpctypes.ErrGRPCLeaseTTLTooLarge, rpctypes.ErrGRPCRoleEmpty, rpctypes.ErrGRPCPermissionNotGiven,
	// These are recorded under the request ID, or follow from a recorded response.
	rpctypes.ErrGRPCKeyNotFound, rpctypes.ErrGRPCCompacted, rpctypes.ErrGRPCFutureRev, rpctypes.ErrGRPCLeaseNotFound, rpctypes.ErrGRPCLeaseExist,
	errRecordedUserNotFound, rpctypes.ErrGRPCUserAlreadyExist, rpctypes.ErrGRPCRoleAlreadyExist, rpctypes.ErrGRPCRoleNotFound, rpctypes.ErrGRPCRoleNotGranted,
	rpctypes.ErrGRPCPermissionNotGranted, rpctypes.ErrGRPCRootUserNotExist, rpctypes.ErrGRPCRootRoleNotExist, rpctypes.ErrGRPCInvalidAuthMgmt,
	status.Error(codes.Unknown, "election: not leader"), status.Error(codes.Unknown, "mutex: session is expired"),
	status.Error(codes.FailedPrecondition,
		"tailrace: the call's key was deleted and its request ID has expired, so an earlier attempt may have been the owner; call again under a new request ID"),
}

// classifyWriteOutcome takes an error that it does not know as the refusal of one copy. Members check limits, identity
// and the request ID itself before they look for an earlier attempt, and the result can differ between copies.
func classifyWriteOutcome(err error) outcome {
	// AlreadyExists reports a write that has applied, and whose response is lost.
	code, result := status.Code(err), classifyOutcome(err)
	if result != finalOutcome || code == codes.OK || code == codes.AlreadyExists || slices.ContainsFunc(finalWriteErrors, func(final error) bool { return errors.Is(err, final) }) {
		return result
	}
	return permanentRefusal
}

func (k callKind) classifyOutcome(err error) outcome {
	if k.isWrite() {
		return classifyWriteOutcome(err)
	}
	return classifyOutcome(err)
}

// selectTimeoutError returns the error for a write with an unknown outcome. After Unavailable,
// clientv3 would repeat three methods, and each repetition would get a new request ID.
func selectTimeoutError(ctx context.Context, method string) error {
	switch method {
	case pb.Lease_LeaseGrant_FullMethodName, pb.Lease_LeaseRevoke_FullMethodName, pb.Maintenance_Alarm_FullMethodName:
		if outgoing, _ := metadata.FromOutgoingContext(ctx); len(outgoing[rpctypes.MetadataClientAPIVersionKey]) > 0 {
			return errFinalTimeout
		}
	}
	return rpctypes.ErrGRPCTimeout
}
