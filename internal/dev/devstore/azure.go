package devstore

import (
	"bufio"
	"cmp"
	"crypto/md5"
	"encoding/xml"
	"hash"
	"net/http"
	"net/textproto"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// azureDialect is Azure's Blob service, with paths of the form /ACCOUNT/CONTAINER/BLOB. Every account has the same containers.
type azureDialect struct{}

// azureErrors translates errors. Azure has no error for overlapping writes, so a conflict becomes a timeout of the operation.
var azureErrors = map[*storeError]struct {
	status int
	code   string
}{
	errNoSuchKey:          {http.StatusNotFound, "BlobNotFound"},
	errNoSuchBucket:       {http.StatusNotFound, "ContainerNotFound"},
	errPreconditionFailed: {http.StatusConflict, "BlobAlreadyExists"},
	errETagMismatch:       {http.StatusPreconditionFailed, "ConditionNotMet"},
	errConflict:           {http.StatusInternalServerError, "OperationTimedOut"},
	errSlowDown:           {http.StatusServiceUnavailable, "ServerBusy"},
	errKeyRateLimit:       {http.StatusServiceUnavailable, "ServerBusy"},
	errQuotaExceeded:      {http.StatusInsufficientStorage, "InsufficientStorage"},
	errBadDigest:          {http.StatusBadRequest, "Md5Mismatch"},
}

func (azureDialect) writeError(writer http.ResponseWriter, request storeRequest, err *storeError) {
	translated := newStoreError(cmp.Or(azureErrors[err].status, err.status), cmp.Or(azureErrors[err].code, err.Code), err.Message)
	if request.operation == operationCopy && err == errNoSuchKey {
		writer.Header().Set("X-Ms-Copy-Source-Error-Code", translated.Code)
		translated.Code = "CannotVerifyCopySource"
	}
	writer.Header().Set("X-Ms-Error-Code", translated.Code)
	writeXML(writer, translated.status, translated)
}

func (azureDialect) writeCreatedBucket(writer http.ResponseWriter) {
	writer.WriteHeader(http.StatusCreated)
}

func parseAzureRequest(httpRequest *http.Request) storeRequest {
	r := storeRequest{Request: httpRequest, dialect: azureDialect{}, operation: operationUnsupported}
	r.bucketName, r.key = splitAzurePath(r.URL.Path)
	query := r.URL.Query()
	r.accessKey = cmp.Or(query.Get("sig"), strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
	route := strings.TrimSpace(r.Method + " " + query.Get("restype") + " " + query.Get("comp"))
	if r.key != "" {
		r.operation = classifyBlobRequest(route, r.Header)
		return r
	}
	switch route {
	case "PUT container":
		r.operation = operationCreateBucket
	case "GET container list":
		if !query.Has("delimiter") && !query.Has("include") {
			r.operation = operationList
		}
	case "GET container", "GET account properties":
		r.operation = operationGetSettings
	case "GET service properties":
		r.operation, r.isForAccount = operationGetSettings, true
	case "POST container batch":
		r.operation, r.batch = operationDelete, &batchFormat{maxRequestCount: 256, status: http.StatusAccepted, parseRequest: parseAzureRequest}
	}
	return r
}

func splitAzurePath(path string) (container, blob string) {
	_, path, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	container, blob, _ = strings.Cut(path, "/")
	return container, blob
}

func classifyBlobRequest(route string, header http.Header) operation {
	ifNoneMatch, isCopy := header.Get("If-None-Match"), header.Get("X-Ms-Copy-Source") != ""
	isUnconditional := ifNoneMatch == "" && header.Get("If-Match") == ""
	switch isPut := route == http.MethodPut && header.Get("X-Ms-Blob-Type") == "BlockBlob"; {
	case route == http.MethodGet && isUnconditional:
		return operationGet
	case route == http.MethodDelete && isUnconditional:
		return operationDelete
	case isPut && isCopy && isUnconditional:
		return operationCopy
	case isPut && !isCopy && ifNoneMatch == "*":
		return operationCreate
	case isPut && !isCopy && ifNoneMatch == "":
		return operationPut
	default:
		return operationUnsupported
	}
}

func (azureDialect) prepareAction(bucket *bucket, request storeRequest, faults *Faults) action {
	switch query := request.URL.Query(); request.operation {
	case operationGet:
		return prepareGet(bucket, request, func(header http.Header, current object) {
			header.Set("ETag", strconv.Quote(current.formatGeneration()))
		})
	case operationGetSettings:
		return prepareAzureSettings(query.Get("restype"), faults.BucketSettings)
	case operationList:
		return preparePage(bucket, pageQuery{query.Get("prefix"), query.Get("startFrom"), query.Get("marker"), query.Get("maxresults"), 5000}, writeAzurePage)
	case operationDelete:
		return prepareDelete(bucket, request.key, precondition{isOccupied: true}, http.StatusAccepted)
	default:
		return prepareAzureWrite(bucket, request, faults)
	}
}

func prepareAzureSettings(resourceType string, settings map[string]string) action {
	if resourceType == "service" {
		return newStaticAction(nil, cmp.Or(settings[resourceType], "<StorageServiceProperties/>"))
	}
	header, err := textproto.NewReader(bufio.NewReader(strings.NewReader(settings[resourceType] + "\n\n"))).ReadMIMEHeader()
	if err != nil {
		return newFailedAction(err)
	}
	return newStaticAction(http.Header(header), "")
}

func prepareAzureWrite(bucket *bucket, request storeRequest, faults *Faults) (prepared action) {
	digest := md5.New()
	target := write{
		key: request.key, body: request.Body, dateOffset: faults.DateOffset, checksums: map[hash.Hash]string{digest: request.Header.Get("Content-MD5")},
		precondition: precondition{isVacant: faults.isCreateOnly(request), generation: strings.Trim(request.Header.Get("If-Match"), `"`)},
	}
	if request.operation == operationCopy {
		source, err := url.Parse(request.Header.Get("X-Ms-Copy-Source"))
		if err != nil {
			return newFailedAction(errMalformedRequest)
		}
		container, sourceKey := splitAzurePath(source.Path)
		if container != request.bucketName {
			return newFailedAction(errNotImplemented)
		}
		target.checksums[digest] = request.Header.Get("X-Ms-Source-Content-Md5")
		prepared = prepareCopy(bucket, sourceKey, target)
	} else {
		prepared = prepareWrite(bucket, target)
	}
	prepared.respond = func(writer http.ResponseWriter) {
		if request.operation != operationCopy {
			writer.Header().Set("Content-MD5", formatChecksum(digest))
		}
		writer.WriteHeader(http.StatusCreated)
	}
	return prepared
}

func writeAzurePage(writer http.ResponseWriter, objects []object, nextToken string) {
	type blob struct {
		Name         string
		LastModified string `xml:"Properties>Last-Modified"`
		Size         int64  `xml:"Properties>Content-Length"`
	}
	page := struct {
		XMLName    xml.Name `xml:"EnumerationResults"`
		Blobs      []blob   `xml:"Blobs>Blob"`
		NextMarker string
	}{NextMarker: nextToken}
	for _, listed := range objects {
		page.Blobs = append(page.Blobs, blob{listed.key, time.Unix(0, listed.modifiedAt).UTC().Format(http.TimeFormat), listed.size})
	}
	writeXML(writer, http.StatusOK, page)
}
