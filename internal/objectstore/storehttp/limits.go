package storehttp

import (
	"net/http"
	"slices"

	"github.com/nilvane/tailrace/internal/objectstore"
)

var (
	// fullCodes are those of Ceph and versitygw, MinIO, and gateways. Most have status 400 or 403.
	fullCodes = []string{
		"QuotaExceeded", "InsufficientCapacity", "XMinioAdminBucketQuotaExceeded", "XMinioStorageFull",
		"BucketQuotaExceeded", "StorageQuotaExceeded", "InsufficientStorage",
	}
	tooLargeCodes = []string{"EntityTooLarge", "MaxMessageLengthExceeded", "RequestBodyTooLarge"}
)

// FindLimitError returns objectstore.ErrFull, objectstore.ErrTooLarge or nil. It precedes the classification by status.
func FindLimitError(status int, code string) error {
	switch {
	case status == http.StatusInsufficientStorage, slices.Contains(fullCodes, code):
		return objectstore.ErrFull
	case status == http.StatusRequestEntityTooLarge, slices.Contains(tooLargeCodes, code):
		return objectstore.ErrTooLarge
	default:
		return nil
	}
}
