// Command clientprobe measures what an application on clientv3 sees while members fail. It sends an
// open-loop load on one client until it is interrupted, and prints one line for each call and event:
// the intended send time in Unix milliseconds, the class, the latency in milliseconds, the member, and any error.
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/nilvane/tailrace/client"
)

const (
	callTimeout     = 5 * time.Second
	leaseTTLSeconds = 5
	valueBytes      = 300
	// Each key has a watch stream and each lease a keep-alive stream, so that every member is likely to have some.
	keyCount   = 32
	leaseCount = 16
)

type probe struct {
	etcd   *clientv3.Client
	prefix string
	// revision is the highest one of an acknowledged put.
	revision atomic.Int64

	mutex  sync.Mutex
	output *bufio.Writer
}

func main() {
	endpoints := flag.String("endpoints", "127.0.0.1:2379", "comma-separated endpoints of members, or that of a proxy")
	usesExtensions := flag.Bool("extensions", false, "use package client; without it the client is a stock one")
	probeInterval := flag.Duration("probe-interval", client.DefaultProbeInterval, "ProbeInterval of package client")
	rate := flag.Float64("rate", 200, "puts, default reads and stale reads a second, each")
	caFile := flag.String("cacert", "", "use TLS, and trust the CAs in this PEM file")
	user := flag.String("user", "", "NAME:PASSWORD of a user who may write below /client-probe/")
	flag.Parse()
	config := clientv3.Config{Endpoints: strings.Split(*endpoints, ","), Logger: zap.NewNop()}
	config.Username, config.Password, _ = strings.Cut(*user, ":")
	if *caFile != "" {
		var err error
		if config.TLS, err = (transport.TLSInfo{TrustedCAFile: *caFile}).ClientConfig(); err != nil {
			log.Fatal(err)
		}
	}
	if *usesExtensions {
		config.DialOptions = client.DialOptions(client.Options{ProbeInterval: *probeInterval})
	}
	if err := runProbe(config, *rate); err != nil {
		log.Fatal(err)
	}
}

func runProbe(config clientv3.Config, rate float64) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	etcd, err := clientv3.New(config)
	if err != nil {
		return err
	}
	defer etcd.Close()
	p := &probe{etcd: etcd, prefix: fmt.Sprintf("/client-probe/%x/", rand.Uint64()), output: bufio.NewWriter(os.Stdout)}
	initial, err := etcd.Get(ctx, p.prefix)
	if err != nil {
		return err
	}
	var tasks sync.WaitGroup
	for index := range keyCount {
		tasks.Go(func() { p.watchKey(ctx, p.formatKey(index), initial.Header.Revision+1) })
	}
	for range leaseCount {
		tasks.Go(func() { p.holdLeases(ctx) })
	}
	tasks.Go(func() { p.sendCalls(ctx, "write", rate, p.putKey) })
	tasks.Go(func() { p.sendCalls(ctx, "read", rate, p.getKey) })
	tasks.Go(func() { p.sendCalls(ctx, "stale-read", rate, p.getStaleKey) })
	tasks.Wait()
	return p.output.Flush()
}

func (p *probe) formatKey(index int) string { return p.prefix + strconv.Itoa(index) }

// printSample omits the calls that the end of the run has canceled.
func (p *probe) printSample(ctx context.Context, class string, sendTime time.Time, header *pb.ResponseHeader, err error) {
	if ctx.Err() != nil {
		return
	}
	latency, message := time.Since(sendTime), ""
	if err != nil {
		message = err.Error()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	fmt.Fprintf(p.output, "%d %s %.2f %x %s\n", sendTime.UnixMilli(), class, latency.Seconds()*1000, header.GetMemberId(), message)
}

// sendCalls starts calls as a Poisson process.
func (p *probe) sendCalls(ctx context.Context, class string, rate float64, call func(ctx context.Context, key string, sendTime time.Time) (*pb.ResponseHeader, error)) {
	for nextTime := time.Now(); ctx.Err() == nil; nextTime = nextTime.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second))) {
		time.Sleep(time.Until(nextTime))
		go func(sendTime time.Time) {
			callCtx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			header, err := call(callCtx, p.formatKey(rand.N(keyCount)), sendTime)
			p.printSample(ctx, class, sendTime, header, err)
		}(nextTime)
	}
}

func (p *probe) putKey(ctx context.Context, key string, sendTime time.Time) (*pb.ResponseHeader, error) {
	response, err := p.etcd.Put(ctx, key, fmt.Sprintf("%0*d", valueBytes, sendTime.UnixNano()))
	if err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.revision.Store(max(p.revision.Load(), response.Header.Revision))
	return response.Header, nil
}

func (p *probe) getKey(ctx context.Context, key string, _ time.Time) (*pb.ResponseHeader, error) {
	minRevision := p.revision.Load()
	response, err := p.etcd.Get(ctx, key)
	if err != nil {
		return nil, err
	}
	if response.Header.Revision < minRevision {
		err = fmt.Errorf("wrong answer: a read at revision %d follows a put at revision %d", response.Header.Revision, minRevision)
	}
	return response.Header, err
}

func (p *probe) getStaleKey(ctx context.Context, key string, _ time.Time) (*pb.ResponseHeader, error) {
	response, err := p.etcd.Get(ctx, key, clientv3.WithSerializable())
	if err != nil {
		return nil, err
	}
	return response.Header, nil
}

// watchKey reports an event that is missing or repeated, and a put that has applied twice.
func (p *probe) watchKey(ctx context.Context, key string, startRevision int64) {
	watcher := clientv3.NewWatcher(p.etcd)
	defer watcher.Close()
	sendTimes := map[int64]bool{}
	var version int64
	for response := range watcher.Watch(ctx, key, clientv3.WithRev(startRevision)) {
		for _, event := range response.Events {
			sendTime, err := strconv.ParseInt(string(event.Kv.Value), 10, 64)
			if event.Kv.Version != version+1 || sendTimes[sendTime] {
				err = fmt.Errorf("wrong answer: version %d follows version %d, or repeats a value", event.Kv.Version, version)
			}
			version, sendTimes[sendTime] = event.Kv.Version, true
			p.printSample(ctx, "event", time.Unix(0, sendTime), response.Header, err)
		}
	}
	p.printSample(ctx, "event", time.Now(), nil, errors.New("the watch has ended"))
}

// holdLeases keeps a lease alive, and replaces it once it is lost.
func (p *probe) holdLeases(ctx context.Context) {
	leases := clientv3.NewLease(p.etcd)
	defer leases.Close()
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		grant, err := leases.Grant(ctx, leaseTTLSeconds)
		if err != nil {
			continue
		}
		renewals, _ := leases.KeepAlive(ctx, grant.ID) // After an error, the channel is closed.
		for renewal := range renewals {
			p.printSample(ctx, "lease", time.Now(), renewal.ResponseHeader, nil)
		}
		p.printSample(ctx, "lease", time.Now(), nil, errors.New("the lease is lost"))
	}
}
