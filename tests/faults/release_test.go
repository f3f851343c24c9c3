package faults

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/historycheck"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

const (
	burstPrefix      = "/burst/"
	burstDuration    = 5 * time.Second
	burstClientCount = 200
	burstValueSize   = 16 << 10
	// downloadMegabits caps the store's responses after a wipe, so that the downloads last 10 s or more.
	downloadMegabits = 400
)

var (
	releaseDuration = flag.Duration("release-faults", 0, "inject faults in TestRelease for at least this long")
	releaseSeed     = flag.Uint64("release-seed", 0, "seed of the order, targets and link rates of the faults in TestRelease (default: random)")
	isAccessRelease = flag.Bool("release-access", false, "record grants and revocations in TestRelease, instead of keys, locks and large values")
)

// pacedEventsMetric counts the watch responses that have waited for a saturated link.
var pacedEventsMetric = regexp.MustCompile(`tailrace_admission_delayed_total\{resource="events"\} \d+`)

// releaseFixture is a fixture with TLS, authentication, large values and links that can be capped.
type releaseFixture struct {
	*fixture
	values   *valueWorkload
	storeURL string
	// peerURLs has the address at which each member receives from its peers.
	peerURLs                  []string
	moveCount, earlyReadCount int
	// burstPuts maps each key of a burst to its historycheck.Operation.
	burstPuts sync.Map
}

