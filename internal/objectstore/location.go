package objectstore

import (
	"fmt"
	"path"
	"regexp"
	"strings"
)

var prefixSegmentPattern = regexp.MustCompile(`^[A-Za-z0-9_.=@+-]+$`)

// directoryBucketPattern matches the URL of an S3 Express One Zone bucket, or of its access point. AWS reserves these suffixes.
var directoryBucketPattern = regexp.MustCompile(`^s3://[^/]*--xa?-s3(/|$)`)

// IsDirectoryBucket reports whether storeURL is in a bucket of S3 Express One Zone.
func IsDirectoryBucket(storeURL string) bool { return directoryBucketPattern.MatchString(storeURL) }

// Location is a bucket and a key prefix. Its URL is SCHEME://BUCKET/PREFIX.
type Location struct {
	// Scheme selects the back end.
	Scheme string
	// Bucket is all that the provider needs to name a bucket, so it may have several path segments.
	Bucket string
	// Prefix is empty, or ends in "/".
	Prefix string
}

// ParsePrefix converts the part of a URL after the bucket to a Location.Prefix.
// It accepts only path segments that no store or proxy normalises.
func ParsePrefix(text string) (string, error) {
	if text == "" {
		return "", nil
	}
	text = strings.TrimSuffix(text, "/")
	for segment := range strings.SplitSeq(text, "/") {
		if !prefixSegmentPattern.MatchString(segment) || segment == "." || segment == ".." {
			return "", fmt.Errorf("prefix segment %q must be a name of letters, digits and _.=@+-", segment)
		}
	}
	return text + "/", nil
}

// SplitLastSegment returns the location one path segment above l, and that segment. At the root of the bucket, segment is empty.
func (l Location) SplitLastSegment() (parent Location, segment string) {
	l.Prefix, segment = path.Split(strings.TrimSuffix(l.Prefix, "/"))
	return l, segment
}

// String returns the URL.
func (l Location) String() string {
	return strings.TrimSuffix(l.Scheme+"://"+l.Bucket+"/"+l.Prefix, "/")
}
