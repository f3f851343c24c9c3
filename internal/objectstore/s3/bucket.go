package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

// archiveClasses cannot be read without a restore request.
var archiveClasses = []types.TransitionStorageClass{types.TransitionStorageClassGlacier, types.TransitionStorageClassDeepArchive}

// CheckLifecycle implements objectstore.Admin.
func (b *backend) CheckLifecycle(ctx context.Context) error {
	var rules []types.LifecycleRule
	if err := b.sendRequest(storehttp.OperationGetSettings, "?lifecycle", func() error {
		output, err := b.client.GetBucketLifecycleConfiguration(ctx, &awss3.GetBucketLifecycleConfigurationInput{Bucket: &b.location.Bucket}, disableSession)
		if err == nil {
			rules = output.Rules
		} else if getErrorCode(err) == "NoSuchLifecycleConfiguration" {
			return nil
		}
		return err
	}); err != nil {
		return fmt.Errorf("the lifecycle rules cannot be read (s3:GetLifecycleConfiguration, or s3express: for a directory bucket): make sure that none expires objects under the prefix: %w", err)
	}
	for _, rule := range rules {
		if action := describeHarm(rule); action != "" && rule.Status == types.ExpirationStatusEnabled && isMatchingPrefix(rule, b.location.Prefix) {
			return fmt.Errorf("%w: rule %q %s objects under %s", objectstore.ErrUnsafeLifecycle, aws.ToString(rule.ID), action, b.location)
		}
	}
	return nil
}

// describeHarm returns "" for a rule that touches only noncurrent versions, delete markers or unfinished uploads.
func describeHarm(rule types.LifecycleRule) string {
	switch {
	case rule.Expiration != nil && (aws.ToInt32(rule.Expiration.Days) > 0 || rule.Expiration.Date != nil):
		return "expires"
	case slices.ContainsFunc(rule.Transitions, func(transition types.Transition) bool {
		return slices.Contains(archiveClasses, transition.StorageClass)
	}):
		return "archives"
	}
	return ""
}

// isMatchingPrefix reports whether rule can select an object under prefix. No object has a tag, and they have all sizes.
func isMatchingPrefix(rule types.LifecycleRule, prefix string) bool {
	filter := *cmp.Or(rule.Filter, new(types.LifecycleRuleFilter))
	conjunction := *cmp.Or(filter.And, new(types.LifecycleRuleAndOperator))
	if filter.Tag != nil && aws.ToString(filter.Tag.Key) != "" || len(conjunction.Tags) > 0 {
		return false
	}
	rulePrefix := cmp.Or(aws.ToString(rule.Prefix), aws.ToString(filter.Prefix), aws.ToString(conjunction.Prefix)) //nolint:staticcheck // Old rules have Prefix.
	return strings.HasPrefix(prefix, rulePrefix) || strings.HasPrefix(rulePrefix, prefix)
}

const versioningAdvice = "versioning is enabled, so a busy log leaves millions of versions and delete markers a day: " +
	"suspend it, or expire noncurrent versions after one day and set ExpiredObjectDeleteMarker"

// CheckSettings implements objectstore.Admin. A directory bucket has no versioning.
func (b *backend) CheckSettings(ctx context.Context) (advice []string, err error) {
	if b.isDirectoryBucket() {
		return nil, nil
	}
	if err := b.sendRequest(storehttp.OperationGetSettings, "?versioning", func() error {
		output, err := b.client.GetBucketVersioning(ctx, &awss3.GetBucketVersioningInput{Bucket: &b.location.Bucket})
		if err == nil && output.Status == types.BucketVersioningStatusEnabled {
			advice = []string{versioningAdvice}
		}
		return err
	}); err != nil {
		return nil, fmt.Errorf("the versioning setting cannot be read (s3:GetBucketVersioning): it should be off: %w", err)
	}
	return advice, nil
}

// CreateBucket creates the bucket on a local store. It succeeds if the caller
// already owns the bucket.
func (b *backend) CreateBucket(ctx context.Context) error {
	return b.sendRequest(storehttp.OperationCreateBucket, "", func() error {
		_, err := b.client.CreateBucket(ctx, &awss3.CreateBucketInput{Bucket: &b.location.Bucket}, disableSession)
		if _, isOwned := errors.AsType[*types.BucketAlreadyOwnedByYou](err); isOwned {
			return nil
		}
		return err
	})
}
