package proxy

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/api/schema"
)

const (
	// defaultCallTimeout ends a call without a deadline, as a member would.
	defaultCallTimeout = 30 * time.Second
	// leaderTimeout is how long a call with "hasleader" waits for any member to be reachable.
	leaderTimeout = 5 * time.Second
	// rangeHeaderKey tells package client the revision of a RangeStream before its last chunk.
	rangeHeaderKey = "tailrace-range-header-bin"
)

// errFinalTimeout reaches the caller of clientv3 as rpctypes.ErrTimeout, but has no code after which clientv3 repeats a call.
var errFinalTimeout = status.Error(codes.Unknown, rpctypes.ErrorDesc(rpctypes.ErrGRPCTimeout))

// method is one method of the members' API.
type method struct {
	name                      string
	requestType, responseType protoreflect.MessageType
}

func findMethod(serviceName, methodName string) method {
	found := schema.MustFindMethod(serviceName, methodName)
	return method{"/" + serviceName + "/" + methodName, found.RequestType, found.ResponseType}
}

// newForwardingService returns service with handlers that forward each method.
func (p *proxy) newForwardingService(service *grpc.ServiceDesc) *grpc.ServiceDesc {
	forwarding := *service
	forwarding.Methods, forwarding.Streams = slices.Clone(service.Methods), slices.Clone(service.Streams)
	for index, unary := range service.Methods {
		target := findMethod(service.ServiceName, unary.MethodName)
		forwarding.Methods[index].Handler = func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			if err := checkReadOnlyCall(ctx, target); err != nil {
				return nil, err
			}
			return p.forwardUnary(ctx, target, decode)
		}
	}
	for index, description := range service.Streams {
		target := findMethod(service.ServiceName, description.StreamName)
		forwarding.Streams[index].Handler = func(_ any, stream grpc.ServerStream) error {
			if err := checkReadOnlyCall(stream.Context(), target); err != nil {
				return err
			}
			return p.runLongCall(stream.Context(), func(call forwardedCall) error {
				switch target.name {
				case pb.Watch_Watch_FullMethodName:
					return p.serveWatch(call, stream)
				case pb.Lease_LeaseKeepAlive_FullMethodName:
					return p.serveKeepAlive(call, stream)
				}
				return p.forwardServerStream(call, target, stream)
			})
		}
	}
	return &forwarding
}

// runLongCall runs a call without a natural end, and ends it when the proxy stops.
func (p *proxy) runLongCall(parent context.Context, run func(forwardedCall) error) error {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	defer context.AfterFunc(p.drainCtx, cancel)()
	call, err := p.newForwardedCall(ctx)
	if err == nil {
		p.members.offerUnverifiedToken(call.token)
		err = call.convertError(run(call))
	}
	if err != nil && p.drainCtx.Err() != nil {
		return rpctypes.ErrGRPCStopped
	}
	return err
}

func (p *proxy) forwardUnary(ctx context.Context, target method, decode func(any) error) (proto.Message, error) {
	request, response := target.requestType.New().Interface(), target.responseType.New().Interface()
	if err := decode(request); err != nil {
		return nil, err
	}
	isForcedStaleRead := p.forceStaleRead(ctx, request)
	invoke := func(call forwardedCall) error {
		if isForcedStaleRead {
			call.dropLeaderRequirement()
		}
		if err := p.waitForLeader(call); err != nil {
			return err
		}
		return p.conn.Invoke(call.ctx, target.name, request, response)
	}
	if target.name == concurrencypb.Lock_Lock_FullMethodName || target.name == concurrencypb.Election_Campaign_FullMethodName {
		return response, p.runLongCall(ctx, func(call forwardedCall) error { return p.invokeCandidacy(call, invoke) })
	}
	callCtx := ctx
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		callCtx, cancel = context.WithTimeout(ctx, defaultCallTimeout)
		defer cancel()
	}
	switch request := request.(type) {
	case *pb.HashKVRequest, *adminpb.RotateKeysRequest:
		// The hash of a large state, or a rotation below feature version 4, takes longer
		// than defaultCallTimeout, so that limits only the wait for a member.
		if err := p.waitForConnection(callCtx); err != nil {
			return nil, err
		}
		return response, p.runLongCall(ctx, invoke)
	case *pb.AuthenticateRequest:
		if err := convertTimeout(ctx, p.runLongCall(callCtx, invoke)); !errors.Is(err, rpctypes.ErrGRPCStopped) && !errors.Is(err, rpctypes.ErrGRPCTimeout) {
			return response, err
		}
		// clientv3 ends its watches if the login that resumes them fails with one of etcd's errors.
		return nil, status.Error(codes.Unavailable, "tailrace: the login timed out, or the proxy is stopping")
	case *pb.CompactionRequest:
		p.advanceWatches(callCtx, request.Revision)
	}
	overdue := &p.overdueCalls
	if read, _ := request.(*pb.RangeRequest); read.GetSerializable() {
		overdue = &p.overdueStaleReads
	}
	release, err := overdue.admitCall(getCaller(ctx).number, request)
	if err != nil {
		return nil, err
	}
	defer release()
	call, err := p.newForwardedCall(callCtx)
	if err != nil {
		return nil, err
	}
	if err := invoke(call); err != nil {
		_, hasDeadline := ctx.Deadline()
		if code := status.Code(err); !hasDeadline && isRepeatedByCaller(ctx, target) && (code == codes.DeadlineExceeded || code == codes.Unavailable && callCtx.Err() != nil) {
			return nil, errFinalTimeout
		}
		return nil, call.convertError(convertTimeout(ctx, err))
	}
	p.members.offerToken(call.token)
	if compacted, isCompaction := response.(*pb.CompactionResponse); isCompaction {
		compactionRequest, _ := request.(*pb.CompactionRequest)
		p.lastCompaction.Store(&compaction{clusterID: compacted.Header.GetClusterId(), revision: compactionRequest.GetRevision()})
	}
	if list, isList := response.(*pb.MemberListResponse); isList {
		// A client that follows the member list would otherwise leave the proxy.
		for _, member := range list.Members {
			member.ClientURLs = []string{getCaller(ctx).listenURL}
		}
	}
	return response, nil
}