// TestRelease records one history with all mechanisms in use. It caps links of the loopback interface, so it needs a network namespace:
//
//	go test ./tests/faults -exec 'unshare -rn' -run 'TestRelease$' -v -timeout 0 -release-faults 5m
func TestRelease(t *testing.T) {
	if *releaseDuration == 0 {
		t.Skip("set -release-faults to a duration")
	}
	seed := cmp.Or(*releaseSeed, rand.Uint64())
	t.Logf("-release-seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	f := startReleaseFixture(t)
	defer f.checkHistory()
	move := fault{"move while members are paused and wiped, after a killed attempt", f.moveWithFaults}
	required := []fault{
		{"wipe most members, and interrupt their downloads", f.interruptDownloads},
		f.limitStoreFailures(drawElementFrom(random, truncationFaults)), rotateKeys,
	}
	var finalFaults []fault
	if *mirrorsLog {
		// The move is late, because waitForTruncation knows only the first log stores.
		required, finalFaults = append(required, f.drawMirrorFault(random), f.drawMirrorFault(random)), []fault{move, f.drawMirrorFault(random)}
	} else {
		required = append(required, move)
	}
	if !*isAccessRelease {
		f.values.start(f.recorder)
		defer f.values.checkHistory()
		defer f.checkBursts()
		required = append(required, fault{"overload the links, and kill a member", f.overloadLinks},
			fault{"saturate the links of three members to their clients", f.saturateClientLinks}, killProxy)
	}
	faults := slices.Concat(processFaults, networkFaults, []fault{pauseMember})
	shuffleFaults := func(faults []fault) []fault {
		faults = slices.Clone(faults)
		random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
		return faults
	}
	deadline := time.Now().Add(*releaseDuration)
	for index, queue := 0, shuffleFaults(required); (index < len(required) || time.Now().Before(deadline)) && !t.Failed(); index++ {
		if index == len(queue) {
			queue = slices.Concat(queue, shuffleFaults(faults), shuffleFaults(required))
		}
		f.capPeerLinks(drawElementFrom(random, []int{5, 10, 20, 10_000, 10_000}))
		f.runOverlappingFault(queue[index], random)
	}
	f.capPeerLinks(10_000)
	for _, final := range finalFaults {
		f.runOverlappingFault(final, random)
	}
	t.Logf("%d moves, %d reads of large values during downloads, %d completed downloads", f.moveCount, f.earlyReadCount, f.countDownloads(f.Members...))
	assert.True(t, *isAccessRelease || f.earlyReadCount > 0, "no member has served during its download")
	f.verifyStoppedCluster(f.storeURL)
	f.waitForWrites(f.Members...)
}

func startReleaseFixture(t *testing.T) *releaseFixture {
	for _, device := range testassert.RequireOK(net.Interfaces())(t) {
		require.Zero(t, device.Flags&net.FlagUp, "interface %s is up, expected a new network namespace", device.Name)
	}
	runNetworkCommand(t, "ip link set lo up mtu 9000")
	// Members measure the link only to clients whose address is not a loopback one.
	runNetworkCommand(t, "ip address add 192.0.2.1/32 dev lo")
	runNetworkCommand(t, "ip route replace local 127.0.0.1 dev lo table local src 192.0.2.1")
	runNetworkCommand(t, "tc qdisc add dev lo root handle 1: htb")
	settings := command.DefaultSettings()
	settings.DeferredDeletionKeys = deferredDeletionKeys
	cluster := testcluster.Start(t, testcluster.Options{
		MemberCount: *randomMemberCount, SegmentSize: segmentSize, Settings: settings, ProxyPeerLinks: true, HasShortLeasePeriods: true, IsMirrored: *mirrorsLog,
		Faults:     &devstore.Faults{Latency: parseLatency(t, "uniform:2ms-20ms"), UnknownRate: 0.01},
		ServeFlags: []string{"--checkpoint-interval", "2s", "--log-retention", "1s", "--memory-mib", "1024", "--bcrypt-cost", "4"},
	})
	authority := testcert.NewAuthority(t)
	certificate := authority.Issue(t, "server")
	config := Config{
		Endpoints: cluster.Endpoints(), TLS: authority.NewClientConfig(nil), TLSEndpoints: map[string]string{},
		RequestRate: 300, KeyCount: 16, RangeKeyCount: *rangeKeyCount, HashInterval: 10 * time.Second, CompactionInterval: 10 * time.Second,
	}
	f := &releaseFixture{storeURL: devcluster.StoreURL}
	var tlsEndpoints []string
	for _, m := range cluster.Members {
		endpoint := "https://" + teststore.ReserveAddress(t)
		config.TLSEndpoints[m.Endpoint()], tlsEndpoints = endpoint, append(tlsEndpoints, endpoint)
		f.peerURLs = append(f.peerURLs, m.ServeFlags[slices.Index(m.ServeFlags, "--advertise-peer-urls")+1])
		m.ServeFlags = append(m.ServeFlags, "--listen-client-urls", endpoint, "--advertise-client-urls", endpoint,
			"--cert-file", certificate.CertificateFile, "--key-file", certificate.KeyFile)
		m.Kill()
		m.Start()
	}
	cluster.WaitReady()
	etcd := cluster.NewClient()
	f.values = preloadValues(t, etcd)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var proxy *testcluster.Proxy
	if *isAccessRelease {
		config.Workloads, config.RootPassword = []historycheck.Workload{historycheck.Access}, "secret"
	} else {
		config.Workloads, config.User, config.Password = []historycheck.Workload{historycheck.Keys, historycheck.Locks, historycheck.RangeDeletions}, "root", "secret"
		admin := pb.NewAuthClient(etcd.ActiveConnection())
		testassert.RequireOK(admin.UserAdd(ctx, &pb.AuthUserAddRequest{Name: config.User, HashedPassword: hashPassword(config.Password)}))(t)
		testassert.RequireOK(admin.UserGrantRole(ctx, &pb.AuthUserGrantRoleRequest{User: config.User, Role: "root"}))(t)
		testassert.RequireOK(admin.AuthEnable(ctx, &pb.AuthEnableRequest{}))(t)
		proxy = cluster.StartProxy(tlsEndpoints, "--cacert", authority.CertificateFile)
		config.ProxyEndpoint = proxy.Endpoint()
	}
	f.fixture = newFixture(ctx, t, cluster, proxy, config)
	f.addLinkClass(0, "sport", cluster.Store.Endpoint)
	for index, peerURL := range f.peerURLs {
		f.addLinkClass(index+1, "dport", peerURL)
		f.addLinkClass(len(f.peerURLs)+index+1, "sport", tlsEndpoints[index])
	}
	f.waitForTruncation() // A checkpoint then has the large values.
	return f
}

func runNetworkCommand(t *testing.T, format string, arguments ...any) {
	fields := strings.Fields(fmt.Sprintf(format, arguments...))
	output, err := exec.CommandContext(t.Context(), fields[0], fields[1:]...).CombinedOutput()
	require.NoError(t, err, "%v: %s", fields, output)
}

// addLinkClass sends the packets with the port of endpoint through a class. Class 0 has the store's responses.
// A class for each member follows with what it receives from peers, and then one for each with what it sends to clients.
func (f *releaseFixture) addLinkClass(class int, portField, endpoint string) {
	f.setLinkRate(class, 10_000)
	port := testassert.RequireOK(url.Parse(endpoint))(f.t).Port()
	runNetworkCommand(f.t, "tc filter add dev lo parent 1: protocol ip u32 match ip %s %s 0xffff flowid 1:%d", portField, port, class+1)
}

func (f *releaseFixture) setLinkRate(class, megabits int) {
	runNetworkCommand(f.t, "tc class replace dev lo parent 1: classid 1:%d htb rate %dmbit quantum 60000 burst %d cburst %[3]d", class+1, megabits, 18_000+megabits*125)
}

func (f *releaseFixture) capPeerLinks(megabits int) {
	f.t.Logf("peer links: %d Mbit/s", megabits)
	for index := range f.peerURLs {
		f.setLinkRate(index+1, megabits)
	}
}

// resetStoreFailures is for steps that need many requests, and would exceed waitTimeout if a third of them failed.
func (f *releaseFixture) resetStoreFailures() {
	f.Store.UpdateFaults(f.t, func(faults *devstore.Faults) {
		faults.UnknownRate, faults.ConflictRate, faults.ThrottleRate = min(faults.UnknownRate, 0.02), min(faults.ConflictRate, 0.02), min(faults.ThrottleRate, 0.02)
	})
}

func (f *releaseFixture) limitStoreFailures(original fault) fault {
	return fault{original.name, func(base *fixture, target *member, others []*member) {
		f.resetStoreFailures()
		original.inject(base, target, others)
	}}
}

// drawMirrorFault loses a log store once the log is redundant.
func (f *releaseFixture) drawMirrorFault(random *rand.Rand) fault {
	bucket := drawElementFrom(random, devcluster.LogBuckets)
	original := drawElementFrom(random, listMirrorFaults(bucket))
	return fault{original.name + " (" + bucket + ")", func(base *fixture, target *member, others []*member) {
		f.resetStoreFailures()
		f.Store.UpdateFaults(f.t, func(faults *devstore.Faults) { faults.ThrottleRate = 0 }) // readLastChain does not retry.
		firstSegment := f.waitForRedundancy()
		original.inject(base, target, others)
		f.waitForFailover(firstSegment)
	}}
}

func (f *releaseFixture) countDownloads(members ...*member) (count int) {
	for _, m := range members {
		count += strings.Count(m.ReadLog(), `msg="all data is local"`)
	}
	return count
}

// interruptDownloads kills one member, pauses one and cuts all off from the store while they serve without all values.
func (f *releaseFixture) interruptDownloads(_ *fixture, target *member, others []*member) {
	wiped := append([]*member{target}, others[rand.N(3):]...)
	applyToAll(wiped, (*member).Wipe)
	downloadCounts, readCounts := map[*member]int{}, map[*member]int{}
	for _, m := range wiped {
		downloadCounts[m], readCounts[m] = f.countDownloads(m), f.values.countReads(m)
	}
	countEarlyReads := func() {
		for _, m := range wiped {
			if readCount := f.values.countReads(m); f.countDownloads(m) == downloadCounts[m] {
				f.earlyReadCount, readCounts[m] = f.earlyReadCount+readCount-readCounts[m], readCount
			}
		}
	}
	counter := newTaskGroup()
	counter.repeat(10*retryInterval, func(context.Context) { countEarlyReads() })
	defer counter.stop()
	f.setLinkRate(0, downloadMegabits)
	defer f.setLinkRate(0, 10_000)
	f.startMembers(wiped...)
	f.runWhilePaused(wiped[1:2], func() { time.Sleep(drawFaultDuration()) })
	target.Kill()
	require.NoError(f.t, f.recorder.RunStoreOutage(f.t.Context(), f.store, drawFaultDuration()))
	f.startMembers(target)
	time.Sleep(2 * drawFaultDuration())
}

func (f *releaseFixture) moveWithFaults(_ *fixture, target *member, others []*member) {
	f.resetStoreFailures()
	f.moveCount++
	targetURL := devcluster.FormatStoreURL(drawElement([]string{"s3", "az", "gs"}), fmt.Sprint("moved", f.moveCount))
	arguments := []string{"move", "--from", f.storeURL, "--store", targetURL, "--yes"}
	for _, bucket := range devcluster.LogBuckets {
		if *mirrorsLog {
			arguments = append(arguments, "--log-store", fmt.Sprintf("s3://%s/moved%d", bucket, f.moveCount))
		}
	}
	wiped := append([]*member{target}, others[len(others)-rand.N(len(others)):]...)
	applyToAll(wiped, (*member).Wipe)
	f.runWhilePaused(others[:1], func() {
		attempt := f.newStoreCommand(arguments...)
		require.NoError(f.t, attempt.Start())
		time.Sleep(4 * drawFaultDuration())
		_, _ = attempt.Process.Kill(), attempt.Wait() // It may have finished.
		for _, m := range wiped[1:] {
			f.recorder.RecordRestart(m.Endpoint())
			m.Start()
		}
		output := f.runStoreCommand(arguments...)
		f.t.Log(output)
		assert.Contains(f.t, output, "Change --store to "+targetURL)
	})
	f.storeURL, f.bucket = targetURL, f.Store.Open(f.t, targetURL)
	f.startMembers(target)
}

// overloadLinks puts a new key with each call, and leaves any retry to the Go client and the proxy.
func (f *releaseFixture) overloadLinks(_ *fixture, target *member, _ []*member) {
	f.capPeerLinks(10)
	var putCount atomic.Int64
	value, prefix, clients := drawValue(burstValueSize), fmt.Sprintf("%s%d/", burstPrefix, f.recorder.getTime()), newTaskGroup()
	// The last sessions are those with several endpoints, of the Go client and of the proxy.
	sessions := slices.Concat(f.recorder.sessions, slices.Repeat(f.recorder.sessions[len(f.Members):], 3))
	for range burstClientCount {
		clients.repeat(4*retryInterval, func(context.Context) {
			ctx, cancel := context.WithTimeout(f.t.Context(), requestTimeout)
			defer cancel()
			key, session := fmt.Sprint(prefix, putCount.Add(1)), drawElement(sessions)
			response, err := session.Put(ctx, key, value)
			put := historycheck.Operation{Session: session.name, Outcome: classifyOutcome(err)}
			if err != nil {
				put.Error = err.Error()
			} else {
				put.Revision = response.Header.Revision
			}
			f.burstPuts.Store(key, put)
		})
	}
	time.Sleep(burstDuration / 2)
	target.Kill()
	time.Sleep(burstDuration / 2)
	clients.stop()
	f.startMembers(target)
}

// saturateClientLinks adds watches whose events exceed the capped links.
func (f *releaseFixture) saturateClientLinks(_ *fixture, target *member, others []*member) {
	watchers := newTaskGroup()
	defer watchers.stop()
	for _, m := range []*member{target, others[0], others[1]} {
		index := slices.Index(f.Members, m)
		f.setLinkRate(len(f.Members)+index+1, 5)
		defer f.setLinkRate(len(f.Members)+index+1, 10_000)
		for range 10 {
			config := clientv3.Config{Endpoints: []string{f.recorder.config.TLSEndpoints[m.Endpoint()]}, TLS: f.recorder.config.TLS, Username: "root", Password: f.recorder.config.Password}
			watchers.start(func(ctx context.Context) {
				config.Context, config.Logger = ctx, zap.NewNop()
				if etcd, err := clientv3.New(config); err == nil {
					defer etcd.Close()
					f.values.watchHotKeys(ctx, &session{Client: etcd, name: m.Endpoint()}, f.recorder.highestRevision.Load())
				}
			})
		}
	}
	time.Sleep(2 * burstDuration)
	response, err := http.Get(target.Endpoint() + "/metrics")
	require.NoError(f.t, err)
	defer response.Body.Close()
	f.t.Logf("%s", pacedEventsMetric.Find(testassert.RequireOK(io.ReadAll(response.Body))(f.t)))
}

func (f *releaseFixture) checkBursts() {
	ctx, cancel := context.WithTimeout(f.t.Context(), waitTimeout)
	defer cancel()
	var response *clientv3.GetResponse
	require.NoError(f.t, retryUntilSuccess(ctx, func(ctx context.Context) (err error) {
		response, err = drawElement(f.recorder.members).Get(ctx, burstPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
		return err
	}))
	revisions, counts := map[string]int64{}, map[historycheck.Outcome]int{}
	for _, keyValue := range response.Kvs {
		revisions[string(keyValue.Key)] = keyValue.ModRevision
		assert.EqualValues(f.t, 1, keyValue.Version, "the number of times that the put of %s has applied", keyValue.Key)
	}
	for key, value := range f.burstPuts.Range {
		put := value.(historycheck.Operation)
		if counts[put.Outcome]++; put.Outcome != historycheck.Unknown {
			assert.Equal(f.t, put.Revision, revisions[key.(string)], "the revision of %s after %v", key, put)
		}
	}
	f.t.Logf("puts in bursts: %v, of which %d applied", counts, len(revisions))
}
