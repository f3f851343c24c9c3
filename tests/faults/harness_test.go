package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/dev/latency"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/historycheck"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

const (
	segmentSize = 16
	waitTimeout = 2 * time.Minute
	// progressWriteCount is how many writes a member acknowledges to count as serving.
	progressWriteCount = 3
	// deferredDeletionKeys also makes the steps small, so that a deletion stays unfinished across faults and checkpoints.
	deferredDeletionKeys = 1024
)

// errorLine matches what a member logs about wrong hashes, damaged files and a growing lag. It
// repairs those by itself, so they would not show in the history.
var errorLine = regexp.MustCompile(`(?m)^.*(level=ERROR|hash|cannot keep up|DATA RACE).*$`)

// fixture is a cluster under a recorded workload that truncates its log all the time.
type fixture struct {
	*testcluster.Cluster
	t        *testing.T
	recorder *Recorder
	store    devstore.ControlClient
	bucket   objectstore.Store
	// proxy is nil unless the recorder also has a client of a proxy.
	proxy *testcluster.Proxy
	// expectedErrorLine, unless nil, matches the log lines that are the right report of the test's own fault.
	expectedErrorLine *regexp.Regexp
}

func startFixture(t *testing.T, memberCount, requestRate int, workloads ...historycheck.Workload) *fixture {
	settings := command.DefaultSettings()
	settings.DeferredDeletionKeys = deferredDeletionKeys
	return startFixtureWith(t, testcluster.Options{MemberCount: memberCount, SegmentSize: segmentSize, Settings: settings}, requestRate, workloads...)
}

// startFixtureWith adds the store's faults, the peer proxies and the short intervals to options.
func startFixtureWith(t *testing.T, options testcluster.Options, requestRate int, workloads ...historycheck.Workload) *fixture {
	return startRecordedCluster(t, options, *testcluster.ThroughProxy, requestRate, workloads...)
}

func startRecordedCluster(t *testing.T, options testcluster.Options, hasProxy bool, requestRate int, workloads ...historycheck.Workload) *fixture {
	return startRecordedClusterAs(t, "", options, hasProxy, requestRate, workloads...)
}

// startRecordedClusterAs enables authentication, unless user is empty. user must otherwise be root.
func startRecordedClusterAs(t *testing.T, user string, options testcluster.Options, hasProxy bool, requestRate int, workloads ...historycheck.Workload) *fixture {
	// With the default periods, an abandoned lock would stop its workload for the rest of most runs.
	options.ProxyPeerLinks, options.HasShortLeasePeriods = true, true
	if options.Store == "" && options.Scheme == "" && !options.UsePreviousRelease {
		options.Scheme, options.IsMirrored = *storeScheme, options.IsMirrored || *mirrorsLog
	}
	if options.Store == "" {
		options.Faults = &devstore.Faults{Latency: parseLatency(t, "uniform:2ms-20ms"), UnknownRate: 0.01}
	}
	options.ServeFlags = append([]string{"--checkpoint-interval", "500ms", "--log-retention", "1s"}, options.ServeFlags...)
	cluster := testcluster.Start(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	config := Config{
		Endpoints: cluster.Endpoints(), Workloads: workloads, RequestRate: requestRate, KeyCount: 8, RangeKeyCount: *rangeKeyCount,
		HashInterval: time.Second, CompactionInterval: 5 * time.Second,
	}
	if config.hasWorkload(historycheck.Access) {
		config.RootPassword = "secret"
	}
	if user != "" {
		config.User, config.Password = user, "secret"
		admin := pb.NewAuthClient(cluster.NewClient().ActiveConnection())
		testassert.RequireOK(admin.UserAdd(ctx, &pb.AuthUserAddRequest{Name: user, HashedPassword: hashPassword(config.Password)}))(t)
		testassert.RequireOK(admin.UserGrantRole(ctx, &pb.AuthUserGrantRoleRequest{User: user, Role: "root"}))(t)
		testassert.RequireOK(admin.AuthEnable(ctx, &pb.AuthEnableRequest{}))(t)
	}
	var proxy *testcluster.Proxy
	if hasProxy {
		proxy = cluster.StartProxy(cluster.Endpoints())
		config.ProxyEndpoint = proxy.Endpoint()
	}
	return newFixture(ctx, t, cluster, proxy, config)
}

// newFixture starts to record on cluster. proxy may be nil.
func newFixture(ctx context.Context, t *testing.T, cluster *testcluster.Cluster, proxy *testcluster.Proxy, config Config) *fixture {
	recorder, err := StartRecorder(ctx, config)
	require.NoError(t, err)
	t.Cleanup(recorder.Close)
	return &fixture{
		Cluster: cluster, t: t, recorder: recorder, proxy: proxy,
		store: devstore.ControlClient{Endpoint: cluster.Store.Endpoint}, bucket: cluster.Store.Open(t, cluster.StoreURL()),
	}
}

func parseLatency(t *testing.T, text string) latency.Distribution {
	distribution, err := latency.Parse(text)
	require.NoError(t, err)
	return distribution
}

// runFault requires every member to serve again afterwards.
func (f *fixture) runFault(fault fault) { f.runFaultOnMembers(fault, rand.Perm(len(f.Members))) }

// runFaultOnMembers is runFault with a permutation of the members' indexes, whose first is the target.
func (f *fixture) runFaultOnMembers(fault fault, permutation []int) {
	start := f.recorder.getTime()
	f.t.Logf("%v: %s (target %s)", start.Round(time.Millisecond), fault.name, f.Members[permutation[0]].Name)
	members := make([]*testcluster.Member, len(f.Members))
	for index, shuffledIndex := range permutation {
		members[index] = f.Members[shuffledIndex]
	}
	fault.inject(f, members[0], members[1:])
	f.waitForWrites(f.Members...)
	if f.proxy != nil {
		f.waitForProxyWrites()
	}
}

// waitForLockCoverage extends the load, because the faults can end before abandoned leases have passed the locks on.
// After its timeout, checkHistory reports what is missing.
func (f *fixture) waitForLockCoverage() {
	const minOwnershipCount, timeout = 4, 30 * time.Second
	hasRefusal := func(ownership historycheck.Ownership) bool {
		return slices.ContainsFunc(ownership.Writes, func(write historycheck.FencedWrite) bool { return !write.IsAccepted })
	}
	for deadline, isCovered := time.Now().Add(timeout), false; !isCovered && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		f.recorder.updateHistory(func(h *historycheck.History) {
			isCovered = len(h.Locks.Ownerships) >= minOwnershipCount && slices.ContainsFunc(h.Locks.Ownerships, hasRefusal)
		})
	}
}

