//go:build clients

package backends_test

import (
	"testing"

	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestContractOnRealStores(t *testing.T) { runOnS3Servers(t, teststore.MinIO, teststore.SeaweedFS) }

func TestContractOnEmulators(t *testing.T) {
	t.Run(string(teststore.Azurite), func(t *testing.T) { runOnAzureServer(t, teststore.Azurite) })
	t.Run(string(teststore.FakeGCS), func(t *testing.T) { runOnGCSServer(t, teststore.FakeGCS) })
}
