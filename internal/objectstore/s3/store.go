// Package s3 is the back end for AWS S3, including the directory buckets of S3 Express One Zone, and for S3-compatible servers.
package s3

import (
	"errors"
	"fmt"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/storeclock"
	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

// maxKeysPerRequest is S3's limit for a LIST page and for DeleteObjects.
const maxKeysPerRequest = 1000

// backend implements objectstore.Backend. Its fields never change after Open, and all its requests pass through sendRequest.
type backend struct {
	objectstore.Clock
	*storehttp.Meter
	client     *awss3.Client
	location   objectstore.Location
	encryption types.ServerSideEncryption
	// kmsKeyID is nil unless a key is selected.
	kmsKeyID    *string
	httpClient  *storehttp.Client
	credentials *storehttp.CredentialCache[aws.Credentials]
	recentPuts  *storeclock.RecentPuts
	// sessions is nil unless the bucket is a directory bucket.
	sessions *storehttp.CredentialCache[aws.Credentials]
}

func (b *backend) isDirectoryBucket() bool { return b.sessions != nil }

// Location implements objectstore.Backend.
func (b *backend) Location() objectstore.Location { return b.location }

// Capabilities implements objectstore.Backend.
func (b *backend) Capabilities() objectstore.Capabilities {
	return objectstore.Capabilities{
		HasOrderedListing: !b.isDirectoryBucket(), Zone: parseZone(b.location.Bucket), HasCopy: !b.isDirectoryBucket(),
		MaxKeysPerPage: maxKeysPerRequest, MaxKeysPerDelete: maxKeysPerRequest,
	}
}

// CloseConnections implements objectstore.Backend.
func (b *backend) CloseConnections() { b.httpClient.CloseConnections() }

// OpenParent implements objectstore.Admin.
func (b *backend) OpenParent() (objectstore.Backend, string) {
	location, segment := b.location.SplitLastSegment()
	if segment == "" {
		return nil, ""
	}
	parent := *b
	parent.location, parent.recentPuts = location, storeclock.NewRecentPuts(b.httpClient.Clock())
	return &parent, segment
}

// sendRequest runs one request, records it and classifies its error.
func (b *backend) sendRequest(operation storehttp.Operation, key string, request func() error) error {
	scheduler.GrowLargeStack() // The SDK nests about 100 calls.
	if err := b.MeasureRequest(operation, func() error { return classifyError(request()) }); err != nil {
		// MinIO and others reject a credential with status 400 and codes of their own.
		if errors.Is(err, objectstore.ErrAccessDenied) || errors.Is(err, objectstore.ErrTokenRejected) || errors.Is(err, objectstore.ErrRejected) {
			if b.credentials.NoteRejection(); b.isDirectoryBucket() {
				b.sessions.NoteRejection()
			}
		}
		return fmt.Errorf("%s %s/%s: %w", operation, b.location, key, err)
	}
	return nil
}

// qualifyKey returns the name of key in the bucket.
func (b *backend) qualifyKey(key string) *string {
	if b.isDirectoryBucket() {
		key = formatPath(key)
	}
	return aws.String(b.location.Prefix + key)
}
