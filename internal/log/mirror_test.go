package log

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

const headIndex, tailIndex = 0, 1

// mirroredCluster keeps the log in two buckets of 5 ms. The cluster's own prefix has 20-80 ms.
type mirroredCluster struct {
	*testCluster
	logBuckets [2]*simstore.Bucket
	// logClients has those of each member.
	logClients [][2]*simstore.Client
	// hasCheckpoints makes each closed chain dispensable.
	hasCheckpoints bool
}

func newMirroredCluster(t testing.TB, seed uint64) *mirroredCluster {
	c := &mirroredCluster{testCluster: newTestCluster(t, seed)}
	c.isBucketDamaged = true // The entries are not in c.bucket. The simulation compares them with the deciding bucket.
	urls := []string{"s3://head", "s3://tail"}
	for index := range c.logBuckets {
		bucket := simstore.NewBucket(c.simulation)
		bucket.DrawLatency, bucket.SplitLatency = func() time.Duration { return 5 * time.Millisecond }, true
		bucket.Set(cluster.IdentityKey, cluster.LogMarker{ClusterID: testClusterID, StoreURL: "s3://main", BucketID: 1}.Encode())
		c.logBuckets[index] = bucket
	}
	layout := cluster.LogLayout{StoreURL: "s3://main", HeadURL: urls[headIndex], TailURL: urls[tailIndex], InitialChain: cluster.Chain{
		Head: cluster.LogBucket{URL: urls[headIndex], ID: 1}, Tail: cluster.LogBucket{URL: urls[tailIndex], ID: 1},
	}}
	c.openLogStore = func(ctx context.Context, bucket retry.Store, identity cluster.Identity) *logstore.Store {
		clients := [2]*simstore.Client{c.logBuckets[headIndex].NewClient(bucket.Scheduler), c.logBuckets[tailIndex].NewClient(bucket.Scheduler)}
		c.logClients, identity.Log = append(c.logClients, clients), layout
		return logstore.Open(ctx, bucket, identity, mirror.Options{
			Role: mirror.RoleMember, CountMembers: func() int { return len(c.members) },
			HasTwoCheckpointsFrom: func(context.Context, uint64) (bool, error) { return c.hasCheckpoints, nil },
			OpenBucket: func(_ context.Context, url string) (mirror.Bucket, error) {
				return clients[slices.Index(urls, url)], nil
			},
		})
	}
	return c
}

// startUnderLoad starts seven members, and returns once their estimates have settled.
func (c *mirroredCluster) startUnderLoad(ctx context.Context) {
	c.startMembers(ctx, 7)
	c.runLoad(ctx, 2*time.Second, 30, 30)
	c.resetMeasurements()
}

// isolateZone cuts the first three members off from the others and from the other zone's bucket, and that zone's bucket from the others.
func (c *mirroredCluster) isolateZone(bucketIndex int, outage simstore.Outage) {
	for index, clients := range c.logClients {
		if index >= 3 {
			clients[bucketIndex].Outage = outage
			continue
		}
		clients[1-bucketIndex].Outage = outage
		for other := uint64(4); other <= 7; other++ {
			c.network.CutLink(uint64(index+1), other)
			c.network.CutLink(other, uint64(index+1))
		}
	}
}

func findSlowestCall(members []*testMember) (slowest time.Duration) {
	for _, member := range members {
		slowest = slices.Max(slices.Concat(member.writeLatencies, member.readLatencies, []time.Duration{slowest}))
	}
	return slowest
}

