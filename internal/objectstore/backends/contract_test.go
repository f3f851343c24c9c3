package backends_test

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/backends"
	"github.com/nilvane/tailrace/internal/objectstore/s3"
	"github.com/nilvane/tailrace/internal/objectstore/storetest"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestContract(t *testing.T) {
	testsByScheme := map[string]func(*testing.T){
		s3.Scheme: func(t *testing.T) { runOnS3Servers(t, teststore.Kinds...) },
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
				Open: func(t *testing.T, endpoint, storeURL string) objectstore.Backend {
					return (&teststore.Server{Endpoint: endpoint}).Open(t, storeURL)
				},
			})
		})
	}
}

// limitS3Page signs request again, because the signature covers the query.
func limitS3Page(request *http.Request, keyCount int) error {
	query := request.URL.Query()
	query.Set("max-keys", strconv.Itoa(keyCount))
	request.URL.RawQuery = query.Encode()
	credentials := aws.Credentials{AccessKeyID: devcluster.AccessKey, SecretAccessKey: devcluster.SecretKey}
	return v4.NewSigner().SignHTTP(request.Context(), credentials, request, request.Header.Get("X-Amz-Content-Sha256"), "s3", "us-east-1", time.Now())
}

func TestOpenStoreNamesSupportedForms(t *testing.T) {
	for _, storeURL := range []string{"", "bucket/prefix", "gs://bucket", "s3:/bucket"} {
		_, err := backends.OpenStore(t.Context(), storeURL, backends.Options{})
		assert.ErrorContains(t, err, "must have the form s3://BUCKET/PREFIX", storeURL)
	}
}
