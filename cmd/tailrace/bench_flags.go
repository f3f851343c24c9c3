package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/nilvane/tailrace/internal/base/tlsfiles"
	"github.com/nilvane/tailrace/internal/dev/workload"
)

// benchFlags binds flags to a configuration, whose values are their defaults.
type benchFlags struct {
	config      workload.Config
	dataSize    string
	shard       string
	memoryLimit string
	tls         tlsfiles.ClientFlags
}

func (b *benchFlags) addConnectionFlags(flags *pflag.FlagSet) {
	c := &b.config
	flags.SortFlags = false
	flags.StringSliceVar(&c.Endpoints, "endpoints", c.Endpoints, "comma-separated host:port of each member")
	b.tls.AddFlags(flags, "")
	flags.StringVar(&c.Password, "password", "", "authenticate, with the root `password` that enable-auth set; prefer TAILRACE_PASSWORD")
	flags.IntVar(&c.UserCount, "users", c.UserCount, "distinct password users, which the clients take in turn")
}

func (b *benchFlags) addShardFlags(flags *pflag.FlagSet) {
	c := &b.config
	flags.StringVar(&c.Prefix, "prefix", c.Prefix, "key prefix; keys below it are overwritten and deleted")
	flags.StringVar(&b.shard, "shard", "0/1", "run part `i/n` of the work, counted from 0")
	flags.Uint64Var(&c.Seed, "seed", 0, "random seed (default: a fresh one)")
}

func (b *benchFlags) addDataFlags(flags *pflag.FlagSet) {
	c := &b.config
	flags.IntVar(&c.KeyCount, "keys", c.KeyCount, "number of keys")
	flags.StringVar(&b.dataSize, "data-size", "", "total size of the values, such as 20GB; replaces --keys")
	flags.IntVar(&c.ValueSize, "value-size", c.ValueSize, "mean value size in bytes")
	flags.IntVar(&c.PreloadConcurrency, "preload-concurrency", c.PreloadConcurrency, "preload transactions in flight")
}

func (b *benchFlags) addRunFlags(flags *pflag.FlagSet) {
	c := &b.config
	flags.DurationVar(&c.Duration, "duration", c.Duration, "length of the measurement")
	flags.TimeVar(&c.StartTime, "start-time", time.Time{}, []string{time.RFC3339}, "RFC 3339 time at which the load starts, warm-up included (default: after setup)")
	flags.DurationVar(&c.RequestTimeout, "request-timeout", c.RequestTimeout, "timeout of a request, retries included")
	flags.StringVar(&b.memoryLimit, "memory-limit", "4GB", "soft limit of the generator's memory; more means fewer garbage collections and less scheduling lag")
}

// addClientFlags adds the flags of the generator's own clients, which every scenario but services uses.
func (b *benchFlags) addClientFlags(flags *pflag.FlagSet) {
	c := &b.config
	b.addDataFlags(flags)
	flags.DurationVar(&c.WarmUp, "warm-up", c.WarmUp, "unmeasured load before the measurement")
	flags.IntVar(&c.ClientCount, "clients", c.ClientCount, "connections")
	flags.Float64Var(&c.Skew, "skew", c.Skew, "Zipf exponent of key popularity; 0 is uniform")
	flags.DurationVar(&c.HangTimeout, "hang-timeout", c.HangTimeout, "clients leave an endpoint that answers no probe for this long")
	flags.BoolVar(&c.UseRequestIDs, "request-ids", c.UseRequestIDs, "send request IDs and retry writes (unsafe with etcd, which ignores them)")
	flags.BoolVar(&c.CheckHashes, "check-hashes", c.CheckHashes, "compare HashKV across endpoints at the end")
}

func (b *benchFlags) addServiceFlags(flags *pflag.FlagSet) {
	c, options := &b.config, &b.config.Services
	flags.IntVar(&c.ClientCount, "clients", c.ClientCount, "services")
	flags.DurationVar(&c.LeaseTTL, "lease-ttl", c.LeaseTTL, "TTL of each service's lease")
	flags.DurationVar(&options.StartSpread, "start-spread", options.StartSpread, "time over which the services start (default: all at once)")
	flags.IntVar(&options.EndpointCount, "endpoints-per-service", options.EndpointCount, "consecutive endpoints that one service connects to (default: all)")
	flags.DurationVar(&options.DialTimeout, "dial-timeout", options.DialTimeout, "DialTimeout of clientv3, which bounds the first login")
	flags.DurationVar(&options.KeepAliveTime, "keepalive-time", options.KeepAliveTime, "DialKeepAliveTime of clientv3, which needs it to leave a silent member (default: off)")
	flags.DurationVar(&options.KeepAliveTimeout, "keepalive-timeout", options.KeepAliveTimeout, "DialKeepAliveTimeout of clientv3")
	flags.Float64Var(&c.WriteRate, "write-rate", c.WriteRate, "puts per second, of all services together")
	flags.Float64Var(&c.ReadRate, "read-rate", c.ReadRate, "linearizable reads per second, of all services together")
}

