package backends_test

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/azure"
	"github.com/nilvane/tailrace/internal/objectstore/backends"
	"github.com/nilvane/tailrace/internal/objectstore/gcs"
	"github.com/nilvane/tailrace/internal/objectstore/s3"
	"github.com/nilvane/tailrace/internal/objectstore/storetest"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestContract(t *testing.T) {
	testsByScheme := map[string]func(*testing.T){
		s3.Scheme:    func(t *testing.T) { runOnS3Servers(t, teststore.Kinds...) },
		azure.Scheme: func(t *testing.T) { runOnAzureServer(t, teststore.Devstore) },
		gcs.Scheme:   func(t *testing.T) { runOnGCSServer(t, teststore.Devstore) },
	}
	for _, scheme := range backends.ListSchemes() {
		require.Contains(t, testsByScheme, scheme, "each back end needs a server for storetest.RunBackendChecks")
		t.Run(scheme, testsByScheme[scheme])
	}
}

func runOnS3Servers(t *testing.T, kinds ...teststore.Kind) {
	for _, kind := range kinds {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			storetest.RunBackendChecks(t, storetest.Server{
				Endpoint: teststore.Start(t, kind).Endpoint, BucketURL: "s3://" + devcluster.Bucket, MissingBucketURL: "s3://missing",
				LimitPage: limitS3Page, ReplacesVacantKey: kind == teststore.MinIO, CreatesBucketOnWrite: kind == teststore.SeaweedFS,
				MayFailLosers: kind == teststore.MinIO, // It closes a connection after a 412, which fails the next request on it.
				Open:          openBackend,
			})
		})
	}
}

func TestContractOnDirectoryBucket(t *testing.T) {
	t.Parallel()
	server := teststore.Start(t, teststore.Devstore)
	require.NoError(t, openLogStore(t, server.Endpoint, directoryBucketURL).CreateBucket(t.Context()))
	storetest.RunBackendChecks(t, storetest.Server{
		Endpoint: server.Endpoint, BucketURL: directoryBucketURL, MissingBucketURL: "s3://missing--use1-az4--x-s3",
		Open: openLogStore, LimitPage: limitS3Page, HasNoSettings: true, IsAuthentication: isSessionRequest,
	})
}

func runOnAzureServer(t *testing.T, kind teststore.Kind) {
	t.Parallel()
	storetest.RunBackendChecks(t, storetest.Server{
		Endpoint: teststore.Start(t, kind).Endpoint, BucketURL: devcluster.FormatStoreURL(azure.Scheme, ""), MissingBucketURL: "az://" + devcluster.AzureAccount + "/missing",
		Open: openBackend, LimitPage: limitAzurePage, HidesLifecycle: true, LacksCopy: kind == teststore.Azurite,
	})
}

func runOnGCSServer(t *testing.T, kind teststore.Kind) {
	t.Parallel()
	server := teststore.Start(t, kind)
	if kind == teststore.Devstore { // The checks make one attempt of each change.
		server.UpdateFaults(t, func(faults *devstore.Faults) { faults.IgnoresKeyRateLimit = true })
	}
	storetest.RunBackendChecks(t, storetest.Server{
		Endpoint: server.Endpoint, BucketURL: devcluster.FormatStoreURL(gcs.Scheme, ""), MissingBucketURL: "gs://missing", Open: openBackend,
		LimitPage: func(request *http.Request, keyCount int) error {
			setParameter(request, "maxResults", keyCount)
			return nil
		},
	})
}

func openBackend(t *testing.T, endpoint, storeURL string) objectstore.Backend {
	return (&teststore.Server{Endpoint: endpoint}).Open(t, storeURL)
}

func setParameter(request *http.Request, name string, value int) {
	query := request.URL.Query()
	query.Set(name, strconv.Itoa(value))
	request.URL.RawQuery = query.Encode()
}

// limitAzurePage signs request again, because the signature covers the query.
func limitAzurePage(request *http.Request, keyCount int) error {
	setParameter(request, "maxresults", keyCount)
	key, err := base64.StdEncoding.DecodeString(devcluster.AzureKey)
	signature, query := hmac.New(sha256.New, key), request.URL.Query()
	fmt.Fprintf(signature, "GET%sx-ms-date:%s\nx-ms-version:%s\n/%s%s", strings.Repeat("\n", 12),
		request.Header.Get("X-Ms-Date"), request.Header.Get("X-Ms-Version"), devcluster.AzureAccount, request.URL.Path)
	for _, name := range slices.Sorted(maps.Keys(query)) {
		fmt.Fprintf(signature, "\n%s:%s", strings.ToLower(name), query.Get(name))
	}
	request.Header.Set("Authorization", "SharedKey "+devcluster.AzureAccount+":"+base64.StdEncoding.EncodeToString(signature.Sum(nil)))
	return err
}

// limitS3Page signs request again, because the signature covers the query.
func limitS3Page(request *http.Request, keyCount int) error {
	setParameter(request, "max-keys", keyCount)
	credentials := aws.Credentials{AccessKeyID: devcluster.AccessKey, SecretAccessKey: devcluster.SecretKey}
	return v4.NewSigner().SignHTTP(request.Context(), credentials, request, request.Header.Get("X-Amz-Content-Sha256"), "s3", "us-east-1", time.Now())
}

func TestOpenStoreNamesSupportedForms(t *testing.T) {
	for _, storeURL := range []string{"", "bucket/prefix", "gcs://bucket", "s3:/bucket"} {
		_, err := backends.OpenStore(t.Context(), storeURL, backends.Options{})
		assert.ErrorContains(t, err, "must have the form s3://BUCKET/PREFIX or az://ACCOUNT/CONTAINER/PREFIX or gs://BUCKET/PREFIX", storeURL)
	}
}
