package api

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/base/renewalpath"
	"github.com/nilvane/tailrace/internal/state/auth"
)

// errLoginInterrupted replaces etcd's errors for a timeout and a stop. clientv3 logs in to resume
// a watch, and ends the watch after an error that it knows, because it removes that error's status code.
var errLoginInterrupted = status.Error(codes.Unavailable, "tailrace: the login timed out, or this member is stopping")

func wrapLogin(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(service any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		response, err := handler(service, ctx, decode, nil)
		renewalpath.GetSpan(ctx).SetOutcome(getOutcome(err))
		if errors.Is(err, rpctypes.ErrGRPCTimeout) || errors.Is(err, rpctypes.ErrGRPCStopped) {
			return nil, errLoginInterrupted
		}
		return response, err
	}
}

// Authenticate always checks the password. clientv3 logs in again for each
// stream and sends its previous token along, so a tag in that token replaces
// the hash, and the loss of a member causes no wave of hashes (journal/logins.md).
func (s *authService) Authenticate(ctx context.Context, request *pb.AuthenticateRequest) (*pb.AuthenticateResponse, error) {
	address := getRemoteAddress(ctx)
	client := hashClient{user: request.Name}
	initialClaims, hasToken := s.readOwnClaims(ctx, s.state.Auth(), request.Name)
	if !hasToken {
		client = hashClient{host: address.Addr()}
	}
	connection, leave, err := s.hashes.admitCall(client, getCallerConnection(ctx), proto.Size(request))
	if err != nil {
		return nil, err
	}
	defer leave()
	if err := s.backend.Barrier(ctx); err != nil {
		return nil, err
	}
	authState := s.state.Auth()
	if !authState.IsEnabled() {
		return nil, rpctypes.ErrGRPCAuthNotEnabled
	}
	if claims, isMatch := s.matchOwnTag(ctx, authState, request); isMatch {
		return s.newLoginResponse(authState, s.newClaims(claims.Identity, request.Password)), nil
	}
	removeWaiter := func(time.Time, bool) {}
	if hasToken {
		removeWaiter = s.wave.addWaiter(time.Now(), getCallerConnection(ctx), initialClaims.GetID())
	}
	var response *pb.AuthenticateResponse
	if waitErr := s.hashes.runTurn(ctx, connection, func() (hasHashed bool) {
		removeWaiter(time.Now(), true)
		response, hasHashed, err = s.checkQueuedLogin(ctx, request)
		return hasHashed
	}); waitErr != nil {
		removeWaiter(time.Now(), false)
		return nil, waitErr
	}
	if err != nil && hasToken {
		s.wave.recordFailure(initialClaims.GetID())
	}
	return response, err
}

// checkQueuedLogin runs in the login's turn for a hash. During the wait, the password may
// have changed, the key of the tags may have arrived, or another login of the user may have matched.
func (s *authService) checkQueuedLogin(ctx context.Context, request *pb.AuthenticateRequest) (response *pb.AuthenticateResponse, hasHashed bool, err error) {
	authState := s.state.Auth()
	claims, isMatch := s.matchOwnTag(ctx, authState, request)
	if isMatch {
		return s.newLoginResponse(authState, s.newClaims(claims.Identity, request.Password)), false, nil
	}
	s.listener.metrics.loginHashes.Inc()
	identity, err := authState.CheckPassword(request.Name, request.Password)
	if err != nil {
		return nil, true, err
	}
	issued := s.newClaims(identity, request.Password)
	if claims.HasPasswordTag() {
		s.tags.addVerifiedClaims(issued)
	}
	s.tags.resumeTag(identity.User, claims.GetPasswordTag())
	return s.newLoginResponse(authState, issued), true, nil
}

// matchOwnTag returns zero claims unless the caller has a token for the user's current password.
func (s *authService) matchOwnTag(ctx context.Context, authState *auth.State, request *pb.AuthenticateRequest) (claims auth.Claims, isMatch bool) {
	claims, hasToken := s.readOwnClaims(ctx, authState, request.Name)
	if !hasToken || !authState.IsEnabled() {
		return auth.Claims{}, false
	}
	return claims, s.tags.matchPassword(&claims, request.Password)
}

// readOwnClaims returns the claims of the caller's token if it is for user. It
// accepts an expired token, which a client that only holds streams is left with.
func (s *authService) readOwnClaims(ctx context.Context, authState *auth.State, user string) (claims auth.Claims, found bool) {
	claims, err := authState.ReadClaims(getToken(ctx))
	if previous := s.observeTokenKey(); err != nil && previous != nil {
		if claims, err = previous.ReadClaims(getToken(ctx)); err == nil {
			err = authState.CheckAuthenticated(claims.Identity)
		}
	}
	return claims, err == nil && claims.User == user
}

// getRemoteAddress identifies the caller's connection. It returns the zero value if ctx has none.
func getRemoteAddress(ctx context.Context) netip.AddrPort {
	if client, found := peer.FromContext(ctx); found {
		if address, ok := client.Addr.(*net.TCPAddr); ok {
			return netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), address.AddrPort().Port())
		}
	}
	return netip.AddrPort{}
}

func (s *authService) newClaims(identity auth.Identity, password string) auth.Claims {
	// A user gets one token each second, so logins without a hash cannot fill the tokenCache.
	claims := auth.NewClaims(identity, s.tokens.computeExpiry(time.Now()))
	claims.TagPassword(s.listener.tagKey.getKey(), password)
	return claims
}

func (s *authService) newLoginResponse(authState *auth.State, claims auth.Claims) *pb.AuthenticateResponse {
	return &pb.AuthenticateResponse{Header: s.newCurrentHeader(), Token: authState.IssueToken(claims)}
}
