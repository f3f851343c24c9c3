package tailrace

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/spf13/pflag"

	"github.com/nilvane/tailrace/internal/api"
	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/member"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/lease"
)

// Config holds the settings of a member. Begin with [DefaultConfig], and set Store and
// DataDirectory. An error about a setting names its flag of `tailrace serve`.
type Config struct {
	Store Store
	// Logger receives the member's log. Nil selects [slog.Default].
	Logger *slog.Logger

	// DataDirectory holds the local copy of the state. It may be deleted while the member is stopped.
	DataDirectory string
	// Name must be unique in the cluster. Empty selects the host name and the client port.
	Name string
	// Zone is the member's failure zone.
	Zone string
	// ListenPeerURL accepts the other members, which dial AdvertisePeerURL if that is set.
	// Empty selects the address that reaches the store, and port 2380 if that is free and not on loopback.
	ListenPeerURL, AdvertisePeerURL string

	// MemoryMiB is the member's memory budget. Zero selects the cgroup's limit, but at most three
	// quarters of the machine, so set it if the program needs much memory itself.
	MemoryMiB int64
	// CacheMiB is the part of MemoryMiB for storage caches. Zero selects up to half.
	CacheMiB int64
	// MinFreeDiskPercent of the data directory's file system counts as used. It is for
	// a supervisor that stops processes below that, as a kubelet does.
	MinFreeDiskPercent int
	// PutBudget limits the PUT requests per second of the whole cluster.
	PutBudget int
	// CheckpointInterval is the longest time between checkpoints while the log grows.
	CheckpointInterval time.Duration
	// CheckpointUploadRate is in bytes per second.
	CheckpointUploadRate int64
	// LogRetention is the least time for which log entries are kept.
	LogRetention time.Duration
	// LeaseFailoverPeriod is how long this member waits beyond the TTL of a lease whose client may depend on another member.
	LeaseFailoverPeriod time.Duration
	// LeaseReconnectPeriod is how long after its start this member expires no such lease. It should exceed the clients' longest reconnect backoff.
	LeaseReconnectPeriod time.Duration
	// AssumeOldMembersStopped raises a cluster to feature version 5 without waiting for the members that lack it. Any that still run stop serving.
	AssumeOldMembersStopped bool

	API APIConfig
}

// APIConfig holds the settings of a member's client ports.
type APIConfig struct {
	// ListenURLs serve clients. Port 0 selects a free port.
	ListenURLs []string
	// AdvertiseURLs replace ListenURLs in the member list.
	AdvertiseURLs []string
	// ListenHTTPURLs, unless empty, serve everything but gRPC in place of ListenURLs.
	ListenHTTPURLs []string
	// ListenMetricsURLs serve only metrics and health checks.
	ListenMetricsURLs []string
	// AllowInsecure permits clients beyond loopback without TLS or authentication.
	AllowInsecure bool
	// EnablePprof serves Go profiles under /debug/pprof/.
	EnablePprof bool
	// EnableGateway serves the API as JSON.
	EnableGateway bool
	// CORSOrigins are those of the web pages that may use the client URLs, or "*".
	CORSOrigins []string
	// AllowedHosts, unless empty, limits the Host header of requests without TLS.
	AllowedHosts []string

	// CertFile and KeyFile are the PEM files for https URLs.
	CertFile, KeyFile string
	// TrustedCAFile requires a client certificate from one of its CAs.
	TrustedCAFile string
	// ClientCertAuth uses the common name of a client certificate as the user name.
	ClientCertAuth bool
	// ClientCRLFile holds revocation lists of client certificates.
	ClientCRLFile string
	// ClientCertAllowedHostnames, unless empty, are the names of which a client certificate must have one.
	ClientCertAllowedHostnames []string
	// TLSMinVersion is "TLS1.2" or "TLS1.3". TLSMaxVersion may also be empty.
	TLSMinVersion, TLSMaxVersion string
	// CipherSuites, unless empty, names those of TLS 1.2.
	CipherSuites []string

	// AuthToken is "simple", or "jwt,sign-method=METHOD,pub-key=FILE" to accept an outside issuer's tokens too.
	AuthToken string
	// AuthTokenTTLSeconds is the time without use after which a token expires.
	AuthTokenTTLSeconds int
	// BcryptCost is that of the hashes of new passwords.
	BcryptCost int
	// MaxConcurrentStreams limits the open calls of one connection.
	MaxConcurrentStreams uint32
	// MaxInflightRequests limits the calls that wait for the store. Zero derives it from the memory budget.
	MaxInflightRequests int64
	// WatchProgressNotifyInterval is the time between periodic progress notifications.
	WatchProgressNotifyInterval time.Duration
	// LockDeadlinePercentile is the percentile of write latency below which the deadline of a
	// client-side lock attempt times out without a write.
	LockDeadlinePercentile int
	// SlowRequestDuration is the time from which a call is logged as slow. Zero logs none.
	SlowRequestDuration time.Duration

	// KeepaliveMinTime is the shortest time between a client's pings.
	KeepaliveMinTime time.Duration
	// The member pings a client after KeepaliveInterval without traffic, and waits KeepaliveTimeout for the answer. Zero turns that off.
	KeepaliveInterval, KeepaliveTimeout time.Duration
}

