package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/dev/workload/transport"
)

// lease is a lease that its client keeps renewing.
type lease struct {
	id atomic.Int64
	// validUntil is the send time of the last acknowledged renewal plus the TTL
	// returned. The server renewed no earlier, so it must not expire it earlier.
	validUntil atomic.Int64
	// sendTime belongs to the one renewal in flight; 0 if there is none.
	sendTime atomic.Int64
}

func (l *lease) isValid(id int64, now time.Duration) bool {
	return int64(now) < l.validUntil.Load() && l.id.Load() == id
}

func (l *lease) extendValidity(sendTime time.Duration, ttlSeconds int64) {
	l.validUntil.Store(int64(sendTime + time.Duration(ttlSeconds)*time.Second))
}

// grantLease replaces l with a new lease. A retry may leave an unused lease, which expires.
func (c *client) grantLease(ctx context.Context, l *lease) error {
	sendTime := c.run.clock.getTime()
	var response pb.LeaseGrantResponse
	request := &pb.LeaseGrantRequest{TTL: int64(c.run.config.LeaseTTL.Seconds())}
	for {
		_, err := c.invoke(ctx, pb.Lease_LeaseGrant_FullMethodName, request, &response)
		if err == nil {
			break
		}
		// A member may still be applying the preload when setup starts.
		if !isRefusal(err) || c.run.getMeasurementStart() != 0 || !sleepFor(ctx, 10*retryDelay) {
			return err
		}
		sendTime = c.run.clock.getTime()
	}
	l.id.Store(response.ID)
	l.extendValidity(sendTime, response.TTL)
	return nil
}

// streamRenewals renews the client's leases on one stream until it fails.
func (c *client) streamRenewals(ctx context.Context, session *session) {
	ctx, cancel := context.WithCancel(ctx)
	var sender sync.WaitGroup
	defer sender.Wait()
	defer cancel()
	stream, err := c.openStream(ctx, session, pb.Lease_LeaseKeepAlive_FullMethodName)
	if err != nil {
		return
	}
	leasesByID := make(map[int64]*lease, len(c.leases))
	for index := range c.leases {
		c.leases[index].sendTime.Store(0)
		leasesByID[c.leases[index].id.Load()] = &c.leases[index]
	}
	sender.Go(func() {
		defer cancel()
		c.sendRenewals(ctx, stream)
	})
	recorder := c.getRecorder(classLease)
	for {
		var response pb.LeaseKeepAliveResponse
		if stream.Receive(&response) != nil {
			return
		}
		l := leasesByID[response.ID]
		if l == nil {
			c.run.checker.reportViolation(violationLeaseLost, "keep-alive response names lease %x, which this stream did not renew", response.ID)
			return
		}
		sendTime := time.Duration(l.sendTime.Swap(0))
		if response.TTL > 0 {
			l.extendValidity(sendTime, response.TTL)
			recorder.recordResult(sendTime, nil)
			continue
		}
		if c.run.isRevoking.Load() {
			continue
		}
		if l.isValid(response.ID, c.run.clock.getTime()) {
			c.run.checker.reportViolation(violationLeaseLost, "lease %x is missing within the TTL of an acknowledged renewal", response.ID)
		}
		l.validUntil.Store(0)
		recorder.recordError(ErrorLeaseExpired)
		if err := c.grantLease(ctx, l); err != nil {
			recorder.recordError(classifyError(err))
		}
		leasesByID[l.id.Load()] = l
	}
}

// sendRenewals renews every lease at once, as a client does after connecting,
// and then each one three times per TTL. It returns if a renewal times out.
func (c *client) sendRenewals(ctx context.Context, stream *transport.Stream) {
	interval := c.run.config.LeaseTTL / 3 / time.Duration(len(c.leases))
	for sequence := 0; !c.run.isRevoking.Load(); sequence++ {
		delay := interval
		if sequence == len(c.leases) { // A random phase keeps clients that connected together apart.
			delay = rand.N(interval + 1)
		}
		if sequence >= len(c.leases) && !sleepFor(ctx, delay) {
			return
		}
		l, now := &c.leases[sequence%len(c.leases)], c.run.clock.getTime()
		if pending := time.Duration(l.sendTime.Load()); pending != 0 {
			if now-pending < c.run.config.RequestTimeout {
				continue
			}
			c.getRecorder(classLease).recordError(errorTimeout)
			return
		}
		l.sendTime.Store(int64(now))
		if stream.Send(&pb.LeaseKeepAliveRequest{ID: l.id.Load()}) != nil {
			return
		}
	}
	<-ctx.Done()
}

// revokeLeases keeps this run's leases from expiring during the next run.
func (r *run) revokeLeases(ctx context.Context) {
	r.isRevoking.Store(true)
	ctx, cancel := context.WithTimeout(ctx, r.config.RequestTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, c := range r.clients {
		group.Go(func() {
			for index := range c.leases {
				request := &pb.LeaseRevokeRequest{ID: c.leases[index].id.Load()}
				// A lease that this fails to revoke expires by itself.
				_, _ = c.invoke(ctx, pb.Lease_LeaseRevoke_FullMethodName, request, &pb.LeaseRevokeResponse{})
			}
		})
	}
	group.Wait()
}
