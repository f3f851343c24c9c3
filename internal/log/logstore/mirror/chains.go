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

// ListOmittedURLs returns the log stores whose entries this command has taken for missing. It sends no request.
func (s *Store) ListOmittedURLs() (urls []string) {
	s.mutex.Lock()
	chains := slices.Clone(s.chains)
	s.mutex.Unlock()
	for _, c := range chains {
		if c.isReportedMissing.Load() {
			urls = append(urls, c.listActiveURLs()...)
		}
	}
	slices.Sort(urls)
	return slices.Compact(urls)
}
