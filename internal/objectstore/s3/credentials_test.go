package s3_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials/endpointcreds"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore/s3"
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
		store, err := s3.Open(t.Context(), "s3://bucket/prefix", s3.Options{Endpoint: server.URL, Credentials: endpointcreds.New(issuer.URL)})
		require.NoError(t, err)

		require.ErrorContains(t, store.Create(t.Context(), "key", nil), code)
		for range 3 {
			require.NoError(t, store.Create(t.Context(), "key", nil), code)
		}
		assert.EqualValues(t, 2, issuedCount.Load(), code)
	}
}

func TestRenewedTokenIsLoadedFromEverySource(t *testing.T) {
	for _, source := range []string{"file", "process", "endpoint"} {
		t.Run(source, func(t *testing.T) {
			directory := t.TempDir()
			documentPath, profilePath := filepath.Join(directory, "document"), filepath.Join(directory, "credentials")
			issuer := httptest.NewServer(http.FileServer(http.Dir(directory)))
			t.Cleanup(issuer.Close)
			for name, value := range map[string]string{
				"AWS_EC2_METADATA_DISABLED": "true", "AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_PROFILE": "", "AWS_CONFIG_FILE": os.DevNull,
				"AWS_WEB_IDENTITY_TOKEN_FILE": "", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI": "",
				"AWS_SHARED_CREDENTIALS_FILE": profilePath, "AWS_CONTAINER_CREDENTIALS_FULL_URI": issuer.URL + "/document",
			} {
				t.Setenv(name, value)
			}
			issueToken := func(token string) {
				require.NoError(t, os.WriteFile(documentPath, fmt.Appendf(nil, `{"Version":1,"AccessKeyId":"key","SecretAccessKey":"secret","Token":%q,"SessionToken":%q,"Expiration":%q}`,
					token, token, time.Now().Add(6*time.Hour).UTC().Format(time.RFC3339)), 0o600))
				require.NoError(t, os.WriteFile(profilePath, []byte(map[string]string{
					"file":    "[default]\naws_access_key_id = key\naws_secret_access_key = secret\naws_session_token = " + token,
					"process": "[default]\ncredential_process = cat " + documentPath,
				}[source]), 0o600))
			}
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.Header.Get("X-Amz-Security-Token") != "new" {
					writer.WriteHeader(http.StatusBadRequest)
					_, _ = io.WriteString(writer, formatErrorBody("ExpiredToken"))
				}
			}))
			t.Cleanup(server.Close)
			issueToken("old")
			store, err := s3.Open(t.Context(), "s3://bucket/prefix", s3.Options{Endpoint: server.URL})
			require.NoError(t, err)

			// The first reload still finds the rejected token.
			for range 3 {
				require.ErrorContains(t, store.Delete(t.Context(), "key"), "ExpiredToken")
			}
			issueToken("new")
			assert.Eventually(t, func() bool { return store.Delete(t.Context(), "key") == nil }, 15*time.Second, 50*time.Millisecond)
		})
	}
}
