package simstore

import (
	"context"
	"crypto/md5"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// Copy implements objectstore.Store. As on S3, it is a PUT of targetKey without a body.
func (c *Client) Copy(ctx context.Context, sourceKey, targetKey string, _ []byte) ([]byte, error) {
	var digest [md5.Size]byte
	err := c.sendRequest(ctx, OperationPut, targetKey, 0, func(Outcome) (int, error) {
		body, exists := c.bucket.Lookup(sourceKey)
		if !exists {
			return 0, objectstore.ErrNotFound
		}
		c.bucket.applyMutation(Mutation{Operation: OperationPut, Key: targetKey, Body: body})
		digest = md5.Sum(body)
		return 0, nil
	})
	if err != nil {
		return nil, err
	}
	return digest[:], nil
}
