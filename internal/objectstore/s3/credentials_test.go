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

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials/endpointcreds"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore/s3"
)

func TestRejectedTokenRefreshesCredentials(t *testing.T) {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	for code, status := range map[string]int{
		"ExpiredToken": http.StatusBadRequest, "InvalidToken": http.StatusBadRequest, "TokenRefreshRequired": http.StatusBadRequest,
		"InvalidTokenId": http.StatusBadRequest, "AccessDenied": http.StatusForbidden, "SignatureDoesNotMatch": http.StatusForbidden,
	} {
		var issuedCount atomic.Int32
		issuer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = fmt.Fprintf(writer, `{"AccessKeyId":"key%d","SecretAccessKey":"secret","Token":"token","Expiration":%q}`,
				issuedCount.Add(1), time.Now().Add(6*time.Hour).UTC().Format(time.RFC3339))
		}))
		t.Cleanup(issuer.Close)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			setETag(writer)
			if strings.Contains(request.Header.Get("Authorization"), "Credential=key1/") {
				writer.WriteHeader(status)
				_, _ = io.WriteString(writer, formatErrorBody(code))
			}
		}))
		t.Cleanup(server.Close)
		store, err := s3.Open(t.Context(), "s3://bucket/prefix", s3.Options{Endpoint: server.URL, Credentials: aws.NewCredentialsCache(endpointcreds.New(issuer.URL))})
		require.NoError(t, err)

		require.ErrorContains(t, store.Create(t.Context(), "key", nil), code)
		require.Eventually(t, func() bool { return store.Create(t.Context(), "key", nil) == nil }, 15*time.Second, 50*time.Millisecond, code)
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
			setCredentialSources(t, profilePath)
			t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", issuer.URL+"/document")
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

// setCredentialSources leaves the file at profilePath as the only source.
func setCredentialSources(t *testing.T, profilePath string) {
	for name, value := range map[string]string{
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_PROFILE": "", "AWS_CONFIG_FILE": os.DevNull,
		"AWS_WEB_IDENTITY_TOKEN_FILE": "", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI": "", "AWS_CONTAINER_CREDENTIALS_FULL_URI": "",
		"AWS_SHARED_CREDENTIALS_FILE": profilePath,
	} {
		t.Setenv(name, value)
	}
}

func TestPastedCredentialsAreTrimmed(t *testing.T) {
	setCredentialSources(t, os.DevNull)
	t.Setenv("AWS_ACCESS_KEY_ID", " key\r\n")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret\n")
	t.Setenv("AWS_SESSION_TOKEN", "\"token\"\n")
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		assert.Contains(t, request.Header.Get("Authorization"), "Credential=key/")
		assert.Equal(t, "token", request.Header.Get("X-Amz-Security-Token"))
	}))
	defer server.Close()
	store, err := s3.Open(t.Context(), "s3://bucket", s3.Options{Endpoint: server.URL})
	require.NoError(t, err)
	assert.NoError(t, store.Delete(t.Context(), "key"))
}

func TestByteOrderMarkIsNamed(t *testing.T) {
	const profile = "[default]\r\naws_access_key_id = key\r\naws_secret_access_key = secret\r\n"
	profilePath, options := filepath.Join(t.TempDir(), "credentials"), s3.Options{Endpoint: "http://127.0.0.1:1"}
	setCredentialSources(t, profilePath)
	require.NoError(t, os.WriteFile(profilePath, []byte(profile), 0o600))
	_, err := s3.Open(t.Context(), "s3://bucket", options)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(profilePath, []byte("\ufeff"+profile), 0o600))
	_, err = s3.Open(t.Context(), "s3://bucket", options)
	assert.ErrorContains(t, err, profilePath+" starts with a byte order mark")
}
