package restbackend_test

import (
	"errors"
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore/restbackend"
)

func formatPart(contentID, status string) string {
	return "--b\r\nContent-ID: " + contentID + "\r\n\r\nHTTP/1.1 " + status + "\r\nName: value\r\n\r\n"
}

func parseBatch(body string) ([]error, error) {
	response := restbackend.Document{Header: http.Header{"Content-Type": {"multipart/mixed; boundary=b"}}, Body: []byte(body)}
	return restbackend.ParseBatchResponse(response, 2, func(part restbackend.Document) error { return errors.New(strconv.Itoa(part.Status)) })
}

func TestBatchNeedsOneResultForEachRequest(t *testing.T) {
	first := formatPart("<response-1>", "500 Error")
	results, err := parseBatch(first + formatPart("0", "202 Accepted") + "--b--")
	require.NoError(t, err)
	assert.Equal(t, []error{nil, errors.New("500")}, results)
	for _, rest := range []string{"", formatPart("1", "202 Accepted"), formatPart("2", "202 Accepted"), formatPart("", "403 Forbidden")} {
		_, err := parseBatch(first + rest + "--b--")
		assert.Error(t, err, rest)
	}
}

func FuzzParseBatchResponse(f *testing.F) {
	f.Add(formatPart("0", "202 Accepted") + formatPart("1", "404 Not Found") + "--b--")
	f.Fuzz(func(t *testing.T, body string) {
		if results, err := parseBatch(body); err == nil {
			assert.Len(t, results, 2)
		}
	})
}
