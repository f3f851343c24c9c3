package member

import (
	"errors"
	"fmt"
	"time"

	"github.com/nilvane/tailrace/internal/api"
	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/log/retention"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/lease"
)

const (
	maxLeasePeriod = time.Hour
	minPutBudget   = 5
	maxPutBudget   = 1_000_000
	minCacheMiB    = 16
	minMemoryMiB   = budget.MinMemoryBytes >> 20
	maxSizeMiB     = 1 << 30
)

// Config holds the settings of a member. The root package describes each field.
type Config struct {
	Version          string
	DataDirectory    string
	Name             string
	Zone             string
	ListenPeerURL    string
	AdvertisePeerURL string
	MemoryMiB        int64
	CacheMiB         int64
	Tuning           log.Tuning
	Checkpoints      checkpoint.Policy
	LogRetention     time.Duration
	LeasePeriods     lease.Periods
	API              api.Config

	MinFreeDiskPercent int
	// AssumeOldMembersStopped skips the check of the other members before the raise to command.MinServingFeatureVersion.
	AssumeOldMembersStopped bool
	// OnServing, unless it is nil, is called whenever the member begins to serve clients.
	OnServing func(clientURLs []string)
}

// DefaultConfig returns the defaults of every setting but DataDirectory.
func DefaultConfig(version string) Config {
	return Config{
		Version:      version,
		Tuning:       log.Tuning{PutBudget: log.DefaultPutBudget},
		Checkpoints:  checkpoint.Policy{Interval: checkpoint.DefaultInterval, UploadRate: checkpoint.DefaultUploadRate},
		LogRetention: retention.DefaultLogRetention,
		LeasePeriods: lease.Periods{Failover: lease.DefaultFailoverPeriod, Reconnect: lease.DefaultReconnectPeriod},
		API:          api.DefaultConfig(),
	}
}

func (c *Config) validate() error {
	switch {
	case c.DataDirectory == "":
		return errors.New("--data-dir is required")
	case c.MemoryMiB != 0 && (c.MemoryMiB < minMemoryMiB || c.MemoryMiB > maxSizeMiB):
		return fmt.Errorf("--memory-mib must be at least %d and at most %d, not %d", minMemoryMiB, maxSizeMiB, c.MemoryMiB)
	case c.CacheMiB != 0 && (c.CacheMiB < minCacheMiB || c.CacheMiB > maxSizeMiB):
		return fmt.Errorf("--cache-mib must be at least %d and at most %d, not %d", minCacheMiB, maxSizeMiB, c.CacheMiB)
	case c.MinFreeDiskPercent < 0 || c.MinFreeDiskPercent > maxMinFreeDiskPercent:
		return fmt.Errorf("--min-free-disk-percent must be from 0 to %d, not %d", maxMinFreeDiskPercent, c.MinFreeDiskPercent)
	case c.Checkpoints.Interval <= 0:
		return fmt.Errorf("--checkpoint-interval must be positive, not %v", c.Checkpoints.Interval)
	case c.Checkpoints.UploadRate < checkpoint.MinUploadRate:
		return fmt.Errorf("--checkpoint-upload-rate must be at least %d bytes per second, not %d", checkpoint.MinUploadRate, c.Checkpoints.UploadRate)
	case c.LogRetention <= 0:
		return fmt.Errorf("--log-retention must be positive, not %v", c.LogRetention)
	case c.LeasePeriods.Failover <= 0 || c.LeasePeriods.Failover > maxLeasePeriod:
		return fmt.Errorf("--lease-failover-period must be positive and at most %v, not %v", maxLeasePeriod, c.LeasePeriods.Failover)
	case c.LeasePeriods.Reconnect <= 0 || c.LeasePeriods.Reconnect > maxLeasePeriod:
		return fmt.Errorf("--lease-reconnect-period must be positive and at most %v, not %v", maxLeasePeriod, c.LeasePeriods.Reconnect)
	case c.Tuning.PutBudget < minPutBudget || c.Tuning.PutBudget > maxPutBudget:
		return fmt.Errorf("--put-budget must be at least %d and at most %d, not %d", minPutBudget, maxPutBudget, c.Tuning.PutBudget)
	}
	return nil
}
