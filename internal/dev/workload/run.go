package workload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/dev/workload/transport"
)

const (
	setupConcurrency = 256
	setupTimeout     = 5 * time.Minute
)

// run is the state of one shard's run.
type run struct {
	config   Config
	progress io.Writer
	random   *rand.Rand
	writerID uint64
	clock    clock
	keys     keyspace
	ranks    zipf
	checker  *checker

	root         *account // of the control connections
	dialer       *transport.Dialer
	closeDialer  func()
	endpoints    []*endpoint
	fleet        *fleet // nil except in ScenarioServices
	clients      []*client
	cohorts      []*cohort
	watchTargets map[keyGroup]*watchTarget // read-only after setup

	probeTimer    *preciseTimer // nil except in ScenarioProbe
	schedulingLag atomicHistogram
	draining      chan struct{} // closed when the load has ended
	isRevoking    atomic.Bool
	// preloadCallCount spreads a preload evenly over the endpoints.
	preloadCallCount atomic.Int64

	backgroundContext context.Context
	stopBackground    context.CancelFunc
	background        sync.WaitGroup
}

// Run preloads any missing data, generates the load and returns what it
// measured. Wrong answers and failed requests are in the report, not the error.
// If ctx ends during the load, the report covers the time until then.
func Run(ctx context.Context, config Config, progress io.Writer) (*Report, error) {
	r, err := openRun(ctx, config, progress)
	if err != nil {
		return nil, err
	}
	defer r.close()
	if config.Scenario == ScenarioProbe {
		if r.probeTimer, err = newPreciseTimer(); err != nil {
			return nil, err
		}
		defer r.probeTimer.close()
	}
	if err := r.prepareScenario(ctx); err != nil {
		return nil, err
	}
	prepareHeap(config.estimateAllocatedBytes())
	start := r.clock.getTime()
	if !config.StartTime.IsZero() {
		delay := time.Until(config.StartTime)
		if delay < 0 {
			return nil, fmt.Errorf("setup ended %v after start-time; choose a later one, or preload first", -delay.Round(time.Millisecond))
		}
		start += delay
	}
	r.clock.measurementStart.Store(int64(start + config.WarmUp))

	shard := r.measureLoad(ctx)
	r.revokeLeases(r.backgroundContext)
	if config.CheckHashes && config.ShardIndex == 0 {
		shard.HashCheck = r.checkHashes(ctx)
	}
	r.close()
	shard.Violations = r.checker.violations
	return newReport([]Shard{shard}), nil
}

func (r *run) prepareScenario(ctx context.Context) error {
	if r.config.Scenario == ScenarioServices { // Their start is what the scenario measures.
		r.createFleet()
		return nil
	}
	if err := r.preloadKeys(ctx, 0, 1); err != nil {
		return err
	}
	r.createClients()
	return r.connectClients(ctx)
}

// openRun validates config and starts monitoring the endpoints, of which one must answer.
func openRun(ctx context.Context, config Config, progress io.Writer) (*run, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	keys := keyspace{config.Prefix + dataDirectory}
	r := &run{
		config: config, progress: progress, random: rand.New(rand.NewPCG(config.Seed, uint64(config.ShardIndex))),
		writerID: rand.Uint64() | 1, clock: clock{origin: time.Now()},
		keys: keys, ranks: newZipf(config.KeyCount, config.Skew), checker: &checker{keys: keys, keyCount: config.KeyCount},
		watchTargets: map[keyGroup]*watchTarget{}, draining: make(chan struct{}), root: newAccount(rootName, config.Password),
	}
	var err error
	if r.dialer, err = transport.NewDialer(config.TLS, config.getBatchInterval()); err != nil {
		return nil, err
	}
	r.closeDialer = sync.OnceFunc(r.dialer.Close)
	r.backgroundContext, r.stopBackground = context.WithCancel(context.WithoutCancel(ctx))
	for _, address := range config.Endpoints {
		e, err := newEndpoint(config.trimScheme(address), config.TLS, r.root)
		if err != nil {
			r.close()
			return nil, err
		}
		r.endpoints = append(r.endpoints, e)
	}
	var failures []error
	for _, e := range r.endpoints {
		if config.Concurrency == 0 { // Beside a noisy client, these probes would be a light one that a member protects.
			r.background.Go(func() { r.monitorEndpoint(r.backgroundContext, e) })
		}
	}
	for _, e := range r.endpoints {
		err := e.probe(ctx, config.RequestTimeout)
		if err == nil {
			return r, nil
		}
		failures = append(failures, fmt.Errorf("endpoint %s: %w", e.address, err))
	}
	r.close()
	return nil, errors.Join(failures...)
}

