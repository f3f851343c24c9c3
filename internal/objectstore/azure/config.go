package azure

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"

	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

const (
	defaultEndpointSuffix = "core.windows.net"
	// emulatorConnectionString is the meaning of UseDevelopmentStorage=true. Microsoft publishes the key.
	emulatorConnectionString = "AccountName=devstoreaccount1;BlobEndpoint=http://127.0.0.1:10000/devstoreaccount1;" +
		"AccountKey=Eby8vdM02xNOcqFlqUwJPLlmEtlCDXJ1OUzFT50uSRZ6IFsuFq2UVErCz4I6tq/K1SZFPTOtr/KBHBeksoGMGw=="
)

// Options holds what a store URL does not say.
type Options struct {
	// Endpoint is the URL of the account's Blob service. Empty selects that of the connection
	// string, else AZURE_STORAGE_SERVICE_ENDPOINT, else https://ACCOUNT.blob.core.windows.net.
	Endpoint string
	// ConnectionString, unless empty, replaces the credentials of the environment.
	ConnectionString string
	// Credential, unless nil, replaces all other credentials.
	Credential azcore.TokenCredential
	// Logger receives warnings about credentials. Nil selects slog.Default.
	Logger *slog.Logger
}

// accountConfig is the content of a connection string, or of the variables that replace one. Any field may be empty.
type accountConfig struct{ account, endpoint, key, signature string }

// loadAccountConfig returns the configuration of account, with an endpoint.
func loadAccountConfig(account string, options Options) (config accountConfig, err error) {
	getVariable := func(name string) string { return storehttp.TrimCredential(os.Getenv("AZURE_STORAGE_" + name)) }
	connectionString, source := storehttp.TrimCredential(options.ConnectionString), "the Azure connection string"
	if connectionString == "" && options.Credential == nil {
		connectionString, source = getVariable("CONNECTION_STRING"), "AZURE_STORAGE_CONNECTION_STRING"
	}
	if connectionString != "" {
		if config, err = parseConnectionString(connectionString); err != nil {
			return config, fmt.Errorf("%s: %w", source, err)
		}
	} else if options.Credential == nil {
		source, config = "AZURE_STORAGE_ACCOUNT", accountConfig{key: cmp.Or(getVariable("KEY"), getVariable("ACCOUNT_KEY")), signature: getVariable("SAS_TOKEN")}
		if config != (accountConfig{}) {
			config.account = cmp.Or(getVariable("ACCOUNT"), getVariable("ACCOUNT_NAME"))
		}
	}
	if config.account != "" && config.account != account {
		return config, fmt.Errorf("%s names account %q, but the store URL names %q", source, config.account, account)
	}
	config.account = account
	config.endpoint = cmp.Or(options.Endpoint, config.endpoint, getVariable("SERVICE_ENDPOINT"), formatEndpoint("", account, ""))
	return config, nil
}

func formatEndpoint(protocol, account, suffix string) string {
	return fmt.Sprintf("%s://%s.blob.%s", cmp.Or(protocol, "https"), account, cmp.Or(suffix, defaultEndpointSuffix))
}

// parseConnectionString parses NAME=VALUE;... Its errors quote nothing of text, which holds a secret.
func parseConnectionString(text string) (accountConfig, error) {
	values := map[string]string{}
	for index, setting := range strings.Split(text, ";") {
		name, value, hasValue := strings.Cut(setting, "=")
		if name = strings.ToLower(strings.TrimSpace(name)); name != "" && !hasValue {
			return accountConfig{}, fmt.Errorf("setting %d must have the form NAME=VALUE", index+1)
		}
		values[name] = strings.TrimSpace(value)
	}
	if strings.EqualFold(values["usedevelopmentstorage"], "true") {
		return parseConnectionString(emulatorConnectionString)
	}
	config := accountConfig{account: values["accountname"], endpoint: values["blobendpoint"], key: values["accountkey"], signature: values["sharedaccesssignature"]}
	if config.account == "" && config.endpoint == "" {
		return accountConfig{}, errors.New("it has neither AccountName nor BlobEndpoint (in a shell, quote it because of its semicolons)")
	} else if config.account != "" && !accountPattern.MatchString(strings.TrimSuffix(config.account, secondarySuffix)) {
		return accountConfig{}, errors.New("its AccountName must be 3 to 24 lowercase letters or digits")
	}
	config.endpoint = cmp.Or(config.endpoint, formatEndpoint(values["defaultendpointsprotocol"], config.account, values["endpointsuffix"]))
	return config, nil
}
