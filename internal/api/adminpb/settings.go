// Package adminpb holds the wire types of the calls that etcd does not have.
package adminpb

import (
	"time"

	"github.com/nilvane/tailrace/internal/state/command"
)

//go:generate go run ../concurrencypb/generate.go admin.proto operator.proto

// NewSettings returns a message with every field of the feature version present.
func NewSettings(settings command.Settings) *Settings {
	message := &Settings{
		FeatureVersion: &settings.FeatureVersion, AutoCompaction: &settings.AutoCompaction,
		HistoryRetentionNanoseconds: new(settings.HistoryRetention.Nanoseconds()),
		HistoryBytes:                &settings.HistoryBytes, QuotaBytes: &settings.QuotaBytes,
	}
	limits := &settings.WorkLimits
	message.MaxCommandKeys, message.MaxCommandBytes = &limits.CommandKeys, &limits.CommandBytes
	message.MaxEntryKeys, message.MaxEntryBytes = &limits.EntryKeys, &limits.EntryBytes
	message.MaxKeyBytes, message.MaxTxnOps, message.MaxRequestBytes = &limits.KeyBytes, &limits.TxnOperations, &limits.RequestBytes
	message.RecoveryWindowNanoseconds = new(settings.RecoveryWindow.Nanoseconds())
	message.UserRates, message.PrefixQuotas = settings.UserRates.ToMap(), settings.PrefixQuotas.ToMap()
	if settings.FeatureVersion >= command.FeatureClusterName {
		message.ClusterName = &settings.ClusterName
	}
	if settings.FeatureVersion >= command.FeatureOperator {
		message.OperatorRole = &settings.OperatorRole
	}
	return message
}

// ApplyTo returns settings with the fields that are present in x replaced.
func (x *Settings) ApplyTo(settings command.Settings) command.Settings {
	assignIfPresent(&settings.FeatureVersion, x.FeatureVersion)
	assignIfPresent(&settings.AutoCompaction, x.AutoCompaction)
	assignIfPresent(&settings.HistoryRetention, (*time.Duration)(x.HistoryRetentionNanoseconds))
	assignIfPresent(&settings.HistoryBytes, x.HistoryBytes)
	assignIfPresent(&settings.QuotaBytes, x.QuotaBytes)
	assignIfPresent(&settings.RecoveryWindow, (*time.Duration)(x.RecoveryWindowNanoseconds))
	assignIfPresent(&settings.WorkLimits.CommandKeys, x.MaxCommandKeys)
	assignIfPresent(&settings.WorkLimits.CommandBytes, x.MaxCommandBytes)
	assignIfPresent(&settings.WorkLimits.EntryKeys, x.MaxEntryKeys)
	assignIfPresent(&settings.WorkLimits.EntryBytes, x.MaxEntryBytes)
	assignIfPresent(&settings.WorkLimits.KeyBytes, x.MaxKeyBytes)
	assignIfPresent(&settings.WorkLimits.TxnOperations, x.MaxTxnOps)
	assignIfPresent(&settings.WorkLimits.RequestBytes, x.MaxRequestBytes)
	assignIfPresent(&settings.ClusterName, x.ClusterName)
	assignIfPresent(&settings.OperatorRole, x.OperatorRole)
	settings.UserRates, settings.PrefixQuotas = settings.UserRates.Update(x.UserRates), settings.PrefixQuotas.Update(x.PrefixQuotas)
	return settings
}

func assignIfPresent[T any](target, value *T) {
	if value != nil {
		*target = *value
	}
}
