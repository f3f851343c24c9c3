package devstore

import (
	"net/http"
	"strings"

	"github.com/nilvane/tailrace/internal/objectstore/s3"
)

// s3Dialect is S3's REST API, in path style.
type s3Dialect struct{}

func (s3Dialect) writeError(writer http.ResponseWriter, _ storeRequest, err *storeError) {
	writeXML(writer, err.status, err)
}

func parseS3Request(httpRequest *http.Request) storeRequest {
	request := storeRequest{Request: httpRequest, dialect: s3Dialect{}}
	request.bucketName, request.key, _ = strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	_, credential, _ := strings.Cut(request.Header.Get("Authorization"), "Credential=")
	request.accessKey, _, _ = strings.Cut(credential, "/")
	request.operation = classifyS3Request(request)
	if s3.IsDirectoryBucket(request.bucketName) {
		return convertToExpress(request)
	}
	return request
}

// classifyS3Request refuses what it does not implement, because ignoring a condition,
// an encoding or a subresource would store or return the wrong bytes.
func classifyS3Request(r storeRequest) operation {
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
