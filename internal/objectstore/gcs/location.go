package gcs

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// Scheme begins the URLs of this back end.
const Scheme = "gs"

var bucketPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{1,220}[a-z0-9]$`)

// ParseLocation parses gs://BUCKET/PREFIX. The prefix is optional.
func ParseLocation(storeURL string) (objectstore.Location, error) {
	path, hasScheme := strings.CutPrefix(storeURL, Scheme+"://")
	bucket, prefix, _ := strings.Cut(path, "/")
	if !hasScheme || !bucketPattern.MatchString(bucket) {
		return objectstore.Location{}, fmt.Errorf("store URL %q: the bucket in gs://BUCKET/PREFIX must be 3 to 222 lowercase letters, digits, dots, hyphens or underscores", storeURL)
	}
	prefix, err := objectstore.ParsePrefix(prefix)
	if err != nil {
		return objectstore.Location{}, fmt.Errorf("store URL %q: %w", storeURL, err)
	}
	return objectstore.Location{Scheme: Scheme, Bucket: bucket, Prefix: prefix}, nil
}
