package api

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/state/auth"
)

// errAccessReduced is Unavailable so that clients create their watches again,
// which checks each of them.
var errAccessReduced = status.Error(codes.Unavailable, "tailrace: the permissions of this watch stream were reduced; create its watches again")

// guardedStream ends a watch stream instead of sending a response once its
// caller has lost any read access. The auth state changes before later events
// are published, so no event that follows a revocation is delivered.
//
// One goroutine authorizes the stream's watches and sends its responses.
type guardedStream struct {
	grpc.ServerStream
	ctx    context.Context
	server *Server
	// checked permits all watches so far to identity. It is nil before the first.
	checked  *auth.State
	identity auth.Identity
	err      error
}

type guardKey struct{}

func (s *Server) guardWatch(handler grpc.StreamHandler) grpc.StreamHandler {
	return func(service any, stream grpc.ServerStream) error {
		guarded := &guardedStream{ServerStream: stream, server: s}
		guarded.ctx = context.WithValue(stream.Context(), guardKey{}, guarded)
		return handler(service, guarded)
	}
}

// authorizeRead checks a new watch on [key, end). ctx belongs to a guardedStream.
func (s *Server) authorizeRead(ctx context.Context, key, end []byte) error {
	var permitting *auth.State
	identity, err := s.authorize(ctx, func(state *auth.State, identity auth.Identity) error {
		permitting = state
		return state.CheckRead(identity, key, end)
	})
	if errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) && s.needsNewStreamForLogin(ctx) ||
		(errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) || errors.Is(err, rpctypes.ErrGRPCUserEmpty)) && s.mayPrecedeAuthEnable(ctx) {
		return adminpb.ErrTokenKeyReplaced
	}
	if err != nil {
		return err
	}
	guarded := ctx.Value(guardKey{}).(*guardedStream)
	guarded.recheckAccess(permitting)
	guarded.checked, guarded.identity = permitting, identity
	return nil
}

// needsNewStreamForLogin recognizes a rotation or an expiry between the login of clientv3 and its first watch.
// That client logs in for each stream, and never repeats a refused watch. Other clients log in only
// after the refusal. With a fixed token, the retries end expiredTokenRetryPeriod after the token's expiry.
func (s *Server) needsNewStreamForLogin(ctx context.Context) bool {
	now, _ := s.tokens.readClocks(time.Now())
	token, authState := getToken(ctx), s.state.Auth()
	remote, _ := peer.FromContext(ctx)
	return getMetadata(ctx, rpctypes.MetadataClientAPIVersionKey) != "" &&
		(authState.IsUnexpiredTokenOfOtherKey(token, now) || s.tokens.recordExpiry(expiredToken{token: token, remoteAddress: remote.String()}, authState, time.Now()))
}

// mayPrecedeAuthEnable recognizes a stream of clientv3 whose login, on any member, may have found authentication
// disabled. It looks like that of a client without credentials, which is therefore refused only after maxStreamOpenDelay.
func (s *Server) mayPrecedeAuthEnable(ctx context.Context) bool {
	_, wasJustEnabled := s.findRecentKeyChange()
	token := getToken(ctx)
	return wasJustEnabled && (token == "" || token == proxyAnonymousToken) && getMetadata(ctx, rpctypes.MetadataClientAPIVersionKey) != ""
}

// MayBeResuming implements watch.AccessChecker.
func (g *guardedStream) MayBeResuming() bool {
	wasJustChanged, _ := g.server.findRecentKeyChange()
	return wasJustChanged
}

func (g *guardedStream) recheckAccess(current *auth.State) {
	if g.checked == nil || g.checked == current {
		return
	}
	if !g.server.state.RetainsReadAccess(g.checked, current, g.identity) {
		g.err = errAccessReduced
	}
	g.checked = current
}

// CheckTokenKey implements watch.AccessChecker.
func (g *guardedStream) CheckTokenKey() error {
	current := g.server.state.Auth()
	if keyID := g.identity.Conditions.TokenKeyID; keyID != 0 && keyID != current.GetTokenKeyID() {
		g.recheckAccess(current)
	}
	return g.err
}

// GetRotationRevision implements watch.AccessChecker.
func (g *guardedStream) GetRotationRevision() int64 {
	return g.server.state.GetRotationRevision(g.identity.Conditions.TokenKeyID)
}

// MayResume implements watch.AccessChecker. It ignores the token's key, because the caller logs in again.
func (g *guardedStream) MayResume(cause error, key, rangeEnd []byte) bool {
	identity := g.identity
	identity.Conditions.TokenKeyID = 0
	return (errors.Is(cause, errAccessReduced) || errors.Is(cause, adminpb.ErrTokenKeyReplaced) || errors.Is(cause, errIsolated)) &&
		g.server.state.Auth().CheckRead(identity, key, rangeEnd) == nil
}

func (g *guardedStream) Context() context.Context { return g.ctx }

func (g *guardedStream) SendMsg(message any) error {
	if sent, isWatch := message.(*watchMessage); isWatch && sent.response.IsFinalProgress {
		return g.ServerStream.SendMsg(message)
	}
	if g.recheckAccess(g.server.state.Auth()); g.err != nil {
		return g.err
	}
	return g.ServerStream.SendMsg(message)
}
