package restbackend

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/google/uuid"
)

// NewBatchRequest returns a multipart/mixed POST of subrequests, which have no body. The Content-ID of each is
// its index, formatted with contentIDFormat.
func NewBatchRequest(target *url.URL, contentIDFormat string, subrequests []*Request) *Request {
	var body bytes.Buffer
	boundary := "batch_" + uuid.NewString()
	for index, subrequest := range subrequests {
		fmt.Fprintf(&body, "--%s\r\nContent-Type: application/http\r\nContent-Transfer-Encoding: binary\r\nContent-ID: %s\r\n\r\n%s %s HTTP/1.1\r\n",
			boundary, fmt.Sprintf(contentIDFormat, index), subrequest.Method, subrequest.URL.RequestURI())
		for name, values := range subrequest.Header {
			if strings.HasPrefix(name, "X-") {
				name = strings.ToLower(name) // As the providers' own clients write it.
			}
			fmt.Fprintf(&body, "%s: %s\r\n", name, values[0])
		}
		body.WriteString("Content-Length: 0\r\n\r\n\r\n")
	}
	fmt.Fprintf(&body, "--%s--\r\n", boundary)
	request := NewRequest(http.MethodPost, target, body.Bytes())
	request.Header.Set("Content-Type", "multipart/mixed; boundary="+boundary)
	return request
}

// ParseBatchResponse returns the result of each of the requestCount subrequests: nil for a success, and otherwise that of classify.
func ParseBatchResponse(response Document, requestCount int, classify func(Document) error) ([]error, error) {
	_, parameters, err := mime.ParseMediaType(response.Header.Get("Content-Type"))
	if err != nil {
		return nil, fmt.Errorf("parse the Content-Type of a batch response: %w", err)
	}
	results, isAnswered := make([]error, requestCount), make([]bool, requestCount)
	parts := multipart.NewReader(bytes.NewReader(response.Body), parameters["boundary"])
	for partIndex := range requestCount {
		contentID, subresponse, err := readSubresponse(parts)
		if err != nil {
			return nil, fmt.Errorf("read part %d of %d of a batch response: %w", partIndex+1, requestCount, err)
		}
		var result error
		if subresponse.Status/100 != 2 {
			result = classify(subresponse)
		}
		index, err := strconv.Atoi(strings.TrimPrefix(strings.Trim(contentID, "<>"), "response-"))
		if err != nil || index < 0 || index >= requestCount || isAnswered[index] {
			// Azure reports the failure of a whole batch in one part without a Content-ID.
			return nil, errors.Join(fmt.Errorf("batch response has the unexpected Content-ID %.100q", contentID), ignoreNotFound(result))
		}
		results[index], isAnswered[index] = result, true
	}
	return results, nil
}

func readSubresponse(parts *multipart.Reader) (contentID string, subresponse Document, err error) {
	part, err := parts.NextRawPart()
	if err != nil {
		return "", Document{}, err
	}
	// On Azure, the empty line that ends a header is also the start of the next boundary.
	response, err := http.ReadResponse(bufio.NewReader(io.MultiReader(part, strings.NewReader("\r\n"))), nil)
	if err != nil {
		return "", Document{}, err
	}
	subresponse, _ = ReadDocument(response, nil) // The boundary delimits the body, whatever its Content-Length.
	return part.Header.Get("Content-ID"), subresponse, nil
}
