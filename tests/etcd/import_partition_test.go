package etcd_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestImportAvoidsPartitionedMember(t *testing.T) {
	t.Parallel()
	var isPartitioned atomic.Bool
	source, partitioned := startEtcd(t), startEtcdWithHook(t, func(ctx context.Context, _ any) error {
		if isPartitioned.Load() {
			<-ctx.Done()
		}
		return ctx.Err()
	})
	isPartitioned.Store(true)
	store := teststore.Start(t, teststore.Devstore)
	// A client with both endpoints starts at a random one.
	for index := range 4 {
		output, err := testcluster.NewCommand(t, 2*requestTimeout, "import", "--endpoints", partitioned+","+source,
			"--store", fmt.Sprint("s3://tailrace/", index), "--s3-endpoint", store.Endpoint).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
}
