package api

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

// kvService serves JSON, the lock services and the infrequent gRPC calls. For
// the frequent calls it only waits for the steps in kvasync.go and write.go.
type kvService struct {
	pb.UnsafeKVServer
	*Server
}

func (s *kvService) Range(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	return runAsyncCall[*pb.RangeResponse](ctx, s.Server, startRangeCall, request)
}

func (s *kvService) RangeStream(request *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	if err := command.ValidateRangeStream(request); err != nil {
		return err
	}
	identity, err := s.prepareRead(stream.Context(), request.Serializable)
	if err != nil {
		return err
	}
	meter := s.admission.NewMeter(s.getCaller(stream.Context()))
	// A sort target without an order is valid in etcd. Sorting needs the whole range, which then forms one chunk.
	if !command.IsKeyOrdered(request) {
		return s.confirmFutureRevision(stream.Context(), func() error {
			return runStreamedRead(stream.Context(), chunkBytes, func() error {
				sorted, err := executeRead(stream.Context(), s.Server, identity, request, (*state.Machine).RangeContext)
				if err != nil {
					return err
				}
				return stream.Send(&pb.RangeStreamResponse{RangeResponse: sorted})
			})
		})
	}
	hasSentChunk := false
	return s.confirmFutureRevision(stream.Context(), func() error {
		if hasSentChunk { // A revocation has ended the first attempt, and a second would repeat its chunks.
			return rpctypes.ErrGRPCPermissionDenied
		}
		return runChunkedRead(stream.Context(), chunkBytes, func() error {
			return s.state.RangeStreamContext(s.withScanTurns(stream.Context()), identity, request, func(chunk *pb.RangeResponse) error {
				if !hasSentChunk && chunk.Header == nil {
					if err := s.setRangeHeader(stream); err != nil {
						return err
					}
				}
				hasSentChunk = true
				meter.Pay(stream.Context(), getResponseCost(chunk))
				if chunk.Header != nil {
					s.completeHeader(chunk.Header)
				}
				return stream.Send(&pb.RangeStreamResponse{RangeResponse: chunk})
			})
		})
	})
}

func (s *kvService) Put(ctx context.Context, request *pb.PutRequest) (*pb.PutResponse, error) {
	return runAsyncCall[*pb.PutResponse](ctx, s.Server, startPutCall, request)
}

func (s *kvService) DeleteRange(ctx context.Context, request *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	return runAsyncCall[*pb.DeleteRangeResponse](ctx, s.Server, startDeleteRangeCall, request)
}

func (s *kvService) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	return runAsyncCall[*pb.TxnResponse](ctx, s.Server, startTxnCall, request)
}

func (s *kvService) Compact(ctx context.Context, request *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	return proposeRequest[*pb.CompactionResponse](ctx, s.Server, command.Command{Compact: request})
}

// readFunction is a method expression of state.Machine.
type readFunction[Request any, Response response] func(machine *state.Machine, ctx context.Context, identity auth.Identity, request Request, maxBytes int64) (Response, error)

// readState answers a valid read.
func readState[Request any, Response response](ctx context.Context, s *Server, request Request, allowsStale bool,
	read readFunction[Request, Response],
) (none Response, err error) {
	identity, err := s.prepareRead(ctx, allowsStale)
	if err != nil {
		return none, err
	}
	return executeRead(ctx, s, identity, request, read)
}

// executeRead reads the present state within the response budget.
func executeRead[Request any, Response response](ctx context.Context, s *Server, identity auth.Identity, request Request,
	read readFunction[Request, Response],
) (none Response, err error) {
	var result Response
	err = runRead(ctx, func(maxBytes int64) (err error) {
		s.waitForReadDebts(ctx)
		result, err = read(s.state, s.withScanTurns(ctx), identity, request, maxBytes)
		return err
	})
	if err != nil {
		return none, err
	}
	s.chargeRead(ctx, result)
	s.completeHeader(result.GetHeader())
	return result, nil
}
