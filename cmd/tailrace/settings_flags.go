package main

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/state/command"
)

// settingsFlags holds the flags for command.Settings.
type settingsFlags struct {
	flags  *pflag.FlagSet
	values command.Settings

	userRates, prefixQuotas limitFlag
}

// addSettingsFlags shows the defaults only if showsDefaults is set, because
// elsewhere an omitted flag keeps the existing value.
func addSettingsFlags(flags *pflag.FlagSet, showsDefaults bool) *settingsFlags {
	f := &settingsFlags{flags: flags}
	if showsDefaults {
		f.values = command.DefaultSettings()
		f.values.WorkLimits, f.values.RecoveryWindow = f.values.WorkLimits.WithDefaults(), command.DefaultRecoveryWindow
	}
	flags.SetNormalizeFunc(func(_ *pflag.FlagSet, name string) pflag.NormalizedName {
		if name == "quota-backend-bytes" { // It is etcd's name.
			return "quota"
		}
		return pflag.NormalizedName(name)
	})
	v := &f.values
	flags.StringVar(&v.ClusterName, "cluster-name", v.ClusterName, "`name` that the Go client and the proxy can require; give a copy another one")
	flags.StringVar(&v.OperatorRole, "operator-role", v.OperatorRole, "`role` whose users may see all authors, addresses and key names, but no values; \"\" removes the grant")
	flags.BoolVar(&v.AutoCompaction, "auto-compaction", v.AutoCompaction, "compact history automatically; use --auto-compaction=false for kube-apiserver")
	flags.DurationVar(&v.HistoryRetention, "history-retention", v.HistoryRetention, "least `time` for which automatic compaction keeps history")
	flags.Var((*sizeValue)(&v.HistoryBytes), "history-size", "`size` up to which automatic compaction keeps older history too")
	flags.Var((*sizeValue)(&v.QuotaBytes), "quota", "`size` of keys, values and history at which growth is refused")
	flags.DurationVar(&v.RecoveryWindow, "recovery-window", v.RecoveryWindow, "`time` for which the bucket keeps every state, deleted values included, for restore, revert and history")
	limits := &v.WorkLimits
	flags.Int64Var(&limits.CommandKeys, "max-command-keys", limits.CommandKeys, "`number` of keys that one write may examine before it is refused")
	flags.Var((*sizeValue)(&limits.CommandBytes), "max-command-size", "`size` of stored data that one write may compare or copy before it is refused")
	flags.Int64Var(&limits.EntryKeys, "max-entry-keys", limits.EntryKeys, "`number` of keys that costly writes may examine in 50 ms before further ones wait")
	flags.Var((*sizeValue)(&limits.EntryBytes), "max-entry-size", "`size` of stored data that costly writes may touch in 50 ms before further ones wait")
	flags.Var((*sizeValue)(&limits.KeyBytes), "max-key-size", "`size` above which a new key is refused")
	flags.Int64Var(&limits.TxnOperations, "max-txn-ops", limits.TxnOperations, "`number` of operations in a transaction, up to 10000")
	flags.Var((*sizeValue)(&limits.RequestBytes), "max-request-bytes", "`size` of a write request, up to 4MiB")
	f.userRates.parseLimit, f.prefixQuotas.parseLimit = parseRate, parseByteCount
	flags.Var(&f.userRates, "user-rate", "calls per second of a user over all members, as `USER=RATE`; 0 removes the limit; may be repeated")
	flags.Var(&f.prefixQuotas, "prefix-quota", "size of the keys, values and history under a prefix, as `PREFIX=SIZE`; 0 removes the quota; may be repeated")
	flags.Uint64Var(&v.FeatureVersion, "feature-version", v.FeatureVersion, "`version` of the apply rules; members that lack it cannot join, and it cannot be lowered")
	return f
}

