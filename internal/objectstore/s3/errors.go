package s3

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

// These add the remedy on S3 to the errors of the contract.
var (
	errNoBucket     = fmt.Errorf("%w (create it, or correct --store, --s3-endpoint or AWS_REGION)", objectstore.ErrNoBucket)
	errAccessDenied = fmt.Errorf("%w (the AWS credentials need s3:GetObject, s3:PutObject, s3:DeleteObject and s3:ListBucket, "+
		"or s3express:CreateSession for a directory bucket, "+
		"and a bucket policy may require --s3-encryption or --s3-kms-key-id)", objectstore.ErrAccessDenied)
	errNotAuthenticated = fmt.Errorf("%w (the AWS access key or its secret is wrong or revoked, or a proxy changes signed headers)", objectstore.ErrAccessDenied)
	errTokenRejected    = fmt.Errorf("the AWS %w", objectstore.ErrTokenRejected)
)

// transientBadRequestCodes have status 400, although a retry may succeed. The SDK
// gives the code BadRequest to a response without an error document, as from a proxy.
var transientBadRequestCodes = []string{"BadRequest", "RequestTimeout", "IncompleteBody", "BadDigest", "KMS.KMSInternalException", "KMS.DependencyTimeoutException"}

// classifyError maps an SDK error to the errors of package objectstore.
func classifyError(err error) error {
	if err == nil {
		return nil
	}
	code, status := getErrorCode(err), getStatusCode(err)
	if limitErr := storehttp.FindLimitError(status, code); limitErr != nil {
		return fmt.Errorf("%w: %w", limitErr, err)
	}
	_, isThrottleCode := retry.DefaultThrottleErrorCodes[strings.TrimPrefix(code, "KMS.")]
	switch {
	// A 404 without this code may come from a proxy or a missing bucket, and
	// must never pass for the tail of the log.
	case status == http.StatusNotFound && code == "NoSuchKey":
		return objectstore.ErrNotFound
	case status == http.StatusPreconditionFailed:
		return objectstore.ErrExists
	case status == http.StatusConflict:
		return fmt.Errorf("%w: %w", objectstore.ErrConflict, err)
	// R2 and GCS limit the writes of one key with this status, and other stores all requests.
	case status == http.StatusTooManyRequests:
		return fmt.Errorf("%w: %w", objectstore.ErrTooManyRequests, err)
	// MinIO gives this code, with status 503, when too few drives can read an object.
	case code == "SlowDownRead":
		return fmt.Errorf("%w, or %w: %w", objectstore.ErrThrottled, objectstore.ErrInternal, err)
	// S3 can report SlowDown with status 200, and KMS its throttling with 400.
	case isThrottleCode, status == http.StatusServiceUnavailable:
		return fmt.Errorf("%w: %w", objectstore.ErrThrottled, err)
	case code == "NoSuchBucket":
		return fmt.Errorf("%w: %w", errNoBucket, err)
	case code == "PermanentRedirect", code == "AuthorizationHeaderMalformed" && strings.Contains(err.Error(), "region"), findRedirectHeader(err) != nil:
		return fmt.Errorf("%w (set AWS_REGION to %s): %w", objectstore.ErrWrongRegion, describeRegion(err), err)
	case slices.Contains(rejectedTokenCodes, code):
		return fmt.Errorf("%w: %w", errTokenRejected, err)
	// The SDK signs later requests with the time of this response, so the 403 is transient.
	case code == "RequestTimeTooSkewed":
		return err
	case code == "SignatureDoesNotMatch", code == "InvalidAccessKeyId":
		return fmt.Errorf("%w: %w", errNotAuthenticated, err)
	// DeleteObjects reports a denial for each key, with status 200.
	case status == http.StatusForbidden, status == http.StatusUnauthorized, code == "AccessDenied":
		return fmt.Errorf("%w: %w", errAccessDenied, err)
	case status == http.StatusBadRequest && !slices.Contains(transientBadRequestCodes, code), status == http.StatusMethodNotAllowed, status == http.StatusNotImplemented:
		return fmt.Errorf("%w: %w", objectstore.ErrRejected, err)
	// The error of one key of DeleteObjects has no status.
	case status == http.StatusInternalServerError, status == 0 && code == "InternalError":
		return fmt.Errorf("%w: %w", objectstore.ErrInternal, err)
	default:
		return err
	}
}

func getErrorCode(err error) string {
	if apiError, ok := errors.AsType[smithy.APIError](err); ok {
		return apiError.ErrorCode()
	}
	return ""
}

// getResponse returns the response that caused err, or an empty one.
func getResponse(err error) http.Response {
	if responseError, ok := errors.AsType[*smithyhttp.ResponseError](err); ok && responseError.Response.Response != nil {
		return *responseError.Response.Response
	}
	return http.Response{}
}

func getStatusCode(err error) int { return getResponse(err).StatusCode }

// findRedirectHeader returns the header of the redirect that caused err, or nil. The client follows
// one for a GET, but without its signature, and is then denied access.
func findRedirectHeader(err error) http.Header {
	switch response := getResponse(err); {
	case response.StatusCode == http.StatusMovedPermanently, response.StatusCode == http.StatusTemporaryRedirect:
		return response.Header
	case response.StatusCode == http.StatusForbidden && response.Request != nil && response.Request.Response != nil:
		return response.Request.Response.Header
	}
	return nil
}

func describeRegion(err error) string {
	const regionHeader = "X-Amz-Bucket-Region"
	return cmp.Or(findRedirectHeader(err).Get(regionHeader), getResponse(err).Header.Get(regionHeader), "the bucket's region")
}
