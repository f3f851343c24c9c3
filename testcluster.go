package tailrace

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/dev/devstore"
)

const (
	testBucket = "tailrace"
	// testPutBudget is high because a local store's requests are free, and a low budget delays writes.
	testPutBudget = 2000
)

// TB is the part of [testing.TB] that [StartTestCluster] uses.
type TB interface {
	Cleanup(func())
	Context() context.Context
	Errorf(format string, arguments ...any)
	Fatalf(format string, arguments ...any)
	Helper()
	Output() io.Writer
	TempDir() string
}

// TestClusterOptions configures [StartTestCluster]. The zero value selects one member.
type TestClusterOptions struct {
	MemberCount int
	// Configure, unless it is nil, may change the settings of each member before it starts.
	Configure func(index int, config *Config)
}

// TestCluster is a temporary cluster inside the test's process.
type TestCluster struct {
	// Members may be stopped by the test.
	Members []*Member
	// Configs holds the settings of each member, with which [Start] starts it again.
	Configs []Config
}

// StartTestCluster starts a local object store and a new cluster on it, on free loopback ports.
// It returns when every member serves clients, and removes everything when the test ends.
// The members' warnings go to the test's log.
func StartTestCluster(t TB, options TestClusterOptions) *TestCluster {
	t.Helper()
	memberCount := cmp.Or(options.MemberCount, 1)
	if memberCount < 0 {
		t.Fatalf("tailrace: MemberCount must not be negative, but is %d", memberCount)
	}
	directory := t.TempDir()
	store := startTestStore(t, filepath.Join(directory, "store"))

	c := &TestCluster{Members: make([]*Member, memberCount), Configs: make([]Config, memberCount)}
	logger := slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	for index := range c.Configs {
		config := DefaultConfig()
		config.Store, config.Name = store, fmt.Sprintf("member-%d", index)
		config.Logger, config.DataDirectory = logger.With("member", config.Name), filepath.Join(directory, config.Name)
		config.MemoryMiB, config.PutBudget = budget.MinMemoryBytes>>20, testPutBudget
		config.API.ListenURLs = []string{"http://127.0.0.1:0"}
		if options.Configure != nil {
			options.Configure(index, &config)
		}
		c.Configs[index] = config
	}

	t.Cleanup(func() {
		if err := c.stopMembers(); err != nil {
			t.Errorf("tailrace: a member of the test cluster has failed: %v", err)
		}
	})
	if err := c.startMembers(t.Context()); err != nil {
		t.Fatalf("tailrace: start the test cluster: %v", err)
	}
	return c
}

// startTestStore returns the location of an initialized cluster.
func startTestStore(t TB, directory string) Store {
	t.Helper()
	server, err := devstore.Start(devstore.Options{Directory: directory, Address: "127.0.0.1:0", Buckets: []string{testBucket}, DisableSync: true})
	if err != nil {
		t.Fatalf("tailrace: start the test cluster's store: %v", err)
	}
	t.Cleanup(func() { _ = server.Close() }) // Its data is deleted next.
	store := Store{
		URL: "s3://" + testBucket + "/test", Endpoint: server.Endpoint(),
		Credentials: credentials.NewStaticCredentialsProvider("test", "test", ""),
	}
	if err := Initialize(t.Context(), store); err != nil {
		t.Fatalf("tailrace: initialize the test cluster: %v", err)
	}
	return store
}

// Endpoints returns the client URLs of all members, for clientv3.Config.
func (c *TestCluster) Endpoints() []string {
	var endpoints []string
	for _, member := range c.Members {
		endpoints = append(endpoints, member.clientURLs...)
	}
	return endpoints
}

func (c *TestCluster) startMembers(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for index, config := range c.Configs {
		group.Go(func() (err error) {
			c.Members[index], err = Start(ctx, config)
			return err
		})
	}
	return group.Wait()
}

func (c *TestCluster) stopMembers() error {
	var group errgroup.Group
	for _, member := range c.Members {
		if member != nil {
			group.Go(member.Stop)
		}
	}
	return group.Wait()
}
