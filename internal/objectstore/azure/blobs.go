package azure

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/restbackend"
)

// GetObject implements restbackend.Driver.
func (d *driver) GetObject(ctx context.Context, name, rangeHeader string) (*http.Response, error) {
	request := restbackend.NewRequest(http.MethodGet, d.buildBlobURL(name))
	if rangeHeader != "" {
		request.Header.Set("Range", rangeHeader)
	}
	return d.sendRequest(ctx, request)
}

// GetVersion implements restbackend.Driver.
func (*driver) GetVersion(header http.Header) objectstore.Version {
	return objectstore.Version(header.Get("ETag"))
}

func (d *driver) newPutRequest(name string, body []byte) *restbackend.Request {
	request := restbackend.NewRequest(http.MethodPut, d.buildBlobURL(name), body)
	request.Header.Set("X-Ms-Blob-Type", "BlockBlob")
	return request
}

func computeChecksum(body []byte) string {
	digest := md5.Sum(body)
	return base64.StdEncoding.EncodeToString(digest[:])
}

// PutObject implements restbackend.Driver with Put Blob, which is atomic.
func (d *driver) PutObject(ctx context.Context, name string, body []byte, condition restbackend.Condition) (http.Header, error) {
	request, checksum := d.newPutRequest(name, body), computeChecksum(body)
	request.Header.Set("Content-Type", "application/octet-stream")
	request.Header.Set("Content-MD5", checksum)
	if condition.IsVacant {
		request.Header.Set("If-None-Match", "*")
	} else if condition.Version != "" {
		request.Header.Set("If-Match", string(condition.Version))
	}
	response, err := d.fetchDocument(ctx, request)
	if stored := response.Header.Get("Content-MD5"); err == nil && (response.Status != http.StatusCreated || stored != checksum) {
		return nil, fmt.Errorf("response has status %d and Content-MD5 %q, expected 201 and %q", response.Status, stored, checksum)
	}
	return response.Header, err
}

// CopyObject implements restbackend.Driver with Put Blob From URL. Copy Blob is asynchronous, and shows an empty target meanwhile.
func (d *driver) CopyObject(ctx context.Context, sourceName, targetName, sourceChecksum string) (string, error) {
	request, source := d.newPutRequest(targetName, nil), d.buildBlobURL(sourceName)
	if err := d.authorizer.authorizeCopySource(ctx, request, source, "/"+d.container+"/"+sourceName, d.getTime()); err != nil {
		return "", err
	}
	request.Header.Set("X-Ms-Copy-Source", source.String())
	// The service returns no MD5, but refuses the copy unless the bytes that it has read have this one.
	if sourceChecksum != "" {
		request.Header.Set("X-Ms-Source-Content-Md5", sourceChecksum)
	}
	response, err := d.fetchDocument(ctx, request)
	// A server that ignores the source has stored an empty blob.
	if err == nil && (response.Status != http.StatusCreated || response.Header.Get("Content-MD5") == computeChecksum(nil)) {
		return "", fmt.Errorf("%w: a response with status %d does not confirm the content", objectstore.ErrCopyUnsupported, response.Status)
	}
	return cmp.Or(response.Header.Get("Content-MD5"), sourceChecksum), err
}

func (d *driver) newDeleteRequest(name string) *restbackend.Request {
	request := restbackend.NewRequest(http.MethodDelete, d.buildBlobURL(name))
	request.Header.Set("X-Ms-Delete-Snapshots", "include") // A blob with a snapshot could otherwise never be deleted.
	return request
}

// DeleteObject implements restbackend.Driver.
func (d *driver) DeleteObject(ctx context.Context, name string) error {
	_, err := d.fetchDocument(ctx, d.newDeleteRequest(name))
	return err
}

// DeleteObjects implements restbackend.Driver with Blob Batch, which authorizes each subrequest separately.
func (d *driver) DeleteObjects(ctx context.Context, names []string) ([]error, error) {
	subrequests := make([]*restbackend.Request, len(names))
	for index, name := range names {
		subrequests[index] = d.newDeleteRequest(name)
		if err := d.authorizeRequest(ctx, subrequests[index]); err != nil {
			return nil, err
		}
	}
	target := d.buildContainerURL(url.Values{"restype": {"container"}, "comp": {"batch"}})
	response, err := d.fetchDocument(ctx, restbackend.NewBatchRequest(target, "%d", subrequests))
	if err != nil {
		return nil, err
	}
	return restbackend.ParseBatchResponse(response, len(names), d.classifyFailure)
}
