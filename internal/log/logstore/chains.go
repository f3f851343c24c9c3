package logstore

import (
	"context"

	"github.com/nilvane/tailrace/internal/cluster"
)

// ListChains returns all chains of a separate log, in ascending order.
func (s *Store) ListChains(ctx context.Context) (chains []cluster.Chain, err error) {
	if s.mirror != nil {
		err = s.bucket.DoRead(ctx, cluster.IdentityKey, func(ctx context.Context) (err error) {
			chains, err = s.mirror.ListChains(ctx)
			return err
		})
	}
	return chains, err
}

// ListOmittedURLs returns the emptied or unreachable log stores whose entries the listings and reads so far have omitted.
func (s *Store) ListOmittedURLs() []string {
	if s.mirror == nil {
		return nil
	}
	return s.mirror.ListOmittedURLs()
}

// ListNeededURLs returns the replaced log stores that have entries, which are not retired, that no current log store has.
func (s *Store) ListNeededURLs(ctx context.Context) (urls []string, err error) {
	if s.GetBoundary() == 0 {
		return nil, nil
	}
	first, err := s.FindFirstPosition(ctx)
	if err != nil {
		return nil, err
	}
	err = s.bucket.DoRead(ctx, cluster.IdentityKey, func(ctx context.Context) (err error) {
		urls, err = s.mirror.ListNeededURLs(ctx, first)
		return err
	})
	return urls, err
}
