//go:build clients

package operations_test

import (
	"testing"

	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestRealStoresThatDoNotSyncNeedAssumption(t *testing.T) {
	for kind, serverName := range map[teststore.Kind]string{teststore.MinIO: "MinIO", teststore.SeaweedFS: "SeaweedFS"} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			checkDurabilityRefusals(t, kind, serverName)
		})
	}
}
