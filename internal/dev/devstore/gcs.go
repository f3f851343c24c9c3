package devstore

import (
	"cmp"
	"crypto/md5"
	"encoding/json"
	"hash"
	"hash/crc32"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// gcsDialect is the JSON API of Google Cloud Storage, and the reads of its XML API. An object accepts one change a second.
type gcsDialect struct {
	isJSON bool
	// sourceKey is that of a copy.
	sourceKey string
}

// gcsPathPattern captures the prefix /upload, the bucket, its subresource, the object, and the bucket and object of a rewrite.
var gcsPathPattern = regexp.MustCompile(`^(/upload)?/storage/v1/b/([^/]+)(?:/(o|storageLayout)|/o/([^/]+)(?:/rewriteTo/b/([^/]+)/o/([^/]+))?)?$`)

// gcsErrors translates errors. GCS reports overlapping writes as it does its rate limit.
var gcsErrors = map[*storeError]struct {
	status          int
	reason, message string
}{
	errNoSuchKey:          {reason: "notFound"},
	errNoSuchBucket:       {reason: "notFound", message: "The specified bucket does not exist."},
	errPreconditionFailed: {reason: "conditionNotMet"},
	errETagMismatch:       {reason: "conditionNotMet", message: "the object does not match ifGenerationMatch"},
	errConflict:           {reason: "rateLimitExceeded", status: http.StatusTooManyRequests},
	errKeyRateLimit:       {reason: "rateLimitExceeded"},
	errSlowDown:           {reason: "backendError"},
	errInjected:           {reason: "backendError"},
	errQuotaExceeded:      {status: http.StatusInsufficientStorage},
	errBadDigest:          {reason: "invalid", message: "Provided CRC32C doesn't match calculated CRC32C."},
}

type jsonObject = map[string]any

func (d gcsDialect) writeError(writer http.ResponseWriter, request storeRequest, err *storeError) {
	if !d.isJSON {
		writeXML(writer, err.status, err)
		return
	}
	translated := gcsErrors[err]
	if err == errNoSuchKey {
		translated.message = "No such object: " + request.bucketName + "/" + cmp.Or(d.sourceKey, request.key)
	}
	status := cmp.Or(translated.status, err.status)
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	writeJSON(writer, jsonObject{"error": jsonObject{
		"code": status, "message": cmp.Or(translated.message, err.Message), "errors": []jsonObject{{"reason": cmp.Or(translated.reason, "invalid")}},
	}})
}

func (gcsDialect) writeCreatedBucket(writer http.ResponseWriter) {
	writeJSON(writer, jsonObject{"kind": "storage#bucket"})
}

func parseGCSRequest(httpRequest *http.Request) storeRequest {
	r := storeRequest{Request: httpRequest, dialect: gcsDialect{isJSON: true}, operation: operationUnsupported}
	r.accessKey = strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
	switch match := gcsPathPattern.FindStringSubmatch(r.URL.EscapedPath()); {
	case match != nil:
		r.parseGCSBucketPath(match)
	case r.Method == http.MethodPost && r.URL.Path == "/batch/storage/v1":
		r.operation, r.batch = operationDelete, &batchFormat{maxRequestCount: 100, status: http.StatusOK, parseRequest: parseGCSRequest}
	case r.Method == http.MethodPost && r.URL.Path == "/storage/v1/b":
		var bucket struct{ Name string }
		_ = json.NewDecoder(io.LimitReader(r.Body, maxControlBodySize)).Decode(&bucket) // The empty name is refused.
		r.operation, r.bucketName = operationCreateBucket, bucket.Name
	case r.Method == http.MethodGet && r.hasOnlyParameters():
		r.dialect = gcsDialect{}
		if r.bucketName, r.key, _ = strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/"); r.key != "" {
			r.operation = operationGet
		}
	}
	return r
}