func listSettingsFlags() (names []string) {
	addSettingsFlags(pflag.NewFlagSet("", pflag.ContinueOnError), false).flags.VisitAll(func(flag *pflag.Flag) { names = append(names, flag.Name) })
	return names
}

// buildUpdate returns the settings whose flags were given.
func (f *settingsFlags) buildUpdate() (*adminpb.Settings, error) {
	values, update := adminpb.NewSettings(f.values), &adminpb.Settings{UserRates: f.userRates.limits, PrefixQuotas: f.prefixQuotas.limits}
	for name, field := range map[string]*adminpb.Settings{
		"cluster-name":      {ClusterName: &f.values.ClusterName},
		"operator-role":     {OperatorRole: &f.values.OperatorRole},
		"auto-compaction":   {AutoCompaction: values.AutoCompaction},
		"history-retention": {HistoryRetentionNanoseconds: values.HistoryRetentionNanoseconds},
		"history-size":      {HistoryBytes: values.HistoryBytes},
		"quota":             {QuotaBytes: values.QuotaBytes},
		"feature-version":   {FeatureVersion: values.FeatureVersion},
		"max-command-keys":  {MaxCommandKeys: &f.values.WorkLimits.CommandKeys},
		"max-command-size":  {MaxCommandBytes: &f.values.WorkLimits.CommandBytes},
		"max-entry-keys":    {MaxEntryKeys: &f.values.WorkLimits.EntryKeys},
		"max-entry-size":    {MaxEntryBytes: &f.values.WorkLimits.EntryBytes},
		"max-key-size":      {MaxKeyBytes: &f.values.WorkLimits.KeyBytes},
		"max-txn-ops":       {MaxTxnOps: &f.values.WorkLimits.TxnOperations},
		"max-request-bytes": {MaxRequestBytes: &f.values.WorkLimits.RequestBytes},
	} {
		if f.flags.Changed(name) {
			proto.Merge(update, field)
		}
	}
	// The default window of a new cluster is not in command.DefaultSettings.
	if f.flags.Changed("recovery-window") || f.values.RecoveryWindow != 0 {
		update.RecoveryWindowNanoseconds = new(f.values.RecoveryWindow.Nanoseconds())
	}
	settings := update.ApplyTo(command.DefaultSettings())
	if err := command.CheckServingVersion(settings.FeatureVersion); err != nil {
		return nil, fmt.Errorf("--feature-version %w", err)
	}
	switch {
	case settings.RecoveryWindow < 0:
		return nil, fmt.Errorf("--recovery-window must not be negative, but is %v", settings.RecoveryWindow)
	case settings.HistoryRetention < 0:
		return nil, fmt.Errorf("--history-retention must not be negative, but is %v", settings.HistoryRetention)
	case settings.QuotaBytes == 0:
		return nil, fmt.Errorf("--quota must be positive, not %d", settings.QuotaBytes)
	default:
		return update, cmp.Or(settings.WorkLimits.Validate(), settings.ValidateClientLimits(), settings.ValidateClusterName(), settings.ValidateOperatorRole())
	}
}

func (f *settingsFlags) buildInitialSettings() (command.Settings, error) {
	update, err := f.buildUpdate()
	if err != nil {
		return command.Settings{}, err
	}
	return update.ApplyTo(command.DefaultSettings()), nil
}

// explainSettingsFlag helps with a setting that was given to `serve`, as etcd takes some of them.
func explainSettingsFlag(subcommand *cobra.Command, err error) error {
	settings := addSettingsFlags(pflag.NewFlagSet("", pflag.ContinueOnError), false)
	if unknown, isUnknown := errors.AsType[*pflag.NotExistError](err); isUnknown && settings.flags.Lookup(unknown.GetSpecifiedName()) != nil {
		return fmt.Errorf("--%s is a setting of the whole cluster: give it to `tailrace init` or `tailrace settings`", unknown.GetSpecifiedName())
	}
	return subcommand.Root().FlagErrorFunc()(subcommand, err)
}
