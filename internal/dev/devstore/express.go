package devstore

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"hash"
	"hash/crc32"
	"hash/fnv"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	sessionTokenHeader     = "X-Amz-S3session-Token"
	crc32Header            = "X-Amz-Checksum-Crc32"
	defaultSessionLifetime = 5 * time.Minute
	// directoryPageLength is below the maximum, because a page may be short.
	directoryPageLength = 900
)

var (
	errNoSession      = newStoreError(http.StatusForbidden, "AccessDenied", "the request has no session token of this bucket")
	errExpiredSession = newStoreError(http.StatusBadRequest, "ExpiredToken", "the session token has expired")
	errInvalidListing = newStoreError(http.StatusBadRequest, "InvalidRequest", "a directory bucket supports only the delimiter /, and prefixes that end in it")
	errNotInDirectory = newStoreError(http.StatusNotImplemented, "NotImplemented", "a directory bucket supports neither Content-MD5, start-after nor versioning")
)

// expressDialect is S3's API for a directory bucket of S3 Express One Zone. The name of the bucket selects it.
// Unlike the service, it requires a session for each request of an object or a listing.
type expressDialect struct{ s3Dialect }

// session is the content of a session token, so a session survives a restart.
type session struct {
	AccessKey, BucketName string
	Expiry                time.Time
}

// parseSession returns the zero value for an invalid token.
func parseSession(header http.Header) (parsed session) {
	document, err := base64.StdEncoding.DecodeString(header.Get(sessionTokenHeader))
	if err != nil || json.Unmarshal(document, &parsed) != nil {
		return session{}
	}
	return parsed
}

// convertToExpress takes a request that parseS3Request has classified.
func convertToExpress(request storeRequest) storeRequest {
	request.dialect, request.accessKey = expressDialect{}, cmp.Or(parseSession(request.Header).AccessKey, request.accessKey)
	switch query := request.URL.Query(); {
	case request.key == "" && request.Method == http.MethodGet && query.Has("session"):
		request.operation = operationCreateSession
	case request.key == "" && request.Method == http.MethodGet && query.Get("list-type") == "2":
		request.operation = operationList
	case request.operation == operationCopy:
		request.operation = operationUnsupported
	}
	return request
}

func (d expressDialect) prepareAction(bucket *bucket, request storeRequest, faults *Faults) action {
	switch query, session := request.URL.Query(), parseSession(request.Header); {
	case request.operation == operationCreateSession:
		return prepareCreateSession(request, faults)
	case query.Has("versioning"), query.Has("start-after"), request.key != "" && request.Header.Get("Content-MD5") != "":
		return newFailedAction(errNotInDirectory)
	case request.operation == operationGetSettings:
		return d.s3Dialect.prepareAction(bucket, request, faults)
	case session.BucketName != request.bucketName:
		return newFailedAction(errNoSession)
	case time.Now().After(session.Expiry):
		return newFailedAction(errExpiredSession)
	case request.operation == operationGet:
		return prepareGet(bucket, request, setOpaqueETag)
	case request.operation == operationList:
		return prepareDirectoryListing(bucket, request)
	case request.operation == operationDelete:
		return d.s3Dialect.prepareAction(bucket, request, faults)
	default:
		return prepareExpressPut(bucket, request, faults)
	}
}

func prepareCreateSession(request storeRequest, faults *Faults) action {
	type credentials struct {
		AccessKeyID                   string `xml:"AccessKeyId"`
		SecretAccessKey, SessionToken string
		Expiration                    time.Time
	}
	expiry := time.Now().Add(cmp.Or(faults.SessionLifetime, defaultSessionLifetime))
	token, err := json.Marshal(session{request.accessKey, request.bucketName, expiry})
	prepared := newAction(func() error { return err })
	prepared.respond = func(writer http.ResponseWriter) {
		writeXML(writer, http.StatusOK, struct {
			XMLName     xml.Name `xml:"CreateSessionResult"`
			Credentials credentials
		}{Credentials: credentials{"session", "session", base64.StdEncoding.EncodeToString(token), expiry.Add(faults.DateOffset).UTC()}})
	}
	return prepared
}

