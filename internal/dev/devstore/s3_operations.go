package devstore

import (
	"cmp"
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	maxKeysPerRequest   = 1000
	maxDeleteBodySize   = 2 << 20
	parallelDeleteCount = 16
)

func (s3Dialect) writeCreatedBucket(http.ResponseWriter) {}

func (s3Dialect) prepareAction(bucket *bucket, request storeRequest, faults *Faults) action {
	switch {
	case request.operation == operationGet:
		return prepareGet(bucket, request, nil)
	case request.operation == operationGetSettings:
		return prepareGetSettings(faults.BucketSettings, request)
	case request.operation == operationCopy:
		return prepareS3Copy(bucket, request, faults.DateOffset)
	case request.operation == operationList:
		return prepareList(bucket, request)
	case request.operation == operationDelete && request.key == "":
		return prepareBulkDelete(bucket, request, faults)
	case request.operation == operationDelete:
		return prepareDelete(bucket, request.key, precondition{}, http.StatusNoContent)
	default:
		return preparePut(bucket, request, faults)
	}
}

func preparePut(bucket *bucket, request storeRequest, faults *Faults) action {
	checksum, digest := crc32.NewIEEE(), md5.New()
	prepared := prepareWrite(bucket, write{
		key: request.key, body: request.Body, dateOffset: faults.DateOffset,
		checksums:    map[hash.Hash]string{checksum: request.Header.Get(crc32Header), digest: request.Header.Get("Content-MD5")},
		precondition: precondition{isVacant: faults.isCreateOnly(request), etag: request.Header.Get("If-Match")},
	})
	prepared.respond = func(writer http.ResponseWriter) { writer.Header().Set("ETag", formatETag(digest)) }
	return prepared
}

func prepareGetSettings(settings map[string]string, request storeRequest) action {
	document := cmp.Or(settings["versioning"], "<VersioningConfiguration/>")
	if request.URL.Query().Has("lifecycle") {
		if document = settings["lifecycle"]; document == "" {
			return newFailedAction(errNoLifecycle)
		}
	}
	return newStaticAction(nil, document)
}

func formatETag(digest hash.Hash) string { return fmt.Sprintf(`"%x"`, digest.Sum(nil)) }

type listedObject struct {
	Key          string
	Size         int64
	LastModified time.Time
}

type listResult struct {
	XMLName               xml.Name `xml:"ListBucketResult"`
	KeyCount              int
	IsTruncated           bool
	NextContinuationToken string `xml:",omitempty"`
	Contents              []listedObject
	CommonPrefixes        []commonPrefix
}

type commonPrefix struct{ Prefix string }

func prepareList(bucket *bucket, request storeRequest) action {
	query := request.URL.Query()
	limit, err := strconv.Atoi(cmp.Or(query.Get("max-keys"), strconv.Itoa(maxKeysPerRequest)))
	if err != nil || limit < 1 {
		return newFailedAction(errInvalidMaxKeys)
	}
	var result listResult
	prepared := newAction(func() error {
		startAfter := cmp.Or(query.Get("continuation-token"), query.Get("start-after"))
		objects, isTruncated := bucket.listObjects(query.Get("prefix"), startAfter+"\x00", min(limit, maxKeysPerRequest))
		result = listResult{KeyCount: len(objects), IsTruncated: isTruncated}
		for _, object := range objects {
			result.Contents = append(result.Contents, listedObject{object.key, object.size, time.Unix(0, object.modifiedAt).UTC()})
		}
		if isTruncated {
			result.NextContinuationToken = objects[len(objects)-1].key
		}
		return nil
	})
	prepared.respond = func(writer http.ResponseWriter) { writeXML(writer, http.StatusOK, result) }
	return prepared
}

func prepareBulkDelete(bucket *bucket, request storeRequest, faults *Faults) action {
	var document struct {
		XMLName xml.Name `xml:"Delete"`
		Keys    []string `xml:"Object>Key"`
	}
	if err := xml.NewDecoder(io.LimitReader(request.Body, maxDeleteBodySize)).Decode(&document); err != nil || len(document.Keys) > maxKeysPerRequest {
		return newFailedAction(errMalformedDelete)
	}
	type keyError struct{ Key, Code string }
	var result struct {
		XMLName xml.Name `xml:"DeleteResult"`
		Error   []keyError
	}
	prepared := newAction(func() error {
		// Concurrent directory syncs share a journal commit.
		var group errgroup.Group
		group.SetLimit(parallelDeleteCount)
		for _, key := range document.Keys {
			if faults.drawDeleteFailure() {
				result.Error = append(result.Error, keyError{key, errInjected.Code})
			} else {
				group.Go(func() error { return bucket.deleteObject(key, precondition{}) })
			}
		}
		return group.Wait()
	})
	prepared.respond = func(writer http.ResponseWriter) { writeXML(writer, http.StatusOK, result) }
	return prepared
}
