package s3

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

// Delete implements objectstore.Store.
func (b *backend) Delete(ctx context.Context, keys ...string) error {
	return storehttp.DeleteInBatches(keys, maxKeysPerRequest, func(batch []string) error {
		// Unlike S3, some stores answer the DELETE of a vacant key with NoSuchKey.
		err := b.sendRequest(storehttp.OperationDelete, batch[0], func() error { return b.deleteObjects(ctx, batch) })
		if len(batch) == 1 && errors.Is(err, objectstore.ErrNotFound) {
			return nil
		}
		return err
	})
}

func (b *backend) deleteObjects(ctx context.Context, keys []string) error {
	if len(keys) == 1 {
		_, err := b.client.DeleteObject(ctx, &awss3.DeleteObjectInput{Bucket: &b.location.Bucket, Key: b.qualifyKey(keys[0])})
		return err
	}
	objects := make([]types.ObjectIdentifier, len(keys))
	for index, key := range keys {
		objects[index].Key = b.qualifyKey(key)
	}
	var options []func(*awss3.Options)
	if !b.isDirectoryBucket() {
		options = append(options, awss3.WithAPIOptions(useContentMD5))
	}
	output, err := b.client.DeleteObjects(ctx, &awss3.DeleteObjectsInput{
		Bucket: &b.location.Bucket, Delete: &types.Delete{Objects: objects, Quiet: aws.Bool(true)},
	}, options...)
	if err != nil {
		return err
	}
	return b.convertKeyErrors(keys, output.Errors)
}

// convertKeyErrors returns an *objectstore.PartialDeleteError, or nil. An error that names none of keys counts for all.
func (b *backend) convertKeyErrors(keys []string, keyErrors []types.Error) error {
	keyErrors = slices.DeleteFunc(keyErrors, func(keyError types.Error) bool { return aws.ToString(keyError.Code) == "NoSuchKey" })
	if len(keyErrors) == 0 {
		return nil
	}
	first := keyErrors[0]
	partial := &objectstore.PartialDeleteError{Err: fmt.Errorf("%d of %d keys failed, first %q: %w", len(keyErrors), len(keys),
		aws.ToString(first.Key), &smithy.GenericAPIError{Code: aws.ToString(first.Code), Message: aws.ToString(first.Message)})}
	for _, keyError := range keyErrors {
		key, hasPrefix := strings.CutPrefix(aws.ToString(keyError.Key), b.location.Prefix)
		if b.isDirectoryBucket() {
			key = parsePath(key)
		}
		if !hasPrefix || !slices.Contains(keys, key) {
			return partial.Err
		}
		partial.FailedKeys = append(partial.FailedKeys, key)
	}
	return partial
}

// useContentMD5 replaces the SDK's CRC-32 with the checksum that the API
// reference requires for DeleteObjects, and the only one that older stores accept.
func useContentMD5(stack *middleware.Stack) error {
	_, setupErr := stack.Initialize.Remove("AWSChecksum:SetupInputContext")
	_, computeErr := stack.Finalize.Remove("AWSChecksum:ComputeInputPayloadChecksum")
	return errors.Join(setupErr, computeErr, smithyhttp.AddContentChecksumMiddleware(stack))
}