// setOpaqueETag sets an ETag that is unrelated to the content.
func setOpaqueETag(header http.Header, current object) {
	header.Set("ETag", fmt.Sprintf(`"%032s"`, current.formatGeneration()))
}

func prepareExpressPut(bucket *bucket, request storeRequest, faults *Faults) action {
	condition, expectedChecksum := precondition{isVacant: faults.isCreateOnly(request)}, request.Header.Get(crc32Header)
	if etag := request.Header.Get("If-Match"); etag != "" {
		condition.isOccupied, condition.generation = true, cmp.Or(strings.TrimLeft(strings.Trim(etag, `"`), "0"), etag)
	}
	prepared := prepareWrite(bucket, write{
		key: request.key, body: request.Body, dateOffset: faults.DateOffset,
		checksums: map[hash.Hash]string{crc32.NewIEEE(): expectedChecksum}, precondition: condition,
	})
	prepared.respond = func(writer http.ResponseWriter) {
		current, _ := bucket.findObject(request.key)
		if setOpaqueETag(writer.Header(), current); expectedChecksum != "" {
			writer.Header().Set(crc32Header, expectedChecksum)
		}
	}
	return prepared
}

// getListingRank orders a listing. It is stable, so a continuation token can be a rank.
func getListingRank(key string) string {
	digest := fnv.New64a()
	_, _ = digest.Write([]byte(key)) // It never fails.
	return base64.URLEncoding.EncodeToString(append(digest.Sum(nil)[6:], key...))
}

func prepareDirectoryListing(bucket *bucket, request storeRequest) action {
	query := request.URL.Query()
	prefix, delimiter := query.Get("prefix"), query.Get("delimiter")
	limit, err := strconv.Atoi(cmp.Or(query.Get("max-keys"), strconv.Itoa(maxKeysPerRequest)))
	switch {
	case err != nil || limit < 1:
		return newFailedAction(errInvalidMaxKeys)
	case prefix != "" && !strings.HasSuffix(prefix, "/"), delimiter != "" && delimiter != "/":
		return newFailedAction(errInvalidListing)
	}
	var result listResult
	prepared := newAction(func() error {
		type rankedEntry struct {
			object
			rank        string
			isDirectory bool
		}
		var entries []rankedEntry
		for firstKey := ""; ; {
			objects, _ := bucket.listObjects(prefix, firstKey, 1)
			if len(objects) == 0 {
				break
			}
			entry := rankedEntry{object: objects[0]}
			firstKey = entry.key + "\x00"
			if name, _, isNested := strings.Cut(entry.key[len(prefix):], "/"); isNested && delimiter != "" {
				entry.key, entry.isDirectory, firstKey = prefix+name+"/", true, prefix+name+"0" // "0" follows "/".
			}
			if entry.rank = getListingRank(entry.key); entry.rank > query.Get("continuation-token") {
				entries = append(entries, entry)
			}
		}
		slices.SortFunc(entries, func(a, b rankedEntry) int { return strings.Compare(a.rank, b.rank) })
		if result.KeyCount = min(len(entries), limit, directoryPageLength); result.KeyCount < len(entries) {
			result.IsTruncated, result.NextContinuationToken = true, entries[result.KeyCount-1].rank
		}
		for _, entry := range entries[:result.KeyCount] {
			if entry.isDirectory {
				result.CommonPrefixes = append(result.CommonPrefixes, commonPrefix{entry.key})
			} else {
				result.Contents = append(result.Contents, listedObject{entry.key, entry.size, time.Unix(0, entry.modifiedAt).UTC()})
			}
		}
		return nil
	})
	prepared.respond = func(writer http.ResponseWriter) { writeXML(writer, http.StatusOK, result) }
	return prepared
}
