package devstore

import (
	"bufio"
	"bytes"
	"io"
	"mime/multipart"
	"net/http"
	"net/textproto"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// batchFormat is a dialect's variant of a multipart/mixed batch of deletions.
type batchFormat struct {
	maxRequestCount int
	status          int
	parseRequest    func(*http.Request) storeRequest
}

// batchPart is one request of a batch, and the http.ResponseWriter for it.
type batchPart struct {
	bytes.Buffer
	contentID string
	request   storeRequest
	response  http.Response
}

func (p *batchPart) Header() http.Header    { return p.response.Header }
func (p *batchPart) WriteHeader(status int) { p.response.StatusCode = status }

func (s *Server) prepareBatch(request storeRequest) action {
	parts, err := readBatch(request)
	if err != nil {
		return newFailedAction(errMalformedRequest)
	}
	prepared := newAction(func() error {
		var group errgroup.Group
		group.SetLimit(parallelDeleteCount)
		for _, part := range parts {
			group.Go(func() error {
				deletion := s.prepareAction(part.request)
				if s.getBucketFaults(request.bucketName).drawDeleteFailure() {
					part.request.writeError(part, errInjected)
				} else if err := deletion.commit(); err != nil {
					part.request.writeError(part, err)
				} else {
					deletion.respond(part)
				}
				return nil
			})
		}
		return group.Wait()
	})
	prepared.respond = func(writer http.ResponseWriter) { writeBatch(writer, request.batch.status, parts) }
	return prepared
}

func readBatch(request storeRequest) (parts []*batchPart, err error) {
	reader, err := request.MultipartReader()
	if err != nil {
		return nil, err
	}
	for {
		part, err := reader.NextRawPart()
		if err == io.EOF && len(parts) > 0 { //nolint:errorlint // A truncated body gives a wrapped io.EOF.
			return parts, nil
		} else if err != nil {
			return nil, err
		}
		httpRequest, err := http.ReadRequest(bufio.NewReader(io.LimitReader(part, http.DefaultMaxHeaderBytes)))
		if err != nil {
			return nil, err
		}
		subrequest := request.batch.parseRequest(httpRequest)
		if subrequest.operation != operationDelete || subrequest.batch != nil || len(parts) == request.batch.maxRequestCount {
			return nil, errMalformedRequest
		}
		parts = append(parts, &batchPart{
			contentID: part.Header.Get("Content-ID"), request: subrequest, response: http.Response{ProtoMajor: 1, ProtoMinor: 1, Header: http.Header{}},
		})
	}
}

// writeBatch reverses the parts, because a client must match them by Content-ID.
func writeBatch(writer http.ResponseWriter, status int, parts []*batchPart) {
	body := multipart.NewWriter(writer)
	defer body.Close()
	writer.Header().Set("Content-Type", "multipart/mixed; boundary="+body.Boundary())
	writer.WriteHeader(status)
	for _, part := range slices.Backward(parts) {
		part.response.Body, part.response.ContentLength = io.NopCloser(part), int64(part.Len())
		partWriter, err := body.CreatePart(textproto.MIMEHeader{"Content-Type": {"application/http"}, "Content-ID": {strings.Replace(part.contentID, "<", "<response-", 1)}})
		if err != nil || part.response.Write(partWriter) != nil {
			return // The client is gone.
		}
	}
}
