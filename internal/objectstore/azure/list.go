package azure

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/restbackend"
	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

type listedBlob struct {
	Name struct {
		Text string `xml:",chardata"`
		// IsEncoded is set if the name has a character that XML forbids.
		IsEncoded bool `xml:"Encoded,attr"`
	}
	Size         int64  `xml:"Properties>Content-Length"`
	LastModified string `xml:"Properties>Last-Modified"`
	ResourceType string `xml:"Properties>ResourceType"`
}

// ListObjects implements restbackend.Driver.
func (d *driver) ListObjects(ctx context.Context, query restbackend.ListQuery) (storehttp.Page, error) {
	parameters := url.Values{"restype": {"container"}, "comp": {"list"}, "maxresults": {strconv.Itoa(query.MaxCount)}}
	for name, value := range map[string]string{"prefix": query.Prefix, "startFrom": query.FirstName, "marker": query.Token} {
		if value != "" {
			parameters.Set(name, value)
		}
	}
	response, err := d.fetchDocument(ctx, restbackend.NewRequest(http.MethodGet, d.buildContainerURL(parameters)))
	if err != nil {
		return storehttp.Page{}, err
	}
	return parsePage(response.Body)
}

func parsePage(body []byte) (storehttp.Page, error) {
	var document struct {
		XMLName    xml.Name     `xml:"EnumerationResults"`
		Blobs      []listedBlob `xml:"Blobs>Blob"`
		NextMarker string
	}
	if err := xml.Unmarshal(body, &document); err != nil {
		return storehttp.Page{}, fmt.Errorf("decode the listing: %w", err)
	}
	page := storehttp.Page{NextToken: document.NextMarker}
	for _, blob := range document.Blobs {
		if blob.ResourceType == "directory" {
			return storehttp.Page{}, errHierarchical
		}
		name := blob.Name.Text
		var nameErr error
		if blob.Name.IsEncoded {
			name, nameErr = url.PathUnescape(name)
		}
		lastModified, timeErr := http.ParseTime(blob.LastModified)
		if err := errors.Join(nameErr, timeErr); err != nil {
			return storehttp.Page{}, fmt.Errorf("decode blob %q of the listing: %w", blob.Name.Text, err)
		}
		page.Objects = append(page.Objects, objectstore.ObjectInfo{Key: name, Size: blob.Size, LastModified: lastModified})
	}
	return page, nil
}
