package s3_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/objectstore/s3"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func formatErrorDocument(code, message string) string {
	return fmt.Sprintf("<Error><Code>%s</Code><Message>%s</Message></Error>", code, message)
}

func TestErrorCodesAreClassified(t *testing.T) {
	sentinels := []error{objectstore.ErrThrottled, objectstore.ErrConflict, objectstore.ErrRejected, objectstore.ErrWrongRegion, objectstore.ErrAccessDenied, objectstore.ErrFull, objectstore.ErrTooLarge}
	for code, test := range map[string]struct {
		status   int
		expected error
	}{
		"SlowDown":                       {http.StatusOK, objectstore.ErrThrottled},
		"KMS.ThrottlingException":        {http.StatusBadRequest, objectstore.ErrThrottled},
		"RequestLimitExceeded":           {http.StatusForbidden, objectstore.ErrThrottled},
		"ConditionalRequestConflict":     {http.StatusConflict, objectstore.ErrConflict},
		"KMS.DisabledException":          {http.StatusBadRequest, objectstore.ErrRejected},
		"NotImplemented":                 {http.StatusNotImplemented, objectstore.ErrRejected},
		"AuthorizationHeaderMalformed":   {http.StatusBadRequest, objectstore.ErrWrongRegion},
		"QuotaExceeded":                  {http.StatusForbidden, objectstore.ErrFull},
		"XMinioAdminBucketQuotaExceeded": {http.StatusBadRequest, objectstore.ErrFull},
		"EntityTooLarge":                 {http.StatusBadRequest, objectstore.ErrTooLarge},
		"RequestTimeout":                 {http.StatusBadRequest, nil},
		"ExpiredToken":                   {http.StatusBadRequest, nil},
	} {
		store, _ := openScriptedStore(t, response{status: test.status, body: formatErrorDocument(code, "the region 'us-east-1' is wrong")})
		err := store.Create(t.Context(), "key", nil)
		require.Error(t, err, code)
		for _, sentinel := range sentinels {
			assert.Equal(t, errors.Is(test.expected, sentinel), errors.Is(err, sentinel), "%s: %v: %v", code, sentinel, err)
		}
	}
	store, _ := openScriptedStore(t, response{status: http.StatusOK, body: "<DeleteResult>" + formatErrorDocument("SlowDown", "") + "</DeleteResult>"})
	assert.ErrorIs(t, store.Delete(t.Context(), "a", "b"), objectstore.ErrThrottled)
}

func TestRetryReportsPermanentErrorAsSuch(t *testing.T) {
	t.Parallel()
	store, requestCount := openScriptedStore(t, response{status: http.StatusBadRequest, body: formatErrorDocument("KMS.DisabledException", "")})
	_, err := retry.GetBounded(t.Context(), store, "key")
	assert.ErrorIs(t, err, objectstore.ErrRejected)
	assert.EqualValues(t, 1, requestCount.Load())

	// Static credentials stay expired.
	store, _ = openScriptedStore(t, response{status: http.StatusBadRequest, body: formatErrorDocument("ExpiredToken", "")})
	_, err = retry.GetBounded(t.Context(), store, "key")
	assert.ErrorContains(t, err, "renew the credentials")
	assert.NotErrorIs(t, err, objectstore.ErrUnavailable)
}

func TestRedirectNamesRegion(t *testing.T) {
	otherRegion := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusForbidden) }))
	defer otherRegion.Close()
	for _, status := range []int{http.StatusMovedPermanently, http.StatusTemporaryRedirect} {
		store := openStoreWithHandler(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("X-Amz-Bucket-Region", "eu-north-1")
			writer.Header().Set("Location", otherRegion.URL)
			writer.WriteHeader(status)
		})
		_, getErr := retry.GetBounded(t.Context(), store, "key")
		for _, err := range []error{getErr, store.Create(t.Context(), "key", []byte("body"))} {
			assert.ErrorIs(t, err, objectstore.ErrWrongRegion, status)
			assert.ErrorContains(t, err, "set AWS_REGION to eu-north-1", status)
		}
	}
}

