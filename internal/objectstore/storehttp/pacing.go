package storehttp

import (
	"context"
	"io"
	"net/http"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// maxPacedReadBytes bounds a burst on the link.
const maxPacedReadBytes = 32 << 10

// paceBody applies the objectstore.BodyPacer of its context, if any, to a request that is already signed.
func paceBody(request *http.Request) *http.Request {
	if pacer := objectstore.GetBodyPacer(request.Context()); pacer != nil && request.ContentLength > maxPacedReadBytes {
		request.Body = pacedBody{request.Body, request.Context(), pacer}
	}
	return request
}

type pacedBody struct {
	io.ReadCloser
	ctx   context.Context
	pacer objectstore.BodyPacer
}

func (b pacedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer[:min(len(buffer), maxPacedReadBytes)])
	if count > 0 {
		if err := b.pacer(b.ctx, count); err != nil {
			return 0, err
		}
	}
	return count, err
}
