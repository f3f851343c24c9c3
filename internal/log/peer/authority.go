package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/base/wakeup"
	"github.com/nilvane/tailrace/internal/cluster"
)

const (
	// A member reads the CA again after a refused certificate, but at most once in minReloadInterval.
	// maxReloadInterval is for a member that no peer reaches.
	minReloadInterval = 500 * time.Millisecond
	maxReloadInterval = 5 * time.Minute
	// retirementPeriod spreads the end of the connections of a replaced CA, so that other links carry their messages.
	retirementPeriod = 2 * time.Second
)

// credentials is a handshaker for one CA.
type credentials struct {
	*handshaker
	authority cluster.Authority
	// lifetime ends once the CA is replaced.
	lifetime context.Context
	retire   context.CancelFunc
}

// credentialStore follows the CA in the cluster's identity object (journal/key-rotation.md).
type credentialStore struct {
	current         atomic.Pointer[credentials]
	reloadRequested chan struct{}
	// reloadMutex keeps an older read from replacing the result of a newer one.
	reloadMutex sync.Mutex
}

func (s *credentialStore) setIdentity(identity cluster.Identity, self Member) error {
	handshaker, err := newHandshaker(identity, self)
	if err != nil {
		return err
	}
	next := &credentials{handshaker: handshaker, authority: identity.PeerCA}
	next.lifetime, next.retire = context.WithCancel(context.Background())
	if previous := s.current.Swap(next); previous != nil {
		previous.retire()
	}
	return nil
}

// acquire returns the credentials for socket, and closes that soon after they are replaced, unless ctx has ended.
func (s *credentialStore) acquire(ctx context.Context, socket net.Conn) *credentials {
	current := s.current.Load()
	stop := context.AfterFunc(current.lifetime, func() {
		time.AfterFunc(rand.N(retirementPeriod), func() { _ = socket.Close() })
	})
	context.AfterFunc(ctx, func() { stop() })
	return current
}

// observeHandshake requests a reload if either end has refused the other's certificate.
func (s *credentialStore) observeHandshake(err error) {
	_, isRefusedHere := errors.AsType[*tls.CertificateVerificationError](err)
	// crypto/tls reports an alert in this form.
	if alert, isNetworkError := errors.AsType[*net.OpError](err); isRefusedHere || isNetworkError && alert.Op == "remote error" {
		wakeup.Notify(s.reloadRequested)
	}
}

// ReloadAuthority adopts the CA in the bucket. If that is new, the other members follow when the links connect again.
func (t *Transport) ReloadAuthority(ctx context.Context) error {
	t.credentials.reloadMutex.Lock()
	defer t.credentials.reloadMutex.Unlock()
	identity, err := cluster.Load(ctx, t.config.Store)
	switch {
	case err != nil:
		return err
	case identity.GetIncarnation() != t.config.Identity.GetIncarnation():
		return fmt.Errorf("%s names cluster and move %x, expected %x", cluster.IdentityKey, identity.GetIncarnation(), t.config.Identity.GetIncarnation())
	case identity.PeerCA == t.credentials.current.Load().authority:
		return nil
	}
	t.config.Logger.Info("the peer CA was replaced; connecting to all peers again")
	return t.credentials.setIdentity(identity, t.config.Self)
}

func (t *Transport) runAuthorityReloads() {
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-t.credentials.reloadRequested:
		case <-time.After(maxReloadInterval):
		}
		if err := t.ReloadAuthority(t.ctx); err != nil {
			t.config.Logger.Debug("cannot read the peer CA", "error", err)
		}
		select {
		case <-t.ctx.Done():
		case <-time.After(minReloadInterval):
		}
	}
}
