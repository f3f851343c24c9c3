package adminpb

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"math"

	"google.golang.org/grpc"
)

// ReceiveStream calls a method that streams its response, and passes each message to visit.
func ReceiveStream[Request, Response any](
	ctx context.Context, open func(context.Context, *Request, ...grpc.CallOption) (grpc.ServerStreamingClient[Response], error), request *Request, visit func(*Response) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := open(ctx, request, grpc.MaxCallRecvMsgSize(math.MaxInt32))
	for err == nil {
		var response *Response
		if response, err = stream.Recv(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = visit(response)
		}
	}
	return err
}

// Log writes the notice to the default logger, unless it is nil.
func (x *Notice) Log() {
	if x.GetIsWarning() {
		slog.Warn("from the member", "notice", x.Text)
	} else if x != nil {
		slog.Info("from the member", "notice", x.Text)
	}
}
