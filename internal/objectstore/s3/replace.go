package s3

import (
	"cmp"
	"context"
	"crypto/md5"
	"fmt"
	"net/http"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

// GetWithVersion implements objectstore.Admin.
func (b *backend) GetWithVersion(ctx context.Context, key string) (body []byte, version objectstore.Version, err error) {
	var header http.Header
	if err := b.sendRequest(storehttp.OperationGet, key, func() (err error) {
		body, header, err = b.newGetFunc(ctx, key).ReadObject()
		return err
	}); err != nil {
		return nil, "", err
	}
	// The development store sends the ETag only in the response to a PUT.
	return body, objectstore.Version(cmp.Or(header.Get("ETag"), fmt.Sprintf(`"%x"`, md5.Sum(body)))), nil
}

// Replace implements objectstore.Admin.
func (b *backend) Replace(ctx context.Context, key string, body []byte, expected objectstore.Version) error {
	return b.sendRequest(storehttp.OperationPut, key, func() error {
		err := b.putObject(ctx, key, body, nil, awss3.WithAPIOptions(smithyhttp.SetHeaderValue("If-Match", string(expected))))
		switch code := getErrorCode(err); {
		case getStatusCode(err) == http.StatusPreconditionFailed, code == "NoSuchKey":
			return objectstore.ErrModified
		case code == "BadRequest": // A gateway refuses the header without an error document.
			return fmt.Errorf("%w: %w", objectstore.ErrRejected, err)
		default:
			return err
		}
	})
}