func TestEncryptionHeadersAreSentAndSigned(t *testing.T) {
	var header atomic.Pointer[http.Header]
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header.Store(&request.Header)
		setETag(writer)
	}))
	defer server.Close()
	open := func(encryption, keyID string) (objectstore.Backend, error) {
		return s3.Open(t.Context(), "s3://bucket", s3.Options{
			Endpoint: server.URL, Credentials: credentials.NewStaticCredentialsProvider("key", "secret", ""), Encryption: encryption, KMSKeyID: keyID,
		})
	}
	for options, expected := range map[[2]string][2]string{
		{}: {}, {"AES256", ""}: {"AES256", ""}, {"", "alias/log"}: {"aws:kms", "alias/log"}, {"aws:kms:dsse", "alias/log"}: {"aws:kms:dsse", "alias/log"},
	} {
		store := testassert.RequireOK(open(options[0], options[1]))(t)
		for _, write := range []func(context.Context, string, []byte) error{store.Create, store.Put} {
			require.NoError(t, write(t.Context(), "key", nil))
			sent := header.Load()
			assert.Equal(t, expected, [2]string{sent.Get("X-Amz-Server-Side-Encryption"), sent.Get("X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id")})
			assert.Equal(t, expected[0] != "", strings.Contains(sent.Get("Authorization"), "x-amz-server-side-encryption"))
		}
	}
	for _, options := range [][2]string{{"kms", ""}, {"AES256", "alias/log"}} {
		_, err := open(options[0], options[1])
		assert.ErrorContains(t, err, "--s3-encryption")
	}
}

func TestLifecycleRulesThatEndangerPrefix(t *testing.T) {
	const expiry, enabled = "<Expiration><Days>30</Days></Expiration>", "<Status>Enabled</Status>"
	for rule, isUnsafe := range map[string]bool{
		enabled + expiry:                                                              true,
		enabled + expiry + "<Filter></Filter>":                                        true,
		enabled + expiry + "<Prefix>de</Prefix>":                                      true,
		enabled + expiry + "<Prefix>other/</Prefix>":                                  false,
		"<Status>Disabled</Status>" + expiry:                                          false,
		enabled + expiry + "<Filter><Prefix>dev/log/</Prefix></Filter>":               true,
		enabled + expiry + "<Filter><Prefix>dev-2/</Prefix></Filter>":                 false,
		enabled + expiry + "<Filter><Tag><Key>a</Key><Value>b</Value></Tag></Filter>": false,
		enabled + expiry + "<Filter><And><Prefix>dev/</Prefix><ObjectSizeGreaterThan>9</ObjectSizeGreaterThan></And></Filter>": true,
		enabled + expiry + "<Filter><And><Prefix>dev/</Prefix><Tag><Key>a</Key><Value>b</Value></Tag></And></Filter>":          false,
		enabled + "<Expiration><Date>2040-01-01T00:00:00Z</Date></Expiration>":                                                 true,
		enabled + "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>":                       false,
		enabled + "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>":              false,
		enabled + "<Transition><Days>30</Days><StorageClass>GLACIER</StorageClass></Transition>":                               true,
		enabled + "<Transition><Days>30</Days><StorageClass>STANDARD_IA</StorageClass></Transition>":                           false,
	} {
		store, _ := openScriptedStore(t, response{status: http.StatusOK, body: "<LifecycleConfiguration><Rule>" + rule + "</Rule></LifecycleConfiguration>"})
		if err := store.CheckLifecycle(t.Context()); isUnsafe {
			assert.ErrorIs(t, err, objectstore.ErrUnsafeLifecycle, rule)
		} else {
			assert.NoError(t, err, rule)
		}
	}
}

func TestParentReportsRejectedCredentials(t *testing.T) {
	store, _ := openScriptedStore(t, response{status: http.StatusForbidden, body: formatErrorDocument("InvalidAccessKeyId", "")})
	parent, _ := store.OpenParent()
	require.NotNil(t, parent)
	_, err := parent.Get(t.Context(), "key")
	assert.ErrorIs(t, err, objectstore.ErrAccessDenied)
}

func TestOnlyFailuresInsideTheStoreAreInternal(t *testing.T) {
	for code, test := range map[string]struct {
		status     int
		isInternal bool
	}{
		"InternalError": {http.StatusInternalServerError, true},
		"SlowDownRead":  {http.StatusServiceUnavailable, true},
		"SlowDown":      {http.StatusServiceUnavailable, false},
		"BadGateway":    {http.StatusBadGateway, false},
	} {
		store, _ := openScriptedStore(t, response{status: test.status, body: formatErrorDocument(code, "")})
		_, err := store.Get(t.Context(), "key")
		assert.Equal(t, test.isInternal, errors.Is(err, objectstore.ErrInternal), code)
	}
}
