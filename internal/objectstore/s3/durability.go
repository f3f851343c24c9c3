package s3

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

// serversWithoutSync lose acknowledged objects in a power loss, with their default settings
// (journal/bugs/1.24-store-power-loss.md). Each names itself in its Server header.
var serversWithoutSync = []string{"MinIO", "SeaweedFS", "versitygw"}

// CheckDurability implements objectstore.Admin. The S3 API cannot show a sync, so it goes by the server's name.
func (b *backend) CheckDurability(ctx context.Context) error {
	var header http.Header
	key := objectstore.FormatSelfTestKey("durability")
	if err := b.sendRequest(storehttp.OperationGet, key, func() (err error) {
		if _, header, err = b.newGetFunc(ctx, key).ReadObject(); err != nil {
			header = getResponse(err).Header
		}
		return err
	}); err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return err // The header may be that of a gateway.
	}
	server := strings.ToLower(strings.Join(header.Values("Server"), " "))
	for _, name := range serversWithoutSync {
		if strings.Contains(server, strings.ToLower(name)) {
			return fmt.Errorf("%w: %s acknowledges a PUT before it syncs, unless its data is mounted with -o sync,dirsync", objectstore.ErrNotDurable, name)
		}
	}
	return nil
}
