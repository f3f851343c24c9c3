package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/base/renewalpath"
	"github.com/nilvane/tailrace/internal/base/wakeup"
	"github.com/nilvane/tailrace/internal/replica/lease"
	"github.com/nilvane/tailrace/internal/state/auth"
)

// A stream is not read while it has reached one of these limits, so flow control holds back the rest.
const (
	// maxPendingRenewals limits the distinct renewals that its unanswered requests wait for.
	maxPendingRenewals = 4096
	// maxPendingRequests is far higher, because clientv3 repeats each unanswered request every 500 ms.
	// Repeats share a renewal only once they are read, and each later one in the stream's buffer needs another.
	maxPendingRequests = 8 * maxPendingRenewals
	// On a slow log, each extension raises both by 1/extensionDivisor, for extensionBytes of the connection's budget.
	// Without them, a stream could renew only maxPendingRenewals leases in each commit.
	extensionDivisor  = 4
	maxExtensionCount = 7 * extensionDivisor
	extensionBytes    = (maxPendingRenewals*pendingRenewalBytes + maxPendingRequests*pendingRequestBytes) / extensionDivisor
	// These estimates include the command, the response, and the spare capacity of maps and slices.
	pendingRenewalBytes, pendingRequestBytes = 768, 48
)

// receivedRequestCount is the number of requests that pass to the handler with one goroutine switch.
const receivedRequestCount = 32

// keepAliveRequest is a request that waits for its response.
type keepAliveRequest struct {
	renewal *renewal
	// attempt counts from 1.
	attempt int
	// barrier is set while the request needs checkRepeat, because its renewal was proposed before it arrived.
	barrier *repeatBarrier
}

// getTTL returns the TTL that a successful renewal can promise from now on.
func (r *renewal) getTTL() int64 {
	return lease.AdjustTTL(r.grantedTTL, min(time.Since(r.proposedAt), time.Since(r.extendedAt)))
}

// needsRetry reports whether the renewal has succeeded, but so late that it promises nothing:
// a TTL of 0 would tell the client that its lease is gone. It also reports a renewal with an outdated identity.
func (r *renewal) needsRetry() bool {
	if !r.isDone.Load() {
		return false
	}
	return r.grantedTTL > 0 && r.getTTL() == 0 || isIdentityOutdated(r.identity, r.err)
}

// keepAliveCall is the state of one call of LeaseKeepAlive that only its handler uses.
type keepAliveCall struct {
	*leaseService
	stream  *renewalStream
	pending []keepAliveRequest
	// renewalCount is the number of distinct renewals in pending.
	renewalCount int
	// account pays for extensionCount extensions of the limits.
	account        *budget.Account
	extensionCount int
	// denial ends the stream once all other pending requests are answered. Their
	// client would otherwise abandon them, because it repeats the denied one on each stream.
	denial error
}

