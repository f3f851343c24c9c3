package s3

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

// A directory bucket lists only whole directories, in no order. So a key whose last segment has 20 digits, as that of
// a log entry does, is stored two directories lower: log/00000000000012345678 at the path log/00000000000012_/345_/678.
// Any 1,000 consecutive entries then take four or five requests. journal/directory-buckets.md has the alternatives.

const (
	numberLength = 20
	// shardSuffix ends the name of an inserted directory.
	shardSuffix = "_/"
)

// shardedPathPattern matches the end of the path of a sharded key, or of either of its inserted directories.
var shardedPathPattern = regexp.MustCompile(`(^|/)[0-9]{14}_/([0-9]{3}_/([0-9]{3})?)?$`)

// formatPath returns the name under which a directory bucket holds key.
func formatPath(key string) string {
	start := strings.LastIndexByte(key, '/') + 1
	if name := key[start:]; len(name) != numberLength || strings.Trim(name, "0123456789") != "" {
		return key
	}
	return key[:start+14] + shardSuffix + key[start+14:start+17] + shardSuffix + key[start+17:]
}

// parsePath is the inverse of formatPath. For a directory, it returns a prefix of all keys in it.
func parsePath(path string) string {
	match := shardedPathPattern.FindStringIndex(path)
	if match == nil {
		return path
	}
	return path[:match[0]] + strings.ReplaceAll(path[match[0]:], shardSuffix, "")
}

// directoryEntry is an object or a directory. The Key of a directory is a prefix of all keys in it.
type directoryEntry struct {
	objectstore.ObjectInfo
	path        string
	isDirectory bool
}

// mayMatch reports whether the entry is, or may contain, a key that starts with prefix and follows afterKey.
func (e directoryEntry) mayMatch(prefix, afterKey string) bool {
	return (strings.HasPrefix(e.Key, prefix) || e.isDirectory && strings.HasPrefix(prefix, e.Key)) &&
		(e.Key > afterKey || e.isDirectory && strings.HasPrefix(afterKey, e.Key))
}

// walkDirectories is ListAfter for a directory bucket. It always takes the lowest pending entry, so
// it lists no directory beyond the last result. As with pages, it misses no object that exists throughout.
func (b *backend) walkDirectories(ctx context.Context, prefix, afterKey string, limit int) (objects []objectstore.ObjectInfo, err error) {
	pending := []directoryEntry{{path: prefix[:strings.LastIndexByte(prefix, '/')+1], isDirectory: true}}
	for len(pending) > 0 && (limit == 0 || len(objects) < limit) {
		entry := pending[0]
		if pending = pending[1:]; !entry.isDirectory {
			objects = append(objects, entry.ObjectInfo)
			continue
		}
		children, err := b.listDirectory(ctx, entry.path)
		if err != nil {
			return nil, err
		}
		for path, child := range children {
			if child.Key, child.path = parsePath(path), path; child.mayMatch(prefix, afterKey) {
				pending = append(pending, child)
			}
		}
		slices.SortFunc(pending, func(a, b directoryEntry) int { return strings.Compare(a.Key, b.Key) })
	}
	return objects, nil
}

// listDirectory returns the children of path, which is empty or ends in "/", by their paths.
func (b *backend) listDirectory(ctx context.Context, path string) (map[string]directoryEntry, error) {
	children := map[string]directoryEntry{}
	input := &awss3.ListObjectsV2Input{Bucket: &b.location.Bucket, Prefix: aws.String(b.location.Prefix + path), Delimiter: aws.String("/")}
	for {
		var page listingPage
		if err := b.sendRequest(storehttp.OperationList, path, func() (err error) {
			page, err = b.fetchPage(ctx, input)
			return err
		}); err != nil {
			return nil, err
		}
		for _, object := range page.Objects {
			children[object.Key] = directoryEntry{ObjectInfo: object}
		}
		for _, directory := range page.directories {
			if len(directory) <= len(path) || !strings.HasPrefix(directory, path) { // The walk would not end.
				return nil, fmt.Errorf("a listing of %s/%s has the common prefix %q, which is not below it", b.location, path, directory)
			}
			children[directory] = directoryEntry{isDirectory: true}
		}
		if page.NextToken == "" {
			return children, nil
		}
		input.ContinuationToken = &page.NextToken
	}
}
