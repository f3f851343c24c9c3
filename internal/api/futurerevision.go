package api

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// confirmFutureRevision runs a read that needs no barrier. This member may lag
// behind the one that showed a revision to the client or granted a permission,
// so only a "future revision" or a denial after a barrier is final.
func (s *Server) confirmFutureRevision(ctx context.Context, read func() error) error {
	if err := read(); !mayResultFromLag(err) {
		return err
	}
	if err := s.backend.Barrier(ctx); err != nil {
		return err
	}
	return read()
}

func mayResultFromLag(err error) bool {
	return errors.Is(err, rpctypes.ErrGRPCFutureRev) || errors.Is(err, rpctypes.ErrGRPCPermissionDenied)
}
