package api

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/api/admission"
	"github.com/nilvane/tailrace/internal/api/concurrencypb"
)

// registrar registers each service with the gRPC server and the gateway. It
// wraps each handler, which unlike an interceptor needs no allocation or lookup
// for a call, and can refuse a request before it is decoded.
type registrar struct{ *Server }

func (r registrar) RegisterService(description *grpc.ServiceDesc, service any) {
	wrapped := *description
	wrapped.Methods, wrapped.Streams = slices.Clone(description.Methods), slices.Clone(description.Streams)
	for index, method := range wrapped.Methods {
		handler := method.Handler
		switch "/" + description.ServiceName + "/" + method.MethodName {
		case concurrencypb.Lock_Lock_FullMethodName, concurrencypb.Election_Campaign_FullMethodName:
			handler = r.enforceJSONTimeout(r.limitWaiters(r.limitRate(r.wrapLongCall(handler))))
		case concurrencypb.Lock_Unlock_FullMethodName, concurrencypb.Election_Resign_FullMethodName, pb.Lease_LeaseRevoke_FullMethodName:
			handler = r.wrapRelease(handler)
		case pb.Auth_Authenticate_FullMethodName: // Logins have their own bound, so they cause no refusal of other calls.
			handler = wrapLogin(r.wrapLongCall(handler))
		case grpc_health_v1.Health_Check_FullMethodName: // Overload is no reason to restart a member.
		case pb.KV_Range_FullMethodName, pb.KV_Put_FullMethodName, pb.KV_DeleteRange_FullMethodName, pb.KV_Txn_FullMethodName:
			handler = r.wrapKVCall(handler)
		case pb.Maintenance_Status_FullMethodName, pb.Cluster_MemberList_FullMethodName,
			adminpb.Operator_GetSession_FullMethodName, adminpb.Operator_ListWatchers_FullMethodName:
			handler = r.limitRate(r.wrapShortCall(handler, admission.LocalSlots))
		case adminpb.Admin_GetUsage_FullMethodName: // No rate keeps an operator from seeing the load, or from changing that rate.
			handler = r.wrapShortCall(handler, admission.LocalSlots)
		case adminpb.Admin_ExtendToken_FullMethodName: // It is a proxy's call, so it does not count toward the user's rate.
			handler = r.wrapShortCall(handler, admission.LocalSlots)
		case adminpb.Operator_GetStatus_FullMethodName, adminpb.Operator_FindRevision_FullMethodName: // They may wait for the bucket, and the Archive bounds their work.
			handler = r.limitRate(r.wrapShortCall(r.wrapLongCall(handler), admission.StoreSlots))
		case adminpb.Admin_UpdateSettings_FullMethodName:
			handler = r.wrapShortCall(handler, admission.StoreSlots)
		default:
			handler = r.limitRate(r.wrapShortCall(handler, admission.StoreSlots))
		}
		handler = r.isolation.wrapUnary("/"+description.ServiceName+"/"+method.MethodName, handler)
		wrapped.Methods[index].Handler = r.measureUnary(handler, r.listener.metrics.resolveUnary(description.ServiceName, method.MethodName))
	}
	for index, stream := range wrapped.Streams {
		handler, run := stream.Handler, r.runLongCall
		switch "/" + description.ServiceName + "/" + stream.StreamName {
		case pb.KV_RangeStream_FullMethodName, pb.Maintenance_Snapshot_FullMethodName:
			run = r.runChunkedCall
		case pb.Lease_LeaseKeepAlive_FullMethodName:
			run = r.runKeepAliveCall
		case pb.Watch_Watch_FullMethodName:
			handler, run = r.guardWatch(handler), r.runWatchCall
		}
		wrapped.Streams[index].Handler = wrapStream(r.recordStream(handler), run, r.listener.metrics.resolveStream(description.ServiceName, stream))
	}
	r.grpc.RegisterService(&wrapped, service)
	r.gateway.RegisterService(&wrapped, service)
}

func (s *Server) measureUnary(handler grpc.MethodHandler, metrics *methodMetrics) grpc.MethodHandler {
	return func(service any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		start := time.Now()
		var call finishedCall
		call.response, call.err = handler(service, ctx, func(request any) error {
			err := decode(request)
			if err == nil {
				call.request = request
			}
			return err
		}, nil)
		call.err = convertError(call.err)
		s.observeCall(ctx, metrics, start, &call)
		return call.response, call.err
	}
}

