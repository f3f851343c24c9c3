// Package client adds Tailrace's extensions to etcd's Go client: writes that
// are safe to retry, hedging and failover between members, and stale reads that never go
// back in time.
//
//	etcd, err := clientv3.New(clientv3.Config{
//		Endpoints:   endpoints,
//		DialOptions: client.DialOptions(client.Options{}),
//	})
//
// etcd ignores request IDs, so against etcd a retried write can apply twice.
package client

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/metadata"
)

// The gRPC metadata keys of the extensions.
const (
	RequestIDKey   = "tailrace-request-id"
	MinRevisionKey = "tailrace-min-revision"
	// SeenRevisionKey is MinRevisionKey for a default read that a proxy's stale-read listener makes a stale one. Its value is
	// CLUSTER/REVISION, with the cluster ID in hexadecimal, because the read must also reach a new cluster whose revisions are lower.
	// With a stale read, it tells a proxy the cluster of the same value under MinRevisionKey.
	SeenRevisionKey = "tailrace-seen-revision"
	// RecordedErrorsKey asks for another error than etcd's if that could be both the result of a write and the refusal of one attempt.
	RecordedErrorsKey = "tailrace-recorded-errors"
	// LockAttemptsKey lists the ID of each attempt of a Lock or Campaign call, the present one last.
	LockAttemptsKey = "tailrace-lock-attempts"
	// LockRepeatableKey marks a Lock or Campaign call whose caller chose the request ID, and may use it again.
	LockRepeatableKey = "tailrace-lock-repeatable"
	// LockQueuedKey is the response metadata that a member sends once such a call has its key in the queue.
	// Later attempts send its value under LockRepeatableKey.
	LockQueuedKey = "tailrace-lock-queued"
	// LockSingleAttemptKey asks a proxy to make only the caller's attempt, so that the caller knows all IDs and can fail over.
	// The proxy confirms that in the response metadata, and offers it in the trailer of a refused probe.
	// In the trailer of a failed attempt, it says that the member has failed and not the proxy.
	LockSingleAttemptKey = "tailrace-lock-single-attempt"
)

// The values that replace zero fields of Options.
const (
	DefaultAttemptTimeout = time.Second
	DefaultMaxAttempts    = 8
	DefaultProbeInterval  = time.Second
)

// windowBytes is a static flow-control window. It turns off gRPC's bandwidth
// pings, which double a member's system calls. See journal/client-listener.md.
const windowBytes = 4 << 20

const (
	// maxReconnectDelay replaces gRPC's 2 minutes, for which a member that has returned would stay unused.
	maxReconnectDelay = 2 * time.Second
	// connectTimeout is gRPC's default.
	connectTimeout = 20 * time.Second
)

// Options configures DialOptions. The zero value is valid.
type Options struct {
	// AttemptTimeout limits the first attempt of a KV or Lease call. It doubles
	// after each attempt that times out, so that a slow request still completes.
	// A write of 8 KiB or more waits up to eight times as long while its member passes probes.
	AttemptTimeout time.Duration
	// MaxAttempts limits the attempts of one call, the first included.
	MaxAttempts int
	// OverloadTimeout, unless zero, is how long a write of 8 KiB or more is repeated after "too many requests".
	// It shortens the recovery from a burst, but fails a loader that would rather wait (journal/flow-control.md).
	OverloadTimeout time.Duration
	// DisableHedging sends each attempt to one member only. That saves up to 5% of the
	// requests, and lets a paused member delay calls by AttemptTimeout (journal/hedging.md).
	DisableHedging bool
	// ClusterName, unless empty, is the setting cluster-name of the only cluster that may get calls, or its ID in hexadecimal.
	// A restore inherits the name, but not the ID. Without it, calls go to the cluster at most of the endpoints.
	ClusterName string
	// Zone is the client's failure zone, as in the members' --zone. Calls prefer its members while those are prompt.
	Zone string
	// ProbeInterval is how long a member with streams may be silent before it is probed, and how long
	// it then has to answer. Streams therefore leave a paused member after twice this time.
	ProbeInterval time.Duration
	// Revisions, unless nil, is where the highest revision seen is kept, for a caller that needs to read it.
	Revisions *RevisionTracker
}

// DialOptions returns the options for clientv3.Config.DialOptions. They hold
// the highest revision seen, so use one result for one cluster only.
func DialOptions(options Options) []grpc.DialOption {
	retries := retryPolicy{
		attemptTimeout:  cmp.Or(options.AttemptTimeout, DefaultAttemptTimeout),
		maxAttempts:     cmp.Or(options.MaxAttempts, DefaultMaxAttempts),
		overloadTimeout: options.OverloadTimeout,
		callers:         &callerTable{isHedgingDisabled: options.DisableHedging},
	}
	revisions := cmp.Or(options.Revisions, new(RevisionTracker))
	config := balancerConfig{ClusterName: options.ClusterName, Zone: options.Zone, ProbeInterval: cmp.Or(max(options.ProbeInterval, 0), DefaultProbeInterval)}
	reconnection := backoff.DefaultConfig
	reconnection.MaxDelay = maxReconnectDelay
	return []grpc.DialOption{
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnection, MinConnectTimeout: connectTimeout}),
		grpc.WithChainUnaryInterceptor(interceptLogin, retries.interceptUnary, revisions.interceptUnary),
		grpc.WithChainStreamInterceptor(revisions.interceptStream, interceptMovableStream),
		grpc.WithStatsHandler(headerObserver{}),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(windowBytes),
		// After 30 idle minutes gRPC would replace the balancer, which knows the selected cluster and its former names.
		grpc.WithIdleTimeout(0),
		// clientv3's resolver would otherwise select plain round robin.
		grpc.WithDisableServiceConfig(),
		grpc.WithDefaultServiceConfig(config.formatServiceConfig()),
	}
}

// WithRequestID sets the ID of the one write that uses the returned context,
// in place of a generated ID. Use it to repeat a write across calls or
// processes. Prefer a UUIDv7: the cluster stores any other ID permanently.
func WithRequestID(ctx context.Context, requestID string) context.Context {
	return setMetadata(ctx, RequestIDKey, requestID)
}

// setMetadata replaces the values of key, because members read only the first one.
func setMetadata(ctx context.Context, key, value string) context.Context {
	outgoing, hasMetadata := metadata.FromOutgoingContext(ctx)
	if !hasMetadata {
		outgoing = metadata.MD{}
	}
	outgoing.Set(key, value)
	return metadata.NewOutgoingContext(ctx, outgoing)
}
