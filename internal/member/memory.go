package member

import (
	"fmt"

	"github.com/nilvane/tailrace/internal/base/budget"
)

// DivideMemory returns the budget that the settings select.
func (c *Config) DivideMemory() (budget.Memory, error) {
	if err := c.validate(); err != nil {
		return budget.Memory{}, err
	}
	totalBytes := c.MemoryMiB << 20
	if totalBytes == 0 {
		availableBytes, err := budget.GetAvailableMemory()
		if err != nil {
			return budget.Memory{}, fmt.Errorf("%w (set --memory-mib)", err)
		}
		totalBytes = max(availableBytes, budget.MinMemoryBytes)
	}
	return budget.DivideMemory(totalBytes, c.CacheMiB<<20), nil
}

// resources holds the limits that outlive generations.
type resources struct {
	memory            budget.Memory
	clients, monitors *budget.Clients
	disk              diskState
}

func (m *member) divideResources() (err error) {
	if m.memory, err = m.config.DivideMemory(); err != nil {
		return err
	}
	if m.memory.CacheBytes < m.config.CacheMiB<<20 {
		m.logger.Warn("--cache-mib does not fit in the memory budget and is reduced", "cache_mib", m.memory.CacheBytes>>20, "memory_mib", m.memory.TotalBytes>>20)
	}
	m.config.Tuning.BufferBytes = int(m.memory.ApplyBytes / 2)
	// Only a replay fills ApplyBytes, and a member uploads after it has caught up.
	m.config.Checkpoints.BufferBytes = m.memory.ApplyBytes / 4
	budget.GrowDescriptorTable()
	descriptors := budget.GetDescriptors()
	clientLimits, monitorLimits := m.memory.Clients.LimitConnections(descriptors.ClientCount), budget.Unlimited
	monitorLimits.ConnectionCount = descriptors.MonitoringCount
	m.clients, m.monitors = budget.NewClients(clientLimits), budget.NewClients(monitorLimits)
	m.logger.Info("resource limits", "memory_mib", m.memory.TotalBytes>>20, "cache_mib", m.memory.CacheBytes>>20, "max_connections", clientLimits.ConnectionCount-clientLimits.SpareCount)
	return nil
}

func init() {
	clientStatistic := func(name, help string, get func(budget.Statistics) int64) statistic[*member] {
		return statistic[*member]{name, help, func(m *member) float64 { return float64(get(m.clients.GetStatistics())) }}
	}
	processStatistics = append(processStatistics,
		statistic[*member]{leaseLimitStatistic, "The number of leases that fit in the member's memory budget.", func(m *member) float64 { return float64(m.memory.LeaseCount) }},
		statistic[*member]{"memory_budget_bytes", "The member's memory budget.", func(m *member) float64 { return float64(m.memory.TotalBytes) }},
		statistic[*member]{"disk_short", "1 while the file system of --data-dir has too little free space.", func(m *member) float64 { return convertBool(m.disk.isShort.Load()) }},
		clientStatistic("memory_request_bytes", "Budget held by requests.", func(s budget.Statistics) int64 { return s.RequestBytes }),
		clientStatistic("memory_stream_bytes", "Budget held by open streams and watches.", func(s budget.Statistics) int64 { return s.StreamBytes }),
		clientStatistic("memory_response_bytes", "Budget held by responses and watch events.", func(s budget.Statistics) int64 { return s.ResponseBytes }),
		clientStatistic("client_connections", "Open client connections.", func(s budget.Statistics) int64 { return int64(s.ConnectionCount) }),
		clientStatistic("client_connections_refused_total", "Connections refused at the limit.", func(s budget.Statistics) int64 { return s.RefusedConnectionCount }),
		clientStatistic("client_connections_evicted_total", "Connections closed to admit another, except unused trials.", func(s budget.Statistics) int64 { return s.EvictedConnectionCount }),
		clientStatistic("client_connection_trials_total", "gRPC connections accepted at the limit, which stay only if they are used at once.", func(s budget.Statistics) int64 { return s.TrialCount }),
		clientStatistic("client_calls_reset_total", "Calls ended to reclaim their memory.", func(s budget.Statistics) int64 { return s.ResetCallCount }),
	)
}
