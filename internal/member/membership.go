package member

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/log/peer"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/audit"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	// predecessorTimeout is how long a start waits for an answer from the process in its member
	// record. A dead host sends none, and the registry finds a running process later anyway.
	predecessorTimeout = 300 * time.Millisecond
	recordReadTimeout  = 2 * time.Second
)

var errDuplicateID = errors.New("a running member has this member's ID")

// runMemberships runs the member under the first ID of its name that no running member has.
// Two processes with one ID would replace each other's record and peer links. Refusing
// to run is no option: the other one may be dead, paused, or a clone of this machine.
func (m *member) runMemberships(ctx context.Context, port *peerPort) error {
	for index := 0; ; index++ {
		m.id = registry.DeriveAlternateID(m.config.Name, index)
		if err := m.runMembership(ctx, port); !errors.Is(err, errDuplicateID) {
			return err
		}
		m.logger.Warn("another running member has the same --name, so this one takes another member ID (give each member its own name)", "name", m.config.Name)
	}
}

// checkIDIsFree returns errDuplicateID if the process in the record of m.id answers.
func (m *member) checkIDIsFree(ctx context.Context, ownPeerURL string) error {
	record, err := registry.ReadRecord(ctx, m.newRetryStore(), m.id)
	if errors.Is(err, retry.ErrUnreadable) {
		return nil // The registry finds a duplicate by its later heartbeats.
	}
	if err != nil || !record.IsLive(m.store.EstimateTime()) || len(record.PeerURLs) == 0 || record.PeerURLs[0] == ownPeerURL {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, predecessorTimeout)
	defer cancel()
	if peer.IsListening(ctx, m.identity, peer.Member{ID: m.id, URL: record.PeerURLs[0]}) {
		return errDuplicateID
	}
	return nil
}

// runMembership runs the registry, the peer links and the generations under m.id.
func (m *member) runMembership(ctx context.Context, port *peerPort) error {
	peerListener, peerURL, err := port.listen()
	if err != nil {
		return err
	}
	defer peerListener.Close()
	if err := m.checkIDIsFree(ctx, peerURL); err != nil {
		return err
	}
	m.logger.Info("listening for peers", "peer_url", peerURL)
	membershipCtx, endMembership := context.WithCancelCause(ctx)
	defer endMembership(nil)
	m.registry = registry.New(registry.Config{
		Scheduler: scheduler.System{}, Store: logstore.GuardRareMutations(m.newRetryStore(), m.identity), Clock: m.store, Logger: m.logger, ClusterID: m.identity.ClusterID,
		Member: registry.Member{
			ID: m.id, Name: m.config.Name, Zone: m.config.Zone, Version: m.config.Version, FeatureVersion: command.FeatureVersion,
			ClientURLs: m.listener.AdvertisedURLs(), PeerURLs: []string{peerURL}, PublicKey: m.listener.GetTagKey().GetPublicKey(),
		},
		LogRetention:     m.config.LogRetention,
		GetStatistics:    m.getStatistics,
		ListMissingLinks: func() []uint64 { return m.peers.transport.ListMissingLinks() },
		OnChange:         m.peers.setLiveMembers,
		OnDuplicate:      func(registry.Member) { endMembership(errDuplicateID) },
	})
	err = m.peers.start(peer.Config{
		Identity: m.identity, Self: peer.Member{ID: m.id, Zone: m.config.Zone, URL: peerURL}, Listener: peerListener,
		Store: m.store, Logger: m.logger,
	}, m.registry.RequestRecord)
	if err != nil {
		return err
	}
	defer m.peers.transport.Close()
	group, groupCtx := errgroup.WithContext(membershipCtx)
	group.Go(func() error { return m.registry.Run(groupCtx) })
	group.Go(func() error { return m.followLog(groupCtx) })
	group.Go(func() error { return m.runSealChecks(groupCtx) })
	group.Go(func() error { return m.runDiskMonitor(groupCtx) })
	group.Go(func() error { return m.runLifecycleChecks(groupCtx) })
	group.Go(func() error { return m.peers.runTagKeySharing(groupCtx) })
	err = group.Wait()
	if errors.Is(context.Cause(membershipCtx), errDuplicateID) && errors.Is(err, context.Canceled) {
		return errDuplicateID // The record stays the other member's.
	}
	if errors.As(err, new(*logformat.SealedError)) {
		return err // Clients wait, and no member reads this prefix's records again.
	}
	if audit.IsPrefixLost(err) {
		return err // A record would be a stray under the prefix.
	}

	stopCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if err := m.registry.MarkStopped(stopCtx); err != nil {
		m.logger.Warn("member stays listed until its record expires", "error", err)
	}
	return err
}
