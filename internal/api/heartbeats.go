package api

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/nilvane/tailrace/internal/api/transport"
)

const (
	// heartbeatsKey in the response to a probe offers /tailrace.Member/Heartbeats.
	heartbeatsKey = "tailrace-heartbeats"
	// heartbeatTick is the precision of heartbeats, and minHeartbeatInterval bounds the work for one stream.
	heartbeatTick        = 20 * time.Millisecond
	minHeartbeatInterval = 5 * heartbeatTick
)

// heartbeats sends an empty message on each silent connection that has asked for them, while the member is ready. Package client then
// needs no probe to see that. A probe wakes threads by itself, but these are written in batches. See journal/client-monitoring.md.
type heartbeats struct {
	mutex   sync.Mutex
	streams map[*transport.Heartbeat]struct{}
	// isRunning is set while sendHeartbeats runs.
	isRunning bool
}

func (s *Server) registerHeartbeats() {
	h := &heartbeats{streams: map[*transport.Heartbeat]struct{}{}}
	serveStream := func(_ any, stream grpc.ServerStream) error {
		interval := new(durationpb.Duration)
		if err := stream.RecvMsg(interval); err != nil {
			return err
		}
		heartbeat := transport.NewHeartbeat(stream, max(interval.AsDuration(), minHeartbeatInterval))
		h.mutex.Lock()
		if h.streams[heartbeat] = struct{}{}; !h.isRunning {
			h.isRunning = true
			go h.sendHeartbeats(s.isReady)
		}
		h.mutex.Unlock()
		select {
		case <-stream.Context().Done():
		case <-s.drainCtx.Done():
		}
		h.mutex.Lock()
		defer h.mutex.Unlock()
		delete(h.streams, heartbeat)
		return nil
	}
	s.grpc.RegisterService(&grpc.ServiceDesc{
		ServiceName: "tailrace.Member", Streams: []grpc.StreamDesc{{StreamName: "Heartbeats", Handler: serveStream, ServerStreams: true}},
	}, s)
}

// sendHeartbeats returns once no stream is left.
func (h *heartbeats) sendHeartbeats(isReady func(context.Context) bool) {
	for isRunning := true; isRunning; {
		time.Sleep(heartbeatTick)
		isSending, now := isReady(context.Background()), time.Now()
		h.mutex.Lock()
		for heartbeat := range h.streams {
			if isSending {
				heartbeat.SendIfDue(now)
			}
		}
		isRunning = len(h.streams) > 0
		h.isRunning = isRunning
		h.mutex.Unlock()
	}
}
