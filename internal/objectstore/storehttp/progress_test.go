package storehttp

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// bytewiseResponder answers with a body that arrives one byte at a time.
type bytewiseResponder string

func (r bytewiseResponder) Do(*http.Request) (*http.Response, error) {
	body := io.NopCloser(iotest.OneByteReader(strings.NewReader(string(r))))
	return &http.Response{StatusCode: http.StatusOK, ContentLength: int64(len(r)), Body: body}, nil
}

func TestIncompleteBodyReportsProgress(t *testing.T) {
	var reports [][2]int64
	ctx := objectstore.WithProgress(t.Context(), func(receivedBytes, totalBytes int64) { reports = append(reports, [2]int64{receivedBytes, totalBytes}) })
	client := NewClient(func(func(*http.Transport)) Doer { return bytewiseResponder("abc") }, func(*http.Response) bool { return true })
	body, _, err := GetFunc(func(string) (*http.Response, error) {
		return client.Do((&http.Request{Method: http.MethodGet}).WithContext(ctx))
	}).ReadObject()
	require.NoError(t, err)
	require.Equal(t, "abc", string(body))
	require.Equal(t, [][2]int64{{1, 3}, {2, 3}}, reports)
}
