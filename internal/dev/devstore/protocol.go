package devstore

import (
	"encoding/xml"
	"errors"
	"net/http"
	"strings"

	"github.com/nilvane/tailrace/internal/objectstore/s3"
)

type s3Error struct {
	XMLName xml.Name `xml:"Error"`
	Code    string
	Message string
	status  int
}

func (e *s3Error) Error() string { return e.Code + ": " + e.Message }

func newS3Error(status int, code, message string) *s3Error {
	return &s3Error{status: status, Code: code, Message: message}
}

var (
	errNoSuchKey          = newS3Error(http.StatusNotFound, "NoSuchKey", "the key does not exist")
	errNoSuchBucket       = newS3Error(http.StatusNotFound, "NoSuchBucket", "the bucket does not exist")
	errPreconditionFailed = newS3Error(http.StatusPreconditionFailed, "PreconditionFailed", "the key exists")
	errETagMismatch       = newS3Error(http.StatusPreconditionFailed, "PreconditionFailed", "the object does not match If-Match")
	errConflict           = newS3Error(http.StatusConflict, "ConditionalRequestConflict", "injected conflict")
	errSlowDown           = newS3Error(http.StatusServiceUnavailable, "SlowDown", "injected throttling")
	errKeyRateLimit       = newS3Error(http.StatusTooManyRequests, "TooManyRequests", "a key accepts one write a second")
	errNoLifecycle        = newS3Error(http.StatusNotFound, "NoSuchLifecycleConfiguration", "the bucket has no lifecycle rules")
	errInjected           = newS3Error(http.StatusInternalServerError, "InternalError", "injected failure")
	errBadDigest          = newS3Error(http.StatusBadRequest, "BadDigest", "the body does not match Content-MD5 or x-amz-checksum-crc32")
	errInvalidBucketName  = newS3Error(http.StatusBadRequest, "InvalidBucketName", "the bucket name is not valid")
	errKeyTooLong         = newS3Error(http.StatusBadRequest, "KeyTooLongError", "the URL-escaped key exceeds 253 bytes")
	errInvalidMaxKeys     = newS3Error(http.StatusBadRequest, "InvalidArgument", "max-keys must be a positive integer")
	errMalformedDelete    = newS3Error(http.StatusBadRequest, "MalformedXML", "the body must be a Delete element with at most 1000 keys")
	errNotImplemented     = newS3Error(http.StatusNotImplemented, "NotImplemented", "the development store implements only the requests that Tailrace sends")
)

// operation names a kind of request in Stats.
type operation string

const (
	operationGet          operation = "get"
	operationPut          operation = "put"
	operationCreate       operation = "create"
	operationCopy         operation = "copy"
	operationList         operation = "list"
	operationDelete       operation = "delete"
	operationCreateBucket operation = "create_bucket"
	operationGetSettings  operation = "get_settings"
	operationUnsupported  operation = "unsupported"
)

func (o operation) isMutation() bool {
	return o == operationPut || o == operationCreate || o == operationCopy || o == operationDelete
}

// s3Request is a path-style S3 request.
type s3Request struct {
	*http.Request
	operation  operation
	bucketName string
	key        string
	accessKey  string
}

func parseRequest(httpRequest *http.Request) s3Request {
	request := s3Request{Request: httpRequest}
	request.bucketName, request.key, _ = strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	_, credential, _ := strings.Cut(request.Header.Get("Authorization"), "Credential=")
	request.accessKey, _, _ = strings.Cut(credential, "/")
	request.operation = request.classify()
	return request
}

// classify refuses what it does not implement, because ignoring a condition,
// an encoding or a subresource would store or return the wrong bytes.
func (r s3Request) classify() operation {
	query := r.URL.Query()
	query.Del("x-id") // The SDK's name for the operation.
	condition := r.Header.Get("If-None-Match")
	isOverwrite := r.Method == http.MethodPut && r.key != "" && condition == ""
	isPlain := len(query) == 0 && (isOverwrite || r.Header.Get("If-Match") == "") && r.Header.Get("X-Amz-Copy-Source") == "" &&
		!strings.HasPrefix(r.Header.Get("X-Amz-Content-Sha256"), "STREAMING-")
	switch {
	case r.key == "" && r.Method == http.MethodPut && isPlain:
		return operationCreateBucket
	case r.key == "" && r.Method == http.MethodGet && query.Get("list-type") == "2" && query.Get("delimiter") == "":
		return operationList
	case r.key == "" && r.Method == http.MethodGet && (query.Has("lifecycle") || query.Has("versioning")):
		return operationGetSettings
	case r.key == "" && r.Method == http.MethodPost && query.Has("delete"):
		return operationDelete
	case isOverwrite && len(query) == 0 && isPlainCopy(r.Header):
		return operationCopy
	case r.key == "" || !isPlain:
		return operationUnsupported
	case r.Method == http.MethodGet, r.Method == http.MethodHead:
		return operationGet
	case r.Method == http.MethodDelete:
		return operationDelete
	case r.Method == http.MethodPut && condition == "*":
		return operationCreate
	case r.Method == http.MethodPut && condition == "":
		return operationPut
	default:
		return operationUnsupported
	}
}

func isValidBucketName(name string) bool {
	location, err := s3.ParseLocation("s3://" + name)
	return err == nil && location.Bucket == name
}

func writeXML(writer http.ResponseWriter, status int, document any) {
	writer.Header().Set("Content-Type", "application/xml")
	writer.WriteHeader(status)
	_ = xml.NewEncoder(writer).Encode(document) // It fails only if the client is gone.
}

func writeError(writer http.ResponseWriter, err error) {
	document, isS3Error := errors.AsType[*s3Error](err)
	if !isS3Error {
		document = newS3Error(http.StatusInternalServerError, "InternalError", err.Error())
	}
	writeXML(writer, document.status, document)
}
