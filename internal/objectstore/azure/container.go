package azure

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/restbackend"
)

// CheckDurability implements restbackend.Driver.
func (d *driver) CheckDurability(ctx context.Context, prefix string) error {
	response, err := d.GetObject(ctx, prefix+objectstore.FormatSelfTestKey("vacant"), "")
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	defer response.Body.Close()
	if strings.HasPrefix(response.Header.Get("Server"), "Azurite") {
		return fmt.Errorf("%w: Azurite is an emulator, and saves its index only periodically", objectstore.ErrNotDurable)
	}
	return nil
}

// CheckLifecycle implements restbackend.Driver. Only Azure Resource Manager has the policy, under a subscription that a store URL does not name.
func (*driver) CheckLifecycle(context.Context, string) error {
	return fmt.Errorf("the Blob service does not show lifecycle management or versioning: make sure that no rule deletes or archives blobs "+
		"under the prefix (az storage account management-policy show), and that versioning is off: %w", errors.ErrUnsupported)
}

// CheckSettings implements restbackend.Driver. Each of its requests needs another permission, so it fails only if the first does.
// A listing also reveals a hierarchical namespace.
func (d *driver) CheckSettings(ctx context.Context, _ string) (advice []string, err error) {
	if advice, err = d.checkAccount(ctx); err != nil {
		return nil, err
	}
	for _, check := range []struct {
		run          func(context.Context) ([]string, error)
		deniedAdvice string
	}{
		{d.checkContainer, "the container's properties cannot be read: make sure that it is private, and has no immutability policy or legal hold"},
		{d.checkService, "the Blob service's properties cannot be read without blobServices/read: make sure that soft delete, which the portal turns on, is off"},
	} {
		moreAdvice, err := check.run(ctx)
		if errors.Is(err, objectstore.ErrAccessDenied) || errors.Is(err, objectstore.ErrRejected) {
			moreAdvice = []string{check.deniedAdvice}
		} else if err != nil {
			return nil, err
		}
		advice = append(advice, moreAdvice...)
	}
	return advice, nil
}

func (d *driver) checkAccount(ctx context.Context) (advice []string, err error) {
	response, err := d.fetchDocument(ctx, restbackend.NewRequest(http.MethodGet, d.buildContainerURL(url.Values{"restype": {"account"}, "comp": {"properties"}})))
	// The role Storage Blob Data Contributor lacks this permission, but has that for the container's check.
	if failure, isResponse := errors.AsType[*restbackend.ResponseError](err); isResponse && failure.Code == "AuthorizationPermissionMismatch" {
		return []string{"the account's properties cannot be read without blobServices/getInfo/action: make sure that it is zone-redundant, and has a flat namespace"}, nil
	} else if err != nil {
		return nil, fmt.Errorf("the account's properties cannot be read: it should be zone-redundant, without soft delete or an immutability policy: %w", err)
	} else if strings.EqualFold(response.Header.Get("X-Ms-Is-Hns-Enabled"), "true") {
		return nil, errHierarchical
	}
	sku := response.Header.Get("X-Ms-Sku-Name")
	if sku != "" && !strings.HasSuffix(sku, "ZRS") {
		advice = append(advice, fmt.Sprintf("the account's redundancy is %q, so the loss of one zone stops the cluster and can lose its data: use ZRS", sku))
	}
	if strings.HasSuffix(sku, "GRS") || strings.HasSuffix(sku, "GZRS") {
		advice = append(advice, "geo-replication is asynchronous, so an unplanned failover of the account loses acknowledged writes: "+
			"stop all members before one, and restore into a new prefix after it")
	}
	return advice, nil
}

func (d *driver) checkContainer(ctx context.Context) (advice []string, err error) {
	response, err := d.fetchDocument(ctx, restbackend.NewRequest(http.MethodGet, d.buildContainerURL(url.Values{"restype": {"container"}})))
	for _, name := range []string{"X-Ms-Has-Immutability-Policy", "X-Ms-Has-Legal-Hold"} {
		if strings.EqualFold(response.Header.Get(name), "true") {
			return nil, fmt.Errorf("%w: the container's immutability policy or legal hold forbids overwrites and deletions", objectstore.ErrUnsupportedBucket)
		}
	}
	if response.Header.Get("X-Ms-Blob-Public-Access") != "" {
		advice = []string{"the container allows anonymous reads, which expose all keys and the cluster's private key: make it private"}
	}
	return advice, err
}

func (d *driver) checkService(ctx context.Context) (advice []string, err error) {
	response, err := d.fetchDocument(ctx, restbackend.NewRequest(http.MethodGet, d.endpoint.BuildURL("/", url.Values{"restype": {"service"}, "comp": {"properties"}})))
	if err != nil {
		return nil, err
	}
	var document struct {
		HasSoftDelete bool `xml:"DeleteRetentionPolicy>Enabled"`
		DayCount      int  `xml:"DeleteRetentionPolicy>Days"`
	}
	if err := xml.Unmarshal(response.Body, &document); err != nil || !document.HasSoftDelete {
		return nil, err
	}
	return []string{fmt.Sprintf("soft delete keeps and bills each deleted log entry and checkpoint for %d days, and slows listings: turn it off", document.DayCount)}, nil
}

// CreateBucket implements restbackend.Driver.
func (d *driver) CreateBucket(ctx context.Context) error {
	_, err := d.fetchDocument(ctx, restbackend.NewRequest(http.MethodPut, d.buildContainerURL(url.Values{"restype": {"container"}})))
	return err
}
