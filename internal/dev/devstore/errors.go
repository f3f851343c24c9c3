package devstore

import (
	"encoding/xml"
	"errors"
	"net/http"
)

// storeError is a failure in S3's form. The other dialects translate it.
type storeError struct {
	XMLName xml.Name `xml:"Error"`
	Code    string
	Message string
	status  int
}

func (e *storeError) Error() string { return e.Code + ": " + e.Message }

func newStoreError(status int, code, message string) *storeError {
	return &storeError{status: status, Code: code, Message: message}
}

var (
	errNoSuchKey          = newStoreError(http.StatusNotFound, "NoSuchKey", "the key does not exist")
	errNoSuchBucket       = newStoreError(http.StatusNotFound, "NoSuchBucket", "the bucket does not exist")
	errPreconditionFailed = newStoreError(http.StatusPreconditionFailed, "PreconditionFailed", "the key exists")
	errETagMismatch       = newStoreError(http.StatusPreconditionFailed, "PreconditionFailed", "the object does not match If-Match")
	errConflict           = newStoreError(http.StatusConflict, "ConditionalRequestConflict", "injected conflict")
	errSlowDown           = newStoreError(http.StatusServiceUnavailable, "SlowDown", "injected throttling")
	errKeyRateLimit       = newStoreError(http.StatusTooManyRequests, "TooManyRequests", "a key accepts one write a second")
	errNoLifecycle        = newStoreError(http.StatusNotFound, "NoSuchLifecycleConfiguration", "the bucket has no lifecycle rules")
	errInjected           = newStoreError(http.StatusInternalServerError, "InternalError", "injected failure")
	errBadDigest          = newStoreError(http.StatusBadRequest, "BadDigest", "the body does not match Content-MD5 or x-amz-checksum-crc32")
	errInvalidBucketName  = newStoreError(http.StatusBadRequest, "InvalidBucketName", "the bucket name is not valid")
	errKeyTooLong         = newStoreError(http.StatusBadRequest, "KeyTooLongError", "the URL-escaped key exceeds 253 bytes")
	errInvalidMaxKeys     = newStoreError(http.StatusBadRequest, "InvalidArgument", "max-keys must be a positive integer")
	errMalformedDelete    = newStoreError(http.StatusBadRequest, "MalformedXML", "the body must be a Delete element with at most 1000 keys")
	errInvalidRange       = newStoreError(http.StatusRequestedRangeNotSatisfiable, "InvalidRange", "the range starts after the end of the object")
	errMalformedRequest   = newStoreError(http.StatusBadRequest, "InvalidArgument", "the multipart body or a parameter is not valid")
	errTooLarge           = newStoreError(http.StatusRequestEntityTooLarge, "EntityTooLarge", "injected limit of the body's size")
	errQuotaExceeded      = newStoreError(http.StatusForbidden, "QuotaExceeded", "injected quota")
	errNotImplemented     = newStoreError(http.StatusNotImplemented, "NotImplemented", "the development store implements only the requests that Tailrace sends")
)

func convertError(err error) *storeError {
	if converted, isStoreError := errors.AsType[*storeError](err); isStoreError {
		return converted
	}
	return newStoreError(http.StatusInternalServerError, "InternalError", err.Error())
}
