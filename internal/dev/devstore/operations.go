package devstore

import (
	"cmp"
	"crypto/md5"
	"encoding/base64"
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

// action is a request whose body has been read. Exactly one of commit and
// discard is called, and respond only after commit has succeeded.
type action struct {
	// commit is the linearization point.
	commit  func() error
	discard func()
	respond func(http.ResponseWriter)
	// release runs last, whether or not a response was sent.
	release func()
}

func newAction(commit func() error) action {
	return action{commit: commit, discard: func() {}, respond: func(http.ResponseWriter) {}, release: func() {}}
}

func newFailedAction(err error) action { return newAction(func() error { return err }) }

func (s *Server) prepareAction(request s3Request) action {
	switch request.operation {
	case operationUnsupported:
		return newFailedAction(errNotImplemented)
	case operationCreateBucket:
		return newAction(func() error { return s.createBucket(request.bucketName) })
	}
	bucket := s.getBucket(request.bucketName)
	switch {
	case bucket == nil:
		return newFailedAction(errNoSuchBucket)
	case len(formatFileName(request.key)) > maxFileNameLength:
		return newFailedAction(errKeyTooLong)
	case request.operation == operationGet:
		return prepareGet(bucket, request)
	case request.operation == operationGetSettings:
		return prepareGetSettings(s.faults.Load().BucketSettings, request)
	case request.operation == operationCopy:
		return prepareCopy(bucket, request, s.faults.Load().DateOffset)
	case request.operation == operationList:
		return prepareList(bucket, request)
	case request.operation == operationDelete && request.key == "":
		return prepareBulkDelete(bucket, request)
	case request.operation == operationDelete:
		prepared := newAction(func() error { return bucket.deleteObject(request.key) })
		prepared.respond = func(writer http.ResponseWriter) { writer.WriteHeader(http.StatusNoContent) }
		return prepared
	default:
		return preparePut(bucket, request, request.operation == operationCreate && !s.faults.Load().IgnoresCreateOnly, s.faults.Load().DateOffset)
	}
}

func prepareGet(bucket *bucket, request s3Request) action {
	var file io.ReadSeekCloser
	prepared := newAction(func() error {
		opened, err := bucket.openObject(request.key)
		if err == nil {
			file = opened
		}
		return err
	})
	prepared.respond = func(writer http.ResponseWriter) {
		writer.Header().Set("Content-Type", "application/octet-stream")
		http.ServeContent(writer, request.Request, "", time.Time{}, file) // Handles Range and uses sendfile.
	}
	prepared.release = func() {
		if file != nil {
			_ = file.Close()
		}
	}
	return prepared
}

func prepareGetSettings(settings map[string]string, request s3Request) action {
	document := cmp.Or(settings["versioning"], "<VersioningConfiguration/>")
	if request.URL.Query().Has("lifecycle") {
		if document = settings["lifecycle"]; document == "" {
			return newFailedAction(errNoLifecycle)
		}
	}
	prepared := newAction(func() error { return nil })
	prepared.respond = func(writer http.ResponseWriter) { _, _ = io.WriteString(writer, document) } // It fails only if the client is gone.
	return prepared
}

func preparePut(bucket *bucket, request s3Request, isCreateOnly bool, dateOffset time.Duration) action {
	if isCreateOnly && bucket.hasKey(request.key) {
		return newFailedAction(errPreconditionFailed)
	}
	checksum, digest := crc32.NewIEEE(), md5.New()
	staged, err := bucket.stageUpload(request.key, io.TeeReader(request.Body, io.MultiWriter(checksum, digest)))
	if err != nil {
		return newFailedAction(err)
	}
	for name, actual := range map[string]hash.Hash{"X-Amz-Checksum-Crc32": checksum, "Content-MD5": digest} {
		if expected := request.Header.Get(name); expected != "" && expected != base64.StdEncoding.EncodeToString(actual.Sum(nil)) {
			staged.discard()
			return newFailedAction(errBadDigest)
		}
	}
	expectedETag := request.Header.Get("If-Match")
	prepared := newAction(func() error { return bucket.commitUpload(staged, isCreateOnly, expectedETag, dateOffset) })
	prepared.discard = staged.discard
	prepared.respond = func(writer http.ResponseWriter) { writer.Header().Set("ETag", formatETag(digest)) }
	return prepared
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
}

func prepareList(bucket *bucket, request s3Request) action {
	query := request.URL.Query()
	limit, err := strconv.Atoi(cmp.Or(query.Get("max-keys"), strconv.Itoa(maxKeysPerRequest)))
	if err != nil || limit < 1 {
		return newFailedAction(errInvalidMaxKeys)
	}
	var result listResult
	prepared := newAction(func() error {
		startAfter := cmp.Or(query.Get("continuation-token"), query.Get("start-after"))
		objects, isTruncated := bucket.listObjects(query.Get("prefix"), startAfter, min(limit, maxKeysPerRequest))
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

func prepareBulkDelete(bucket *bucket, request s3Request) action {
	var document struct {
		XMLName xml.Name `xml:"Delete"`
		Keys    []string `xml:"Object>Key"`
	}
	if err := xml.NewDecoder(io.LimitReader(request.Body, maxDeleteBodySize)).Decode(&document); err != nil || len(document.Keys) > maxKeysPerRequest {
		return newFailedAction(errMalformedDelete)
	}
	prepared := newAction(func() error {
		// Concurrent directory syncs share a journal commit.
		var group errgroup.Group
		group.SetLimit(parallelDeleteCount)
		for _, key := range document.Keys {
			group.Go(func() error { return bucket.deleteObject(key) })
		}
		return group.Wait()
	})
	prepared.respond = func(writer http.ResponseWriter) {
		writeXML(writer, http.StatusOK, struct {
			XMLName xml.Name `xml:"DeleteResult"`
		}{})
	}
	return prepared
}
