package s3

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"net/http"
	"slices"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

// ReplaceObject makes one attempt to replace the body of an existing object with the result of update.
// It returns ErrConflict if the object has changed meanwhile.
//
// If the store enforces If-Match, the PUT replaces no other body, however late it takes effect.
// Tailrace does not demand that of stores, so one that refuses the condition gets a plain PUT.
func (b *backend) ReplaceObject(ctx context.Context, key string, update func(body []byte) ([]byte, error)) error {
	oldBody, etag, err := b.getWithETag(ctx, key)
	if err != nil {
		return err
	}
	newBody, err := update(oldBody)
	if err != nil {
		return err
	}
	refusal := b.sendRequest(storehttp.OperationPut, key, func() error {
		return b.putObject(ctx, key, newBody, nil, awss3.WithAPIOptions(smithyhttp.SetHeaderValue("If-Match", etag)))
	})
	refusals := []error{objectstore.ErrNotFound, objectstore.ErrExists, objectstore.ErrAccessDenied, objectstore.ErrRejected}
	if refusal == nil || !slices.ContainsFunc(refusals, func(err error) bool { return errors.Is(refusal, err) }) && getStatusCode(refusal) != http.StatusBadRequest {
		return refusal
	}
	switch body, err := b.Get(ctx, key); {
	case err != nil:
		return err
	case !bytes.Equal(body, oldBody):
		return fmt.Errorf("replace %s/%s: %w", b.location, key, objectstore.ErrConflict)
	}
	return b.Put(ctx, key, newBody)
}

func (b *backend) getWithETag(ctx context.Context, key string) (body []byte, etag string, err error) {
	err = b.sendRequest(storehttp.OperationGet, key, func() error {
		var header http.Header
		body, header, err = b.newGetFunc(ctx, key).ReadObject()
		// The development store sends the ETag only in the response to a PUT.
		etag = cmp.Or(header.Get("ETag"), fmt.Sprintf(`"%x"`, md5.Sum(body)))
		return err
	})
	return body, etag, err
}
