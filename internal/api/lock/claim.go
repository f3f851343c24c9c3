package lock

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

// ErrAttemptResent has a code that is final for proxies and retry policies. Only the author of the attempt makes another.
var ErrAttemptResent = status.Errorf(codes.AlreadyExists, "tailrace: another call has the last ID of %s; send the next attempt under a new one", AttemptsKey)

// addListedCandidate is addCandidate for a put whose request ID comes from AttemptsKey.
//
// An interceptor or a service mesh can send one attempt twice. Both calls then have the same put, and the withdrawal of
// one would delete the key that the other has returned. So only the call whose claim applies first uses or withdraws it.
func (c *Candidacy) addListedCandidate() error {
	if c.put.RequestID == "" {
		return c.addCandidate()
	}
	c.user = c.service.config.Server.GetUser(c.callCtx)
	// A request ID accepts only its first payload.
	nonce := &pb.Compare{Key: c.key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: rand.Int64()}}
	claim := command.Command{RequestID: DeriveRequestID(c.put.RequestID, "claim"), Txn: &pb.TxnRequest{Compare: []*pb.Compare{nonce}}}
	claimResult := make(chan error, 1)
	go func() {
		claimResult <- c.runDetached(func(ctx context.Context) error {
			_, err := c.service.config.Server.ProposeAsCaller(ctx, claim)
			return err
		})
	}()
	err := c.runDetached(c.proposePut)
	switch claimErr := <-claimResult; {
	case err != nil && !hasUnknownOutcome(err):
	case errors.Is(claimErr, state.ErrRequestIDReused):
		return ErrAttemptResent
	case needsCleanupRetry(claimErr):
		c.withdrawAfterClaim(claim)
		return cmp.Or(err, rpctypes.ErrGRPCTimeout)
	case err != nil:
		c.withdrawAllPuts()
	}
	return err
}

// withdrawAfterClaim repeats claim in the background, and leaves the puts to another call that has claimed the attempt.
func (c *Candidacy) withdrawAfterClaim(claim command.Command) {
	c.refreshUser()
	c.retryInBackground(func(ctx context.Context) error {
		_, err := c.proposeWithoutToken(ctx, claim)
		if !needsCleanupRetry(err) && !errors.Is(err, state.ErrRequestIDReused) {
			c.withdrawAllPuts()
		}
		return err
	})
}
