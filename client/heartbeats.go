package client

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"
)

// A member that has heartbeatsKey in its response to a probe sends heartbeats while it is ready and its connection is silent.
// They only make probes unnecessary: a late or missing one causes the probe that the silence would have caused.
const (
	heartbeatsMethod = "/tailrace.Member/Heartbeats"
	heartbeatsKey    = "tailrace-heartbeats"
)

// heartbeatStream belongs to the goroutine of a monitor.
type heartbeatStream struct {
	// ctx is nil before the first stream, and ends with each.
	ctx    context.Context
	cancel context.CancelFunc
}

// start does nothing while a stream is open.
func (s *heartbeatStream) start(ctx context.Context, member readyMember, probeInterval time.Duration) {
	if s.ctx != nil && s.ctx.Err() == nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	s.ctx, s.cancel = ctx, cancel
	go func() {
		defer cancel()
		producer, release := member.conn.GetOrBuildProducer(connectionProducer{})
		defer release()
		stream, err := producer.(grpc.ClientConnInterface).NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, heartbeatsMethod)
		if err != nil || stream.SendMsg(durationpb.New(probeInterval*3/4)) != nil {
			return
		}
		for stream.RecvMsg(new(emptypb.Empty)) == nil {
			member.health.observeMessage(time.Now())
		}
	}()
}

func (s *heartbeatStream) stop() {
	if s.ctx != nil {
		s.cancel()
	}
}
