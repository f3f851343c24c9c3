package main

import (
	"github.com/spf13/pflag"

	"github.com/nilvane/tailrace/internal/objectstore/backends"
)

func addCloudFlags(flags *pflag.FlagSet, options *backends.Options) {
	flags.StringVar(&options.Azure.Endpoint, "azure-endpoint", "", "`URL` of the Azure account's Blob service (default: that of the connection string, or https://ACCOUNT.blob.core.windows.net)")
	flags.StringVar(&options.GCS.Endpoint, "gcs-endpoint", "", "`URL` of Google Cloud Storage (default: STORAGE_EMULATOR_HOST, or https://storage.googleapis.com)")
}

// addCloudSourceFlags is addCloudFlags for --from, whose credentials may differ from those of the environment.
func addCloudSourceFlags(flags *pflag.FlagSet, options *backends.Options) {
	flags.StringVar(&options.Azure.Endpoint, "from-azure-endpoint", "", "`URL` of the Blob service of --from; \"\" selects the account's own (default: --azure-endpoint)")
	flags.StringVar(&options.Azure.ConnectionString, "from-azure-connection-string", "", "connection `string` for --from; set its variable, because other users can read flags (default: the credentials for --store)")
	flags.StringVar(&options.GCS.Endpoint, "from-gcs-endpoint", "", "`URL` of Google Cloud Storage for --from (default: --gcs-endpoint)")
	flags.StringVar(&options.GCS.CredentialsFile, "from-gcs-credentials-file", "", "Google credentials `file` for --from (default: the credentials for --store)")
}

// inheritCloudEndpoints applies the defaults of addCloudSourceFlags.
func inheritCloudEndpoints(flags *pflag.FlagSet, source *backends.Options, target backends.Options) {
	if !flags.Changed("from-azure-endpoint") && source.Azure.ConnectionString == "" {
		source.Azure.Endpoint = target.Azure.Endpoint
	}
	if !flags.Changed("from-gcs-endpoint") {
		source.GCS.Endpoint = target.GCS.Endpoint
	}
}
