package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/testing/historycheck"
)

const (
	// A held lease must survive every fault. Its renewals go to the members in turn.
	heldLeaseTTL    = 10 * time.Second
	renewalInterval = 500 * time.Millisecond
	// A short lease is renewed after random delays around its TTL, so that renewals race its expiry.
	shortLeaseTTL    = 2 * time.Second
	maxRenewalDelay  = 2 * shortLeaseTTL
	shortLeaseCount  = 6
	maxShortRenewals = 4
)

// leaseHandle has the index of a lease in the history.
type leaseHandle struct {
	id    clientv3.LeaseID
	index int
}

func (r *Recorder) startLeases(ctx context.Context) error {
	var held leaseHandle
	if err := retryUntilSuccess(ctx, func(ctx context.Context) (err error) {
		held, err = r.grantLease(ctx, heldLeaseTTL)
		return err
	}); err != nil {
		return fmt.Errorf("grant a lease: %w", err)
	}
	r.updateHistory(func(h *historycheck.History) { h.Leases[held.index].IsHeld = true })
	renewalCount := 0
	r.observers.repeat(renewalInterval, func(context.Context) {
		renewalCount++
		member := r.members[renewalCount%len(r.members)]
		r.observers.start(func(ctx context.Context) { r.renewLease(ctx, member, held) })
	})
	for range shortLeaseCount {
		r.workload.repeat(retryInterval, r.runShortLease)
	}
	return nil
}

// grantLease also attaches a key, whose deletion shows the expiry to the watches.
func (r *Recorder) grantLease(ctx context.Context, ttl time.Duration) (leaseHandle, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	start := r.getTime()
	response, err := drawElement(r.sessions).Grant(ctx, int64(ttl/time.Second))
	if err != nil {
		return leaseHandle{}, err
	}
	lease := leaseHandle{id: response.ID}
	r.updateHistory(func(h *historycheck.History) {
		lease.index = len(h.Leases)
		h.Leases = append(h.Leases, historycheck.Lease{ID: int64(lease.id), TTL: ttl, Renewals: []historycheck.Interval{{Start: start, End: r.getTime()}}})
	})
	put := r.newPut(historycheck.KeyRange{Key: fmt.Sprintf("%sl/%x", r.prefix, lease.id)})
	put.Lease = int64(lease.id)
	if _, err := r.execute(ctx, drawElement(r.sessions), put); errors.Is(err, rpctypes.ErrLeaseNotFound) {
		r.recordMissingLease(lease)
	}
	return lease, nil
}

func (r *Recorder) runShortLease(ctx context.Context) {
	lease, err := r.grantLease(ctx, shortLeaseTTL)
	if err != nil {
		return
	}
	for range rand.N(maxShortRenewals + 1) {
		sleep(ctx, rand.N(maxRenewalDelay))
		r.renewLease(ctx, drawElement(r.sessions), lease)
	}
	_ = r.waitForExpiry(ctx, lease) // waitForExpiries continues after ctx ends.
}

func (r *Recorder) renewLease(ctx context.Context, session *session, lease leaseHandle) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	start := r.getTime()
	if _, err := session.KeepAliveOnce(ctx, lease.id); errors.Is(err, rpctypes.ErrLeaseNotFound) {
		r.recordMissingLease(lease)
	} else if err == nil {
		r.updateHistory(func(h *historycheck.History) {
			h.Leases[lease.index].Renewals = append(h.Leases[lease.index].Renewals, historycheck.Interval{Start: start, End: r.getTime()})
		})
	}
}

func (r *Recorder) recordMissingLease(lease leaseHandle) {
	r.updateHistory(func(h *historycheck.History) {
		h.Leases[lease.index].MissingTime = cmp.Or(h.Leases[lease.index].MissingTime, r.getTime())
	})
}

func (r *Recorder) waitForExpiry(ctx context.Context, lease leaseHandle) error {
	return retryUntilSuccess(ctx, func(ctx context.Context) error {
		response, err := drawElement(r.sessions).TimeToLive(ctx, lease.id)
		if err != nil {
			return err
		}
		if response.TTL >= 0 {
			return fmt.Errorf("abandoned lease %d still has TTL %d", lease.id, response.TTL)
		}
		r.recordMissingLease(lease)
		return nil
	})
}

func (r *Recorder) waitForExpiries(ctx context.Context) (err error) {
	var abandoned []leaseHandle
	r.updateHistory(func(h *historycheck.History) {
		for index, lease := range h.Leases {
			if !lease.IsHeld && lease.MissingTime == 0 {
				abandoned = append(abandoned, leaseHandle{clientv3.LeaseID(lease.ID), index})
			}
		}
	})
	for _, lease := range abandoned {
		err = errors.Join(err, r.waitForExpiry(ctx, lease))
	}
	return err
}
