package gcs_test

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/oauth2"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/gcs"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestOnlyReasonsSayAnythingAboutObject(t *testing.T) {
	classes := []error{objectstore.ErrExists, objectstore.ErrNotFound, objectstore.ErrRejected, objectstore.ErrThrottled, objectstore.ErrNoBucket, objectstore.ErrAccessDenied}
	for _, test := range []struct {
		status          int
		reason, message string
		expected        error
	}{
		{http.StatusPreconditionFailed, "conditionNotMet", "At least one of the pre-conditions you specified did not hold.", objectstore.ErrExists},
		{http.StatusPreconditionFailed, "conditionNotMet", "Request violates constraint 'constraints/gcp.restrictNonCmekServices'", objectstore.ErrRejected},
		{http.StatusPreconditionFailed, "", "", nil},
		{http.StatusTooManyRequests, "rateLimitExceeded", "", objectstore.ErrThrottled},
		{http.StatusForbidden, "userRateLimitExceeded", "", objectstore.ErrThrottled},
		{http.StatusForbidden, "retentionPolicyNotMet", "", objectstore.ErrRejected},
		{http.StatusForbidden, "forbidden", "", objectstore.ErrAccessDenied},
		{http.StatusNotFound, "notFound", "The specified bucket does not exist.", objectstore.ErrNoBucket},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(test.status)
			_, _ = fmt.Fprintf(writer, `{"error": {"message": %q, "errors": [{"reason": %q}]}}`, test.message, test.reason)
		}))
		t.Cleanup(server.Close)
		options := gcs.Options{Endpoint: server.URL, TokenSource: oauth2.StaticTokenSource(&oauth2.Token{AccessToken: "token"})}
		err := testassert.RequireOK(gcs.Open(t.Context(), "gs://bucket", options))(t).Create(t.Context(), "key", nil)
		require.Error(t, err)
		for _, class := range classes {
			assert.Equal(t, errors.Is(test.expected, class), errors.Is(err, class), "%v: %v", test, class)
		}
	}
}

func TestReplacedKeyFileIsReadAfterDenial(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			writer.Header().Set("Content-Type", "application/json")
			_, _ = io.WriteString(writer, `{"expires_in": 3600, "access_token": "`+map[bool]string{false: "old", true: "new"}[request.URL.Path == "/new"]+`"}`)
		} else if request.Header.Get("Authorization") != "Bearer new" {
			writer.WriteHeader(http.StatusForbidden)
		}
	}))
	defer server.Close()
	key := pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(testassert.RequireOK(rsa.GenerateKey(rand.Reader, 2048))(t))})
	path := filepath.Join(t.TempDir(), "key.json")
	writeKeyFile := func(tokenPath string) {
		document := testassert.RequireOK(json.Marshal(map[string]string{"type": "service_account", "private_key": string(key), "token_uri": server.URL + tokenPath}))(t)
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "\ufeff%s\r\n", document), 0o600))
	}
	writeKeyFile("/old")
	store := testassert.RequireOK(gcs.Open(t.Context(), "gs://bucket", gcs.Options{Endpoint: server.URL, CredentialsFile: path}))(t)
	require.ErrorIs(t, store.Delete(t.Context(), "key"), objectstore.ErrAccessDenied)
	writeKeyFile("/new")
	testassert.WaitUntil(t, "a request has the new token", func() bool { return store.Delete(t.Context(), "key") == nil })
}
