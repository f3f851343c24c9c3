package tailrace_test

import (
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestInitializeCreatesOnlyServedFeatureVersions(t *testing.T) {
	server := teststore.Start(t, teststore.Devstore)
	for requested, expected := range map[uint64]uint64{0: command.FeatureVersion, 4: 0, 5: 5, command.FeatureVersion + 1: 0} {
		store := tailrace.Store{
			URL: fmt.Sprint("s3://tailrace/", requested), Endpoint: server.Endpoint, InitialFeatureVersion: requested,
			Credentials: credentials.NewStaticCredentialsProvider("test", "test", ""),
		}
		if err := tailrace.Initialize(t.Context(), store); expected == 0 {
			assert.ErrorContains(t, err, "Store.InitialFeatureVersion must be 5")
		} else {
			require.NoError(t, err)
			assert.Equal(t, expected, testassert.RequireOK(cluster.Load(t.Context(), server.Open(t, store.URL)))(t).InitialSettings.FeatureVersion)
		}
	}
}
