package devstore

import (
	"crypto/md5"
	"encoding/xml"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"
)

const copySourceHeader = "X-Amz-Copy-Source"

// isPlainCopy reports whether header asks for a copy without a condition or a range.
func isPlainCopy(header http.Header) bool {
	for name := range header {
		if strings.HasPrefix(name, copySourceHeader+"-") {
			return false
		}
	}
	return header.Get(copySourceHeader) != "" && header.Get("If-Match") == ""
}

// prepareCopy reads the source on arrival, and writes the target at the commit.
func prepareCopy(bucket *bucket, request s3Request, dateOffset time.Duration) action {
	source, err := url.Parse("/" + strings.TrimPrefix(request.Header.Get(copySourceHeader), "/"))
	if err != nil || source.RawQuery != "" {
		return newFailedAction(errNotImplemented)
	}
	sourceKey, isSameBucket := strings.CutPrefix(source.Path, "/"+request.bucketName+"/")
	if !isSameBucket {
		return newFailedAction(errNotImplemented)
	}
	file, err := bucket.openObject(sourceKey)
	if err != nil {
		return newFailedAction(err)
	}
	defer file.Close()
	digest := md5.New()
	staged, err := bucket.stageUpload(request.key, io.TeeReader(file, digest))
	if err != nil {
		return newFailedAction(err)
	}
	prepared := newAction(func() error { return bucket.commitUpload(staged, false, "", dateOffset) })
	prepared.discard = staged.discard
	prepared.respond = func(writer http.ResponseWriter) {
		writeXML(writer, http.StatusOK, struct {
			XMLName xml.Name `xml:"CopyObjectResult"`
			ETag    string
		}{ETag: formatETag(digest)})
	}
	return prepared
}