func (p *proxy) waitForConnection(ctx context.Context) error {
	for state := p.conn.GetState(); state != connectivity.Ready; state = p.conn.GetState() {
		if !p.conn.WaitForStateChange(ctx, state) {
			return errNoReachableMember
		}
	}
	return nil
}

// convertTimeout hides the end of defaultCallTimeout. clientv3 repeats a write after a
// context error that its own context did not cause, and the repetition would get a new request ID.
func convertTimeout(callerCtx context.Context, err error) error {
	if _, hasDeadline := callerCtx.Deadline(); !hasDeadline && status.Code(err) == codes.DeadlineExceeded {
		return rpctypes.ErrGRPCTimeout
	}
	return err
}

// isRepeatedByCaller reports whether the call is a write that clientv3 would repeat after Unavailable, under a new request ID.
func isRepeatedByCaller(callerCtx context.Context, target method) bool {
	switch target.name {
	case pb.Lease_LeaseGrant_FullMethodName, pb.Lease_LeaseRevoke_FullMethodName, pb.Maintenance_Alarm_FullMethodName:
		return getMetadata(callerCtx, rpctypes.MetadataClientAPIVersionKey) != ""
	}
	return false
}

// forwardServerStream does not resume a stream: its caller gets the error of a member that fails.
func (p *proxy) forwardServerStream(call forwardedCall, target method, downstream grpc.ServerStream) (err error) {
	request := target.requestType.New().Interface()
	if err := downstream.RecvMsg(request); err != nil {
		return err
	}
	if p.forceStaleRead(call.ctx, request) {
		call.dropLeaderRequirement()
	}
	ctx, cancelWithCause := context.WithCancelCause(call.ctx)
	cancel := func() { cancelWithCause(nil) }
	defer func() {
		if cancel(); err != nil && errors.Is(context.Cause(ctx), errRangeStalled) {
			err = errRangeStalled
		}
	}()
	call.ctx = ctx
	stream, err := p.openServerStream(call, cancel, target.name)
	if err != nil {
		return err
	}
	if err := stream.SendMsg(request); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if target.name == concurrencypb.Election_Observe_FullMethodName {
		return forwardObservations(ctx, cancel, stream, downstream)
	}
	progress := &serverStream{callerNumber: getCaller(ctx).number, cancel: cancelWithCause}
	if member, hasPeer := peer.FromContext(stream.Context()); hasPeer {
		progress.memberAddress = member.Addr.String()
	}
	if target.name == pb.KV_RangeStream_FullMethodName {
		p.rangeStreams.Store(progress, nil)
		defer p.rangeStreams.Delete(progress)
	}
	go p.rangeStreams.evictWhileWaiting(ctx, progress)
	for isFirst := true; ; isFirst = false {
		response := target.responseType.New().Interface()
		if err := stream.RecvMsg(response); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if isFirst {
			progress.hasResponse.Store(true)
			fields, _ := stream.Header() // The response has followed the header.
			if err := downstream.SetHeader(metadata.MD{rangeHeaderKey: fields[rangeHeaderKey]}); err != nil {
				return err
			}
		}
		progress.sendStartTime.Store(new(time.Now()))
		if err := downstream.SendMsg(response); err != nil {
			return err
		}
		progress.sendStartTime.Store(nil)
	}
}
