package gcs

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/restbackend"
	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

// maxDeleteRate is in keys a second, for one caller. Each counts toward the 1,000 writes a second of a new bucket, which claims need.
const maxDeleteRate = 500

// GetObject implements restbackend.Driver.
func (d *driver) GetObject(ctx context.Context, name, rangeHeader string) (*http.Response, error) {
	request := d.newGetRequest(name)
	if rangeHeader != "" {
		request.Header.Set("Range", rangeHeader)
	}
	response, err := d.sendRequest(ctx, request)
	return response, d.classifyObjectError(ctx, name, err)
}

func (d *driver) newGetRequest(name string) *restbackend.Request {
	return restbackend.NewRequest(http.MethodGet, d.endpoint.BuildURL("/"+d.bucket+"/"+restbackend.EscapePath(name), nil))
}

// GetVersion implements restbackend.Driver.
func (*driver) GetVersion(header http.Header) objectstore.Version {
	return objectstore.Version(header.Get("X-Goog-Generation"))
}

// PutObject implements restbackend.Driver with a multipart upload, which is one atomic request.
func (d *driver) PutObject(ctx context.Context, name string, body []byte, condition restbackend.Condition) (http.Header, error) {
	query := url.Values{"uploadType": {"multipart"}, "name": {name}, "fields": {"kind,name,crc32c,storageClass"}, "prettyPrint": {"false"}}
	if condition.IsVacant {
		query.Set("ifGenerationMatch", "0")
	} else if condition.Version != "" {
		query.Set("ifGenerationMatch", string(condition.Version))
	}
	checksum := base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli))))
	// Without no-store, Google's caches may serve an object of a public bucket for an hour after it has changed.
	metadata, err := json.Marshal(map[string]string{"name": name, "crc32c": checksum, "cacheControl": "no-store"})
	if err != nil {
		return nil, err
	}
	boundary := rand.Text() // No client can put it into a value.
	request := restbackend.NewRequest(http.MethodPost, d.endpoint.BuildURL("/upload"+jsonPath+"/b/"+d.bucket+"/o", query),
		fmt.Appendf(nil, "--%s\r\nContent-Type: application/json; charset=UTF-8\r\n\r\n%s\r\n--%[1]s\r\nContent-Type: application/octet-stream\r\n\r\n", boundary, metadata),
		body, fmt.Appendf(nil, "\r\n--%s--\r\n", boundary))
	request.Header.Set("Content-Type", "multipart/related; boundary="+boundary)
	var stored struct {
		resourceKind
		Name, CRC32C, StorageClass string
	}
	header, err := d.fetchResource(ctx, request, "storage#object", &stored)
	switch {
	case err != nil:
		return nil, classifyBucketError(err)
	case stored.StorageClass == "RAPID":
		return nil, errRapid
	// GCS has verified the checksum, and may omit it for an encrypted object.
	case stored.Name != name || stored.CRC32C != "" && stored.CRC32C != checksum:
		return nil, fmt.Errorf("response has name %q and CRC-32C %q, expected %q and %q", stored.Name, stored.CRC32C, name, checksum)
	}
	return header, nil
}

// CopyObject implements restbackend.Driver. A rewrite takes several requests only if the
// storage class or the encryption key changes, and the target appears with the last.
func (d *driver) CopyObject(ctx context.Context, sourceName, targetName, _ string) (string, error) {
	path := formatObjectPath(sourceName) + "/rewriteTo/b/" + d.bucket + formatObjectPath(targetName)
	for query := (url.Values{"fields": {"kind,done,rewriteToken,resource/md5Hash"}}); ; {
		var progress struct {
			resourceKind
			Done         bool
			RewriteToken string
			Resource     struct{ MD5Hash string }
		}
		_, err := d.fetchResource(ctx, restbackend.NewRequest(http.MethodPost, d.buildBucketURL(path, query)), "storage#rewriteResponse", &progress)
		if err != nil || progress.Done {
			return progress.Resource.MD5Hash, d.classifyObjectError(ctx, sourceName, err)
		} else if progress.RewriteToken == "" {
			return "", errors.New("response to an unfinished rewrite lacks a rewriteToken")
		}
		query.Set("rewriteToken", progress.RewriteToken)
	}
}

// ListObjects implements restbackend.Driver.
func (d *driver) ListObjects(ctx context.Context, query restbackend.ListQuery) (storehttp.Page, error) {
	parameters := url.Values{"maxResults": {strconv.Itoa(query.MaxCount)}, "fields": {"kind,nextPageToken,items(name,size,timeCreated)"}, "prettyPrint": {"false"}}
	for name, value := range map[string]string{"prefix": query.Prefix, "startOffset": query.FirstName, "pageToken": query.Token} {
		if value != "" {
			parameters.Set(name, value)
		}
	}
	var listing struct {
		resourceKind
		NextPageToken string
		Items         []struct {
			Name string
			Size int64 `json:",string"`
			// TimeCreated is that of the generation. The field "updated" also follows changes of metadata.
			TimeCreated time.Time
		}
	}
	if _, err := d.fetchResource(ctx, restbackend.NewRequest(http.MethodGet, d.buildBucketURL("/o", parameters)), "storage#objects", &listing); err != nil {
		return storehttp.Page{}, classifyBucketError(err)
	}
	page := storehttp.Page{NextToken: listing.NextPageToken}
	for _, item := range listing.Items {
		page.Objects = append(page.Objects, objectstore.ObjectInfo{Key: item.Name, Size: item.Size, LastModified: item.TimeCreated})
	}
	return page, nil
}

func (d *driver) newDeleteRequest(name string) *restbackend.Request {
	return restbackend.NewRequest(http.MethodDelete, d.buildBucketURL(formatObjectPath(name), nil))
}

// DeleteObject implements restbackend.Driver.
func (d *driver) DeleteObject(ctx context.Context, name string) error {
	_, err := d.fetchDocument(ctx, d.newDeleteRequest(name))
	return d.classifyObjectError(ctx, name, err)
}

// DeleteObjects implements restbackend.Driver with a batch request, whose Authorization applies to each subrequest.
func (d *driver) DeleteObjects(ctx context.Context, names []string) ([]error, error) {
	pacing, cancel := context.WithTimeout(ctx, time.Duration(len(names))*time.Second/maxDeleteRate)
	defer cancel()
	subrequests := make([]*restbackend.Request, len(names))
	for index, name := range names {
		subrequests[index] = d.newDeleteRequest(name)
	}
	response, err := d.fetchDocument(ctx, restbackend.NewBatchRequest(d.endpoint.BuildURL("/batch"+jsonPath, nil), "<%d>", subrequests))
	if err != nil {
		return nil, err
	}
	results, err := restbackend.ParseBatchResponse(response, len(names), d.classifyFailure)
	for index, result := range results {
		results[index] = d.classifyObjectError(ctx, names[index], result)
	}
	<-pacing.Done()
	return results, err
}
