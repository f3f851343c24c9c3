package log

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// executeEffects carries out the effects of one step without blocking.
func (l *Log) executeEffects(ctx context.Context, group *scheduler.Group, effects effects, peersByID map[uint64]*peerState) {
	for _, request := range effects.claims {
		ctx, cancel := l.startClaim(ctx, request)
		group.Go(func() error { defer cancel(); l.sendClaim(ctx, request); return nil })
	}
	for _, check := range effects.checks.IdentityChecks {
		group.Go(func() error { l.runIdentityCheck(ctx, check); return nil })
	}
	for _, m := range effects.multicasts {
		l.sendMulticast(m)
	}
	for _, u := range effects.unicasts {
		if peer := peersByID[u.receiverID]; peer != nil {
			l.sendMessage(peer, u.message, encodeMessage(u.message))
		}
	}
	if l.config.Prefetch != nil {
		for _, batch := range effects.prefetches {
			l.config.Prefetch(batch)
		}
	}
	for _, sequence := range effects.oversizedSequences {
		if l.config.OnOversized != nil {
			l.config.OnOversized(sequence)
		}
	}
	if len(effects.delivery.Entries) > 0 || effects.delivery.BarrierEpoch != 0 {
		l.deliveries.push(effects.delivery)
		l.hasDelivery.Notify()
	}
	for _, request := range effects.fetches {
		ctx, cancel := l.startFetch(ctx, request)
		group.Go(func() error { defer cancel(); l.sendFetch(ctx, request); return nil })
	}
	for _, request := range effects.checks.Confirmations {
		group.Go(func() error { l.runConfirmation(ctx, request); return nil })
	}
	if effects.checks.RenewsPins {
		for _, segment := range slices.Sorted(maps.Keys(l.pinHolders)) {
			l.pinHolders[segment].renewal.Notify()
		}
	}
	for _, segment := range effects.checks.AcquiredSegments {
		pinCtx, release := l.config.Scheduler.WithCancel(ctx)
		holder := pinHolder{release: release, renewal: l.config.Scheduler.NewSignal()}
		l.pinHolders[segment] = holder
		group.Go(func() error { return l.holdPin(pinCtx, segment, holder.renewal) })
	}
	for _, segment := range effects.checks.ReleasedSegments {
		l.pinHolders[segment].release()
		delete(l.pinHolders, segment)
	}
	if request := effects.checks.Scan; request != nil {
		group.Go(func() error { return l.scanTail(ctx, *request) })
	}
	if request := effects.checks.Audit; request != nil {
		group.Go(func() error { return l.runAudit(ctx, *request) })
	}
	if effects.checks.StartsSelfTest {
		group.Go(func() error { l.runSelfTest(ctx); return nil })
	}
}

func (l *Log) sendMulticast(m multicast) {
	data := encodeMessage(m.message)
	for _, peer := range m.receivers {
		l.sendMessage(peer, m.message, data)
	}
}

func (l *Log) sendClaim(ctx context.Context, request claimRequest) {
	defer objectBuffers.Put(request.object)
	sentAt := l.config.Scheduler.Now()
	err := l.store.CreateEntry(ctx, request.entry.Position, *request.object)
	if errors.Is(err, objectstore.ErrTooLarge) {
		l.config.Logger.Warn("the store rejects a log entry", "bytes", len(*request.object), "error", err)
	}
	result := claimResult{entry: request.entry, latency: l.config.Scheduler.Now() - sentAt, err: err}
	l.enqueueInput(func(p *protocol) { p.handleClaimResult(result) })
}

func (l *Log) sendFetch(ctx context.Context, request fetchRequest) {
	result := fetchResult{fetchRequest: request}
	if request.isPrefixOnly {
		result.body, result.err = l.store.FetchPrefix(ctx, request.Position, maxFingerprintBytes)
	} else if object, err := l.store.FetchEntry(ctx, request.Position); object.Kind == logstore.KindVacant {
		result.err = object.Cause
	} else {
		result.body, result.entry, result.decodeError, result.err = object.Body, object.Entry, object.Cause, err
	}
	result.latency = l.config.Scheduler.Now() - request.SentAt
	l.enqueueInput(func(p *protocol) { p.handleFetchResult(result) })
}

// pinHolder controls the holdPin task of one segment.
type pinHolder struct {
	release context.CancelFunc
	renewal scheduler.Signal
}

// holdPin pins segment, and again at each renewal, until ctx ends, which also ends an attempt
// that is still retrying. The protocol has dropped the segment or is stopping by then.
func (l *Log) holdPin(ctx context.Context, segment uint64, renewal scheduler.Signal) error {
	defer l.config.Pins.Release(segment)
	for {
		dateJumpCount := l.countDateJumps()
		isValid, err := l.config.Pins.Acquire(ctx, segment)
		if err == nil {
			l.enqueueInput(func(p *protocol) { p.checker.HandlePinResult(segment, isValid, dateJumpCount) })
			err = renewal.Wait(ctx, scheduler.NoTimeout)
		}
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
	}
}
