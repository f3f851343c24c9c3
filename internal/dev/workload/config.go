// Package workload generates open-loop load through the etcd v3 API, checks
// every answer, and measures latency from the intended send time.
package workload

import (
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"strings"
	"time"
)

// Config describes one run. Rates and counts are totals over all shards.
// Offsets (the fields that end in At) count from the end of the warm-up, and
// zero disables them.
type Config struct {
	Endpoints []string // host:port, with or without the scheme
	// TLS is nil for plain connections.
	TLS *tls.Config `json:"-"`
	// Password is root's, and empty without authentication. Clients take turns
	// among UserCount users, whose passwords derive from it.
	Password  string `json:"-"`
	UserCount int
	Scenario  Scenario
	Seed      uint64

	ShardIndex int
	ShardCount int
	StartTime  time.Time // zero: as soon as setup is complete
	WarmUp     time.Duration
	Duration   time.Duration

	Prefix             string
	KeyCount           int
	ValueSize          int     // mean, in bytes
	Skew               float64 // Zipf exponent; 0 is uniform
	PreloadConcurrency int

	Scale         float64 // multiplies the four rates
	ReadRate      float64
	StaleReadRate float64
	WriteRate     float64
	EventRate     float64
	RangeShare    float64 // of reads
	CASShare      float64 // of writes; puts are the remainder
	DeleteShare   float64
	LockShare     float64

	ClientCount  int
	WatchCount   int
	SinglePrefix bool // every watch covers all keys
	LeaseCount   int
	LeaseTTL     time.Duration
	LockCount    int
	LockHoldTime time.Duration

	RequestTimeout  time.Duration
	HangTimeout     time.Duration
	MaxInFlight     int // per shard
	UseRequestIDs   bool
	CompactInterval time.Duration
	CheckHashes     bool

	BurstAt            time.Duration
	BurstDuration      time.Duration
	BurstFactor        float64
	ReconnectAt        time.Duration
	ReconnectShare     float64
	ExpireAt           time.Duration
	ExpiringLeaseCount int

	// Concurrency is positive only in a noisy scenario.
	Concurrency int `json:",omitzero"`

	Services ServiceOptions `json:",omitzero"`
}

// NewReferenceConfig returns the reference load with 1 GB of data.
func NewReferenceConfig() Config {
	return Config{
		Endpoints: []string{"127.0.0.1:2379"},
		UserCount: 1, ShardCount: 1, WarmUp: 10 * time.Second, Duration: time.Minute,
		Prefix: "/bench/", KeyCount: 1_000_000, ValueSize: 1000, Skew: 0.99, PreloadConcurrency: 64,
		Scale: 1, ReadRate: 60_000, WriteRate: 9000, EventRate: 100_000,
		RangeShare: 0.03, CASShare: 0.2, DeleteShare: 0.05, LockShare: 0.1,
		ClientCount: 4000, WatchCount: 250_000, LeaseCount: 4000, LeaseTTL: 15 * time.Second,
		LockCount: 10_000, LockHoldTime: 10 * time.Millisecond,
		RequestTimeout: 5 * time.Second, HangTimeout: 2 * time.Second, MaxInFlight: 50_000, CheckHashes: true,
		BurstDuration: 10 * time.Second, BurstFactor: 2, ReconnectShare: 0.5, ExpiringLeaseCount: 4000,
	}
}

