package migrate

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
)

// WithoutStreamLogins is for the client of WriteContents. It removes clientv3's interceptor, which
// costs etcd a password hash for each stream. Streams then use the token that the unary calls refresh.
func WithoutStreamLogins() grpc.DialOption { return grpc.WithStreamInterceptor(nil) }

// partitionLeases returns the IDs for each keep-alive stream. A follower of etcd takes a round trip to
// its leader for each renewal of a stream, one at a time.
func partitionLeases(ttls map[int64]int64) iter.Seq[[]int64] {
	// A load balancer may allow only 100 streams on a connection, and the unary calls need some.
	const maxStreamCount, leasesPerStream = 64, 32
	streamCount := min(1+len(ttls)/leasesPerStream, maxStreamCount)
	return slices.Chunk(slices.Collect(maps.Keys(ttls)), len(ttls)/streamCount+1)
}

// renewLeases restarts each TTL. It fails if a lease, and so its keys, has expired during a stall of the export.
func (e Etcd) renewLeases(ctx context.Context, ttls map[int64]int64) error {
	member, err := e.dialCurrentMember(ctx, withoutLeases)
	if err != nil {
		return err
	}
	defer member.Close()
	group, ctx := errgroup.WithContext(ctx)
	for ids := range partitionLeases(ttls) {
		group.Go(func() error { return member.renewLeases(ctx, ids) })
	}
	return group.Wait()
}

func (m *sourceMember) renewLeases(ctx context.Context, ids []int64) error {
	const maxAttemptCount = 3
	for attemptCount := 1; ; attemptCount++ {
		if err := m.renewOnStream(ctx, ids); !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) || attemptCount == maxAttemptCount {
			return err
		}
		refreshToken(ctx, pb.NewLeaseClient(m.conn))
	}
}

func (m *sourceMember) renewOnStream(ctx context.Context, ids []int64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stallTimer := time.AfterFunc(etcdTimeout, cancel)
	defer stallTimer.Stop()
	stream, err := pb.NewLeaseClient(m.conn).LeaseKeepAlive(ctx)
	if err != nil {
		return fmt.Errorf("renew the leases in etcd: %w", err)
	}
	go sendRenewals(stream, ids)
	for range ids {
		stallTimer.Reset(etcdTimeout)
		if response, err := stream.Recv(); err != nil {
			return fmt.Errorf("renew the leases in etcd: %w", err)
		} else if response.TTL <= 0 {
			return fmt.Errorf("renew lease %x in etcd: %w", response.ID, rpctypes.ErrLeaseNotFound)
		}
	}
	return nil
}

func (e Etcd) grantLeases(ctx context.Context, ttls map[int64]int64) error {
	// clientv3's Grant cannot choose the ID.
	lessor := pb.NewLeaseClient(e.Client.ActiveConnection())
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(leaseConcurrency)
	partitions := slices.Collect(partitionLeases(ttls))
	granted := make([]chan int64, len(partitions))
	for index, ids := range partitions {
		granted[index] = make(chan int64, len(ids))
		go runLeaseRenewer(ctx, lessor, ttls, granted[index])
	}
	for index, ids := range partitions {
		for _, id := range ids {
			group.Go(func() error {
				_, err := lessor.LeaseGrant(groupCtx, &pb.LeaseGrantRequest{ID: id, TTL: ttls[id]})
				if errors.Is(err, rpctypes.ErrGRPCLeaseExist) {
					err = nil // It is from an earlier export, or from before an import. WriteContents checks its TTL.
				}
				if err != nil {
					return fmt.Errorf("grant lease %x: %w", id, err)
				}
				granted[index] <- id
				return nil
			})
		}
	}
	return group.Wait()
}
