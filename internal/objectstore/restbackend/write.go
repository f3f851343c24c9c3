package restbackend

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"net/http"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

// Put implements objectstore.Store.
func (b *backend) Put(ctx context.Context, key string, body []byte) error {
	return b.putObject(ctx, storehttp.OperationPut, key, body, Condition{})
}

// Create implements objectstore.Store.
func (b *backend) Create(ctx context.Context, key string, body []byte) error {
	return b.putObject(ctx, storehttp.OperationCreate, key, body, Condition{IsVacant: true})
}

// Replace implements objectstore.Admin.
func (b *backend) Replace(ctx context.Context, key string, body []byte, expected objectstore.Version) error {
	if expected == "" {
		return objectstore.ErrModified // No object has this version, and as a Condition it would match all.
	}
	return b.putObject(ctx, storehttp.OperationPut, key, body, Condition{Version: expected})
}

func (b *backend) putObject(ctx context.Context, operation storehttp.Operation, key string, body []byte, condition Condition) error {
	return b.sendRequest(operation, key, func() error {
		finishPut := b.recentPuts.BeginPut(key, len(body), condition.IsVacant)
		header, err := b.driver.PutObject(ctx, b.qualifyKey(key), body, condition)
		if condition.Version != "" && (errors.Is(err, objectstore.ErrExists) || errors.Is(err, objectstore.ErrNotFound)) {
			return objectstore.ErrModified
		} else if err != nil {
			return err
		}
		if date, err := http.ParseTime(header.Get("Date")); err == nil {
			finishPut(date)
		}
		return nil
	})
}

// Copy implements objectstore.Store.
func (b *backend) Copy(ctx context.Context, sourceKey, targetKey string, sourceDigest []byte) ([]byte, error) {
	var encodedDigest string
	err := b.sendRequest(storehttp.OperationCopy, targetKey, func() (err error) {
		encodedDigest, err = b.driver.CopyObject(ctx, b.qualifyKey(sourceKey), b.qualifyKey(targetKey), base64.StdEncoding.EncodeToString(sourceDigest))
		return err
	})
	digest, _ := base64.StdEncoding.DecodeString(encodedDigest) // Malformed text matches no MD5.
	return digest, storehttp.ClassifyCopyError(err)
}

// Delete implements objectstore.Store.
func (b *backend) Delete(ctx context.Context, keys ...string) error {
	return storehttp.DeleteInBatches(keys, b.Capabilities().MaxKeysPerDelete, func(batch []string) error {
		return b.sendRequest(storehttp.OperationDelete, batch[0], func() error { return b.deleteBatch(ctx, batch) })
	})
}

func (b *backend) deleteBatch(ctx context.Context, keys []string) error {
	if len(keys) == 1 {
		return ignoreNotFound(b.driver.DeleteObject(ctx, b.qualifyKey(keys[0])))
	}
	names := make([]string, len(keys))
	for index, key := range keys {
		names[index] = b.qualifyKey(key)
	}
	results, err := b.driver.DeleteObjects(ctx, names)
	if err != nil {
		return err
	}
	var partial objectstore.PartialDeleteError
	for index, key := range keys {
		if err := ignoreNotFound(results[index]); err != nil {
			partial.FailedKeys, partial.Err = append(partial.FailedKeys, key), cmp.Or(partial.Err, err)
		}
	}
	if partial.Err == nil {
		return nil
	}
	return &partial
}

func ignoreNotFound(err error) error {
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil
	}
	return err
}
