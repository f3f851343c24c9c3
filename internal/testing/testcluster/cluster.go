// Package testcluster runs real member processes for tests and injects faults
// into them. Its methods fail the test on error, so call them from the
// goroutine of the test that called Start.
package testcluster

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/dev/latency"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/teststore"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

const (
	defaultMemberCount = 3
	// processTimeout bounds a start or a stop, on a heavily loaded machine.
	processTimeout = 90 * time.Second
)

// gRPC's reconnect backoff ends within ShortReconnectPeriod after a downtime of up to that length.
const (
	ShortFailoverPeriod  = 2 * time.Second
	ShortReconnectPeriod = 20 * time.Second
)

// Options configures Start. The zero value is three members on the development
// store, without latency.
type Options struct {
	MemberCount int
	Store       teststore.Kind
	// Scheme selects a dialect of the development store: s3, which is the default, az or gs.
	Scheme string
	// Faults applies from before the members start.
	Faults      *devstore.Faults
	SegmentSize uint64
	ServeFlags  []string
	// HasShortLeasePeriods gives the members ShortFailoverPeriod and ShortReconnectPeriod, which releases before 0.4 lack.
	HasShortLeasePeriods bool
	// Settings are the initial ones. The zero value selects the defaults.
	Settings command.Settings
	// IsMirrored keeps the log in devcluster.LogBuckets. It needs the development store, and Settings with UsePreviousRelease.
	IsMirrored bool
	// InitializedStore, if set, already holds a cluster at devcluster.StoreURL.
	InitializedStore *teststore.Server
	// ProxyPeerLinks routes peer traffic through this process, which CutPeerLink needs.
	ProxyPeerLinks bool
	// UsePreviousRelease initialises the store with testtool.PreviousRelease, unless
	// Settings are given, and starts members with it. See Member.Upgrade.
	UsePreviousRelease bool
	// Release, if set, is UsePreviousRelease for that release.
	Release string
	// ReleaseExecutable, if set, is UsePreviousRelease with that binary, which needs no git history.
	ReleaseExecutable string
}

func (o Options) formatStoreURL() string {
	return devcluster.FormatStoreURL(cmp.Or(o.Scheme, o.Store.GetScheme()), devcluster.Prefix)
}

// NewReferenceFaults returns the store of the reference load: 20-80 ms, and 1
// unknown outcome in 1,000 mutations.
func NewReferenceFaults(t testing.TB) *devstore.Faults {
	t.Helper()
	distribution, err := latency.Parse("uniform:20ms-80ms")
	require.NoError(t, err)
	return &devstore.Faults{Latency: distribution, UnknownRate: 0.001}
}

// Cluster is a store and its members. It stops when the test ends.
type Cluster struct {
	Store   *teststore.Server
	Members []*Member

	t       testing.TB
	options Options
	layout  devcluster.Layout
	network *peerNetwork
}

// Start returns once all members serve. If the test fails, their logs are kept.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	executable := testtool.BuildTailrace(t)
	if options.ReleaseExecutable != "" {
		options.UsePreviousRelease, executable = true, options.ReleaseExecutable
	} else if options.UsePreviousRelease = options.UsePreviousRelease || options.Release != ""; options.UsePreviousRelease {
		executable = testtool.BuildRelease(t, cmp.Or(options.Release, testtool.PreviousRelease))
	}
	store := options.InitializedStore
	if store == nil {
		store = teststore.Start(t, options.Store)
		initializeStore(t, store, executable, options)
	}
	c := newCluster(t, store, executable, options)
	for range cmp.Or(options.MemberCount, defaultMemberCount) {
		c.AddMember()
	}
	c.WaitReady()
	return c
}

func newCluster(t testing.TB, store *teststore.Server, executable string, options Options) *Cluster {
	t.Helper()
	if options.Faults != nil {
		store.UpdateFaults(t, func(faults *devstore.Faults) { *faults = *options.Faults })
	}
	directory, err := os.MkdirTemp("", "tailrace-test-")
	require.NoError(t, err)
	c := &Cluster{
		Store: store, t: t, options: options, network: newPeerNetwork(),
		layout: devcluster.Layout{Executable: executable, Directory: directory, StoreEndpoint: store.Endpoint, StoreURL: options.formatStoreURL()},
	}
	t.Cleanup(c.shutDown)
	return c
}

