package main

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/base/commandline"
	"github.com/nilvane/tailrace/internal/base/tlsfiles"
	"github.com/nilvane/tailrace/internal/ops/migrate"
)

// Without pings, a watch or a download from a machine that has died would never end. gRPC allows no shorter interval.
const keepaliveInterval, keepaliveTimeout = 10 * time.Second, 10 * time.Second

// clientFlags holds etcdctl's connection flags.
type clientFlags struct {
	config clientv3.Config
	tls    tlsfiles.ClientFlags
	// loadTLS reads the files once for all endpoints, because they may be pipes.
	loadTLS func() (tlsfiles.ClientCredentials, error)
	user    string
	prefix  string
	guard   clusterGuard
	// requiresCurrentMember makes connectToResponding omit an endpoint until it answers a linearizable read.
	requiresCurrentMember bool
	// hasNoCallTimeout is for a command that must outlast any outage of its endpoints.
	hasNoCallTimeout bool
	// endpointsMutex serializes the additions to a client's endpoints.
	endpointsMutex sync.Mutex
}

func addClientFlags(flags *pflag.FlagSet, defaultEndpoints []string, endpointsUsage string) *clientFlags {
	f := addPrefixedClientFlags(flags, "", defaultEndpoints, endpointsUsage)
	commandline.AcceptEtcdctlVariables(flags, "cacert", "cert", "key", "user", "password", "dial-timeout")
	// Without a default, --endpoints selects a form of the command.
	if defaultEndpoints != nil {
		commandline.AcceptEtcdctlVariables(flags, "endpoints")
	}
	return f
}

// addPrefixedClientFlags is for a command's second connection.
func addPrefixedClientFlags(flags *pflag.FlagSet, prefix string, defaultEndpoints []string, endpointsUsage string) *clientFlags {
	f := &clientFlags{prefix: prefix, config: clientv3.Config{Logger: zap.NewNop(), DialKeepAliveTime: keepaliveInterval, DialKeepAliveTimeout: keepaliveTimeout}}
	flags.StringSliceVar(&f.config.Endpoints, prefix+"endpoints", defaultEndpoints, endpointsUsage)
	f.tls.AddFlags(flags, prefix)
	f.loadTLS = sync.OnceValues(f.tls.Load)
	flags.StringVar(&f.user, prefix+"user", "", "`name[:password]` of the user")
	flags.StringVar(&f.config.Password, prefix+"password", "", "`password` of --"+prefix+"user; prefer "+commandline.FormatVariableName(prefix+"password"))
	flags.DurationVar(&f.config.DialTimeout, prefix+"dial-timeout", 10*time.Second, "`timeout` for the first response")
	return f
}

func (f *clientFlags) usesTLS() bool {
	return f.tls.HasFiles() || slices.ContainsFunc(f.config.Endpoints, func(url string) bool { return strings.HasPrefix(url, "https://") })
}

// appendTLSOption follows etcdctl: the scheme of the first endpoint decides, and without one the flags do.
func (f *clientFlags) appendTLSOption(options []grpc.DialOption, endpoints []string) ([]grpc.DialOption, error) {
	if !f.tls.HasFiles() {
		return options, nil
	}
	credentials, err := f.loadTLS()
	if err != nil || len(endpoints) > 0 && strings.HasPrefix(endpoints[0], "http://") {
		return options, err
	}
	return append(options, grpc.WithTransportCredentials(credentials)), nil
}

// connect returns a client that has received a response.
func (f *clientFlags) connect(ctx context.Context) (*clientv3.Client, error) {
	return f.connectTo(ctx, f.config.Endpoints)
}

func (f *clientFlags) connectTo(ctx context.Context, endpoints []string) (client *clientv3.Client, err error) {
	config := f.config
	if config.DialTimeout <= 0 {
		return nil, fmt.Errorf("--%sdial-timeout must be positive, not %v", f.prefix, config.DialTimeout)
	}
	config.Context, config.Username, config.Endpoints = ctx, f.user, endpoints
	config.MaxCallSendMsgSize = math.MaxInt32 // The server's limit applies, which can exceed the client's default of 2 MiB.
	if config.DialOptions, err = f.appendTLSOption(slices.Clip(config.DialOptions), endpoints); err != nil {
		return nil, err
	}
	plainOptions := slices.Clone(config.DialOptions)
	config.DialOptions = append(config.DialOptions,
		migrate.WithSharedLogins(), grpc.WithChainUnaryInterceptor(f.guard.interceptCall), grpc.WithChainStreamInterceptor(f.guard.interceptStream),
		withTokenlessLoginRetry(func() clientv3.Config {
			current := config
			current.DialOptions = plainOptions
			if client != nil {
				current.Endpoints = client.Endpoints()
			}
			return current
		}))
	if !f.hasNoCallTimeout {
		config.DialOptions = append(config.DialOptions, grpc.WithChainUnaryInterceptor(limitCallDuration))
	}
	if config.Password == "" {
		config.Username, config.Password, _ = strings.Cut(f.user, ":")
	}
	if (config.Username == "") != (config.Password == "") {
		return nil, fmt.Errorf("--%suser %q and --%[1]spassword must be set together (there is no prompt: set %[3]s)", f.prefix, config.Username, commandline.FormatVariableName(f.prefix+"password"))
	}
	// clientv3 replaces gRPC's reason for a failed connection, such as an unknown CA, with the error of the context.
	var lastTimeout atomic.Pointer[status.Status]
	config.DialOptions = append(config.DialOptions, grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			err := invoke(ctx, method, request, response, conn, options...)
			if status.Code(err) == codes.DeadlineExceeded {
				lastTimeout.Store(status.Convert(err))
			}
			return err
		}))
	if client, err = clientv3.New(config); err == nil {
		ctx, cancel := context.WithTimeout(ctx, config.DialTimeout)
		defer cancel()
		if _, err = client.MemberList(ctx); err == nil {
			return client, nil
		}
		client.Close()
	}
	if reason := lastTimeout.Load().Message(); reason != "" && reason != err.Error() {
		err = fmt.Errorf("%w: %s", err, reason)
	}
	return nil, fmt.Errorf("connect to %s (check --%sendpoints, the TLS flags and --%[2]suser): %w", strings.Join(config.Endpoints, ","), f.prefix, err)
}

func (f *clientFlags) connectEtcd(ctx context.Context) (migrate.Etcd, error) {
	client, err := f.connectToResponding(ctx)
	return migrate.Etcd{Client: client, Logger: slog.Default(), Endpoints: f.config.Endpoints}, err
}
