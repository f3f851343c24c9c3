package objectstore

import (
	"path"
	"strings"
)

// OpenParent returns the store one path segment above s, and that segment. At the root of the bucket, parent is nil.
func (s *S3) OpenParent() (parent Backend, segment string) {
	if s.location.Prefix == "" {
		return nil, ""
	}
	prefix, segment := path.Split(strings.TrimSuffix(s.location.Prefix, "/"))
	return &S3{
		client: s.client, location: Location{Bucket: s.location.Bucket, Prefix: prefix}, logger: s.logger,
		encryption: s.encryption, kmsKeyID: s.kmsKeyID, transport: s.transport, credentials: s.credentials, requests: s.requests,
	}, segment
}
