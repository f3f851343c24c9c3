package gcs

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/restbackend"
)

// coldClasses charge for each read, and for a minimum storage duration of 30 days or more.
var coldClasses = []string{"NEARLINE", "COLDLINE", "ARCHIVE"}

type toggle struct{ Enabled bool }

type bucketResource struct {
	resourceKind
	StorageClass          string
	Versioning            toggle
	DefaultEventBasedHold bool
	RetentionPolicy       struct {
		RetentionPeriod int64 `json:",string"`
	}
	SoftDeletePolicy struct {
		RetentionDurationSeconds int64 `json:",string"`
	}
	Lifecycle struct{ Rule []lifecycleRule }
}

type lifecycleRule struct {
	Action    struct{ Type string }
	Condition struct {
		IsLive                                       *bool
		NumNewerVersions                             int
		DaysSinceNoncurrentTime, DaysSinceCustomTime *int
		NoncurrentTimeBefore, CustomTimeBefore       string
		MatchesPrefix                                []string
	}
}

// canDelete reports whether the rule can delete a live object under prefix. No object has a custom time.
// Every storage class is readable at once, so a transition is harmless.
func (r lifecycleRule) canDelete(prefix string) bool {
	c := r.Condition
	needsNoncurrent := c.IsLive != nil && !*c.IsLive || c.NumNewerVersions > 0 || c.DaysSinceNoncurrentTime != nil || c.NoncurrentTimeBefore != ""
	needsCustomTime := c.DaysSinceCustomTime != nil || c.CustomTimeBefore != ""
	isMatchingPrefix := len(c.MatchesPrefix) == 0 || slices.ContainsFunc(c.MatchesPrefix, func(rulePrefix string) bool {
		return strings.HasPrefix(prefix, rulePrefix) || strings.HasPrefix(rulePrefix, prefix)
	})
	return r.Action.Type == "Delete" && !needsNoncurrent && !needsCustomTime && isMatchingPrefix
}

func (d *driver) fetchBucket(ctx context.Context) (bucket bucketResource, err error) {
	_, err = d.fetchResource(ctx, restbackend.NewRequest(http.MethodGet, d.buildBucketURL("", nil)), "storage#bucket", &bucket)
	return bucket, classifyBucketError(err)
}

// CheckDurability implements restbackend.Driver.
func (d *driver) CheckDurability(ctx context.Context, prefix string) error {
	_, err := d.fetchDocument(ctx, d.newGetRequest(prefix+objectstore.FormatSelfTestKey("vacant")))
	if findAmbiguousNotFound(err) != nil {
		return fmt.Errorf("%w: the server answers like the emulator fake-gcs-server, which never syncs", objectstore.ErrNotDurable)
	} else if errors.Is(err, objectstore.ErrNotFound) {
		return nil
	}
	return err
}

// CheckLifecycle implements restbackend.Driver.
func (d *driver) CheckLifecycle(ctx context.Context, prefix string) error {
	bucket, err := d.fetchBucket(ctx)
	if err != nil {
		return fmt.Errorf("the lifecycle rules cannot be read (storage.buckets.get): make sure that none deletes objects under the prefix: %w", err)
	}
	for index, rule := range bucket.Lifecycle.Rule {
		if rule.canDelete(prefix) {
			return fmt.Errorf("%w: rule %d deletes live objects", objectstore.ErrUnsafeLifecycle, index+1)
		}
	}
	return nil
}

// CheckSettings implements restbackend.Driver.
func (d *driver) CheckSettings(ctx context.Context, prefix string) (advice []string, err error) {
	if advice, err = d.checkLayout(ctx, prefix); err != nil {
		return nil, err
	}
	bucket, err := d.fetchBucket(ctx)
	switch {
	case errors.Is(err, objectstore.ErrAccessDenied):
		return append(advice, "the bucket's settings cannot be read (storage.buckets.get): turn off versioning, and soft delete, which is on by default"), nil
	case err != nil:
		return nil, err
	case bucket.RetentionPolicy.RetentionPeriod > 0 || bucket.DefaultEventBasedHold:
		return nil, fmt.Errorf("%w: its retention policy or default hold forbids overwrites and deletions", objectstore.ErrUnsupportedBucket)
	}
	if seconds := bucket.SoftDeletePolicy.RetentionDurationSeconds; seconds > 0 {
		advice = append(advice, fmt.Sprintf("soft delete keeps and bills each deleted log entry and checkpoint for %d days: "+
			"run `gcloud storage buckets update gs://%s --clear-soft-delete`", seconds/int64(24*time.Hour/time.Second), d.bucket))
	}
	if bucket.Versioning.Enabled {
		advice = append(advice, "versioning is enabled, so a busy log leaves millions of noncurrent versions a day: turn it off, or delete them with a lifecycle rule")
	}
	if slices.Contains(coldClasses, bucket.StorageClass) {
		advice = append(advice, fmt.Sprintf("the default storage class is %s, which has higher request prices and a minimum storage duration: use STANDARD", bucket.StorageClass))
	}
	return advice, nil
}

// checkLayout needs only the permission to list prefix.
func (d *driver) checkLayout(ctx context.Context, prefix string) (advice []string, err error) {
	var layout struct {
		resourceKind
		LocationType          string
		HierarchicalNamespace toggle
	}
	request := restbackend.NewRequest(http.MethodGet, d.buildBucketURL("/storageLayout", url.Values{"prefix": {prefix}}))
	switch _, err := d.fetchResource(ctx, request, "storage#storageLayout", &layout); {
	case err != nil:
		return nil, fmt.Errorf("the storage layout cannot be read: the bucket must not be zonal or have a hierarchical namespace: %w", classifyBucketError(err))
	case layout.LocationType == "zone":
		return nil, errRapid
	case layout.HierarchicalNamespace.Enabled:
		return nil, fmt.Errorf("%w: a hierarchical namespace keeps the folders of deleted objects, which would grow without bound; "+
			"use a bucket with a flat namespace", objectstore.ErrUnsupportedBucket)
	case layout.LocationType == "dual-region", layout.LocationType == "multi-region":
		return []string{"replication between the bucket's regions is asynchronous, so the newest log entries can be unreadable while one region is down"}, nil
	}
	return nil, nil
}

// CreateBucket implements restbackend.Driver. A local store needs no project.
func (d *driver) CreateBucket(ctx context.Context) error {
	request := restbackend.NewRequest(http.MethodPost, d.endpoint.BuildURL(jsonPath+"/b", nil), fmt.Appendf(nil, `{"name":%q}`, d.bucket))
	request.Header.Set("Content-Type", "application/json")
	_, err := d.fetchResource(ctx, request, "storage#bucket", new(bucketResource))
	return err
}
