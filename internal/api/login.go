package api

import (
	"context"
	"net"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

// Authenticate always checks the password. clientv3 logs in again for each
// stream and sends its previous token along, so a tag in that token replaces
// the hash, and the loss of a member causes no wave of hashes (journal/logins.md).
func (s *authService) Authenticate(ctx context.Context, request *pb.AuthenticateRequest) (*pb.AuthenticateResponse, error) {
	client := hashClient{user: request.Name}
	if _, hasToken := readOwnClaims(ctx, s.state.Auth(), request.Name); !hasToken {
		client = hashClient{host: getRemoteHost(ctx)}
	}
	share, leave, err := s.hashes.admitCall(client, proto.Size(request))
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
	if claims, hasToken := readOwnClaims(ctx, authState, request.Name); hasToken && s.tags.matchPassword(&claims, s.listener.tagKey.getKey(), request.Password) {
		return s.newLoginResponse(authState, claims.Identity, request.Password), nil
	}
	var identity auth.Identity
	if waitErr := s.hashes.runHash(ctx, share, func() {
		s.listener.metrics.loginHashes.Inc()
		authState = s.state.Auth() // The password may have changed during the wait.
		identity, err = authState.CheckPassword(request.Name, request.Password)
	}); waitErr != nil {
		return nil, waitErr
	}
	if err != nil {
		return nil, err
	}
	s.tags.resumeUser(identity.User)
	return s.newLoginResponse(authState, identity, request.Password), nil
}

// readOwnClaims returns the claims of the caller's token if it is for user. It
// accepts an expired token, which a client that only holds streams is left with.
func readOwnClaims(ctx context.Context, authState *auth.State, user string) (claims auth.Claims, found bool) {
	claims, err := authState.ReadClaims(getToken(ctx))
	return claims, err == nil && claims.User == user
}

func getRemoteHost(ctx context.Context) string {
	if client, found := peer.FromContext(ctx); found {
		if address, ok := client.Addr.(*net.TCPAddr); ok {
			return address.IP.String()
		}
	}
	return ""
}

func (s *authService) newLoginResponse(authState *auth.State, identity auth.Identity, password string) *pb.AuthenticateResponse {
	// A user gets one token each second, so logins without a hash cannot fill the tokenCache.
	claims := auth.NewClaims(identity, time.Now().Add(s.tokens.ttl+time.Second).Truncate(time.Second))
	if s.state.Settings().FeatureVersion >= command.FeatureBoundedApply {
		claims.TagPassword(s.listener.tagKey.getKey(), password)
	}
	return &pb.AuthenticateResponse{Header: s.newCurrentHeader(), Token: authState.IssueToken(claims)}
}

// tagChecker keeps the holder of a stolen token from guessing the password
// without a hash, by abandoning each login that is not answered at once. After
// one mismatch it compares no tag of that user until a hash has matched.
type tagChecker struct {
	mutex          sync.Mutex
	suspendedUsers map[string]struct{}
}

func newTagChecker() *tagChecker { return &tagChecker{suspendedUsers: map[string]struct{}{}} }

func (c *tagChecker) matchPassword(claims *auth.Claims, tagKey []byte, password string) bool {
	if !claims.HasPasswordTag() {
		return false
	}
	isMatch := claims.MatchesPassword(tagKey, password)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isSuspended := c.suspendedUsers[claims.User]; isSuspended {
		return false
	}
	if !isMatch {
		c.suspendedUsers[claims.User] = struct{}{}
	}
	return isMatch
}

func (c *tagChecker) resumeUser(user string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.suspendedUsers, user)
}
