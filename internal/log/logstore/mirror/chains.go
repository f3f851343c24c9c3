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

// ListNeededURLs makes one attempt to find the replaced log stores that have entries from position first on which no current one has.
func (s *Store) ListNeededURLs(ctx context.Context, first uint64) (urls []string, err error) {
	if err := s.loadRoutes(ctx); err != nil {
		return nil, err
	}
	segmentSize, currentURLs := s.config.Identity.SegmentSize, s.getLayout().ListURLs()
	isCurrent := func(l link) bool { return slices.Contains(currentURLs, l.url) }
	for c := s.getLastChain(); c.FirstSegment > s.getSegment(first); {
		end := c.FirstSegment * segmentSize
		if c, err = s.findChain(ctx, c.FirstSegment-1); err != nil {
			return nil, err
		} else if !slices.ContainsFunc(c.links, func(l link) bool { return !isCurrent(l) }) {
			continue
		} else if err := c.readRegister(ctx); err != nil {
			return nil, err
		}
		holders := slices.Clone(c.listActiveLinks())
		if c.getMirroredEnd() >= end {
			holders = slices.Clone(c.links)
		}
		for _, l := range holders {
			if err := c.waitForFirstCheck(ctx, l); err != nil {
				return nil, err
			}
		}
		if holders = slices.DeleteFunc(holders, link.isLost); !slices.ContainsFunc(holders, isCurrent) {
			for _, l := range holders {
				urls = append(urls, l.url)
			}
		}
	}
	slices.Sort(urls)
	return slices.Compact(urls), nil
}
