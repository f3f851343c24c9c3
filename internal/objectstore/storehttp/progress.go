package storehttp

import (
	"io"
	"net/http"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// progressBody is the body of a response that reports its progress.
type progressBody struct {
	io.ReadCloser
	report                    objectstore.ProgressFunc
	receivedBytes, totalBytes int64
}

// observeProgress connects the body of a whole object to the objectstore.ProgressFunc of request.
func observeProgress(request *http.Request, response *http.Response) {
	if report := objectstore.GetProgressFunc(request.Context()); report != nil && request.Method == http.MethodGet && response.StatusCode == http.StatusOK {
		response.Body = &progressBody{ReadCloser: response.Body, report: report, totalBytes: response.ContentLength}
	}
}

func (b *progressBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	if b.receivedBytes += int64(byteCount); err == nil && b.receivedBytes != b.totalBytes {
		b.report(b.receivedBytes, b.totalBytes)
	}
	return byteCount, err
}
