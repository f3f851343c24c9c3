package gcs

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/oauth2"
)

type failingTokenSource struct{ status, failureCount int }

func (s *failingTokenSource) Token() (*oauth2.Token, error) {
	if s.failureCount--; s.failureCount >= 0 {
		return nil, &oauth2.RetrieveError{Response: &http.Response{StatusCode: s.status}}
	}
	return &oauth2.Token{AccessToken: "token"}, nil
}

func TestOnlyTransientFailuresOfFirstTokenAreRetried(t *testing.T) {
	for source, isSuccess := range map[failingTokenSource]bool{
		{http.StatusServiceUnavailable, 3}: true, {http.StatusServiceUnavailable, 100}: false, {http.StatusBadRequest, 1}: false,
	} {
		synctest.Test(t, func(t *testing.T) {
			_, err := Open(t.Context(), "gs://bucket/prefix", Options{Endpoint: "http://127.0.0.1:1", TokenSource: new(source)})
			assert.Equal(t, isSuccess, err == nil, "%v: %v", source, err)
		})
	}
}

func TestInvalidCredentialsFileIsNamed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key.json")
	require.NoError(t, os.WriteFile(path, []byte("text"), 0o600))
	_, err := Open(t.Context(), "gs://bucket/prefix", Options{Endpoint: "http://127.0.0.1:1", CredentialsFile: path})
	assert.ErrorContains(t, err, "cannot use the Google credentials in")
}
