//go:build !race

package lease

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/command"
)

// It runs one task at a time, and the invariant checks of an instrumented Pebble would make it take ten minutes.
func TestLeasesWithManyKeysExpireTogether(t *testing.T) {
	const leaseCount, keyCount = 60, 2000
	runCluster(t, 1, func(c *cluster) {
		c.latency = 800 * time.Millisecond
		c.grantLeases(leaseCount, 5)
		for id := range int64(leaseCount) {
			var puts []command.Command
			for index := range keyCount {
				puts = append(puts, command.Command{Put: &pb.PutRequest{Key: fmt.Appendf(nil, "%d/%d", id, index), Lease: id + 1}})
			}
			c.commit(puts...)
		}
		c.requireExpiryBetween(5*time.Second, 5*time.Second+maxGracePeriod)
	})
}
