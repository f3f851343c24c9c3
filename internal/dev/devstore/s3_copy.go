package devstore

import (
	"crypto/md5"
	"encoding/xml"
	"hash"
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

func prepareS3Copy(bucket *bucket, request storeRequest, dateOffset time.Duration) action {
	source, err := url.Parse("/" + strings.TrimPrefix(request.Header.Get(copySourceHeader), "/"))
	if err != nil || source.RawQuery != "" {
		return newFailedAction(errNotImplemented)
	}
	sourceKey, isSameBucket := strings.CutPrefix(source.Path, "/"+request.bucketName+"/")
	if !isSameBucket {
		return newFailedAction(errNotImplemented)
	}
	digest := md5.New()
	prepared := prepareCopy(bucket, sourceKey, write{key: request.key, checksums: map[hash.Hash]string{digest: ""}, dateOffset: dateOffset})
	prepared.respond = func(writer http.ResponseWriter) {
		writeXML(writer, http.StatusOK, struct {
			XMLName xml.Name `xml:"CopyObjectResult"`
			ETag    string
		}{ETag: formatETag(digest)})
	}
	return prepared
}
