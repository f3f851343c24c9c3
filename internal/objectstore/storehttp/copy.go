package storehttp

import (
	"errors"
	"fmt"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// ClassifyCopyError adds objectstore.ErrCopyUnsupported to the errors of a copy after which an upload may still succeed.
func ClassifyCopyError(err error) error {
	if errors.Is(err, objectstore.ErrRejected) || errors.Is(err, objectstore.ErrAccessDenied) {
		return fmt.Errorf("%w: %w", objectstore.ErrCopyUnsupported, err)
	}
	return err
}