// checkHistory keeps the history in a file if the test fails.
func (f *fixture) checkHistory() {
	if f.recorder.config.hasWorkload(historycheck.Locks) {
		f.waitForLockCoverage()
	}
	ctx, cancel := context.WithTimeout(f.t.Context(), waitTimeout)
	defer cancel()
	recorded, err := f.recorder.Finish(ctx)
	assert.NoError(f.t, err)
	report := historycheck.Check(recorded)
	f.t.Logf("\n%s%d restores", report, f.countRestores(f.Members...))
	assert.NoError(f.t, report.Err())
	for _, member := range f.Members {
		log := member.ReadLog()
		if f.expectedErrorLine != nil {
			log = f.expectedErrorLine.ReplaceAllString(log, "")
		}
		assert.Empty(f.t, errorLine.FindAllString(log, 3), member.Name)
	}
	if f.t.Failed() {
		file, err := os.CreateTemp("", "tailrace-history-*.json.gz")
		require.NoError(f.t, err)
		require.NoError(f.t, file.Close())
		require.NoError(f.t, recorded.WriteFile(file.Name()))
		f.t.Logf("the history, which starts at %s, is kept in %s", f.recorder.startTime.Format(time.RFC3339Nano), file.Name())
	}
}

func (f *fixture) countRestores(members ...*testcluster.Member) (count int) {
	for _, member := range members {
		count += strings.Count(member.ReadLog(), "restored a checkpoint")
	}
	return count
}

// waitForMore waits until the result of count has grown by increment.
func (f *fixture) waitForMore(name string, increment int, count func(*historycheck.History) int) {
	f.t.Helper()
	getCount := func() (current int) {
		f.recorder.updateHistory(func(h *historycheck.History) { current = count(h) })
		return current
	}
	expected := getCount() + increment
	testassert.WaitUntil(f.t, "more "+name+" are recorded", func() bool { return getCount() >= expected })
}

// waitForWrites waits until each of members has acknowledged new writes.
func (f *fixture) waitForWrites(members ...*testcluster.Member) {
	f.t.Helper()
	initialCounts := make([]int64, len(members))
	for index, member := range members {
		initialCounts[index] = f.recorder.CountWrites(member.Endpoint())
	}
	for index, member := range members {
		testassert.WaitUntil(f.t, member.Name+" acknowledges writes", func() bool {
			return f.recorder.CountWrites(member.Endpoint()) >= initialCounts[index]+progressWriteCount
		})
	}
}

// getLastNumber returns the highest segment or position in the keys below prefix, or -1.
func (f *fixture) getLastNumber(prefix string) int {
	var objects []objectstore.ObjectInfo
	bucket := f.bucket
	if f.IsMirrored() && prefix == "log/" {
		bucket = f.Store.Open(f.t, devcluster.FormatLogStoreURL(devcluster.LogBuckets[1]))
		defer bucket.(objectstore.Backend).CloseConnections()
	}
	require.NoError(f.t, retryUntilSuccess(f.t.Context(), func(ctx context.Context) (err error) {
		objects, err = bucket.List(ctx, prefix, 0)
		return err
	}))
	number := -1
	if len(objects) > 0 {
		_, err := fmt.Sscanf(objects[len(objects)-1].Key, prefix+"%d", &number)
		require.NoError(f.t, err)
	}
	return number
}

// waitForTruncation waits until positions above all present pins are deleted, and
// so writable again. The log may grow slowly, as members back off after status 503.
func (f *fixture) waitForTruncation() {
	f.t.Helper()
	segment := f.getLastNumber("pins/") + 3
	for tail := 0; tail < (segment+1)*segmentSize; {
		previousTail := tail
		testassert.WaitUntil(f.t, "the log grows", func() bool {
			tail = f.getLastNumber("log/")
			return tail > previousTail
		})
		time.Sleep(retryInterval)
	}
	testassert.WaitUntil(f.t, "the log is truncated", func() bool { return f.getLastNumber("retired/") >= segment })
}

// startMembers starts members that are not running.
func (f *fixture) startMembers(members ...*testcluster.Member) {
	for _, member := range members {
		f.recorder.RecordRestart(member.Endpoint())
		member.Start()
	}
	for _, member := range members {
		member.WaitReady()
	}
}

func (f *fixture) runWithStoreFaults(update func(*devstore.Faults), run func()) {
	require.NoError(f.t, RunWithStoreFaults(f.t.Context(), f.store, update, func() error {
		run()
		return nil
	}))
}
