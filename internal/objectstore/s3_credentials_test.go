package objectstore_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials/endpointcreds"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore"
)

func TestRejectedTokenRefreshesCredentials(t *testing.T) {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	for _, code := range []string{"ExpiredToken", "InvalidToken", "TokenRefreshRequired"} {
		var issuedCount atomic.Int32
		issuer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = fmt.Fprintf(writer, `{"AccessKeyId":"key%d","SecretAccessKey":"secret","Token":"token","Expiration":%q}`,
				issuedCount.Add(1), time.Now().Add(6*time.Hour).UTC().Format(time.RFC3339))
		}))
		t.Cleanup(issuer.Close)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			setETag(writer)
			if strings.Contains(request.Header.Get("Authorization"), "Credential=key1/") {
				writer.WriteHeader(http.StatusBadRequest)
				_, _ = io.WriteString(writer, formatErrorBody(code))
			}
		}))
		t.Cleanup(server.Close)
		store, err := objectstore.OpenS3(t.Context(), objectstore.S3Options{URL: "s3://bucket/prefix", Endpoint: server.URL, Credentials: endpointcreds.New(issuer.URL)})
		require.NoError(t, err)

		require.ErrorContains(t, store.Create(t.Context(), "key", nil), code)
		for range 3 {
			require.NoError(t, store.Create(t.Context(), "key", nil), code)
		}
		assert.EqualValues(t, 2, issuedCount.Load(), code)
	}
}