// DefaultConfig returns the defaults of `tailrace serve`.
func DefaultConfig() Config {
	defaults := member.DefaultConfig(Version())
	return Config{
		ListenPeerURL:        defaults.ListenPeerURL,
		PutBudget:            defaults.Tuning.PutBudget,
		CheckpointInterval:   defaults.Checkpoints.Interval,
		CheckpointUploadRate: defaults.Checkpoints.UploadRate,
		LogRetention:         defaults.LogRetention,
		LeaseFailoverPeriod:  defaults.LeasePeriods.Failover,
		LeaseReconnectPeriod: defaults.LeasePeriods.Reconnect,
		API:                  APIConfig(defaults.API),
	}
}

// AddFlags binds the flags of `tailrace serve` to every field but Store and Logger,
// with the field's value as the default.
func (c *Config) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.DataDirectory, "data-dir", c.DataDirectory, "`directory` for the local copy of the state, which may be wiped while the member is stopped and the bucket is whole (required)")
	flags.StringVar(&c.Name, "name", c.Name, "unique `name` of this member (default: host name and client port)")
	flags.StringVar(&c.Zone, "zone", c.Zone, "failure `zone` of this member; racers are chosen from different zones")
	flags.StringVar(&c.ListenPeerURL, "listen-peer-urls", c.ListenPeerURL, "`URL` on which to accept other members; port 0 selects a free port (default: the address that reaches the store, and port 2380 if that is free and not on loopback)")
	flags.StringVar(&c.AdvertisePeerURL, "advertise-peer-urls", c.AdvertisePeerURL, "`URL` at which other members reach this one (default: --listen-peer-urls)")
	flags.Int64Var(&c.MemoryMiB, "memory-mib", c.MemoryMiB, "memory budget in `MiB` (default: the cgroup's limit, but at most three quarters of the machine)")
	flags.Int64Var(&c.CacheMiB, "cache-mib", c.CacheMiB, "size of the storage caches in `MiB` (default: up to half of --memory-mib, and at most 7168)")
	flags.IntVar(&c.MinFreeDiskPercent, "min-free-disk-percent", c.MinFreeDiskPercent, "`percent` of the file system of --data-dir that counts as used, such as a kubelet's eviction threshold")
	flags.IntVar(&c.PutBudget, "put-budget", c.PutBudget, "PUT `requests` per second for the whole cluster; fewer cost less and add latency")
	flags.DurationVar(&c.CheckpointInterval, "checkpoint-interval", c.CheckpointInterval, "longest time between checkpoints while the log grows")
	flags.Int64Var(&c.CheckpointUploadRate, "checkpoint-upload-rate", c.CheckpointUploadRate, "most `bytes` per second for uploading a checkpoint, and as many for reading it back")
	flags.DurationVar(&c.LogRetention, "log-retention", c.LogRetention, "least time that log entries are kept, and how long a silent member holds the log back")
	flags.DurationVar(&c.LeaseFailoverPeriod, "lease-failover-period", c.LeaseFailoverPeriod, "time beyond its TTL before this member expires a lease that another member renewed last")
	flags.DurationVar(&c.LeaseReconnectPeriod, "lease-reconnect-period", c.LeaseReconnectPeriod, "time after its start in which this member expires only leases that it renewed; should exceed the clients' reconnect backoff")
	flags.BoolVar(&c.AssumeOldMembersStopped, "assume-old-members-stopped", c.AssumeOldMembersStopped, "raise a cluster to feature version 5 without waiting for the members that lack it; any that still run stop serving")
	(*api.Config)(&c.API).AddFlags(flags)
}

func (c *Config) getLogger() *slog.Logger { return cmp.Or(c.Logger, slog.Default()) }

func (c *Config) buildMemberConfig() member.Config {
	return member.Config{
		Version: Version(), DataDirectory: c.DataDirectory, Name: c.Name, Zone: c.Zone, MinFreeDiskPercent: c.MinFreeDiskPercent,
		ListenPeerURL: c.ListenPeerURL, AdvertisePeerURL: c.AdvertisePeerURL,
		MemoryMiB: c.MemoryMiB, CacheMiB: c.CacheMiB, AssumeOldMembersStopped: c.AssumeOldMembersStopped,
		Tuning:       log.Tuning{PutBudget: c.PutBudget},
		Checkpoints:  checkpoint.Policy{Interval: c.CheckpointInterval, UploadRate: c.CheckpointUploadRate},
		LogRetention: c.LogRetention,
		LeasePeriods: lease.Periods{Failover: c.LeaseFailoverPeriod, Reconnect: c.LeaseReconnectPeriod},
		API:          api.Config(c.API),
	}
}
