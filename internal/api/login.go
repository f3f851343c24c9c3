package api

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

// errLoginInterrupted replaces etcd's errors for a timeout and a stop. clientv3 logs in to resume
// a watch, and ends the watch after an error that it knows, because it removes that error's status code.
var errLoginInterrupted = status.Error(codes.Unavailable, "tailrace: the login timed out, or this member is stopping")

func wrapLogin(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(service any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		response, err := handler(service, ctx, decode, nil)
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
	claims, hasToken := s.readOwnClaims(ctx, authState, request.Name)
	if hasToken && s.tags.matchPassword(&claims, s.listener.tagKey.getKey(), request.Password) {
		return s.newLoginResponse(authState, claims.Identity, request.Password), nil
	}
	var identity auth.Identity
	removeWaiter := func(time.Time, bool) {}
	if client.user != "" {
		removeWaiter = s.wave.addWaiter(time.Now(), getCallerConnection(ctx), initialClaims.GetID())
	}
	if waitErr := s.hashes.runHash(ctx, connection, func() {
		removeWaiter(time.Now(), true)
		s.listener.metrics.loginHashes.Inc()
		authState = s.state.Auth() // The password may have changed during the wait.
		identity, err = authState.CheckPassword(request.Name, request.Password)
	}); waitErr != nil {
		removeWaiter(time.Now(), false)
		return nil, waitErr
	}
	if err != nil {
		if client.user != "" {
			s.wave.recordFailure(initialClaims.GetID())
		}
		return nil, err
	}
	s.tags.resumeTag(identity.User, claims.GetPasswordTag())
	return s.newLoginResponse(authState, identity, request.Password), nil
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

func (s *authService) newLoginResponse(authState *auth.State, identity auth.Identity, password string) *pb.AuthenticateResponse {
	// A user gets one token each second, so logins without a hash cannot fill the tokenCache.
	claims := auth.NewClaims(identity, s.tokens.computeExpiry(time.Now()))
	if s.state.Settings().FeatureVersion >= command.FeatureBoundedApply {
		claims.TagPassword(s.listener.tagKey.getKey(), password)
	}
	return &pb.AuthenticateResponse{Header: s.newCurrentHeader(), Token: authState.IssueToken(claims)}
}

// maxSuspendedTags bounds the memory of a tagChecker, and the guesses that need no hash, for each user.
const maxSuspendedTags = 8

// tagChecker keeps the holder of a stolen token from guessing the password
// without a hash, by abandoning each login that is not answered at once. One
// mismatch suspends that tag, and maxSuspendedTags suspend all of the user's. Each
// hash that matches resumes one, so guesses never outpace hashes. The user's other
// clients have other tags, so one stolen token does not force hashes on them.
type tagChecker struct {
	mutex sync.Mutex
	// suspendedTags is by user, and has the oldest first.
	suspendedTags map[string][]string
}

func newTagChecker() *tagChecker { return &tagChecker{suspendedTags: map[string][]string{}} }

func (c *tagChecker) matchPassword(claims *auth.Claims, tagKey []byte, password string) bool {
	if !claims.HasPasswordTag() {
		return false
	}
	tag, isMatch := claims.GetPasswordTag(), claims.MatchesPassword(tagKey, password)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	suspended := c.suspendedTags[claims.User]
	if len(suspended) == maxSuspendedTags || slices.Contains(suspended, tag) {
		return false
	}
	if !isMatch {
		c.suspendedTags[claims.User] = append(suspended, tag)
	}
	return isMatch
}

// resumeTag follows a hash that matched. It resumes the caller's tag, or else the oldest if all of user's are suspended.
func (c *tagChecker) resumeTag(user, tag string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	suspended := c.suspendedTags[user]
	switch index := slices.Index(suspended, tag); {
	case index >= 0 && len(suspended) == 1:
		delete(c.suspendedTags, user)
	case index >= 0:
		c.suspendedTags[user] = slices.Delete(suspended, index, index+1)
	case len(suspended) == maxSuspendedTags:
		c.suspendedTags[user] = slices.Delete(suspended, 0, 1)
	}
}
