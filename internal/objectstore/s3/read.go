package s3

import (
	"context"
	"fmt"
	"net/http"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

func (b *backend) newGetFunc(ctx context.Context, key string) storehttp.GetFunc {
	return func(rangeHeader string) (*http.Response, error) {
		input := &awss3.GetObjectInput{Bucket: &b.location.Bucket, Key: b.qualifyKey(key)}
		if rangeHeader != "" {
			input.Range = &rangeHeader
		}
		output, err := b.client.GetObject(ctx, input)
		if getStatusCode(err) == http.StatusRequestedRangeNotSatisfiable {
			return nil, fmt.Errorf("%w: %w", storehttp.ErrRangeNotSatisfiable, err)
		} else if err != nil {
			return nil, err
		}
		response := *awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response).Response
		response.Body = output.Body
		return &response, nil
	}
}

// Get implements objectstore.Store.
func (b *backend) Get(ctx context.Context, key string) (body []byte, err error) {
	err = b.sendRequest(storehttp.OperationGet, key, func() (err error) {
		body, _, err = b.newGetFunc(ctx, key).ReadObject()
		return err
	})
	return body, err
}

// GetRange implements objectstore.Store.
func (b *backend) GetRange(ctx context.Context, key string, offset int64, buffer []byte) error {
	if len(buffer) == 0 {
		return nil
	}
	return b.sendRequest(storehttp.OperationGet, key, func() error { return b.newGetFunc(ctx, key).ReadRange(offset, buffer) })
}

// GetPrefix implements objectstore.Store.
func (b *backend) GetPrefix(ctx context.Context, key string, maxBytes int) (prefix []byte, err error) {
	err = b.sendRequest(storehttp.OperationGet, key, func() (err error) {
		prefix, err = b.newGetFunc(ctx, key).ReadPrefix(maxBytes)
		return err
	})
	return prefix, err
}
