package lock

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/api/transport"
)

const (
	// loginTimeout is how long the key of a waiter whose token has ended waits for the repetition of its call.
	loginTimeout = 2 * time.Second
	// loginWaitPause follows a wait without a repetition. Each waiter of a user who has lost access would otherwise delay the lock in turn.
	loginWaitPause = time.Minute
)

// expectsRepetition reports whether the caller in ctx is clientv3, which logs in after err, and repeats its call.
func (s *Service) expectsRepetition(ctx context.Context, err error) bool {
	unusedAt := s.unusedLoginWaitAt.Load()
	return (errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) || errors.Is(err, rpctypes.ErrGRPCUserEmpty)) &&
		len(transport.GetMetadata(ctx, rpctypes.MetadataClientAPIVersionKey)) > 0 && (unusedAt == nil || time.Since(*unusedAt) >= loginWaitPause)
}

// withdrawAfterLogin lets a repetition with the same lease join the key, and so keep its turn. The refused caller never learns that the key is the owner.
func (c *Candidacy) withdrawAfterLogin() {
	s := c.service
	c.afterDeletion = func(context.Context, *Candidacy) { s.unusedLoginWaitAt.Store(new(time.Now())) }
	s.config.Tasks.Go(func() {
		select {
		case <-s.config.DrainCtx.Done():
		case <-time.After(loginTimeout):
		}
		c.WithdrawCandidate()
	})
}
