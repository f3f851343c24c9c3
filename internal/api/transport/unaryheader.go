package transport

import (
	"context"
	"slices"

	"google.golang.org/grpc/metadata"
)

// SendHeader sends the response metadata of a unary call before its result. It does nothing with a context of another server.
func SendHeader(ctx context.Context, fields metadata.MD) {
	call, found := ctx.Value(callKey{}).(*Call)
	if !found {
		return
	}
	call.conn.mutex.Lock()
	defer call.conn.unlockAndScheduleFlush()
	if call.stream == nil && !call.hasSentHeaders && !call.isClosed.Load() {
		call.conn.writeHeaderBlock(call.id, 0, appendMetadata(slices.Clone(responseHeaders), fields))
		call.hasSentHeaders = true
	}
}
