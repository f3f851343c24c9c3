package s3

import (
	"context"
	"errors"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

// List implements objectstore.Store.
func (b *backend) List(ctx context.Context, prefix string, limit int) ([]objectstore.ObjectInfo, error) {
	return b.ListAfter(ctx, prefix, "", limit)
}

// ListAfter implements objectstore.Store.
func (b *backend) ListAfter(ctx context.Context, prefix, afterKey string, limit int) ([]objectstore.ObjectInfo, error) {
	finishListing := b.recentPuts.BeginListing()
	input := &awss3.ListObjectsV2Input{Bucket: &b.location.Bucket, Prefix: b.qualifyKey(prefix)}
	if afterKey != "" {
		input.StartAfter = b.qualifyKey(afterKey)
	}
	objects, err := storehttp.CollectPages(limit, func(token string, remainingCount int) (page storehttp.Page, err error) {
		if token != "" {
			input.ContinuationToken = &token
		}
		if remainingCount > 0 {
			input.MaxKeys = aws.Int32(int32(min(remainingCount, maxKeysPerRequest)))
		}
		err = b.sendRequest(storehttp.OperationList, prefix, func() (err error) {
			page, err = b.fetchPage(ctx, input)
			return err
		})
		return page, err
	})
	finishListing(objects)
	return objects, err
}

func (b *backend) fetchPage(ctx context.Context, input *awss3.ListObjectsV2Input) (page storehttp.Page, err error) {
	output, err := b.client.ListObjectsV2(ctx, input)
	switch {
	case err != nil:
		return page, err
	case output.IsTruncated == nil:
		// The SDK decodes an empty body as an empty page, which could hide a pin.
		return page, errors.New("response lacks the IsTruncated element")
	case *output.IsTruncated:
		if page.NextToken = aws.ToString(output.NextContinuationToken); page.NextToken == "" {
			return page, errors.New("truncated response lacks a continuation token")
		}
	}
	for _, object := range output.Contents {
		page.Objects = append(page.Objects, objectstore.ObjectInfo{
			Key:          strings.TrimPrefix(aws.ToString(object.Key), b.location.Prefix),
			Size:         aws.ToInt64(object.Size),
			LastModified: aws.ToTime(object.LastModified),
		})
	}
	return page, nil
}
