package proxy

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
)

func (*fakeMember) LeaseGrant(ctx context.Context, _ *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func (*fakeMember) LeaseRevoke(ctx context.Context, _ *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// clientv3 repeats these writes after Unavailable, and each repetition would get its own request ID.
func TestDefaultTimeoutOfRepeatableWriteIsFinal(t *testing.T) {
	for _, name := range []string{pb.Lease_LeaseGrant_FullMethodName, pb.Lease_LeaseRevoke_FullMethodName} {
		t.Run(name[strings.LastIndex(name, "/")+1:], func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				_, dial := startProxy(t)
				conn, startTime := dial(), time.Now()
				err := conn.Invoke(metadata.AppendToOutgoingContext(t.Context(), rpctypes.MetadataClientAPIVersionKey, "3.7"), name, new(emptypb.Empty), new(emptypb.Empty))
				require.Equal(t, defaultCallTimeout, time.Since(startTime).Truncate(time.Second))
				require.Equal(t, codes.Unknown, status.Code(err))
				require.ErrorIs(t, rpctypes.Error(err), rpctypes.ErrTimeout)
				require.ErrorIs(t, conn.Invoke(t.Context(), name, new(emptypb.Empty), new(emptypb.Empty)), rpctypes.ErrGRPCTimeout, "other clients get a member's error")
			})
		})
	}
}
