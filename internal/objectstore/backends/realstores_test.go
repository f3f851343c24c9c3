//go:build clients

package backends_test

import (
	"testing"

	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestContractOnRealStores(t *testing.T) { runOnS3Servers(t, teststore.MinIO, teststore.SeaweedFS) }