// Validate reports every setting that is out of range.
func (c *Config) Validate() error {
	var problems []error
	require := func(condition bool, format string, arguments ...any) {
		if !condition {
			problems = append(problems, fmt.Errorf(format, arguments...))
		}
	}
	requireRange := func(name string, value, minimum, maximum float64) {
		require(value >= minimum && value <= maximum, "%s is %.10g, expected %.10g to %.10g", name, value, minimum, maximum)
	}
	require(len(c.Endpoints) > 0, "endpoints is empty")
	for _, address := range c.Endpoints {
		_, _, err := net.SplitHostPort(c.trimScheme(address))
		require(err == nil && !strings.Contains(c.trimScheme(address), "/"),
			"endpoint %q is neither host:port nor %shost:port; cacert selects https", address, c.getScheme())
	}
	_, isKnown := scenarioFunctions[c.Scenario]
	require(isKnown, "scenario %q is unknown", c.Scenario)
	require(strings.HasSuffix(c.Prefix, "/"), "prefix %q does not end in a slash", c.Prefix)
	require(c.ShardIndex >= 0 && c.ShardIndex < c.ShardCount, "shard is %d/%d, expected i/n with 0 <= i < n", c.ShardIndex, c.ShardCount)
	requireDuration := func(name string, value, minimum time.Duration) {
		require(value >= minimum && value <= 24*time.Hour, "%s is %v, expected %v to 24h", name, value, minimum)
	}
	require(c.Duration >= time.Second && c.Duration <= 24*time.Hour && c.Duration%time.Second == 0,
		"duration is %v, expected whole seconds from 1s to 24h", c.Duration)
	require(c.LeaseTTL%time.Second == 0, "lease-ttl is %v, expected whole seconds", c.LeaseTTL)
	requireDuration("lease-ttl", c.LeaseTTL, 2*time.Second)
	requireDuration("request-timeout", c.RequestTimeout, time.Millisecond)
	requireDuration("hang-timeout", c.HangTimeout, time.Millisecond)
	requireDuration("warm-up", c.WarmUp, 0)
	requireDuration("lock-hold-time", c.LockHoldTime, 0)
	requireDuration("compact-interval", c.CompactInterval, 0)
	requireDuration("burst-duration", c.BurstDuration, 0)
	requireOffset := func(name string, offset time.Duration) {
		require(offset >= 0 && offset < c.Duration, "%s is %v, expected an offset within the duration of %v", name, offset, c.Duration)
	}
	requireOffset("burst-at", c.BurstAt)
	requireOffset("reconnect-at", c.ReconnectAt)
	requireOffset("expire-at", c.ExpireAt)
	require(c.ExpireAt == 0 || c.WarmUp+c.ExpireAt >= c.LeaseTTL,
		"warm-up plus expire-at is %v, expected at least the lease-ttl of %v", c.WarmUp+c.ExpireAt, c.LeaseTTL)
	require(c.LockShare == 0 || c.WriteRate == 0 || c.LeaseCount >= c.ClientCount,
		"leases is %d, but locks need one for each of the %d clients; raise it or set lock-share to 0", c.LeaseCount, c.ClientCount)
	require(c.UserCount == 1 || c.Password != "", "users is %d, which needs a password", c.UserCount)
	requireOffset("start-spread", c.Services.StartSpread)
	requireDuration("dial-timeout", c.Services.DialTimeout, 0)
	requireDuration("keepalive-time", c.Services.KeepAliveTime, 0)
	requireDuration("keepalive-timeout", c.Services.KeepAliveTimeout, 0)
	requireRange("endpoints-per-service", float64(c.Services.EndpointCount), 0, float64(len(c.Endpoints)))
	requireRange("users", float64(c.UserCount), 1, 1e6)
	requireRange("keys", float64(c.KeyCount), 16, math.MaxInt32)
	requireRange("value-size", float64(c.ValueSize), 2*valueHeaderSize, maxValueSize)
	requireRange("skew", c.Skew, 0, 3)
	requireRange("preload-concurrency", float64(c.PreloadConcurrency), 1, 4096)
	requireRange("scale", c.Scale, 0, 1000)
	requireRange("read-rate", c.ReadRate, 0, 1e8)
	requireRange("stale-read-rate", c.StaleReadRate, 0, 1e8)
	requireRange("write-rate", c.WriteRate, 0, 1e8)
	requireRange("event-rate", c.EventRate, 0, 1e8)
	requireRange("range-share", c.RangeShare, 0, 1)
	requireRange("cas-share", c.CASShare, 0, 1)
	requireRange("delete-share", c.DeleteShare, 0, 1)
	requireRange("lock-share", c.LockShare, 0, 1)
	requireRange("the sum of cas-share, delete-share and lock-share", c.CASShare+c.DeleteShare+c.LockShare, 0, 1+1e-9)
	requireRange("clients", float64(c.ClientCount), float64(c.ShardCount), 1e6)
	requireRange("concurrency", float64(c.Concurrency), 0, 1e7)
	requireRange("watches", float64(c.WatchCount), 0, 1e8)
	requireRange("leases", float64(c.LeaseCount), 0, 1e7)
	requireRange("locks", float64(c.LockCount), 1, 1e7)
	requireRange("max-in-flight", float64(c.MaxInFlight), 1, 1e7)
	requireRange("burst-factor", c.BurstFactor, 0.01, 1000)
	requireRange("reconnect-share", c.ReconnectShare, 0, 1)
	requireRange("expiring-leases", float64(c.ExpiringLeaseCount), 0, 1e6)
	return errors.Join(problems...)
}

// getShardPortion returns this shard's part of a total count.
func (c *Config) getShardPortion(total int) int {
	return (total + c.ShardCount - 1 - c.ShardIndex) / c.ShardCount
}

func (c *Config) getScheme() string {
	if c.TLS != nil {
		return "https://"
	}
	return "http://"
}

func (c *Config) trimScheme(address string) string { return strings.TrimPrefix(address, c.getScheme()) }