// LeaseKeepAlive answers each request once and in order, from a command or a barrier that began after it arrived.
func (s *leaseService) LeaseKeepAlive(transport pb.Lease_LeaseKeepAliveServer) error {
	ctx, cancel := context.WithCancelCause(transport.Context())
	defer cancel(nil)
	var request pb.LeaseKeepAliveRequest
	// From here on, each request holds the span until the timers know of it.
	span := renewalpath.GetSpan(ctx)
	ids := receiveBufferedRequests(ctx, cancel, receivedRequestCount, func() (int64, error) {
		err := transport.RecvMsg(&request)
		if err == nil {
			span.Hold()
		}
		return request.ID, err
	})
	call := keepAliveCall{leaseService: s, stream: s.renewals.openStream(cancel), account: &budget.GetClient(ctx).Streams}
	call.stream.configure(span, newClientDiverter(ctx), requiresLeader(ctx))
	defer call.close()
	span.Release(1)

	for ids != nil && call.denial == nil || len(call.pending) > 0 {
		admitted := ids
		if call.adjustLimits(); !call.acceptsRequests() {
			admitted = nil
		}
		select {
		case id, isOpen := <-admitted:
			if !isOpen {
				ids = nil
				continue
			}
			if err := call.addRequests(ctx, id, ids); err != nil {
				return err
			}
		case <-call.stream.hasResults:
			if err := call.sendResponses(ctx, transport); err != nil {
				return err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return call.denial
}

func (c *keepAliveCall) close() {
	for _, request := range c.pending {
		c.endRepeats(request.renewal, false)
	}
	c.stream.close()
	c.account.Release(int64(c.extensionCount) * extensionBytes)
}

func (c *keepAliveCall) acceptsRequests() bool {
	return c.isWithinLimits(c.extensionCount) && c.denial == nil
}

func (c *keepAliveCall) isWithinLimits(extensionCount int) bool {
	factor := extensionDivisor + extensionCount
	return c.renewalCount < maxPendingRenewals/extensionDivisor*factor && len(c.pending) < maxPendingRequests/extensionDivisor*factor
}

// adjustLimits releases the extensions that are unused, and adds one if the stream needs it.
func (c *keepAliveCall) adjustLimits() {
	for ; c.extensionCount > 0 && c.isWithinLimits(c.extensionCount-1); c.extensionCount-- {
		c.account.Release(extensionBytes)
	}
	if !c.isWithinLimits(c.extensionCount) && c.extensionCount < maxExtensionCount && c.renewals.isWaitingForStore() && c.account.TryCharge(extensionBytes) {
		c.extensionCount++
	}
}

// addRequests adds the request for id, and those that already wait in ids.
func (c *keepAliveCall) addRequests(ctx context.Context, id int64, ids <-chan int64) error {
	waitingCount := len(ids) // They have arrived before the authorization.
	identity, err := c.authorize(ctx, (*auth.State).CheckUser)
	if err != nil {
		return err
	}
	var barrier *repeatBarrier
	for hedgedCount := c.stream.hedgedCount.Load(); ; id, waitingCount = <-ids, waitingCount-1 {
		r, wasProposed := c.stream.requestRenewal(id, identity, false)
		c.retainRenewal(r)
		request := keepAliveRequest{renewal: r, attempt: 1}
		if wasProposed {
			if barrier == nil {
				barrier = c.stream.startRepeatBarrier(identity, hedgedCount)
			}
			request.barrier = barrier
		}
		c.pending = append(c.pending, request)
		if c.stream.origin.Release(1); waitingCount == 0 || !c.acceptsRequests() {
			return nil
		}
	}
}

func (c *keepAliveCall) retainRenewal(r *renewal) {
	if r.requestCount++; r.requestCount == 1 {
		c.renewalCount++
	}
}

func (c *keepAliveCall) releaseRenewal(r *renewal, isAnswered bool) {
	if r.requestCount--; r.requestCount == 0 {
		c.renewalCount--
		c.endRepeats(r, isAnswered)
	}
}

// sendResponses answers the oldest requests, up to the first whose renewal is not done.
func (c *keepAliveCall) sendResponses(ctx context.Context, transport pb.Lease_LeaseKeepAliveServer) error {
	for len(c.pending) > 0 && c.pending[0].renewal.isDone.Load() {
		oldest := c.pending[0].renewal
		needsCommand := c.checkRepeat(&c.pending[0])
		ttl := oldest.getTTL()
		if needsCommand || ttl == 0 && oldest.needsRetry() {
			return c.retryRenewals(ctx)
		}
		if c.pending[0].barrier != nil {
			return nil
		}
		c.pending[0], c.pending = keepAliveRequest{}, c.pending[1:]
		c.releaseRenewal(oldest, true)
		if oldest.err != nil {
			c.denial = cmp.Or(c.denial, oldest.err)
			continue
		}
		oldest.response.TTL = ttl
		c.completeHeader(oldest.response.Header)
		if err := transport.Send(oldest.response); err != nil {
			return err
		}
	}
	// A repeat behind an unfinished renewal gets its command now, so that the two commits overlap.
	if slices.ContainsFunc(c.pending, func(request keepAliveRequest) bool {
		return request.barrier != nil && request.barrier.isDone.Load() && errors.Is(request.barrier.err, errNoBacklog) && request.renewal.isDone.Load()
	}) {
		return c.retryRenewals(ctx)
	}
	return nil
}

// retryRenewals retries all that need it together, so that they share a store round trip.
func (c *keepAliveCall) retryRenewals(ctx context.Context) error {
	identity, err := c.authorize(ctx, (*auth.State).CheckUser)
	if err != nil {
		return err
	}
	// Responses are in order, so an urgent request waits for the retries before it.
	blocksUrgentRequest := slices.ContainsFunc(c.pending, func(request keepAliveRequest) bool { return request.renewal.allowedDelay <= maxUrgentDelay })
	for index := range c.pending {
		request := &c.pending[index]
		switch needsRetry := request.renewal.needsRetry(); {
		case needsRetry && request.attempt == maxRenewalAttempts:
			return rpctypes.ErrGRPCTimeout
		case needsRetry:
			request.attempt++
		case !c.checkRepeat(request):
			continue
		}
		// The next renewal needs no barrier: it began after the previous one was done, and so after the request.
		previous := request.renewal
		c.releaseRenewal(previous, false)
		if previous.successor == nil {
			previous.successor, _ = c.stream.requestRenewal(previous.id, identity, blocksUrgentRequest)
		}
		request.renewal, request.barrier = previous.successor, nil
		c.retainRenewal(request.renewal)
	}
	// The oldest request may have passed checkRepeat by now.
	wakeup.Notify(c.stream.hasResults)
	return nil
}
