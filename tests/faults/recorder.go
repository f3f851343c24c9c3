// Package faults records what etcd clients send and receive, for package
// history to check. Its tests do so while they inject faults into real processes.
package faults

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/testing/historycheck"
)

const (
	requestTimeout = 5 * time.Second
	retryInterval  = 50 * time.Millisecond
	// maxReconnectDelay lets requests reach a member as soon as it listens again.
	maxReconnectDelay = 200 * time.Millisecond
)

// Config configures a Recorder.
type Config struct {
	Endpoints []string
	// ProxyEndpoint, unless empty, adds two clients of a `tailrace proxy` of Endpoints: a plain one, and one with the interceptors of package client.
	ProxyEndpoint string
	// Workloads is Access alone, or Keys with any of Locks and RangeDeletions.
	Workloads []historycheck.Workload
	// RangeKeyCount is the number of keys that RangeDeletions fills and deletes.
	RangeKeyCount int
	// RootPassword is for the user root, which Access adds before it enables authentication.
	RootPassword string
	// User and Password, unless empty, authenticate the other workloads. The user needs the role root.
	User, Password string
	// TLS, unless nil, is for Endpoints. A proxy serves without it.
	TLS *tls.Config
	// TLSEndpoints maps any of Endpoints to the URL that clients dial instead. The history keeps the names of Endpoints.
	TLSEndpoints map[string]string
	// RequestRate is the number of arrivals per second, over all clients.
	RequestRate int
	KeyCount    int
	// HashInterval is the time between comparisons of HashKV, which reads all data.
	HashInterval time.Duration
	// CompactionInterval is the time between compactions of the whole cluster, or 0 for none.
	CompactionInterval time.Duration
}

func (c Config) hasWorkload(workload historycheck.Workload) bool {
	return slices.Contains(c.Workloads, workload)
}

func (c Config) validate() error {
	const minRangeKeyCount = 2 * historycheck.LargeDeletionKeyCount
	isUnknown := func(workload historycheck.Workload) bool {
		return workload != historycheck.Keys && workload != historycheck.Locks && workload != historycheck.RangeDeletions
	}
	switch isAccess := slices.Equal(c.Workloads, []historycheck.Workload{historycheck.Access}); {
	case len(c.Endpoints) < 2 || c.KeyCount < 2 || c.RequestRate < 1 || c.HashInterval <= 0:
		return fmt.Errorf("got %d endpoints, %d keys, request rate %d and hash interval %v, expected at least 2 endpoints, 2 keys, and positive others",
			len(c.Endpoints), c.KeyCount, c.RequestRate, c.HashInterval)
	case !isAccess && (!c.hasWorkload(historycheck.Keys) || slices.ContainsFunc(c.Workloads, isUnknown)):
		return fmt.Errorf("got the workloads %v, expected access alone, or keys with any of locks and range-deletions", c.Workloads)
	case isAccess != (c.RootPassword != ""):
		return errors.New("the workload access, and no other, needs a root password")
	case isAccess && c.User != "":
		return errors.New("the workload access adds its own users, so it takes none")
	case c.hasWorkload(historycheck.RangeDeletions) && c.RangeKeyCount < minRangeKeyCount:
		return fmt.Errorf("got %d range keys, expected at least %d", c.RangeKeyCount, minRangeKeyCount)
	}
	return nil
}

// session is a client, with the name that historycheck.Operation.Session describes.
type session struct {
	*clientv3.Client
	name string
	// slots bounds the requests in flight.
	slots      chan struct{}
	writeCount atomic.Int64
}

// Recorder runs the workload on a new key prefix.
type Recorder struct {
	config Config
	// Each workload has its own keys below rootPrefix. Those of Keys are below prefix.
	rootPrefix, prefix string
	startTime          time.Time
	// members has a plain client of each endpoint. sessions also has a plain
	// client of all endpoints, one with the interceptors of package client, and those of the proxy.
	members, sessions []*session

	valueCount      atomic.Int64
	highestRevision atomic.Int64

	permanentWatches []*watchProgress
	// finishSteps complete the history of each workload.
	finishSteps []func(context.Context) error

	// workload ends before the final reads, and observers after them.
	workload, observers *taskGroup

	mutex   sync.Mutex
	history historycheck.History
}

// taskGroup is a set of goroutines with one context.
type taskGroup struct {
	sync.WaitGroup
	ctx    context.Context
	cancel context.CancelFunc
}

func newTaskGroup() *taskGroup {
	ctx, cancel := context.WithCancel(context.Background())
	return &taskGroup{ctx: ctx, cancel: cancel}
}

func (g *taskGroup) start(task func(context.Context)) { g.Go(func() { task(g.ctx) }) }

// repeat runs task until the group stops, with interval between the runs.
func (g *taskGroup) repeat(interval time.Duration, task func(context.Context)) {
	g.Go(func() {
		for sleep(g.ctx, interval) {
			task(g.ctx)
		}
	})
}

func (g *taskGroup) stop() {
	g.cancel()
	g.Wait()
}

// sleep reports whether duration passed before ctx ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	return scheduler.System{}.Sleep(ctx, duration) == nil
}

// retryUntilSuccess gives each attempt requestTimeout.
func retryUntilSuccess(ctx context.Context, attempt func(context.Context) error) error {
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, requestTimeout)
		err := attempt(attemptCtx)
		cancel()
		if err == nil || !sleep(ctx, retryInterval) {
			return err
		}
	}
}

