package objectstore

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

var (
	// ErrNoBucket reports that the bucket is missing, which says nothing about any key.
	ErrNoBucket = errors.New("bucket does not exist (create it, or correct --store, --s3-endpoint or AWS_REGION)")
	// ErrAccessDenied reports that the store refused the credentials or the operation.
	ErrAccessDenied = errors.New("access denied (the AWS credentials need s3:GetObject, s3:PutObject, s3:DeleteObject and s3:ListBucket)")
)

// classifyError maps an SDK error to this package's errors, and names the
// outcome for the request counter.
func classifyError(err error) (outcome string, classified error) {
	if err == nil {
		return "ok", nil
	}
	var code string
	if apiError, ok := errors.AsType[smithy.APIError](err); ok {
		code = apiError.ErrorCode()
	}
	status := getStatusCode(err)
	switch {
	// A 404 without this code may come from a proxy or a missing bucket, and
	// must never pass for the tail of the log.
	case status == http.StatusNotFound && code == "NoSuchKey":
		return "not_found", ErrNotFound
	case status == http.StatusPreconditionFailed:
		return "exists", ErrExists
	case code == "NoSuchBucket", code == "PermanentRedirect":
		return "error", fmt.Errorf("%w: %w", ErrNoBucket, err)
	// The SDK signs later requests with the time of this response, so the 403 is transient.
	case code == "RequestTimeTooSkewed":
		return "error", err
	case status == http.StatusForbidden, status == http.StatusUnauthorized:
		return "error", fmt.Errorf("%w: %w", ErrAccessDenied, err)
	case status == http.StatusServiceUnavailable, status == http.StatusTooManyRequests:
		return "throttled", fmt.Errorf("%w: %w", ErrThrottled, err)
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return "canceled", err
	default:
		return "error", err
	}
}

// getStatusCode returns the HTTP status that caused err, or 0.
func getStatusCode(err error) int {
	if responseError, ok := errors.AsType[*smithyhttp.ResponseError](err); ok {
		return responseError.HTTPStatusCode()
	}
	return 0
}
