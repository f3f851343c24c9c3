package backends_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/oauth2"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/backends"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func runForEachScheme(t *testing.T, test func(t *testing.T, storeURL string)) {
	for _, scheme := range backends.ListSchemes() {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			test(t, devcluster.FormatStoreURL(scheme, devcluster.Prefix))
		})
	}
}

func TestPartialDeleteNamesExactlyTheRemainingKeys(t *testing.T) {
	runForEachScheme(t, func(t *testing.T, storeURL string) {
		server := teststore.Start(t, teststore.Devstore)
		server.UpdateFaults(t, func(faults *devstore.Faults) { faults.DeleteFailureRate, faults.IgnoresKeyRateLimit = 0.2, true })
		store := server.Open(t, storeURL)
		var keys, remainingKeys []string
		for index := range 300 {
			keys = append(keys, fmt.Sprintf("%03d", index))
			require.NoError(t, store.Put(t.Context(), keys[index], nil))
		}
		err := store.Delete(t.Context(), keys...)
		require.ErrorIs(t, err, objectstore.ErrInternal)
		partial, isPartial := errors.AsType[*objectstore.PartialDeleteError](err)
		require.True(t, isPartial)
		for _, object := range testassert.RequireOK(store.List(t.Context(), "", 0))(t) {
			remainingKeys = append(remainingKeys, object.Key)
		}
		assert.Equal(t, remainingKeys, slices.Sorted(slices.Values(partial.FailedKeys)))
	})
}

// tokenIssuer is every provider's source of credentials. Each token is new, and valid for an hour.
type tokenIssuer struct{ count atomic.Int64 }

func (i *tokenIssuer) issueToken() (string, time.Time) {
	return "token" + strconv.FormatInt(i.count.Add(1), 10), time.Now().Add(time.Hour)
}

func (i *tokenIssuer) Retrieve(context.Context) (aws.Credentials, error) {
	token, expiry := i.issueToken()
	return aws.Credentials{AccessKeyID: token, SecretAccessKey: "secret", CanExpire: true, Expires: expiry}, nil
}

func (i *tokenIssuer) GetToken(context.Context, policy.TokenRequestOptions) (azcore.AccessToken, error) {
	token, expiry := i.issueToken()
	return azcore.AccessToken{Token: token, ExpiresOn: expiry}, nil
}

func (i *tokenIssuer) Token() (*oauth2.Token, error) {
	token, expiry := i.issueToken()
	return &oauth2.Token{AccessToken: token, Expiry: expiry}, nil
}

func TestAnyDenialRenewsCredentials(t *testing.T) {
	runForEachScheme(t, func(t *testing.T, storeURL string) {
		for _, status := range []int{http.StatusUnauthorized, http.StatusForbidden} {
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if strings.Contains(request.Header.Get("Authorization"), "token1") {
					writer.WriteHeader(status)
				}
			}))
			t.Cleanup(server.Close)
			issuer := new(tokenIssuer)
			store := testassert.RequireOK(backends.OpenStore(t.Context(), storeURL, backends.Options{
				S3:    backends.S3Options{Endpoint: server.URL, Credentials: issuer},
				Azure: backends.AzureOptions{Endpoint: server.URL, Credential: issuer},
				GCS:   backends.GCSOptions{Endpoint: server.URL, TokenSource: issuer},
			}))(t)
			require.ErrorIs(t, store.Delete(t.Context(), "key"), objectstore.ErrAccessDenied)
			testassert.WaitUntil(t, "a request has the new token", func() bool { return store.Delete(t.Context(), "key") == nil })
		}
	})
}

func TestUnsafeBucketsAreRefusedByName(t *testing.T) {
	for _, test := range []struct{ scheme, name, document, expected string }{
		{"az", "account", "X-Ms-Is-Hns-Enabled: true", "hierarchical namespace"},
		{"az", "container", "X-Ms-Has-Immutability-Policy: true", "immutability policy"},
		{"gs", "storageLayout", `{"kind": "storage#storageLayout", "locationType": "zone"}`, "Rapid"},
		{"gs", "storageLayout", `{"kind": "storage#storageLayout", "hierarchicalNamespace": {"enabled": true}}`, "hierarchical namespace"},
		{"gs", "bucket", `{"kind": "storage#bucket", "retentionPolicy": {"retentionPeriod": "60"}}`, "retention policy"},
		{"gs", "bucket", `{"kind": "storage#bucket", "lifecycle": {"rule": [{"action": {"type": "Delete"}, "condition": {"age": 30}}]}}`, "rule 1 deletes"},
		{"gs", "bucket", `{"kind": "storage#bucket", "lifecycle": {"rule": [{"action": {"type": "Delete"}, "condition": {"isLive": false}}]}}`, ""},
		{"gs", "bucket", `{"kind": "storage#bucket", "lifecycle": {"rule": [{"action": {"type": "Delete"}, "condition": {"matchesPrefix": ["other/"]}}]}}`, ""},
		{"az", "account", "X-Ms-Sku-Name: Standard_ZRS", ""},
	} {
		t.Run(test.scheme+"/"+test.expected, func(t *testing.T) {
			t.Parallel()
			server := teststore.Start(t, teststore.Devstore)
			server.UpdateFaults(t, func(faults *devstore.Faults) { faults.BucketSettings = map[string]string{test.name: test.document} })
			store := server.Open(t, devcluster.FormatStoreURL(test.scheme, devcluster.Prefix))
			if err := cluster.CheckStore(t.Context(), store, cluster.CheckDurability, slog.New(slog.DiscardHandler)); test.expected == "" {
				assert.NoError(t, err)
			} else {
				assert.ErrorContains(t, err, test.expected)
			}
		})
	}
}

func TestUnsafeEndpointsAreRefusedByName(t *testing.T) {
	issuer := new(tokenIssuer)
	for _, test := range []struct{ storeURL, endpoint, expected string }{
		{"s3://bucket/prefix", "https://storage.googleapis.com", "use the store URL gs://bucket/prefix"},
		{"az://account-secondary/container", "", "secondary endpoint"},
		{"az://account/container", "https://account-secondary.blob.core.windows.net", "secondary endpoint"},
		{"az://account/container", "https://account.dfs.core.windows.net", "Data Lake Storage"},
		{"az://account/container", "https://other.blob.core.windows.net", `belongs to account "other"`},
		{"az://account/container", "http://store.invalid", "must use https"},
		{"gs://bucket", "http://store.invalid", "must use https"},
	} {
		_, err := backends.OpenStore(t.Context(), test.storeURL, backends.Options{ // It sends no request.
			S3:    backends.S3Options{Endpoint: test.endpoint, Credentials: issuer},
			Azure: backends.AzureOptions{Endpoint: test.endpoint, Credential: issuer},
			GCS:   backends.GCSOptions{Endpoint: test.endpoint, TokenSource: issuer},
		})
		assert.ErrorContains(t, err, test.expected, test)
	}
}