// StartRecorder returns once the workload runs. ctx limits only the start.
func StartRecorder(ctx context.Context, config Config) (*Recorder, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	r := &Recorder{config: config, rootPrefix: "/faults/" + rand.Text()[:8] + "/", startTime: time.Now(), workload: newTaskGroup(), observers: newTaskGroup()}
	r.prefix, r.history = r.rootPrefix+"keys/", historycheck.History{StartTime: r.startTime, Workloads: config.Workloads}
	defer context.AfterFunc(ctx, r.observers.cancel)()
	if err := r.startTasks(ctx); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

func (r *Recorder) startTasks(ctx context.Context) error {
	var err error
	for _, endpoint := range r.config.Endpoints {
		err = errors.Join(err, r.addSession(endpoint, []string{endpoint}))
	}
	r.members = r.sessions
	err = errors.Join(err, r.addSession("", r.config.Endpoints), r.addSession("interceptors", r.config.Endpoints, client.DialOptions(client.Options{})...))
	if endpoint := r.config.ProxyEndpoint; endpoint != "" {
		err = errors.Join(err, r.addSession(endpoint, []string{endpoint}), r.addSession("interceptors through proxy", []string{endpoint}, client.DialOptions(client.Options{})...))
	}
	if err != nil {
		return err
	}
	if r.config.hasWorkload(historycheck.Access) {
		err = r.startAccess()
	} else {
		err = r.startKeyWorkloads(ctx)
	}
	if err == nil {
		r.startMaintenance()
	}
	return err
}

func (r *Recorder) startKeyWorkloads(ctx context.Context) error {
	if err := r.readAllMembers(ctx); err != nil {
		return err
	}
	startRevision := r.highestRevision.Load() + 1
	r.finishSteps = append(r.finishSteps, r.waitForExpiries, r.readAllMembers)
	if r.config.hasWorkload(historycheck.Locks) {
		r.startLocks(startRevision)
	}
	if r.config.hasWorkload(historycheck.RangeDeletions) {
		r.startRangeDeletions(startRevision)
	}
	r.startWatches(startRevision)
	if err := r.startLeases(ctx); err != nil {
		return err
	}
	r.startRequests()
	return nil
}

func (r *Recorder) addSession(name string, endpoints []string, options ...grpc.DialOption) error {
	tlsConfig := r.config.TLS
	if endpoints[0] == r.config.ProxyEndpoint {
		tlsConfig = nil
	}
	endpoints = slices.Clone(endpoints)
	for index, endpoint := range endpoints {
		endpoints[index] = cmp.Or(r.config.TLSEndpoints[endpoint], endpoint)
	}
	etcd, err := clientv3.New(clientv3.Config{
		TLS: tlsConfig, Username: r.config.User, Password: r.config.Password,
		Endpoints: endpoints, Logger: zap.NewNop(), DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: requestTimeout,
		DialOptions: append(options, grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{BaseDelay: retryInterval, Multiplier: 2, MaxDelay: maxReconnectDelay}, MinConnectTimeout: requestTimeout,
		})),
	})
	if err == nil {
		r.sessions = append(r.sessions, &session{Client: etcd, name: name, slots: make(chan struct{}, maxRequestsInFlight)})
	}
	return err
}

func (r *Recorder) getTime() time.Duration { return time.Since(r.startTime) }

func (r *Recorder) updateHistory(update func(*historycheck.History)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.history)
}

func (r *Recorder) observeRevision(revision int64) {
	r.updateHistory(func(*historycheck.History) { r.highestRevision.Store(max(r.highestRevision.Load(), revision)) })
}

// RecordRestart must be called while no process serves endpoint.
func (r *Recorder) RecordRestart(endpoint string) {
	restart := historycheck.Restart{Endpoint: endpoint, Time: r.getTime()}
	r.updateHistory(func(h *historycheck.History) { h.Restarts = append(h.Restarts, restart) })
}

// CountWrites returns how many writes endpoint has acknowledged to its own client.
func (r *Recorder) CountWrites(endpoint string) int64 {
	return r.sessions[slices.IndexFunc(r.sessions, func(s *session) bool { return s.name == endpoint })].writeCount.Load()
}

// Finish needs every member to serve again before ctx ends. It returns the
// history even with an error, which says what did not recover.
func (r *Recorder) Finish(ctx context.Context) (*historycheck.History, error) {
	defer context.AfterFunc(ctx, r.observers.cancel)()
	r.workload.stop()
	var err error
	for _, step := range append(r.finishSteps, r.recordFinalHashes) {
		err = errors.Join(err, step(ctx))
	}
	r.Close()
	return &r.history, err
}

// Close stops all goroutines and clients. It may be called more than once.
func (r *Recorder) Close() {
	r.observers.cancel()
	r.workload.stop()
	r.observers.stop()
	for _, session := range r.sessions {
		_ = session.Close() // It returns the cancellation of its own context.
	}
}

func (r *Recorder) readAllMembers(ctx context.Context) error {
	for _, member := range r.members {
		if err := retryUntilSuccess(ctx, func(ctx context.Context) error {
			_, err := r.execute(ctx, member, historycheck.Request{Kind: historycheck.Get, KeyRange: historycheck.KeyRange{Key: r.prefix, IsPrefix: true}})
			return err
		}); err != nil {
			return fmt.Errorf("read from %s: %w", member.name, err)
		}
	}
	return nil
}
