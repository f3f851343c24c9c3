package etcdapi

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/auth"
	"github.com/nilvane/tailrace/internal/command"
	"github.com/nilvane/tailrace/internal/state"
)

// kvService blocks while a call waits. kvasync.go serves most gRPC calls instead.
type kvService struct {
	pb.UnsafeKVServer
	*Server
}

func (s *kvService) Range(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	if err := command.ValidateRange(request); err != nil {
		return nil, err
	}
	return readState(ctx, s.Server, request, request.Serializable, (*state.Machine).Range)
}

func (s *kvService) RangeStream(request *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	if err := command.ValidateRangeStream(request); err != nil {
		return err
	}
	identity, err := s.prepareRead(stream.Context(), request.Serializable)
	if err != nil {
		return err
	}
	return s.state.RangeStream(identity, request, func(chunk *pb.RangeResponse) error {
		if chunk.Header != nil {
			s.completeHeader(chunk.Header)
		}
		return stream.Send(&pb.RangeStreamResponse{RangeResponse: chunk})
	})
}

func (s *kvService) Put(ctx context.Context, request *pb.PutRequest) (*pb.PutResponse, error) {
	if err := command.ValidatePut(request); err != nil {
		return nil, err
	}
	return proposeRequest[*pb.PutResponse](ctx, s.Server, command.Command{Put: request})
}

func (s *kvService) DeleteRange(ctx context.Context, request *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	if err := command.ValidateDeleteRange(request); err != nil {
		return nil, err
	}
	return proposeRequest[*pb.DeleteRangeResponse](ctx, s.Server, command.Command{DeleteRange: request})
}

func (s *kvService) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if err := command.ValidateTxn(request); err != nil {
		return nil, err
	}
	if command.IsReadOnlyTxn(request) {
		return readState(ctx, s.Server, request, command.IsSerializableTxn(request), (*state.Machine).Txn)
	}
	return proposeRequest[*pb.TxnResponse](ctx, s.Server, command.Command{Txn: request})
}

func (s *kvService) Compact(ctx context.Context, request *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	return proposeRequest[*pb.CompactionResponse](ctx, s.Server, command.Command{Compact: request})
}

// readFunction is a method expression of state.Machine.
type readFunction[Request any, Response response] func(machine *state.Machine, identity auth.Identity, request Request, maxBytes int64) (Response, error)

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
	err = s.responses.runRead(ctx, func(maxBytes int64) (err error) {
		result, err = read(s.state, identity, request, maxBytes)
		return err
	})
	if err != nil {
		return none, err
	}
	s.completeHeader(result.GetHeader())
	return result, nil
}