// wrapShortCall calls runShortCall directly, so that its closure stays on the stack.
func (s *Server) wrapShortCall(handler grpc.MethodHandler, slot admission.Resource) grpc.MethodHandler {
	return func(service any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (response any, err error) {
		err = s.runShortCall(ctx, slot, func(ctx context.Context) error {
			response, err = handler(service, ctx, decode, nil)
			return err
		})
		return response, err
	}
}

func (s *Server) wrapLongCall(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(service any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (response any, err error) {
		err = s.runLongCall(ctx, func(ctx context.Context) error {
			response, err = handler(service, ctx, decode, nil)
			return err
		})
		return response, err
	}
}

func wrapStream(handler grpc.StreamHandler, run func(context.Context, func(context.Context) error) error, metrics *methodMetrics) grpc.StreamHandler {
	return func(service any, stream grpc.ServerStream) error {
		err := convertError(run(stream.Context(), func(ctx context.Context) error {
			return handler(service, streamWithContext{stream, ctx})
		}))
		metrics.countResult(err)
		return err
	}
}

// runShortCall admits and runs a call that ends by itself. Long calls need no
// admission, so renewals and watches go on in overload.
func (s *Server) runShortCall(ctx context.Context, slot admission.Resource, run func(context.Context) error) error {
	if err := s.checkLeader(ctx); err != nil {
		return err
	}
	if slot == admission.StoreSlots && s.mustKeepHeadroom(ctx) {
		return errTooManyRequests
	}
	demand := getReadDemand(admission.GetCost(1, 0))
	demand[slot] = 1
	if err := s.waitForAdmission(ctx, demand); err != nil {
		return err
	}
	defer s.admission.ReleaseSlot(slot)
	return run(markAdmitted(ctx))
}

// runLongCall runs a call without a natural end. It cancels the call when the
// server drains or, if the client asked for that, when the store is unreachable.
func (s *Server) runLongCall(parent context.Context, run func(context.Context) error) error {
	if err := s.checkLeader(parent); err != nil {
		return err
	}
	return s.runCancelableCall(parent, *s.leaderCtx.Load(), run)
}

// runCancelableCall cancels the call when the server drains or, if it has "hasleader", when leaderCtx ends.
func (s *Server) runCancelableCall(parent, leaderCtx context.Context, run func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(context.WithValue(s.pinIdentity(parent), longCallKey{}, true))
	defer cancel(nil)
	defer context.AfterFunc(s.drainCtx, func() {
		if s.isLeaderless.Load() && requiresLeader(ctx) {
			cancel(rpctypes.ErrGRPCNoLeader)
		}
		cancel(rpctypes.ErrGRPCStopped)
	})()
	if requiresLeader(ctx) {
		defer context.AfterFunc(leaderCtx, func() { cancel(rpctypes.ErrGRPCNoLeader) })()
	}
	err := run(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

type streamWithContext struct {
	grpc.ServerStream
	ctx context.Context
}

func (s streamWithContext) Context() context.Context { return s.ctx }

// wrapKVCall leaves admission to runAsyncCall, because the demand depends on the request.
func (s *Server) wrapKVCall(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(service any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		if err := s.checkLeader(ctx); err != nil {
			return nil, err
		}
		response, err := handler(service, ctx, decode, nil)
		return response, convertDepthError(err)
	}
}

// convertDepthError gives a transaction that is too deep to decode the same
// error as one that is too deep to validate. protobuf exports no value for it.
func convertDepthError(err error) error {
	if err != nil && strings.HasSuffix(err.Error(), "recursion depth") {
		return rpctypes.ErrGRPCTooManyOps
	}
	return err
}

// convertError returns a gRPC status error. An error that has no status is a
// failure of this member, such as of its disk, so another member may succeed.
func convertError(err error) error {
	if _, hasStatus := status.FromError(err); hasStatus {
		return err
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return status.FromContextError(err).Err()
	}
	return status.Errorf(codes.Unavailable, "tailrace: %v", err)
}
