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

const (
	// maxLegacyWriteLifetime holds below command.FeatureStrictApply: writeLifetime in the member, as long in a batch, and the error of two dates.
	maxLegacyWriteLifetime = 2*writeLifetime + 2*time.Second
	voidCheckInterval      = time.Second
	// voidWaitTimeout ends a wait in which the log's time stands still, as in an outage.
	voidWaitTimeout = 5 * maxLegacyWriteLifetime
)

var errRotationInterrupted = status.Errorf(codes.Unavailable,
	"tailrace: the keys are replaced, but this member stops or its log does not advance; writes with old tokens can commit for up to %v of the log's time", maxLegacyWriteLifetime)

// RotateKeys needs the root role. It replaces the token key last, which ends the caller's own token.
func (s *adminService) RotateKeys(ctx context.Context, request *adminpb.RotateKeysRequest) (*adminpb.RotateKeysResponse, error) {
	if _, err := s.authorizeAfterBarrier(ctx, (*auth.State).CheckAdmin); err != nil {
		return nil, err
	}
	version := s.state.Settings().FeatureVersion
	if version < command.FeatureBoundedApply {
		return nil, status.Errorf(codes.FailedPrecondition, "tailrace: keys can be replaced from feature version %d, not at %d, because older members cannot follow "+
			"(upgrade all members, and run tailrace settings --feature-version %[1]d)", command.FeatureBoundedApply, version)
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
	if err == nil && version < command.FeatureStrictApply {
		err = s.waitForVoidWrites(ctx)
	}
	return &adminpb.RotateKeysResponse{TokenKeyReplaced: true}, err
}

// waitForVoidWrites returns once no write that a member has accepted before the call can commit.
//
// Log time alone is no proof: it can jump, and a member proposes a write again that a jump has expired.
// So the last batch's lifetime counts from an entry that follows writeLifetime on the monotonic clock.
func (s *Server) waitForVoidWrites(ctx context.Context) error {
	ticker := time.NewTicker(voidCheckInterval)
	defer ticker.Stop()
	timeout := time.After(voidWaitTimeout)
	startedAt, end := time.Now(), s.state.LogTime()+maxLegacyWriteLifetime.Milliseconds()
	for isEndFinal := false; !isEndFinal || s.state.LogTime() <= end || time.Since(startedAt) < maxLegacyWriteLifetime; {
		select {
		case <-ticker.C:
			haveProposalsEnded := time.Since(startedAt) >= writeLifetime
			// This advances the time of an idle log. The next interval retries.
			if _, err := s.backend.Propose(ctx, command.Command{DeletionStep: &command.DeletionStep{}}); err == nil && !isEndFinal {
				end = max(end, s.state.LogTime()+(maxLegacyWriteLifetime-writeLifetime).Milliseconds())
				isEndFinal = haveProposalsEnded
			}
		case <-ctx.Done():
			return ctx.Err()
		case <-timeout:
			return errRotationInterrupted
		case <-s.drainCtx.Done():
			return errRotationInterrupted
		}
	}
	return nil
}

// replacedTokenKey lets the logins that follow a rotation show the password tags in their old tokens,
// so that not every client needs a hash at once. Such a token alone grants nothing.
type replacedTokenKey struct {
	mutex sync.Mutex
	// latest is the last state that observe has seen. previous has the key before it, until expiresAt.
	latest, previous *auth.State
	expiresAt        time.Time
}

// observe returns a state with the key that current's has replaced within ttl, or nil.
func (k *replacedTokenKey) observe(getCurrent func() *auth.State, ttl time.Duration) *auth.State {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	current, now := getCurrent(), time.Now()
	if k.latest != nil && !current.HasTokenKeyOf(k.latest) {
		k.previous, k.expiresAt = k.latest, now.Add(ttl)
	} else if now.After(k.expiresAt) {
		k.previous = nil
	}
	k.latest = current
	return k.previous
}

// observeTokenKey runs at each login and at intervals.
func (s *Server) observeTokenKey() (previous *auth.State) {
	return s.replacedKey.observe(s.state.Auth, s.tokens.ttl)
}
