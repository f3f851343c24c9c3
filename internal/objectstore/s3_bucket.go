package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// ErrUnsafeLifecycle reports a lifecycle rule that would take objects of the cluster away.
var ErrUnsafeLifecycle = errors.New("the bucket's lifecycle configuration would destroy the cluster (exclude the prefix from the rule, or choose another prefix)")

// archiveClasses cannot be read without a restore request.
var archiveClasses = []types.TransitionStorageClass{types.TransitionStorageClassGlacier, types.TransitionStorageClassDeepArchive}

// CheckLifecycle returns ErrUnsafeLifecycle if a rule expires or archives current objects under the
// prefix. Any other error means that the rules are unknown: reading them needs s3:GetLifecycleConfiguration.
func (s *S3) CheckLifecycle(ctx context.Context) error {
	var rules []types.LifecycleRule
	if err := Retry(ctx, func(ctx context.Context) error {
		return s.observe("get_settings", "?lifecycle", func() error {
			output, err := s.client.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: &s.location.Bucket})
			if err == nil {
				rules = output.Rules
			} else if getErrorCode(err) == "NoSuchLifecycleConfiguration" {
				return nil
			}
			return err
		})
	}); err != nil {
		return err
	}
	for _, rule := range rules {
		if action := describeHarm(rule); action != "" && rule.Status == types.ExpirationStatusEnabled && isMatchingPrefix(rule, s.location.Prefix) {
			return fmt.Errorf("%w: rule %q %s objects under %s", ErrUnsafeLifecycle, aws.ToString(rule.ID), action, s.location)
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

// IsVersioned reports whether the bucket keeps versions. It needs s3:GetBucketVersioning.
func (s *S3) IsVersioned(ctx context.Context) (isVersioned bool, err error) {
	err = Retry(ctx, func(ctx context.Context) error {
		return s.observe("get_settings", "?versioning", func() error {
			output, err := s.client.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: &s.location.Bucket})
			isVersioned = err == nil && output.Status == types.BucketVersioningStatusEnabled
			return err
		})
	})
	return isVersioned, err
}

// VersioningAdvice is for the operator of a bucket that IsVersioned.
const VersioningAdvice = "versioning is enabled, so a busy log leaves millions of versions and delete markers a day: " +
	"suspend it, or expire noncurrent versions after one day and set ExpiredObjectDeleteMarker"

// CheckForNewCluster runs the self-test, and refuses a lifecycle rule that it can see to be unsafe.
func (s *S3) CheckForNewCluster(ctx context.Context) error {
	if err := RunSelfTest(ctx, s); err != nil {
		return err
	}
	if err := s.CheckLifecycle(ctx); errors.Is(err, ErrUnsafeLifecycle) {
		return err
	} else if err != nil {
		s.logger.Info("cannot read the bucket's lifecycle rules; make sure that none expires objects under the prefix", "error", err)
	}
	if isVersioned, _ := s.IsVersioned(ctx); isVersioned { // The setting is only advice, and the permission optional.
		s.logger.Warn(VersioningAdvice)
	}
	return ctx.Err()
}