// close stops every goroutine and connection. It is idempotent.
func (r *run) close() {
	r.stopBackground()
	r.background.Wait()
	r.closeDialer()
	for _, e := range r.endpoints {
		_ = e.control.Close()
	}
}

func (r *run) printProgress(format string, arguments ...any) {
	_, _ = fmt.Fprintf(r.progress, format+"\n", arguments...)
}

func (r *run) getMeasurementStart() time.Duration {
	return time.Duration(r.clock.measurementStart.Load())
}

// sleepUntil waits for an offset into the measurement, and reports false if ctx is done first.
func (r *run) sleepUntil(ctx context.Context, offset time.Duration) bool {
	return sleepFor(ctx, r.getMeasurementStart()+offset-r.clock.getTime())
}

// createClients distributes this shard's leases and watches over its clients.
func (r *run) createClients() {
	config := &r.config
	cohorts := map[string]*cohort{}
	clientCount, leaseCount := config.getShardPortion(config.ClientCount), config.getShardPortion(config.LeaseCount)
	for index := range clientCount {
		c := &client{run: r, index: index, primary: r.endpoints[(index+config.ShardIndex)%len(r.endpoints)]}
		c.account = config.newUserAccount(index*config.ShardCount + config.ShardIndex)
		c.leases = make([]lease, (leaseCount+clientCount-1-index)/clientCount)
		name := c.primary.address
		if config.ReconnectAt > 0 && float64(index) < config.ReconnectShare*float64(clientCount) {
			c.reconnect = make(chan struct{}, 1)
			name += " reconnecting"
		}
		if cohorts[name] == nil {
			cohorts[name] = newCohort(name, &r.clock, config.Duration)
			r.cohorts = append(r.cohorts, cohorts[name])
		}
		c.cohort = cohorts[name]
		r.clients = append(r.clients, c)
	}

	groups := make([]keyGroup, config.getShardPortion(config.WatchCount))
	if !config.SinglePrefix {
		groups = planWatches(r.random, r.ranks, len(groups), config.getFanOut()/float64(config.ShardCount))
	}
	for index, group := range groups {
		if r.watchTargets[group] == nil {
			r.watchTargets[group] = &watchTarget{group: group}
		}
		c := r.clients[index%clientCount]
		c.watchGroups = append(c.watchGroups, group)
		c.watches = append(c.watches, watch{target: r.watchTargets[group]})
	}
}

// connectClients returns once every connection, lease and watch exists.
func (r *run) connectClients(ctx context.Context) error {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(setupConcurrency)
	for _, c := range r.clients {
		group.Go(func() error { return c.start(ctx) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	r.printProgress("setup: %d connections, %d leases and %d watches in %.1f s; seed %d", len(r.clients),
		r.config.getShardPortion(r.config.LeaseCount), r.config.getShardPortion(r.config.WatchCount), time.Since(startTime).Seconds(), r.config.Seed)
	return nil
}

func (c *client) start(ctx context.Context) error {
	connectContext, cancel := context.WithTimeout(ctx, 6*c.run.config.RequestTimeout)
	defer cancel()
	initial := c.connect(connectContext)
	if initial == nil {
		return fmt.Errorf("client %d connected to no endpoint (check the limit on open files): %w", c.index, connectContext.Err())
	}
	c.session.Store(initial)
	if err := c.logIn(ctx, initial); err != nil {
		initial.connection.Close()
		return fmt.Errorf("log in as %s: %w", c.account.name, err)
	}
	var grants errgroup.Group
	grants.SetLimit(16)
	for index := range c.leases {
		grants.Go(func() error { return c.grantLease(ctx, &c.leases[index]) })
	}
	if err := grants.Wait(); err != nil {
		initial.connection.Close()
		return fmt.Errorf("grant a lease for client %d: %w", c.index, err)
	}
	c.run.background.Go(func() { c.maintainSession(c.run.backgroundContext, initial) })
	for !c.isReady.Load() {
		if !sleepFor(ctx, retryDelay) {
			return fmt.Errorf("create the watches of client %d: %w", c.index, ctx.Err())
		}
	}
	return nil
}
