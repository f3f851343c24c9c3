package storehttp

import (
	"cmp"
	"errors"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// DeleteInBatches calls deleteBatch for at most batchSize keys at a time, until a whole batch
// fails. Its error is an *objectstore.PartialDeleteError, so a retry repeats no finished work.
func DeleteInBatches(keys []string, batchSize int, deleteBatch func(batch []string) error) error {
	var result objectstore.PartialDeleteError
	for start := 0; start < len(keys); start += batchSize {
		err := deleteBatch(keys[start:min(start+batchSize, len(keys))])
		result.Err = cmp.Or(result.Err, err)
		if partial, isPartial := errors.AsType[*objectstore.PartialDeleteError](err); isPartial {
			result.FailedKeys = append(result.FailedKeys, partial.FailedKeys...)
		} else if err != nil {
			result.FailedKeys = append(result.FailedKeys, keys[start:]...)
			break
		}
	}
	if result.Err == nil {
		return nil
	}
	return &result
}
