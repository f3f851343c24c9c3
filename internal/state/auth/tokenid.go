package auth

import "github.com/nilvane/tailrace/internal/base/codec"

// GetID returns an opaque value that is the same for all encodings of one token.
func (c *Claims) GetID() string {
	var w codec.Writer
	c.encodeUntagged(&w)
	return string(w)
}
