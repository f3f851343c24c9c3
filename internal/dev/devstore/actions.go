package devstore

import (
	"encoding/base64"
	"hash"
	"io"
	"maps"
	"net/http"
	"os"
	"time"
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

func newStaticAction(header http.Header, body string) action {
	prepared := newAction(func() error { return nil })
	prepared.respond = func(writer http.ResponseWriter) {
		maps.Copy(writer.Header(), header)
		_, _ = io.WriteString(writer, body) // It fails only if the client is gone.
	}
	return prepared
}

func (s *Server) prepareAction(request storeRequest) action {
	bucket, faults := s.getBucket(request.bucketName), s.getBucketFaults(request.bucketName)
	if err := faults.checkLimits(bucket, request); err != nil {
		return newFailedAction(err)
	}
	switch {
	case request.operation == operationUnsupported:
		return newFailedAction(errNotImplemented)
	case request.operation == operationCreateBucket:
		prepared := newAction(func() error { return s.createBucket(request.bucketName) })
		prepared.respond = request.dialect.writeCreatedBucket
		return prepared
	case request.batch != nil:
		return s.prepareBatch(request)
	case bucket == nil && !request.isForAccount:
		return newFailedAction(errNoSuchBucket)
	case len(formatFileName(request.key)) > maxFileNameLength:
		return newFailedAction(errKeyTooLong)
	default:
		return request.dialect.prepareAction(bucket, request, faults)
	}
}

// prepareGet calls describe, unless it is nil, for the header of the response. Only S3's dialect serves a range of an empty object.
func prepareGet(bucket *bucket, request storeRequest, describe func(http.Header, object)) action {
	var file *os.File
	var current object
	prepared := newAction(func() (err error) {
		file, current, err = bucket.openObject(request.key)
		if err == nil && current.size == 0 && request.Header.Get("Range") != "" && request.dialect != (s3Dialect{}) {
			return errInvalidRange
		}
		return err
	})
	prepared.respond = func(writer http.ResponseWriter) {
		if describe != nil {
			describe(writer.Header(), current)
		}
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

// write is an upload or a copy.
type write struct {
	key  string
	body io.Reader
	// checksums holds the hashes that receive the body, each with its expected value in base64, or "".
	checksums    map[hash.Hash]string
	precondition precondition
	dateOffset   time.Duration
}

func prepareWrite(bucket *bucket, w write) action {
	if w.precondition.isVacant && bucket.hasKey(w.key) {
		if w.precondition.isRateLimited && bucket.recentChanges.hasKey(w.key) {
			return newFailedAction(errKeyRateLimit)
		}
		return newFailedAction(errPreconditionFailed)
	}
	for checksum := range w.checksums {
		w.body = io.TeeReader(w.body, checksum)
	}
	staged, err := bucket.stageUpload(w.key, w.body)
	if err != nil {
		return newFailedAction(err)
	}
	for actual, expected := range w.checksums {
		if expected != "" && expected != formatChecksum(actual) {
			staged.discard()
			return newFailedAction(errBadDigest)
		}
	}
	prepared := newAction(func() error { return bucket.commitUpload(staged, w.precondition, w.dateOffset) })
	prepared.discard = staged.discard
	return prepared
}

func formatChecksum(checksum hash.Hash) string {
	return base64.StdEncoding.EncodeToString(checksum.Sum(nil))
}

// prepareCopy reads the source on arrival, and writes the target at the commit.
func prepareCopy(bucket *bucket, sourceKey string, target write) action {
	file, _, err := bucket.openObject(sourceKey)
	if err != nil {
		return newFailedAction(err)
	}
	defer file.Close()
	target.body = file
	return prepareWrite(bucket, target)
}

func prepareDelete(bucket *bucket, key string, precondition precondition, status int) action {
	prepared := newAction(func() error { return bucket.deleteObject(key, precondition) })
	prepared.respond = func(writer http.ResponseWriter) { writer.WriteHeader(status) }
	return prepared
}
