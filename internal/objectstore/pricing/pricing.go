// Package pricing holds the providers' list prices.
package pricing

import (
	"strings"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// SecondsPerMonth is the length of a billed month.
const SecondsPerMonth = 30 * 24 * 60 * 60

// Prices are in dollars, for 1,000 requests, for storing a GiB for a month, and for sending one to another zone.
// A LIST costs as much as a PUT.
type Prices struct {
	Put      float64 `json:"put"`
	Get      float64 `json:"get"`
	Storage  float64 `json:"storage"`
	Transfer float64 `json:"transfer"`
	// Upload and Download are for each GiB in the bodies of PUTs and of responses to GETs.
	Upload   float64 `json:"upload,omitzero"`
	Download float64 `json:"download,omitzero"`
}

// pricesByScheme holds the list prices in a US region of S3 Standard, Azure's hot tier with LRS, and regional GCS Standard.
var pricesByScheme = map[string]Prices{
	"s3": {Put: 0.005, Get: 0.0004, Storage: 0.023, Transfer: 0.02},
	"az": {Put: 0.0055, Get: 0.00044, Storage: 0.0208, Transfer: 0},
	"gs": {Put: 0.005, Get: 0.0004, Storage: 0.02, Transfer: 0.01},
}

// expressPrices are those of S3 Express One Zone, which also charges for the bytes of requests.
var expressPrices = Prices{Put: 0.00113, Get: 0.00003, Storage: 0.11, Transfer: 0.02, Upload: 0.0032, Download: 0.0006}

// GetListPrices returns those of the store with storeURL, of which the scheme suffices except for a directory bucket.
func GetListPrices(storeURL string) Prices {
	if objectstore.IsDirectoryBucket(storeURL) {
		return expressPrices
	}
	scheme, _, _ := strings.Cut(storeURL, ":")
	return pricesByScheme[scheme]
}

// ComputeCost returns the dollars for requests and their bodies.
func (p Prices) ComputeCost(counts objectstore.RequestCounts, uploadedBytes, downloadedBytes uint64) float64 {
	return (float64(counts.PutCount)*p.Put+float64(counts.GetCount)*p.Get)/1000 + (float64(uploadedBytes)*p.Upload+float64(downloadedBytes)*p.Download)/(1<<30)
}

// ComputeMonthlyCost returns the dollars for the given request rates.
func (p Prices) ComputeMonthlyCost(putsPerSecond, getsPerSecond float64) float64 {
	return (putsPerSecond*p.Put + getsPerSecond*p.Get) / 1000 * SecondsPerMonth
}
