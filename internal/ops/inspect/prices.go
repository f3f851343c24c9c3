package inspect

import "github.com/nilvane/tailrace/internal/objectstore/pricing"

// SetPrices computes the costs of s.
func (s *Status) SetPrices(prices pricing.Prices) {
	s.Prices = prices
	s.Requests.DollarsPerMonth = prices.ComputeMonthlyCost(s.Requests.PutsPerSecond, s.Requests.GetsPerSecond)
	s.Transfer.DollarsPerMonth = s.Transfer.BytesPerSecond * pricing.SecondsPerMonth / (1 << 30) * prices.Transfer
	s.Recovery.DollarsPerMonth = float64(s.Recovery.Bytes) / (1 << 30) * prices.Storage
	s.DollarsPerMonth = s.Requests.DollarsPerMonth + s.Transfer.DollarsPerMonth + s.Recovery.DollarsPerMonth
	if s.LogStores != nil {
		storagePrice := -prices.Storage // Recovery.Bytes includes the log.
		for _, storeURL := range s.LogStores.ExpectedURLs {
			storagePrice += pricing.GetListPrices(storeURL).Storage
		}
		storageCost := float64(s.Log.Bytes) / (1 << 30) * storagePrice
		s.Recovery.DollarsPerMonth += storageCost
		s.DollarsPerMonth += storageCost + s.LogStores.Requests.DollarsPerMonth
	}
}
