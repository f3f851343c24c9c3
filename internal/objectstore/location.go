package objectstore

import (
	"fmt"
	"regexp"
	"strings"
)

var (
	// directoryBucketPattern matches the name of an S3 Express One Zone bucket, or of its access point.
	directoryBucketPattern = regexp.MustCompile(`--xa?-s3$`)
	bucketPattern          = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)
	prefixSegmentPattern   = regexp.MustCompile(`^[A-Za-z0-9_.=@+-]+$`)
)

// Location is a bucket and a key prefix.
type Location struct {
	Bucket string
	Prefix string // Empty, or ends in "/".
}

// ParseLocation parses s3://BUCKET/PREFIX. The prefix is optional, and limited
// to path segments that no store or proxy normalises.
func ParseLocation(storeURL string) (Location, error) {
	path, hasScheme := strings.CutPrefix(storeURL, "s3://")
	if !hasScheme {
		return Location{}, fmt.Errorf("store URL %q must have the form s3://BUCKET/PREFIX", storeURL)
	}
	bucket, prefix, _ := strings.Cut(path, "/")
	if !bucketPattern.MatchString(bucket) {
		return Location{}, fmt.Errorf("store URL %q: bucket name must be 3 to 63 lowercase letters, digits, dots or hyphens", storeURL)
	}
	if directoryBucketPattern.MatchString(bucket) {
		return Location{}, fmt.Errorf("store URL %q: a directory bucket does not list keys in order; use a general purpose bucket", storeURL)
	}
	if prefix == "" {
		return Location{Bucket: bucket}, nil
	}
	prefix = strings.TrimSuffix(prefix, "/")
	for segment := range strings.SplitSeq(prefix, "/") {
		if !prefixSegmentPattern.MatchString(segment) || segment == "." || segment == ".." {
			return Location{}, fmt.Errorf("store URL %q: prefix segment %q must be a name of letters, digits and _.=@+-", storeURL, segment)
		}
	}
	return Location{Bucket: bucket, Prefix: prefix + "/"}, nil
}

// String returns the s3:// URL.
func (l Location) String() string {
	return strings.TrimSuffix("s3://"+l.Bucket+"/"+l.Prefix, "/")
}
