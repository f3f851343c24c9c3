package devcluster

import (
	"context"
	"os"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"golang.org/x/oauth2"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/backends"
)

// AzureAccount is the account of local stores. Only Azurite verifies AzureKey.
const (
	AzureAccount = "tailrace"
	AzureKey     = "ZGV2ZWxvcG1lbnQ="
)

// invalidEndpoint makes a process fail where it would default to a cloud's endpoint.
const invalidEndpoint = "unset://none"

// FormatStoreURL returns the URL of prefix in Bucket, for the scheme s3, az or gs.
func FormatStoreURL(scheme, prefix string) string {
	location := objectstore.Location{Scheme: scheme, Bucket: Bucket, Prefix: prefix}
	if scheme == "az" {
		location.Bucket = AzureAccount + "/" + Bucket
	}
	return location.String()
}

// ListStoreFlags returns the flags that select storeURL on the local store at endpoint.
func ListStoreFlags(storeURL, endpoint string) []string {
	switch scheme, _, _ := strings.Cut(storeURL, ":"); scheme {
	case "az":
		return []string{"--store", storeURL, "--azure-endpoint", formatAzureEndpoint(endpoint)}
	case "gs":
		return []string{"--store", storeURL, "--gcs-endpoint", endpoint}
	default:
		return []string{"--store", storeURL, "--s3-endpoint", endpoint}
	}
}

func formatAzureEndpoint(endpoint string) string { return endpoint + "/" + AzureAccount }

// OpenStore returns a client of a local store, also of a directory bucket.
func OpenStore(ctx context.Context, endpoint, storeURL, accessKey string) (objectstore.Backend, error) {
	return backends.OpenLogStore(ctx, storeURL, backends.Options{
		S3:    backends.S3Options{Endpoint: endpoint, Credentials: credentials.NewStaticCredentialsProvider(accessKey, SecretKey, "")},
		Azure: backends.AzureOptions{ConnectionString: "BlobEndpoint=" + formatAzureEndpoint(endpoint) + ";AccountKey=" + AzureKey},
		GCS:   backends.GCSOptions{Endpoint: endpoint, TokenSource: oauth2.StaticTokenSource(&oauth2.Token{AccessToken: accessKey})},
	})
}

// BuildEnvironment returns this process's environment with every cloud's settings replaced by
// static credentials, so that a child reaches no real account and no metadata service.
func BuildEnvironment(accessKey string) []string {
	environment := slices.DeleteFunc(os.Environ(), func(entry string) bool {
		provider, _, _ := strings.Cut(entry, "_")
		return slices.Contains([]string{"AWS", "AZURE", "GOOGLE", "CLOUDSDK"}, provider)
	})
	return slices.Concat(environment, listEndpointVariables(invalidEndpoint), []string{
		"AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + SecretKey, "AWS_EC2_METADATA_DISABLED=true",
		"AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull,
		"AZURE_STORAGE_SAS_TOKEN=sig=" + accessKey, "GOOGLE_OAUTH_ACCESS_TOKEN=" + accessKey,
	})
}

func listEndpointVariables(endpoint string) []string {
	return []string{"AZURE_STORAGE_SERVICE_ENDPOINT=" + formatAzureEndpoint(endpoint), "STORAGE_EMULATOR_HOST=" + endpoint}
}
