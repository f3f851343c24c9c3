package restbackend

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

func (b *backend) readObject(ctx context.Context, key string, read func(storehttp.GetFunc) error) error {
	return b.sendRequest(storehttp.OperationGet, key, func() error {
		return read(func(rangeHeader string) (*http.Response, error) {
			response, err := b.driver.GetObject(ctx, b.qualifyKey(key), rangeHeader)
			if err == nil && b.driver.GetVersion(response.Header) == "" { // A gateway's empty page would pass for a tombstone.
				return nil, errors.Join(errors.New("response lacks the object's version"), response.Body.Close())
			}
			return response, err
		})
	})
}

// Get implements objectstore.Store.
func (b *backend) Get(ctx context.Context, key string) ([]byte, error) {
	body, _, err := b.GetWithVersion(ctx, key)
	return body, err
}

// GetWithVersion implements objectstore.Admin.
func (b *backend) GetWithVersion(ctx context.Context, key string) (body []byte, version objectstore.Version, err error) {
	err = b.readObject(ctx, key, func(get storehttp.GetFunc) (err error) {
		var header http.Header
		body, header, err = get.ReadObject()
		version = b.driver.GetVersion(header)
		return err
	})
	return body, version, err
}

// GetRange implements objectstore.Store.
func (b *backend) GetRange(ctx context.Context, key string, offset int64, buffer []byte) error {
	if len(buffer) == 0 {
		return nil
	}
	return b.readObject(ctx, key, func(get storehttp.GetFunc) error { return get.ReadRange(offset, buffer) })
}

// GetPrefix implements objectstore.Store.
func (b *backend) GetPrefix(ctx context.Context, key string, maxBytes int) (prefix []byte, err error) {
	err = b.readObject(ctx, key, func(get storehttp.GetFunc) (err error) {
		prefix, err = get.ReadPrefix(maxBytes)
		return err
	})
	return prefix, err
}

// List implements objectstore.Store.
func (b *backend) List(ctx context.Context, prefix string, limit int) ([]objectstore.ObjectInfo, error) {
	return b.ListAfter(ctx, prefix, "", limit)
}

// ListAfter implements objectstore.Store.
func (b *backend) ListAfter(ctx context.Context, prefix, afterKey string, limit int) ([]objectstore.ObjectInfo, error) {
	finishListing := b.recentPuts.BeginListing()
	query := ListQuery{Prefix: b.qualifyKey(prefix)}
	if afterKey != "" && afterKey >= prefix {
		query.FirstName = b.qualifyKey(afterKey)
	}
	previousName := query.FirstName
	objects, err := storehttp.CollectPages(ctx, limit, func(token string, remainingCount int) (page storehttp.Page, err error) {
		query.Token, query.MaxCount = token, b.Capabilities().MaxKeysPerPage
		if remainingCount > 0 {
			query.MaxCount = min(remainingCount, query.MaxCount-1) + 1 // One more, for FirstName itself.
		}
		err = b.sendRequest(storehttp.OperationList, prefix, func() (err error) {
			if page, err = b.driver.ListObjects(ctx, query); err != nil {
				return err
			}
			if len(page.Objects) > 0 && page.Objects[0].Key == query.FirstName {
				page.Objects = page.Objects[1:]
			}
			for index, object := range page.Objects {
				if object.Key <= previousName || !strings.HasPrefix(object.Key, query.Prefix) {
					return fmt.Errorf("%w: its listing of %q returned %q after %q", errWrongListing, query.Prefix, object.Key, previousName)
				}
				previousName, page.Objects[index].Key = object.Key, object.Key[len(b.location.Prefix):]
			}
			return nil
		})
		return page, err
	})
	finishListing(objects)
	return objects, err
}

var errWrongListing = fmt.Errorf("%w: the server ignores the start key, the prefix or the byte order", objectstore.ErrUnsupportedBucket)
