package admission

import "time"

const (
	// The first and the lowest rate of the gate HeavyReads, for each processor.
	startReadRatePerCore = 2 * clientReadRatePerCore
	minReadRatePerCore   = 1000 * operationBytes
	// Heavy reads may take the processors up to maxHeavyUtilization. Above it, the log's goroutines wait for one.
	maxHeavyUtilization = 0.7
	// From minBusyUtilization they also yield to input that waits maxHeavyInputDelay. Below it, the delay has another cause.
	minBusyUtilization = 0.35
	maxHeavyInputDelay = 2 * time.Millisecond
	// maxCommitPressure applies to the latency of commits, which shows a busy link before its own measure does.
	// It is above 1, so that heavy writers, who hold that pressure at 1, do not displace heavy readers.
	maxCommitPressure = 1.2
	// utilizationSpan is the utilization by which the pressure changes by 1.
	utilizationSpan = 0.2
)

// getReadLoad takes the means of one adjustInterval.
func getReadLoad(utilization float64, inputDelay, linkDelay time.Duration, commitPressure float64, hasLightCallers bool) heavyLoad {
	getPressure := func(limit float64) float64 { return 1 + (utilization-limit)/utilizationSpan }
	inputPressure := min(inputDelay.Seconds()/maxHeavyInputDelay.Seconds(), getPressure(minBusyUtilization))
	return heavyLoad{
		pressure:   max(getPressure(maxHeavyUtilization), inputPressure, 2*linkDelay.Seconds()/linkSampleInterval.Seconds(), commitPressure/maxCommitPressure, 0),
		needsLimit: hasLightCallers, isSustainable: utilization < saturatedUtilization && linkDelay < maxLinkDelay,
	}
}
