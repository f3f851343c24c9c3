package proxy

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/client"
)

// forwardQueuedHeader runs one attempt. It passes client.LockQueuedKey on while the
// call waits, because a caller needs it to fail over if this proxy is killed.
func forwardQueuedHeader(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if getMetadata(ctx, client.LockRepeatableKey) == "" {
		return invoke(ctx, method, request, response, conn, options...)
	}
	stream, err := conn.NewStream(ctx, new(grpc.StreamDesc), method, options...)
	if err != nil {
		return err
	}
	if err := stream.SendMsg(request); err != nil {
		return err
	}
	if fields, _ := stream.Header(); len(fields[client.LockQueuedKey]) > 0 { // RecvMsg returns the cause of a failure.
		_ = grpc.SendHeader(ctx, metadata.MD{client.LockQueuedKey: fields[client.LockQueuedKey]}) // An earlier attempt may have sent it.
	}
	return stream.RecvMsg(response)
}
