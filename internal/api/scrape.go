package api

import (
	"bytes"
	"context"
	"maps"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
)

// scrapeWriteTimeout ends a scrape whose client does not read, because its text stays in memory.
const scrapeWriteTimeout = 10 * time.Second

// scrapeFormat is all that the response to a scrape depends on.
type scrapeFormat struct {
	contentType expfmt.FormatType
	usesGzip    bool
}

// scrapeResponse is an http.ResponseWriter in memory.
type scrapeResponse struct {
	bytes.Buffer
	header     http.Header
	statusCode int
}

func (r *scrapeResponse) Header() http.Header        { return r.header }
func (r *scrapeResponse) WriteHeader(statusCode int) { r.statusCode = statusCode }

// shareScrapes lets concurrent requests share one response of handler. Scrapes need no user and pass no
// admission, and each takes milliseconds and megabytes. It ignores the query.
func shareScrapes(handler http.Handler) http.Handler {
	responses := newSharedResults[scrapeFormat, *scrapeResponse]()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		contentType := expfmt.NegotiateAccept(request.Header, expfmt.DefaultAcceptedFormats()...).FormatType()
		format := scrapeFormat{contentType, strings.Contains(request.Header.Get("Accept-Encoding"), "gzip")}
		// net/http cancels the context of a client that has only closed its sending side.
		response, _ := responses.getResult(context.WithoutCancel(request.Context()), format, func() *scrapeResponse {
			return runScrape(handler, request, format)
		})
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(scrapeWriteTimeout)) // It fails only on a closed connection.
		maps.Copy(writer.Header(), response.header.Clone())
		writer.WriteHeader(response.statusCode)
		_, _ = writer.Write(response.Bytes()) // An error cannot reach a client that is gone.
	})
}

func runScrape(handler http.Handler, original *http.Request, format scrapeFormat) *scrapeResponse {
	request := original.Clone(context.WithoutCancel(original.Context()))
	request.URL.RawQuery, request.Header = "", http.Header{"Accept": {string(expfmt.NewFormat(format.contentType))}}
	if format.usesGzip {
		request.Header.Set("Accept-Encoding", "gzip")
	}
	response := &scrapeResponse{header: http.Header{}, statusCode: http.StatusOK}
	handler.ServeHTTP(response, request)
	return response
}
