package workload

import (
	"maps"
	"slices"
	"time"
)

// probeClassNames are the rows of a probe's report.
var probeClassNames = []string{nameWrite, nameRead, classNames[classStaleRead]}

// NewProbeConfig returns a load so light that the process adds no queueing of
// its own to the latency. The caller sets Endpoints and ClientCount.
func NewProbeConfig() Config {
	config := NewReferenceConfig()
	config.Scenario, config.Prefix = ScenarioProbe, "/bench-probe/"
	config.KeyCount, config.ValueSize, config.Skew = 1000, 300, 0
	config.WriteRate, config.ReadRate, config.StaleReadRate = 200, 200, 200
	config.RangeShare, config.CASShare, config.DeleteShare, config.LockShare = 0, 0, 0, 0
	config.ClientCount, config.WatchCount, config.LeaseCount, config.CheckHashes = 0, 0, 0, false
	config.WarmUp, config.Duration = time.Second, 30*time.Second
	return config
}

// listEndpoints returns the names of the groups that are the clients of one endpoint.
func (s *Summary) listEndpoints() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.Groups)), func(name string) bool { return name == groupUndisturbed })
}
