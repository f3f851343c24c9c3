package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// ReplaceObject makes one attempt to replace the body of an existing object with the result of update.
// It returns ErrConflict if the object has changed meanwhile.
//
// If the store enforces If-Match, the PUT replaces no other body, however late it takes effect.
// Tailrace does not demand that of stores, so one that refuses the condition gets a plain PUT.
func (s *S3) ReplaceObject(ctx context.Context, key string, update func(body []byte) ([]byte, error)) error {
	oldBody, etag, err := s.getWithETag(ctx, key)
	if err != nil {
		return err
	}
	newBody, err := update(oldBody)
	if err != nil {
		return err
	}
	refusal := s.observe("put", key, func() error {
		return s.putObject(ctx, key, newBody, nil, s3.WithAPIOptions(smithyhttp.SetHeaderValue("If-Match", etag)))
	})
	if refusal == nil || !isDefinite(refusal) && getStatusCode(refusal) != http.StatusBadRequest {
		return refusal
	}
	switch body, err := s.Get(ctx, key); {
	case err != nil:
		return err
	case !bytes.Equal(body, oldBody):
		return fmt.Errorf("replace %s/%s: %w", s.location, key, ErrConflict)
	}
	return s.Put(ctx, key, newBody)
}

func (s *S3) getWithETag(ctx context.Context, key string) (body []byte, etag string, err error) {
	err = s.observe("get", key, func() error {
		response, err := s.getObject(ctx, key, nil)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
		// The development store sends the ETag only in the response to a PUT.
		etag = cmp.Or(aws.ToString(response.ETag), fmt.Sprintf(`"%x"`, md5.Sum(body)))
		return err
	})
	return body, etag, err
}
