package simstore

import (
	"context"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// Copy implements objectstore.Store. As on S3, it is a PUT of targetKey without a body.
func (c *Client) Copy(ctx context.Context, sourceKey, targetKey string) error {
	return c.sendRequest(ctx, OperationPut, targetKey, 0, func(Outcome) (int, error) {
		body, exists := c.bucket.Lookup(sourceKey)
		if !exists {
			return 0, objectstore.ErrNotFound
		}
		c.bucket.applyMutation(Mutation{Operation: OperationPut, Key: targetKey, Body: body})
		return 0, nil
	})
}
