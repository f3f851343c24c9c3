package api

import (
	"context"
	"errors"
	"io"
)

// receiveRequests forwards a stream's requests, so that its handler can wait
// for other things too. It closes the channel when the client half-closes, and
// calls fail after any other error.
func receiveRequests[Request any](ctx context.Context, fail context.CancelCauseFunc, receive func() (Request, error)) <-chan Request {
	return receiveBufferedRequests(ctx, fail, 0, receive)
}

// receiveBufferedRequests is receiveRequests with a channel of the given capacity.
func receiveBufferedRequests[Request any](ctx context.Context, fail context.CancelCauseFunc, capacity int, receive func() (Request, error)) <-chan Request {
	requests := make(chan Request, capacity)
	go func() {
		for {
			request, err := receive()
			if errors.Is(err, io.EOF) {
				close(requests)
				return
			}
			if err != nil {
				fail(err)
				return
			}
			if len(requests) < capacity {
				requests <- request
				continue
			}
			select {
			case requests <- request:
			case <-ctx.Done():
				return
			}
		}
	}()
	return requests
}
