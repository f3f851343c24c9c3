package api

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/nilvane/tailrace/internal/api/transport"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

// requireAuthKey is set by a proxy whose certificate must not admit its callers. It only removes access, so it needs no trust.
const requireAuthKey = "tailrace-require-auth"

var errAuthDisabled = auth.ErrAuthDisabled

// permissionCheck is a method expression of auth.State, or a function like one.
type permissionCheck func(*auth.State, auth.Identity) error

// authorize returns the caller's identity if it passes check. This member may
// lag behind the one that issued the token or granted the permission, so only
// a refusal after a barrier is final.
func (s *Server) authorize(ctx context.Context, check permissionCheck) (auth.Identity, error) {
	if identity, err := s.authorizeLocally(ctx, check); err == nil {
		return identity, nil
	}
	return s.authorizeAfterBarrier(ctx, check)
}

func (s *Server) authorizeAfterBarrier(ctx context.Context, check permissionCheck) (auth.Identity, error) {
	if err := s.backend.Barrier(ctx); err != nil {
		return auth.Identity{}, err
	}
	return s.authorizeLocally(ctx, check)
}

func (s *Server) authorizeLocally(ctx context.Context, check permissionCheck) (auth.Identity, error) {
	authState := s.state.Auth()
	if !authState.IsEnabled() {
		if s.requiresAuth(ctx) {
			return auth.Identity{}, errAuthDisabled
		}
		return auth.Identity{}, check(authState, auth.Identity{})
	}
	identity, err := s.identifyCaller(ctx, authState)
	if err != nil {
		return auth.Identity{}, err
	}
	identity.Conditions.RequiresAuth = s.requiresAuth(ctx)
	return identity, check(authState, identity)
}

// isIdentityOutdated reports whether apply may have refused a command with applyErr only because this
// member derived identity from an older state: one before AuthEnable or, for an outside token,
// before a password change. The command had no effect, so the caller can be authorized again.
func isIdentityOutdated(identity auth.Identity, applyErr error) bool {
	if identity.User == "" {
		return errors.Is(applyErr, rpctypes.ErrGRPCUserEmpty)
	}
	return identity.Conditions.TokenKeyID == 0 && errors.Is(applyErr, rpctypes.ErrGRPCInvalidAuthToken)
}

// authorizeDiagnostic is authorize for a call that needs the store only to notice a revocation.
func (s *Server) authorizeDiagnostic(ctx context.Context, check permissionCheck) (auth.Identity, error) {
	switch {
	case !s.state.Auth().IsEnabled():
		return s.authorize(ctx, check)
	case !s.backend.IsStoreReachable(): // A MemberList that waited would hold a slot of the stale reads.
		return auth.Identity{}, rpctypes.ErrGRPCNoLeader
	}
	return s.authorizeAfterBarrier(ctx, check)
}

// requiresAuth reports whether the caller has no access while authentication is disabled.
func (s *Server) requiresAuth(ctx context.Context) bool {
	return s.listener.needsAuthEnabled && !isLoopbackCall(ctx) || getMetadata(ctx, requireAuthKey) != ""
}

func (s *Server) identifyCaller(ctx context.Context, authState *auth.State) (auth.Identity, error) {
	pin, isLongCall := ctx.Value(pinnedIdentityKey{}).(*identityPin)
	if !isLongCall {
		return s.verifyCredentials(ctx, authState)
	}
	pinned := pin.Load()
	if pinned != nil && authState.CheckAuthenticated(*pinned) == nil {
		return *pinned, nil
	}
	identity, err := s.verifyCredentials(ctx, authState)
	// A member that lagged could not verify the token when the stream opened. An outside token may precede its user.
	if token := getToken(ctx); err != nil && pinned == nil && !isJWT(token) {
		identity, err = s.tokens.verifyCallToken(ctx, token, authState, pin.openedAt)
	}
	if err == nil && identity.User != "" {
		pin.Store(new(identity))
	}
	return identity, err
}

// verifyCredentials prefers a token to a client certificate, as etcd does.
func (s *Server) verifyCredentials(ctx context.Context, authState *auth.State) (auth.Identity, error) {
	if token := getToken(ctx); token != "" {
		return s.tokens.verifyCallToken(ctx, token, authState, time.Now())
	}
	if client, found := peer.FromContext(ctx); found && s.config.ClientCertAuth {
		if info, ok := client.AuthInfo.(credentials.TLSInfo); ok && len(info.State.VerifiedChains) > 0 {
			return auth.Identity{User: info.State.VerifiedChains[0][0].Subject.CommonName}, nil
		}
	}
	return auth.Identity{}, nil
}

func getToken(ctx context.Context) string {
	return strings.TrimPrefix(cmp.Or(getMetadata(ctx, rpctypes.TokenFieldNameGRPC), getMetadata(ctx, rpctypes.TokenFieldNameSwagger)), "Bearer ")
}

type pinnedIdentityKey struct{}

type identityPin struct {
	atomic.Pointer[auth.Identity]
	openedAt time.Time
}

// pinIdentity makes a token that has been valid once last as long as a stream, which
// cannot present another. Changes to permissions, the password and the token key still take effect.
func (s *Server) pinIdentity(ctx context.Context) context.Context {
	ctx = context.WithValue(ctx, pinnedIdentityKey{}, &identityPin{openedAt: time.Now()})
	_, _ = s.authorizeLocally(ctx, (*auth.State).CheckAuthenticated) // On a member that lags, a later check pins the identity.
	return ctx
}

func isLoopbackCall(ctx context.Context) bool {
	client, found := peer.FromContext(ctx)
	if !found {
		return false
	}
	address, ok := client.LocalAddr.(*net.TCPAddr)
	return ok && address.IP.IsLoopback()
}

// getRecordedAddress returns the ClientAddress for proposal. A renewal changes no key, so it has none.
func (s *Server) getRecordedAddress(ctx context.Context, proposal *command.Command) netip.AddrPort {
	if proposal.LeaseRenew != nil {
		return netip.AddrPort{}
	}
	address := transport.GetRemoteAddress(ctx)
	return netip.AddrPortFrom(address.Addr().WithZone(""), address.Port())
}