func TestLatePutInDeletedChainIsConflictOnlyWhileChainIsNeeded(t *testing.T) {
	for _, isDispensable := range []bool{true, false} {
		c := newMirroredCluster(t, 1)
		c.run(func(ctx context.Context) {
			paused, writer := c.startUnlinkedPair(ctx)
			c.logClients[0][headIndex].Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
				if operation != simstore.OperationCreate || key != logformat.FormatKey(1) {
					return nil
				}
				return &simstore.Outcome{CommitDelay: 2 * time.Second}
			}
			paused.startWrite()
			c.sleep(ctx, 10*time.Millisecond)
			writer.writeEntries(ctx, 1)
			c.sleep(ctx, time.Second)
			writer.process.Pause()
			paused.process.Pause()
			routeCount := uint64(len(c.bucket.ListKeys("routes/")))
			c.bucket.Set(fmt.Sprintf("routes/%020d", math.MaxUint64-routeCount-1),
				fmt.Appendf(nil, `{"format_version":1,"first_segment":%d,"head":{"url":"s3://head","id":"1"},"tail":{"url":"s3://tail","id":"1"}}`, routeCount+1))
			c.hasCheckpoints = isDispensable
			for _, bucket := range c.logBuckets {
				bucket.Remove(logformat.FormatKey(1))
			}
			c.sleep(ctx, 1500*time.Millisecond)
			paused.process.Resume()
			c.sleep(ctx, 10*time.Second)
		})
		if isDispensable {
			require.ErrorIs(t, c.members[0].runErr, ErrTruncated)
		} else {
			require.ErrorContains(t, c.members[0].runErr, "has two winners")
		}
	}
}

func TestMirroredLogOutlastsZone(t *testing.T) {
	for seed, outage := range []simstore.Outage{simstore.OutageDropRequests, simstore.OutageRefuse, simstore.OutageDropResponses} {
		for bucketIndex := range 2 {
			for _, isZoneDead := range []bool{true, false} {
				t.Run(fmt.Sprintf("outage-%d/bucket-%d/dead-%t", outage, bucketIndex, isZoneDead), func(t *testing.T) {
					t.Parallel()
					c := newMirroredCluster(t, uint64(seed))
					c.run(func(ctx context.Context) {
						c.startUnderLoad(ctx)
						c.isolateZone(bucketIndex, outage)
						for _, member := range c.members[:3] {
							if isZoneDead {
								member.process.Pause()
							}
						}
						c.runLoad(ctx, 2*time.Second, 10, 10)
						c.sleep(ctx, time.Second)
					})
					requireAllCompleted(t, c.members[3:])
					require.Less(t, findSlowestCall(c.members[3:]), 2*time.Second, "simulated time")
					require.Equal(t, []string{[]string{"s3://tail", "s3://head"}[bucketIndex]}, c.members[3].config.Store.GetMirrorStatus().ActiveURLs)
				})
			}
		}
	}
}

// BenchmarkMirror gives the latency and the requests of a mirrored log. Run it with -benchtime 1x.
func BenchmarkMirror(b *testing.B) {
	const duration = 20 * time.Second
	c := newMirroredCluster(b, 1)
	for b.Loop() {
		c.run(func(ctx context.Context) {
			c.startUnderLoad(ctx)
			c.runLoad(ctx, 3*time.Second, 600, 600)
			c.resetMeasurements()
			for _, bucket := range c.logBuckets {
				bucket.RequestCounts, bucket.Faults = simstore.RequestCounts{}, simstore.Faults{LostRequest: 0.0005, LostResponse: 0.0005}
			}
			c.runLoad(ctx, duration, 600, 600)
		})
	}
	var writes, reads []time.Duration
	for _, member := range c.members {
		writes, reads = append(writes, member.writeLatencies...), append(reads, member.readLatencies...)
	}
	for _, percentile := range []float64{50, 99} {
		b.ReportMetric(computePercentile(writes, percentile), fmt.Sprintf("write-p%.0f-ms", percentile))
		b.ReportMetric(computePercentile(reads, percentile), fmt.Sprintf("read-p%.0f-ms", percentile))
	}
	for name, bucket := range map[string]*simstore.Bucket{"head": c.logBuckets[headIndex], "tail": c.logBuckets[tailIndex], "main": c.bucket} {
		b.ReportMetric(float64(bucket.RequestCounts[simstore.OperationCreate])/duration.Seconds(), name+"-PUT/s")
		b.ReportMetric(float64(bucket.RequestCounts[simstore.OperationGet])/duration.Seconds(), name+"-GET/s")
	}
}
