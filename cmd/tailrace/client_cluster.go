package main

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

var errTwoClusters = errors.New("the endpoints reach two clusters")

// clusterGuard fails each response from another cluster than that of the first response.
type clusterGuard struct{ clusterID atomic.Uint64 }

// checkClusterID accepts 0, which a response without a header has.
func (g *clusterGuard) checkClusterID(clusterID uint64) error {
	if clusterID == 0 || g.clusterID.CompareAndSwap(0, clusterID) || g.clusterID.Load() == clusterID {
		return nil
	}
	return fmt.Errorf("%w, %x and %x", errTwoClusters, g.clusterID.Load(), clusterID)
}

func (g *clusterGuard) checkResponse(response any) error {
	if message, hasHeader := response.(interface{ GetHeader() *pb.ResponseHeader }); hasHeader {
		return g.checkClusterID(message.GetHeader().GetClusterId())
	}
	return nil
}

func (g *clusterGuard) interceptCall(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if err := invoke(ctx, method, request, response, conn, options...); err != nil {
		return err
	}
	return g.checkResponse(response)
}

func (g *clusterGuard) interceptStream(ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	stream, err := open(ctx, description, conn, method, options...)
	if err != nil {
		return nil, err
	}
	return guardedStream{stream, g}, nil
}

type guardedStream struct {
	grpc.ClientStream
	guard *clusterGuard
}

func (s guardedStream) RecvMsg(response any) error {
	if err := s.ClientStream.RecvMsg(response); err != nil {
		return err
	}
	return s.guard.checkResponse(response)
}
