package api

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/api/usage"
	"github.com/nilvane/tailrace/internal/base/wakeup"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

// usageRowCount is the number of sources that GetUsage returns for each measure.
const usageRowCount = 100

// runUsageWindows ages the usage, and renews the budget of the slow-request log, until ctx ends.
func (s *Server) runUsageWindows(ctx context.Context) {
	wakeup.RunPeriodically(ctx, usage.WindowInterval, func(time.Time) {
		s.usage.Rotate(time.Now(), s.listener.usageHistory)
		s.finishSlowCallPeriod()
	})
}

// finishedCall describes a unary call. request is nil if it was not decoded, and response is ignored if err is set.
type finishedCall struct {
	request, response any
	err               error
}

func (c *finishedCall) getResponseBytes() int64 {
	if c.err != nil {
		return 0
	}
	return measureResponse(c.response)
}

// recordCall adds a call to the usage.
func (s *Server) recordCall(ctx context.Context, call *finishedCall) {
	class, _, requestBytes := describeRequest(call.request)
	getSource := func() usage.Source { return s.getSource(ctx, call.request) }
	s.usage.Record(usage.Activity{Class: class, Count: 1, ByteCount: requestBytes + call.getResponseBytes()}, getSource)
	if call.err != nil && status.Code(call.err) == codes.ResourceExhausted {
		s.usage.Record(usage.Activity{Class: usage.Refusals, Count: 1}, getSource)
	}
}

// recordThrottling notes that the call of ctx has to wait for its share or rate. request may be nil.
func (s *Server) recordThrottling(ctx context.Context, request any) {
	s.usage.Record(usage.Activity{Class: usage.Delays, Count: 1}, func() usage.Source { return s.getSource(ctx, request) })
}

// getSource names the user only if the credentials are valid, so that nobody can blame another.
func (s *Server) getSource(ctx context.Context, request any) (source usage.Source) {
	_, source.Key, _ = describeRequest(request)
	source.User, source.Host = s.getUser(ctx), getCallerHost(ctx)
	return source
}

// getUser returns the authenticated user of ctx, or "".
func (s *Server) getUser(ctx context.Context) string {
	identity, _ := s.authorizeLocally(ctx, (*auth.State).CheckAuthenticated) // An error leaves it empty.
	return identity.User
}

// describeRequest returns the key that a request is attributed to, and the size of its keys and values.
func describeRequest(request any) (class usage.Class, key []byte, byteCount int64) {
	switch request := request.(type) {
	case *pb.RangeRequest:
		return usage.Reads, request.Key, int64(len(request.Key))
	case *pb.PutRequest:
		return usage.Writes, request.Key, int64(len(request.Key) + len(request.Value))
	case *pb.DeleteRangeRequest:
		return usage.Writes, request.Key, int64(len(request.Key))
	case *pb.TxnRequest:
		if class = usage.Writes; command.IsReadOnlyTxn(request) {
			class = usage.Reads
		}
		size := measureTxn(request).byteCount
		return class, findFirstKey(request), int64(size)
	case *pb.WatchRequest:
		return usage.OtherCalls, request.GetCreateRequest().GetKey(), 0
	case *concurrencypb.LockRequest:
		return usage.Writes, request.Name, 0
	case *concurrencypb.UnlockRequest:
		return usage.Writes, request.Key, 0
	case *concurrencypb.CampaignRequest:
		return usage.Writes, request.Name, int64(len(request.Value))
	case *concurrencypb.ProclaimRequest:
		return usage.Writes, request.GetLeader().GetKey(), int64(len(request.Value))
	case *concurrencypb.ResignRequest:
		return usage.Writes, request.GetLeader().GetKey(), 0
	case *concurrencypb.LeaderRequest:
		return usage.Reads, request.Name, 0
	case *pb.LeaseGrantRequest, *pb.LeaseRevokeRequest, *pb.CompactionRequest:
		return usage.Writes, nil, 0
	}
	return usage.OtherCalls, nil, 0
}

// findFirstKey prefers an operation to a comparison, which is often of a lock.
func findFirstKey(request *pb.TxnRequest) []byte {
	for _, branch := range command.GetBranches(request) {
		for _, operation := range branch {
			if nested := operation.GetRequestTxn(); nested != nil {
				return findFirstKey(nested)
			}
			for _, key := range [...][]byte{operation.GetRequestPut().GetKey(), operation.GetRequestDeleteRange().GetKey(), operation.GetRequestRange().GetKey()} {
				if len(key) > 0 {
					return key
				}
			}
		}
	}
	if len(request.Compare) > 0 {
		return request.Compare[0].GetKey()
	}
	return nil
}

// measureResponse returns the size of the keys and values that a response returns.
func measureResponse(response any) (byteCount int64) {
	switch response := response.(type) {
	case *pb.RangeResponse:
		for _, pair := range response.GetKvs() {
			byteCount += int64(len(pair.Key) + len(pair.Value))
		}
	case *pb.PutResponse:
		return int64(len(response.GetPrevKv().GetValue()))
	case *pb.DeleteRangeResponse:
		for _, pair := range response.GetPrevKvs() {
			byteCount += int64(len(pair.Key) + len(pair.Value))
		}
	case *pb.TxnResponse:
		for _, operation := range response.GetResponses() {
			byteCount += measureResponse(operation.GetResponseRange()) + measureResponse(operation.GetResponsePut()) +
				measureResponse(operation.GetResponseDeleteRange()) + measureResponse(operation.GetResponseTxn())
		}
	case *pb.RangeStreamResponse:
		return measureResponse(response.RangeResponse)
	case *pb.SnapshotResponse:
		return int64(len(response.Blob))
	}
	return byteCount
}

// recordedStream adds each request of a stream to the usage as a call, and the size of each response.
type recordedStream struct {
	grpc.ServerStream
	server *Server
	// rangeRequest is that of a RangeStream, which precedes its responses.
	rangeRequest any
}

func (s *Server) recordStream(handler grpc.StreamHandler) grpc.StreamHandler {
	return func(service any, stream grpc.ServerStream) error {
		return handler(service, &recordedStream{ServerStream: stream, server: s})
	}
}

func (r *recordedStream) RecvMsg(request any) error {
	if err := r.ServerStream.RecvMsg(request); err != nil {
		return err
	}
	if _, isRange := request.(*pb.RangeRequest); isRange {
		r.rangeRequest = request
	}
	r.server.recordCall(r.Context(), &finishedCall{request: request})
	return nil
}

func (r *recordedStream) SendMsg(message any) error {
	if watched, isWatch := message.(*watchMessage); isWatch {
		eventCount, byteCount := watched.response.MeasureEvents()
		r.server.usage.Record(usage.Activity{Class: usage.Events, Count: int64(eventCount), ByteCount: int64(byteCount)}, func() usage.Source {
			source := r.server.getSource(r.Context(), nil)
			source.Key = watched.response.GetFirstKey()
			return source
		})
	} else {
		r.server.usage.Record(usage.Activity{Class: usage.Reads, ByteCount: measureResponse(message)}, func() usage.Source {
			return r.server.getSource(r.Context(), r.rangeRequest)
		})
	}
	return r.ServerStream.SendMsg(message)
}
