package devstore

import (
	"encoding/xml"
	"net/http"
	"slices"

	"github.com/nilvane/tailrace/internal/objectstore/s3"
)

// operation names a kind of request in Stats.
type operation string

const (
	operationGet           operation = "get"
	operationPut           operation = "put"
	operationCreate        operation = "create"
	operationCopy          operation = "copy"
	operationList          operation = "list"
	operationDelete        operation = "delete"
	operationCreateBucket  operation = "create_bucket"
	operationCreateSession operation = "create_session"
	operationGetSettings   operation = "get_settings"
	operationUnsupported   operation = "unsupported"
)

func (o operation) isMutation() bool {
	return o == operationPut || o == operationCreate || o == operationCopy || o == operationDelete
}

// dialect is one provider's protocol. All dialects serve the same buckets.
type dialect interface {
	// prepareAction reads a supported request. bucket is nil only if request.isForAccount is set.
	prepareAction(bucket *bucket, request storeRequest, faults *Faults) action
	writeCreatedBucket(writer http.ResponseWriter)
	writeError(writer http.ResponseWriter, request storeRequest, err *storeError)
}

// storeRequest is a request with what fault injection must know of it.
type storeRequest struct {
	*http.Request
	dialect    dialect
	operation  operation
	bucketName string
	key        string
	// accessKey identifies the client: the AWS access key, Azure's SAS parameter sig, or a bearer token.
	accessKey string
	// batch is nil unless the body holds other requests.
	batch *batchFormat
	// isForAccount is set if the request names no bucket.
	isForAccount bool
}

// parseRequest selects the dialect by a header that each provider's clients always send.
func parseRequest(request *http.Request) storeRequest {
	switch {
	case request.Header.Get("X-Ms-Version") != "":
		return parseAzureRequest(request)
	case request.Header.Get("X-Goog-Api-Client") != "":
		return parseGCSRequest(request)
	default:
		return parseS3Request(request)
	}
}

func (r storeRequest) writeError(writer http.ResponseWriter, err error) {
	r.dialect.writeError(writer, r, convertError(err))
}

func (r storeRequest) hasOnlyParameters(names ...string) bool {
	for name := range r.URL.Query() {
		if !slices.Contains(names, name) {
			return false
		}
	}
	return true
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
