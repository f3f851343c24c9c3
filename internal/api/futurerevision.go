package api

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// confirmFutureRevision runs a read that needs no barrier. This member may lag
// behind the one that showed a revision to the client, so only a "future
// revision" after a barrier is final.
func (s *Server) confirmFutureRevision(ctx context.Context, read func() error) error {
	if err := read(); !errors.Is(err, rpctypes.ErrGRPCFutureRev) {
		return err
	}
	if err := s.backend.Barrier(ctx); err != nil {
		return err
	}
	return read()
}
