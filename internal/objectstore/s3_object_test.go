package objectstore

import (
	"net/http"
	"regexp"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Delete uses the SDK's middleware stack. No request leaves the process.
func TestObjectClientAddressesAndSignsAsSDK(t *testing.T) {
	for name, testCase := range map[string]struct{ bucket, endpoint, variable, value string }{
		"virtual host":      {"bucket", "", "AWS_REGION", "eu-west-1"},
		"dotted bucket":     {"a.bucket", "", "AWS_REGION", "cn-north-1"},
		"global region":     {"bucket", "", "AWS_REGION", "aws-global"},
		"FIPS region":       {"bucket", "", "AWS_REGION", "fips-us-gov-west-1"},
		"dual stack":        {"bucket", "", "AWS_USE_DUALSTACK_ENDPOINT", "true"},
		"endpoint variable": {"bucket", "", "AWS_ENDPOINT_URL_S3", "http://127.0.0.1:1"},
		"endpoint path":     {"bucket", "http://localhost:80/base/", "AWS_REGION", "auto"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
			t.Setenv("AWS_REGION", "us-east-2")
			t.Setenv(testCase.variable, testCase.value)
			store, err := OpenS3(t.Context(), S3Options{
				URL: "s3://" + testCase.bucket + "/a=b@c+d", Endpoint: testCase.endpoint,
				Credentials: credentials.NewStaticCredentialsProvider("id", "secret", "token"),
			})
			require.NoError(t, err)
			var requests [][]string
			store.transport.client = smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
				scope := regexp.MustCompile(`[^/]+/[^/]+/aws4_request`).FindString(request.Header.Get("Authorization"))
				requests = append(requests, []string{
					request.URL.Scheme, request.URL.Host, request.Host, request.URL.EscapedPath(), scope, request.Header.Get("X-Amz-Security-Token"),
				})
				return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
			})
			const key = "log/ é%?#"
			require.NoError(t, store.Delete(t.Context(), key))
			require.NoError(t, store.Put(t.Context(), key, nil))
			assert.Equal(t, requests[0], requests[1])
		})
	}
}