// parseGCSBucketPath takes the submatches of gcsPathPattern.
func (r *storeRequest) parseGCSBucketPath(match []string) {
	r.bucketName = match[2]
	r.key, _ = url.PathUnescape(match[4]) // net/http has validated the path.
	targetKey, _ := url.PathUnescape(match[6])
	switch route := r.Method + match[1] + " " + match[3]; {
	case route == "POST/upload o" && r.hasOnlyParameters("uploadType", "name", "ifGenerationMatch", "fields", "prettyPrint"):
		if query := r.URL.Query(); query.Get("uploadType") == "multipart" && query.Get("name") != "" {
			if r.operation, r.key = operationPut, query.Get("name"); query.Get("ifGenerationMatch") == "0" {
				r.operation = operationCreate
			}
		}
	case route == "GET o" && r.hasOnlyParameters("prefix", "startOffset", "pageToken", "maxResults", "fields", "prettyPrint"):
		r.operation = operationList
	case !r.hasOnlyParameters("prefix", "fields"):
	case route == "GET storageLayout", route == "GET " && r.key == "":
		r.operation = operationGetSettings
	case route == "DELETE " && r.key != "" && targetKey == "":
		r.operation = operationDelete
	case route == "POST " && match[5] == r.bucketName:
		r.operation, r.key, r.dialect = operationCopy, targetKey, gcsDialect{isJSON: true, sourceKey: r.key}
	}
}

func (d gcsDialect) prepareAction(bucket *bucket, request storeRequest, faults *Faults) action {
	target := write{key: request.key, dateOffset: faults.DateOffset, precondition: precondition{isRateLimited: !faults.IgnoresKeyRateLimit}}
	switch query := request.URL.Query(); request.operation {
	case operationGet:
		return prepareGet(bucket, request, func(header http.Header, current object) { header.Set("X-Goog-Generation", current.formatGeneration()) })
	case operationGetSettings:
		kind := "bucket"
		if strings.HasSuffix(request.URL.Path, "/storageLayout") {
			kind = "storageLayout"
		}
		return newStaticAction(nil, cmp.Or(faults.BucketSettings[kind], `{"kind": "storage#`+kind+`"}`))
	case operationList:
		return preparePage(bucket, pageQuery{query.Get("prefix"), query.Get("startOffset"), query.Get("pageToken"), query.Get("maxResults"), maxKeysPerRequest}, writeGCSPage)
	case operationDelete:
		target.precondition.isOccupied = true
		return prepareDelete(bucket, request.key, target.precondition, http.StatusNoContent)
	case operationCopy:
		digest := md5.New()
		target.checksums = map[hash.Hash]string{digest: ""}
		prepared := prepareCopy(bucket, d.sourceKey, target)
		prepared.respond = func(writer http.ResponseWriter) {
			writeJSON(writer, jsonObject{"kind": "storage#rewriteResponse", "done": true, "resource": jsonObject{"md5Hash": formatChecksum(digest)}})
		}
		return prepared
	case operationCreate:
		target.precondition.isVacant = faults.isCreateOnly(request)
	default:
		target.precondition.generation = query.Get("ifGenerationMatch")
	}
	return prepareGCSUpload(bucket, request, target)
}

func prepareGCSUpload(bucket *bucket, request storeRequest, target write) action {
	_, parameters, _ := mime.ParseMediaType(request.Header.Get("Content-Type")) // The reader refuses an empty boundary.
	parts := multipart.NewReader(request.Body, parameters["boundary"])
	var metadata struct{ CRC32C string }
	part, err := parts.NextRawPart()
	if err != nil || json.NewDecoder(io.LimitReader(part, maxControlBodySize)).Decode(&metadata) != nil {
		return newFailedAction(errMalformedRequest)
	}
	if target.body, err = parts.NextRawPart(); err != nil {
		return newFailedAction(errMalformedRequest)
	}
	checksum := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	target.checksums = map[hash.Hash]string{checksum: metadata.CRC32C}
	prepared := prepareWrite(bucket, target)
	prepared.respond = func(writer http.ResponseWriter) {
		writeJSON(writer, jsonObject{"kind": "storage#object", "name": target.key, "crc32c": formatChecksum(checksum), "storageClass": "STANDARD"})
	}
	return prepared
}

func writeGCSPage(writer http.ResponseWriter, objects []object, nextToken string) {
	page := struct {
		Kind          string       `json:"kind"`
		NextPageToken string       `json:"nextPageToken,omitempty"`
		Items         []jsonObject `json:"items,omitempty"`
	}{Kind: "storage#objects", NextPageToken: nextToken}
	for _, listed := range objects {
		page.Items = append(page.Items, jsonObject{
			"name": listed.key, "size": strconv.FormatInt(listed.size, 10), "timeCreated": time.Unix(0, listed.modifiedAt).UTC().Truncate(time.Millisecond),
		})
	}
	writeJSON(writer, page)
}
