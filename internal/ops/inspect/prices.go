package inspect

const secondsPerMonth = 30 * 24 * 60 * 60

// Prices are in dollars, for 1,000 requests, for storing a GiB for a month, and for sending one to another zone.
// A LIST costs as much as a PUT.
type Prices struct {
	Put      float64 `json:"put"`
	Get      float64 `json:"get"`
	Storage  float64 `json:"storage"`
	Transfer float64 `json:"transfer"`
}

// pricesByScheme holds the list prices in a US region of S3 Standard, Azure's hot tier with LRS, and regional GCS Standard.
var pricesByScheme = map[string]Prices{
	"s3": {Put: 0.005, Get: 0.0004, Storage: 0.023, Transfer: 0.02},
	"az": {Put: 0.0055, Get: 0.00044, Storage: 0.0208, Transfer: 0},
	"gs": {Put: 0.005, Get: 0.0004, Storage: 0.02, Transfer: 0.01},
}

// GetListPrices returns those of the provider with the URL scheme.
func GetListPrices(scheme string) Prices { return pricesByScheme[scheme] }

// SetPrices computes the costs of s.
func (s *Status) SetPrices(prices Prices) {
	s.Prices = prices
	s.Requests.DollarsPerMonth = prices.ComputeMonthlyCost(s.Requests.PutsPerSecond, s.Requests.GetsPerSecond)
	s.Transfer.DollarsPerMonth = s.Transfer.BytesPerSecond * secondsPerMonth / (1 << 30) * prices.Transfer
	s.Recovery.DollarsPerMonth = float64(s.Recovery.Bytes) / (1 << 30) * prices.Storage
	s.DollarsPerMonth = s.Requests.DollarsPerMonth + s.Transfer.DollarsPerMonth + s.Recovery.DollarsPerMonth
}

// ComputeMonthlyCost returns the dollars for the given request rates.
func (p Prices) ComputeMonthlyCost(putsPerSecond, getsPerSecond float64) float64 {
	return (putsPerSecond*p.Put + getsPerSecond*p.Get) / 1000 * secondsPerMonth
}
