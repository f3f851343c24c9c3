package inspect

const secondsPerMonth = 30 * 24 * 60 * 60

// Prices are in dollars, for 1,000 requests, for storing a GiB for a month, and for sending one to another zone.
// A LIST costs as much as a PUT.
type Prices struct{ Put, Get, Storage, Transfer float64 }

// ComputeMonthlyCost returns the dollars for the given request rates.
func (p Prices) ComputeMonthlyCost(putsPerSecond, getsPerSecond float64) float64 {
	return (putsPerSecond*p.Put + getsPerSecond*p.Get) / 1000 * secondsPerMonth
}
