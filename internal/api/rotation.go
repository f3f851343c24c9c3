package api

import (
	"context"
	"errors"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore/selftest"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

// RotateKeys needs the root role. It replaces the token key last, which ends the caller's own token.
func (s *adminService) RotateKeys(ctx context.Context, request *adminpb.RotateKeysRequest) (*adminpb.RotateKeysResponse, error) {
	if _, err := s.authorizeAfterBarrier(ctx, (*auth.State).CheckAdmin); err != nil {
		return nil, err
	}
	if err := s.replacePeerCA(ctx, cluster.OverwritePolicy(request.GetAllowUnconditionalPut())); errors.Is(err, selftest.ErrNoConditionalReplace) {
		return nil, status.Errorf(codes.FailedPrecondition, "tailrace: a delayed PUT could overwrite a later cluster under this prefix "+
			"(pass --allow-unconditional-put, and never reuse the prefix): %v", err)
	} else if err != nil {
		return nil, status.Errorf(codes.Unavailable, "tailrace: replace the peer CA: %v", err)
	}
	if !s.state.Auth().IsEnabled() {
		return &adminpb.RotateKeysResponse{}, nil
	}
	_, err := proposeCommand[*pb.AuthEnableResponse](ctx, s.Server, command.Command{Auth: auth.NewTokenKeyReplacement()})
	return &adminpb.RotateKeysResponse{TokenKeyReplaced: true}, err
}

// replacedTokenKey lets the logins that follow a rotation show the password tags in their old tokens,
// so that not every client needs a hash at once. Such a token alone grants nothing.
type replacedTokenKey struct {
	mutex sync.Mutex
	// latest is the last state that observe has seen. previous has the key before it, until expiresAt.
	latest, previous *auth.State
	expiresAt        time.Time
	// changedAt is when observe last found another key, and enabledAt when it last found one in place of none.
	changedAt, enabledAt time.Time
}

// observe returns a state with the key that current's has replaced within ttl, or nil.
func (k *replacedTokenKey) observe(getCurrent func() *auth.State, ttl time.Duration) *auth.State {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	current, now := getCurrent(), time.Now()
	if k.latest != nil && !current.HasTokenKeyOf(k.latest) {
		if k.changedAt = now; !k.latest.IsEnabled() {
			k.enabledAt = now
		}
		k.previous, k.expiresAt = k.latest, now.Add(ttl)
	} else if now.After(k.expiresAt) {
		k.previous = nil
	}
	k.latest = current
	return k.previous
}

const (
	// reloginPeriod is how long the clients may take to log in and resume their watches after a change of the token key.
	reloginPeriod = 30 * time.Second
	// maxStreamOpenDelay covers the time from a login to the first watch of its stream.
	maxStreamOpenDelay = 3 * time.Second
)

// findRecentKeyChange reports a change within reloginPeriod, and `auth enable` within maxStreamOpenDelay. Both count from this member's apply.
func (s *Server) findRecentKeyChange() (hasChanged, wasEnabled bool) {
	s.observeTokenKey()
	k := &s.replacedKey
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.latest.IsEnabled() && time.Since(k.changedAt) < reloginPeriod, time.Since(k.enabledAt) < maxStreamOpenDelay
}

// observeTokenKey runs at each login and at intervals.
func (s *Server) observeTokenKey() (previous *auth.State) {
	return s.replacedKey.observe(s.state.Auth, s.tokens.ttl)
}