func (b *benchFlags) addProbeFlags(flags *pflag.FlagSet) {
	c := &b.config
	flags.Lookup("clients").Usage = "connections (default: one for each endpoint)"
	flags.Float64Var(&c.WriteRate, "write-rate", c.WriteRate, "puts per second")
	flags.Float64Var(&c.ReadRate, "read-rate", c.ReadRate, "linearizable reads per second")
	flags.Float64Var(&c.StaleReadRate, "stale-read-rate", c.StaleReadRate, "serializable reads per second")
}

func (b *benchFlags) addMixFlags(flags *pflag.FlagSet) {
	c := &b.config
	flags.Float64Var(&c.Scale, "scale", c.Scale, "multiplier of all rates")
	flags.Float64Var(&c.ReadRate, "read-rate", c.ReadRate, "linearizable reads per second")
	flags.Float64Var(&c.StaleReadRate, "stale-read-rate", c.StaleReadRate, "serializable reads per second, besides one before each compare-and-swap")
	flags.Float64Var(&c.WriteRate, "write-rate", c.WriteRate, "writes per second")
	flags.Float64Var(&c.EventRate, "event-rate", c.EventRate, "approximate watch events per second")
	flags.Float64Var(&c.RangeShare, "range-share", c.RangeShare, "share of reads that are small ranges")
	flags.Float64Var(&c.CASShare, "cas-share", c.CASShare, "share of writes that are compare-and-swap transactions")
	flags.Float64Var(&c.DeleteShare, "delete-share", c.DeleteShare, "share of writes that are deletes")
	flags.Float64Var(&c.LockShare, "lock-share", c.LockShare, "share of writes that acquire or release a lock")
	flags.IntVar(&c.LockCount, "locks", c.LockCount, "distinct locks")
	flags.DurationVar(&c.LockHoldTime, "lock-hold-time", c.LockHoldTime, "time for which a lock is held")
	flags.IntVar(&c.WatchCount, "watches", c.WatchCount, "open watches")
	flags.BoolVar(&c.SinglePrefix, "single-prefix", c.SinglePrefix, "put every watch on the prefix of all keys; replaces --event-rate")
	flags.IntVar(&c.LeaseCount, "leases", 0, "renewed leases (default: one for each client)")
	flags.DurationVar(&c.LeaseTTL, "lease-ttl", c.LeaseTTL, "TTL of each lease, which is renewed three times per TTL")
	flags.IntVar(&c.MaxInFlight, "max-in-flight", c.MaxInFlight, "operations in flight per shard; further arrivals count as errors")
	flags.DurationVar(&c.CompactInterval, "compact-interval", c.CompactInterval, "compact history older than this, at this interval (for etcd)")
	flags.DurationVar(&c.BurstAt, "burst-at", c.BurstAt, "offset into the measurement at which the rates change")
	flags.DurationVar(&c.BurstDuration, "burst-duration", c.BurstDuration, "length of the burst")
	flags.Float64Var(&c.BurstFactor, "burst-factor", c.BurstFactor, "rate multiplier during the burst")
	flags.DurationVar(&c.ReconnectAt, "reconnect-at", c.ReconnectAt, "offset at which clients reconnect and resume at once")
	flags.Float64Var(&c.ReconnectShare, "reconnect-share", c.ReconnectShare, "share of clients that reconnect")
	flags.DurationVar(&c.ExpireAt, "expire-at", c.ExpireAt, "offset at which extra leases expire within one second")
	flags.IntVar(&c.ExpiringLeaseCount, "expiring-leases", c.ExpiringLeaseCount, "leases that expire")
}

// buildConfig derives the settings that depend on several flags.
func (b *benchFlags) buildConfig(flags *pflag.FlagSet) (workload.Config, error) {
	config := b.config
	indexText, countText, _ := strings.Cut(b.shard, "/")
	var indexError, countError error
	config.ShardIndex, indexError = strconv.Atoi(indexText)
	config.ShardCount, countError = strconv.Atoi(countText)
	if indexError != nil || countError != nil {
		return config, fmt.Errorf("--shard is %q, expected i/n, such as 0/4", b.shard)
	}
	if b.dataSize != "" {
		if flags.Changed("keys") {
			return config, errors.New("--data-size and --keys exclude each other")
		}
		size, err := parseSize("data-size", b.dataSize)
		if err != nil {
			return config, err
		}
		config.KeyCount = int(size) / max(config.ValueSize, 1)
	}
	if b.tls.HasFiles() {
		credentials, err := b.tls.Load()
		if err != nil {
			return config, err
		}
		config.TLS = credentials.GetConfig()
	}
	if flags.Lookup("leases") != nil && !flags.Changed("leases") {
		config.LeaseCount = config.ClientCount
	}
	if (config.Scenario == workload.ScenarioProbe || flags.Lookup("concurrency") != nil) && !flags.Changed("clients") {
		config.ClientCount = len(config.Endpoints) * config.ShardCount
	}
	if !flags.Changed("seed") {
		config.Seed = uint64(rand.Uint32())
	}
	return config, config.Validate()
}
