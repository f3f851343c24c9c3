// Package adminpb holds the wire types of the calls that etcd does not have.
package adminpb

import (
	"time"

	"github.com/nilvane/tailrace/internal/command"
)

//go:generate go run ../concurrencypb/generate.go admin.proto

// NewSettings returns a message with every field present.
func NewSettings(settings command.Settings) *Settings {
	return &Settings{
		FeatureVersion: &settings.FeatureVersion, AutoCompaction: &settings.AutoCompaction,
		HistoryRetentionNanoseconds: new(settings.HistoryRetention.Nanoseconds()),
		HistoryBytes:                &settings.HistoryBytes, QuotaBytes: &settings.QuotaBytes,
	}
}

// ApplyTo returns settings with the fields that are present in x replaced.
func (x *Settings) ApplyTo(settings command.Settings) command.Settings {
	assignIfPresent(&settings.FeatureVersion, x.FeatureVersion)
	assignIfPresent(&settings.AutoCompaction, x.AutoCompaction)
	assignIfPresent(&settings.HistoryRetention, (*time.Duration)(x.HistoryRetentionNanoseconds))
	assignIfPresent(&settings.HistoryBytes, x.HistoryBytes)
	assignIfPresent(&settings.QuotaBytes, x.QuotaBytes)
	return settings
}

func assignIfPresent[T any](target, value *T) {
	if value != nil {
		*target = *value
	}
}
