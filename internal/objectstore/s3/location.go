package s3

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// Scheme begins the URLs of this back end.
const Scheme = "s3"

var bucketPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)

// IsDirectoryBucket reports whether name is that of a directory bucket.
func IsDirectoryBucket(name string) bool { return objectstore.IsDirectoryBucket(Scheme + "://" + name) }

// parseZone returns ZONE of NAME--ZONE--x-s3, or "" for a general purpose bucket.
func parseZone(bucket string) string {
	if !IsDirectoryBucket(bucket) {
		return ""
	}
	parts := strings.Split(bucket, "--")
	return parts[len(parts)-2]
}

// ParseLocation parses s3://BUCKET/PREFIX. The prefix is optional.
func ParseLocation(storeURL string) (objectstore.Location, error) {
	path, hasScheme := strings.CutPrefix(storeURL, Scheme+"://")
	if !hasScheme {
		return objectstore.Location{}, fmt.Errorf("store URL %q must have the form s3://BUCKET/PREFIX", storeURL)
	}
	bucket, prefix, _ := strings.Cut(path, "/")
	if !bucketPattern.MatchString(bucket) {
		return objectstore.Location{}, fmt.Errorf("store URL %q: bucket name must be 3 to 63 lowercase letters, digits, dots or hyphens", storeURL)
	}
	prefix, err := objectstore.ParsePrefix(prefix)
	if err != nil {
		return objectstore.Location{}, fmt.Errorf("store URL %q: %w", storeURL, err)
	}
	return objectstore.Location{Scheme: Scheme, Bucket: bucket, Prefix: prefix}, nil
}
