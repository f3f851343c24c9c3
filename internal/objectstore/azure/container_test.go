package azure

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// The role Storage Blob Data Contributor may read a container's properties, but not those of the account.
func TestImmutableContainerIsRefusedWithoutAccountPermission(t *testing.T) {
	for _, canReadAccount := range []bool{true, false} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Get("restype") == "container" {
				writer.Header().Set("X-Ms-Has-Immutability-Policy", "true")
			} else if !canReadAccount {
				writer.Header().Set(errorCodeHeader, "AuthorizationPermissionMismatch")
				writer.WriteHeader(http.StatusForbidden)
			}
		}))
		t.Cleanup(server.Close)
		store, err := Open(t.Context(), "az://account/container/prefix", Options{Endpoint: server.URL, ConnectionString: "AccountName=account;AccountKey=a2V5"})
		require.NoError(t, err)
		_, err = store.CheckSettings(t.Context())
		assert.ErrorIs(t, err, objectstore.ErrUnsupportedBucket, "canReadAccount=%v", canReadAccount)
	}
}

func TestDeniedCheckOfSettingsIsReported(t *testing.T) {
	for deniedResource, expected := range map[string]string{"service": "soft delete", "container": "immutability policy"} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch request.URL.Query().Get("restype") {
			case deniedResource:
				writer.Header().Set(errorCodeHeader, "AuthorizationPermissionMismatch")
				writer.WriteHeader(http.StatusForbidden)
			case "service":
				_, _ = writer.Write([]byte("<StorageServiceProperties/>"))
			}
		}))
		t.Cleanup(server.Close)
		store, err := Open(t.Context(), "az://account/container/prefix", Options{Endpoint: server.URL, ConnectionString: "AccountName=account;AccountKey=a2V5"})
		require.NoError(t, err)
		advice, err := store.CheckSettings(t.Context())
		require.NoError(t, err)
		assert.Contains(t, strings.Join(advice, "\n"), expected)
	}
}
