package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

// clientFlags holds etcdctl's connection flags.
type clientFlags struct {
	config clientv3.Config
	tls    transport.TLSInfo
	user   string
}

func addClientFlags(flags *pflag.FlagSet, defaultEndpoints []string, endpointsUsage string) *clientFlags {
	f := &clientFlags{config: clientv3.Config{Logger: zap.NewNop()}}
	flags.StringSliceVar(&f.config.Endpoints, "endpoints", defaultEndpoints, endpointsUsage)
	flags.StringVar(&f.tls.TrustedCAFile, "cacert", "", "PEM `file` with the CAs that verify the server")
	flags.StringVar(&f.tls.CertFile, "cert", "", "PEM `file` with the client certificate")
	flags.StringVar(&f.tls.KeyFile, "key", "", "PEM `file` with the key of --cert")
	flags.StringVar(&f.user, "user", "", "`name[:password]` of a user with the root role")
	flags.StringVar(&f.config.Password, "password", "", "`password` of --user; prefer TAILRACE_PASSWORD")
	flags.DurationVar(&f.config.DialTimeout, "dial-timeout", 10*time.Second, "`timeout` for the first response")
	return f
}

func (f *clientFlags) hasTLSFiles() bool { return f.tls.TrustedCAFile != "" || !f.tls.Empty() }

func (f *clientFlags) usesTLS() bool {
	return f.hasTLSFiles() || slices.ContainsFunc(f.config.Endpoints, func(url string) bool { return strings.HasPrefix(url, "https://") })
}

// connect returns a client that has received a response.
func (f *clientFlags) connect(ctx context.Context) (client *clientv3.Client, err error) {
	config := f.config
	config.Context, config.Username = ctx, f.user
	if config.Password == "" {
		config.Username, config.Password, _ = strings.Cut(f.user, ":")
	}
	if (config.Username == "") != (config.Password == "") {
		return nil, fmt.Errorf("--user %q and --password must be set together", config.Username)
	}
	if f.hasTLSFiles() {
		if config.TLS, err = f.tls.ClientConfig(); err != nil {
			return nil, fmt.Errorf("load --cacert, --cert and --key: %w", err)
		}
	}
	if client, err = clientv3.New(config); err == nil {
		ctx, cancel := context.WithTimeout(ctx, config.DialTimeout)
		defer cancel()
		if _, err = client.MemberList(ctx); err == nil {
			return client, nil
		}
		client.Close()
	}
	return nil, fmt.Errorf("connect to %s (check --endpoints, the TLS flags and --user): %w", strings.Join(config.Endpoints, ","), err)
}
