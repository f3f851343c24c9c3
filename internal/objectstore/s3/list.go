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
func (b *backend) ListAfter(ctx context.Context, prefix, afterKey string, limit int) (objects []objectstore.ObjectInfo, err error) {
	finishListing := b.recentPuts.BeginListing()
	if b.isDirectoryBucket() {
		objects, err = b.walkDirectories(ctx, prefix, afterKey, limit)
	} else {
		objects, err = b.listInOrder(ctx, prefix, afterKey, limit)
	}
	finishListing(objects)
	return objects, err
}

func (b *backend) listInOrder(ctx context.Context, prefix, afterKey string, limit int) ([]objectstore.ObjectInfo, error) {
	input := &awss3.ListObjectsV2Input{Bucket: &b.location.Bucket, Prefix: b.qualifyKey(prefix)}
	if afterKey != "" {
		input.StartAfter = b.qualifyKey(afterKey)
	}
	return storehttp.CollectPages(ctx, limit, func(token string, remainingCount int) (storehttp.Page, error) {
		if token != "" {
			input.ContinuationToken = &token
		}
		if remainingCount > 0 {
			input.MaxKeys = aws.Int32(int32(min(remainingCount, maxKeysPerRequest)))
		}
		var page listingPage
		err := b.sendRequest(storehttp.OperationList, prefix, func() (err error) {
			page, err = b.fetchPage(ctx, input)
			return err
		})
		return page.Page, err
	})
}

// listingPage has directories only if the request had a delimiter.
type listingPage struct {
	storehttp.Page
	directories []string
}

func (b *backend) fetchPage(ctx context.Context, input *awss3.ListObjectsV2Input) (page listingPage, err error) {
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
	for _, directory := range output.CommonPrefixes {
		page.directories = append(page.directories, strings.TrimPrefix(aws.ToString(directory.Prefix), b.location.Prefix))
	}
	return page, nil
}
