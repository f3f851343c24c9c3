package sharedlog

import (
	"context"

	"github.com/nilvane/tailrace/internal/scheduler"
)

// perform carries out the effects of one step without blocking.
func (l *Log) perform(ctx context.Context, group *scheduler.Group, effects effects, peers []*peerState) {
	for _, request := range effects.claims {
		group.Go(func() error { l.sendClaim(ctx, request); return nil })
	}
	for _, m := range effects.broadcasts {
		data := encodeMessage(m)
		for _, peer := range peers {
			l.config.Transport.Send(peer.ID, data)
		}
	}
	for _, u := range effects.unicasts {
		l.config.Transport.Send(u.receiverID, encodeMessage(u.message))
	}
	if l.config.Prefetch != nil {
		for _, batch := range effects.prefetches {
			l.config.Prefetch(batch)
		}
	}
	if len(effects.delivery.Entries) > 0 || effects.delivery.BarrierEpoch != 0 {
		l.deliveries.push(effects.delivery)
		l.hasDelivery.Notify()
	}
	for _, request := range effects.fetches {
		group.Go(func() error { l.sendFetch(ctx, request); return nil })
	}
	for _, segment := range effects.acquiredSegments {
		pinCtx, release := l.config.Scheduler.WithCancel(ctx)
		l.pinReleases[segment] = release
		group.Go(func() error { return l.holdPin(pinCtx, segment) })
	}
	for _, segment := range effects.releasedSegments {
		l.pinReleases[segment]()
		delete(l.pinReleases, segment)
	}
}

func (l *Log) sendClaim(ctx context.Context, request claimRequest) {
	defer objectBuffers.Put(request.object)
	ctx, cancel := l.config.Scheduler.WithTimeout(ctx, requestTimeout)
	defer cancel()
	sentAt := l.config.Scheduler.Now()
	err := l.config.Store.Create(ctx, FormatKey(request.entry.Position), *request.object)
	result := claimResult{entry: request.entry, checksum: readChecksum(*request.object), latency: l.config.Scheduler.Now() - sentAt, err: err}
	l.post(func(p *protocol) { p.handleClaimResult(result) })
}

func (l *Log) sendFetch(ctx context.Context, request fetchRequest) {
	ctx, cancel := l.config.Scheduler.WithTimeout(ctx, requestTimeout)
	defer cancel()
	result := fetchResult{fetchRequest: request}
	if request.isPrefixOnly {
		result.body, result.err = l.config.Store.GetPrefix(ctx, FormatKey(request.position), maxFingerprintBytes)
	} else {
		result.body, result.err = l.config.Store.Get(ctx, FormatKey(request.position))
	}
	result.latency = l.config.Scheduler.Now() - request.sentAt
	if result.err == nil && !request.isPrefixOnly {
		result.entry, result.decodeError = DecodeEntry(result.body, l.config.ClusterID, request.position)
	}
	l.post(func(p *protocol) { p.handleFetchResult(result) })
}

// holdPin pins segment until ctx ends, which also ends an attempt that is still
// retrying. The protocol has dropped the segment or is stopping by then.
func (l *Log) holdPin(ctx context.Context, segment uint64) error {
	defer l.config.Pins.Release(segment)
	isValid, err := l.config.Pins.Acquire(ctx, segment)
	if err == nil {
		l.post(func(p *protocol) { p.handlePinResult(segment, isValid) })
		err = l.config.Scheduler.NewLatch().Wait(ctx)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}