func initializeStore(t testing.TB, store *teststore.Server, executable string, options Options) {
	t.Helper()
	segmentSize := cmp.Or(options.SegmentSize, cluster.DefaultSegmentSize)
	if !options.UsePreviousRelease || options.Settings != (command.Settings{}) {
		var logBuckets []string
		if options.IsMirrored {
			logBuckets = devcluster.LogBuckets
		}
		require.NoError(t, devcluster.InitializeStore(t.Context(), store.Endpoint, options.formatStoreURL(), segmentSize, options.Settings, logBuckets...))
		return
	}
	initialization := exec.CommandContext(t.Context(), executable,
		"init", "--store", devcluster.StoreURL, "--s3-endpoint", store.Endpoint, "--segment-size", strconv.FormatUint(segmentSize, 10))
	if options.Release != testtool.FeatureVersion2Release {
		initialization.Args = append(initialization.Args, "--recovery-window", "0") // As in command.DefaultSettings.
	}
	initialization.Env = devcluster.BuildEnvironment(devcluster.AccessKey)
	output, err := initialization.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func (c *Cluster) shutDown() {
	for _, member := range c.Members {
		if member.process != nil {
			member.reportCrash()
			member.process.Kill()
		}
	}
	c.network.close()
	if !c.t.Failed() {
		require.NoError(c.t, os.RemoveAll(c.layout.Directory))
		return
	}
	for _, member := range c.Members {
		c.t.Logf("last lines of %s:\n%s", member.LogPath, devcluster.ReadLogTail(member.LogPath))
		require.NoError(c.t, os.RemoveAll(member.DataDirectory))
	}
	c.t.Logf("logs are kept in %s", filepath.Join(c.layout.Directory, "logs"))
}

// IsMirrored returns Options.IsMirrored.
func (c *Cluster) IsMirrored() bool { return c.options.IsMirrored }

// AddMember starts another member and does not wait for it.
func (c *Cluster) AddMember() *Member {
	c.t.Helper()
	member := c.AddStoppedMember()
	member.Start()
	return member
}

// AddStoppedMember adds a member whose ServeFlags, Executable and data directory
// the test can change before Start.
func (c *Cluster) AddStoppedMember() *Member {
	c.t.Helper()
	index := len(c.Members)
	name := devcluster.FormatMemberName(index)
	member := &Member{
		Name: name, Zone: devcluster.FormatZone(index), Address: teststore.ReserveAddress(c.t),
		DataDirectory: c.layout.GetDataDirectory(name), LogPath: c.layout.GetLogPath(name),
		ServeFlags: slices.Clone(c.options.ServeFlags), Executable: c.layout.Executable, cluster: c, index: index,
	}
	if c.options.ProxyPeerLinks {
		peerAddress := teststore.ReserveAddress(c.t)
		proxyAddress, err := c.network.startProxy(member, peerAddress)
		require.NoError(c.t, err)
		member.ServeFlags = append(member.ServeFlags, "--listen-peer-urls", "https://"+peerAddress, "--advertise-peer-urls", "https://"+proxyAddress)
	}
	c.Members = append(c.Members, member)
	return member
}

// WaitReady waits until every member serves.
func (c *Cluster) WaitReady() {
	c.t.Helper()
	for _, member := range c.Members {
		member.WaitReady()
	}
}

// StoreURL returns the --store of the members.
func (c *Cluster) StoreURL() string { return c.layout.StoreURL }

// Endpoints returns the client URLs of all members.
func (c *Cluster) Endpoints() []string {
	var endpoints []string
	for _, member := range c.Members {
		endpoints = append(endpoints, member.Endpoint())
	}
	return endpoints
}

// NewClient returns a client of all members that is closed when the test ends.
func (c *Cluster) NewClient() *clientv3.Client {
	c.t.Helper()
	return NewClient(c.t, clientv3.Config{Endpoints: c.Endpoints()})
}

// CutFromStore makes every store request of members fail; with no member
// given, those of every client. It needs the development store.
func (c *Cluster) CutFromStore(failure devstore.Failure, members ...*Member) {
	c.t.Helper()
	c.Store.UpdateFaults(c.t, func(faults *devstore.Faults) {
		if faults.Outages == nil {
			faults.Outages = map[string]devstore.Failure{}
		}
		if len(members) == 0 {
			faults.Outages[devstore.AllClients] = failure
		}
		for _, member := range members {
			faults.Outages[member.Name] = failure
		}
	})
}

// HealStore ends all outages.
func (c *Cluster) HealStore() {
	c.t.Helper()
	c.Store.UpdateFaults(c.t, func(faults *devstore.Faults) { faults.Outages = nil })
}

// CutPeerLink silently stops messages from sender to receiver. The opposite
// direction is unaffected.
func (c *Cluster) CutPeerLink(sender, receiver *Member) {
	c.t.Helper()
	require.True(c.t, c.options.ProxyPeerLinks, "CutPeerLink needs Options.ProxyPeerLinks")
	c.network.cutLink(sender, receiver)
}

// CutFromPeers cuts both directions of every link of members.
func (c *Cluster) CutFromPeers(members ...*Member) {
	c.t.Helper()
	for _, member := range members {
		for _, other := range c.Members {
			if other != member {
				c.CutPeerLink(member, other)
				c.CutPeerLink(other, member)
			}
		}
	}
}

// HealPeerLinks restores all peer links.
func (c *Cluster) HealPeerLinks() { c.network.healLinks() }

// GetPeerByteCount returns how many bytes the proxy has forwarded from sender to receiver.
func (c *Cluster) GetPeerByteCount(sender, receiver *Member) int64 {
	return c.network.getByteCount(sender, receiver)
}
