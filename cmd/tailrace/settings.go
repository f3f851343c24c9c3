package main

import (
	"fmt"
	"io"
	"math"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/command"
	"github.com/nilvane/tailrace/internal/etcdapi/adminpb"
)

func init() { registerCommand(newSettingsCommand) }

func newSettingsCommand() *cobra.Command {
	subcommand := &cobra.Command{
		Use:   "settings",
		Short: "Show or change the settings of a running cluster",
		Long: "Change the settings whose flags are given, and print all of them. The settings are in\n" +
			"the log, so they apply to all members. With authentication on, this needs the root role.",
		Args: cobra.NoArgs,
	}
	connection := addClientFlags(subcommand.Flags(), []string{"127.0.0.1:2379"}, "client `URLs` of members")
	flags := addSettingsFlags(subcommand.Flags(), false)
	output := addOutputFlag(subcommand.Flags())
	subcommand.RunE = func(subcommand *cobra.Command, _ []string) error {
		update, err := flags.buildUpdate()
		if err != nil {
			return err
		}
		client, err := connection.connect(subcommand.Context())
		if err != nil {
			return err
		}
		defer client.Close()
		response, err := adminpb.NewAdminClient(client.ActiveConnection()).UpdateSettings(subcommand.Context(), update)
		if err != nil {
			return err
		}
		settings := response.ApplyTo(command.Settings{})
		return output.write(subcommand.OutOrStdout(), settings, func(writer io.Writer) error { return writeSettings(writer, settings) })
	}
	return subcommand
}

func writeSettings(writer io.Writer, settings command.Settings) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "auto-compaction\t%t\nhistory-retention\t%v\nhistory-size\t%s\nquota\t%s\nfeature-version\t%d\n",
		settings.AutoCompaction, settings.HistoryRetention, formatSize(settings.HistoryBytes), formatSize(settings.QuotaBytes), settings.FeatureVersion)
	return table.Flush()
}

// settingsFlags holds the flags for command.Settings.
type settingsFlags struct {
	flags  *pflag.FlagSet
	values command.Settings
}

// addSettingsFlags shows the defaults only if showsDefaults is set, because
// elsewhere an omitted flag keeps the existing value.
func addSettingsFlags(flags *pflag.FlagSet, showsDefaults bool) *settingsFlags {
	f := &settingsFlags{flags: flags}
	if showsDefaults {
		f.values = command.DefaultSettings()
	}
	v := &f.values
	flags.BoolVar(&v.AutoCompaction, "auto-compaction", v.AutoCompaction, "compact history automatically; use --auto-compaction=false for kube-apiserver")
	flags.DurationVar(&v.HistoryRetention, "history-retention", v.HistoryRetention, "least `time` for which automatic compaction keeps history")
	flags.Var((*sizeValue)(&v.HistoryBytes), "history-size", "`size` up to which automatic compaction keeps older history too")
	flags.Var((*sizeValue)(&v.QuotaBytes), "quota", "`size` of keys, values and history at which growth is refused")
	flags.Uint64Var(&v.FeatureVersion, "feature-version", v.FeatureVersion, "`version` of the apply rules; raise it only once all members are upgraded")
	return f
}

// buildUpdate returns the settings whose flags were given.
func (f *settingsFlags) buildUpdate() (*adminpb.Settings, error) {
	values, update := adminpb.NewSettings(f.values), &adminpb.Settings{}
	for name, field := range map[string]*adminpb.Settings{
		"auto-compaction":   {AutoCompaction: values.AutoCompaction},
		"history-retention": {HistoryRetentionNanoseconds: values.HistoryRetentionNanoseconds},
		"history-size":      {HistoryBytes: values.HistoryBytes},
		"quota":             {QuotaBytes: values.QuotaBytes},
		"feature-version":   {FeatureVersion: values.FeatureVersion},
	} {
		if f.flags.Changed(name) {
			proto.Merge(update, field)
		}
	}
	switch settings := update.ApplyTo(command.DefaultSettings()); {
	case settings.HistoryRetention < 0:
		return nil, fmt.Errorf("--history-retention must not be negative, but is %v", settings.HistoryRetention)
	case settings.QuotaBytes == 0:
		return nil, fmt.Errorf("--quota must be positive, not %d", settings.QuotaBytes)
	case settings.FeatureVersion < 1 || settings.FeatureVersion > command.FeatureVersion:
		return nil, fmt.Errorf("--feature-version must be from 1 to %d in this release, not %d", command.FeatureVersion, settings.FeatureVersion)
	}
	return update, nil
}

func (f *settingsFlags) buildInitialSettings() (command.Settings, error) {
	update, err := f.buildUpdate()
	if err != nil {
		return command.Settings{}, err
	}
	return update.ApplyTo(command.DefaultSettings()), nil
}

// sizeValue is a flag for a number of bytes.
type sizeValue int64

func (s *sizeValue) Type() string { return "size" }

func (s *sizeValue) String() string {
	if *s == 0 {
		return "0" // pflag omits this default from the usage.
	}
	return formatSize(int64(*s))
}

func (s *sizeValue) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	if err != nil || size > math.MaxInt64 {
		return fmt.Errorf("%q is not a size such as 512MiB or 20GB", text)
	}
	*s = sizeValue(size)
	return nil
}

func formatSize(byteCount int64) string { return humanize.IBytes(uint64(byteCount)) }
