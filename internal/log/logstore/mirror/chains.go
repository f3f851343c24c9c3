package mirror

import (
	"context"
	"slices"

	"github.com/nilvane/tailrace/internal/cluster"
)

// ListChains makes one attempt to read all chains, and returns them in ascending order.
func (s *Store) ListChains(ctx context.Context) (chains []cluster.Chain, err error) {
	if err := s.readLastRoute(ctx); err != nil {
		return nil, err
	}
	for c := s.getLastChain(); ; {
		if chains = append(chains, c.Chain); c.FirstSegment == 0 {
			slices.Reverse(chains)
			return chains, nil
		}
		if c, err = s.findChain(ctx, c.FirstSegment-1); err != nil {
			return nil, err
		}
	}
}
