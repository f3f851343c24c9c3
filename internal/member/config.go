package member

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"github.com/nilvane/tailrace/internal/api"
	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/log/retention"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
)

const (
	minPutBudget = 5
	minCacheMiB  = 16
	minMemoryMiB = budget.MinMemoryBytes >> 20
	maxSizeMiB   = 1 << 30
	// minUploadRate lets an upload report progress before another member replaces it.
	minUploadRate = 1 << 20
)

// Config holds the settings of a member. AddFlags describes each field.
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
	API              api.Config
}

// DefaultConfig returns the defaults of every setting but DataDirectory.
func DefaultConfig(version string) Config {
	return Config{
		Version:       version,
		ListenPeerURL: "https://127.0.0.1:0",
		Tuning:        log.Tuning{PutBudget: log.DefaultPutBudget},
		Checkpoints:   checkpoint.Policy{Interval: checkpoint.DefaultInterval, UploadRate: checkpoint.DefaultUploadRate},
		LogRetention:  retention.DefaultLogRetention,
		API:           api.DefaultConfig(),
	}
}

// AddFlags binds a flag to each field, with the field's value as its default.
func (c *Config) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.DataDirectory, "data-dir", c.DataDirectory, "`directory` for the local copy of the state, which may be wiped at any time (required)")
	flags.StringVar(&c.Name, "name", c.Name, "unique `name` of this member (default: host name and client port)")
	flags.StringVar(&c.Zone, "zone", c.Zone, "failure `zone` of this member; racers are chosen from different zones")
	flags.StringVar(&c.ListenPeerURL, "listen-peer-urls", c.ListenPeerURL, "`URL` on which to accept other members; port 0 selects a free port")
	flags.StringVar(&c.AdvertisePeerURL, "advertise-peer-urls", c.AdvertisePeerURL, "`URL` at which other members reach this one (default: --listen-peer-urls)")
	flags.Int64Var(&c.MemoryMiB, "memory-mib", c.MemoryMiB, "memory budget in `MiB` (default: the cgroup's limit, but at most three quarters of the machine)")
	flags.Int64Var(&c.CacheMiB, "cache-mib", c.CacheMiB, "size of the storage caches in `MiB` (default: up to half of --memory-mib, and at most 4096)")
	flags.IntVar(&c.Tuning.PutBudget, "put-budget", c.Tuning.PutBudget, "PUT `requests` per second for the whole cluster; fewer cost less and add latency")
	flags.DurationVar(&c.Checkpoints.Interval, "checkpoint-interval", c.Checkpoints.Interval, "longest time between checkpoints while the log grows")
	flags.Int64Var(&c.Checkpoints.UploadRate, "checkpoint-upload-rate", c.Checkpoints.UploadRate, "`bytes` per second for uploading a checkpoint, and as many for reading it back")
	flags.DurationVar(&c.LogRetention, "log-retention", c.LogRetention, "least time that log entries are kept, and how long a silent member holds the log back")
	c.API.AddFlags(flags)
}

func (c *Config) validate() error {
	switch {
	case c.DataDirectory == "":
		return errors.New("--data-dir is required")
	case c.MemoryMiB != 0 && (c.MemoryMiB < minMemoryMiB || c.MemoryMiB > maxSizeMiB):
		return fmt.Errorf("--memory-mib must be at least %d and at most %d, not %d", minMemoryMiB, maxSizeMiB, c.MemoryMiB)
	case c.CacheMiB != 0 && (c.CacheMiB < minCacheMiB || c.CacheMiB > maxSizeMiB):
		return fmt.Errorf("--cache-mib must be at least %d and at most %d, not %d", minCacheMiB, maxSizeMiB, c.CacheMiB)
	case c.Checkpoints.Interval <= 0:
		return fmt.Errorf("--checkpoint-interval must be positive, not %v", c.Checkpoints.Interval)
	case c.Checkpoints.UploadRate < minUploadRate:
		return fmt.Errorf("--checkpoint-upload-rate must be at least %d bytes per second, not %d", minUploadRate, c.Checkpoints.UploadRate)
	case c.LogRetention <= 0:
		return fmt.Errorf("--log-retention must be positive, not %v", c.LogRetention)
	case c.Tuning.PutBudget < minPutBudget:
		return fmt.Errorf("--put-budget must be at least %d, not %d", minPutBudget, c.Tuning.PutBudget)
	}
	return nil
}
