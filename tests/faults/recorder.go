// Package faults records what etcd clients send and receive, for package
// history to check. Its tests do so while they inject faults into real processes.
package faults

import (
	"context"
	"crypto/rand"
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
	"github.com/nilvane/tailrace/internal/history"
	"github.com/nilvane/tailrace/internal/scheduler"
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
	// RequestRate is the number of arrivals per second, over all clients.
	RequestRate int
	KeyCount    int
	// HashInterval is the time between comparisons of HashKV, which reads all data.
	HashInterval time.Duration
	// CompactionInterval is the time between compactions of the whole cluster, or 0 for none.
	CompactionInterval time.Duration
}

// session is a client, with the name that history.Operation.Session describes.
type session struct {
	*clientv3.Client
	name string
	// slots bounds the requests in flight.
	slots      chan struct{}
	writeCount atomic.Int64
	// watchedRevision is the revision of the last event of the session's permanent watch.
	watchedRevision atomic.Int64
}

// Recorder runs the workload on a new key prefix.
type Recorder struct {
	config    Config
	prefix    string
	startTime time.Time
	// members has a plain client of each endpoint. sessions also has a plain
	// client of all endpoints, and one with the interceptors of package client.
	members, sessions []*session

	valueCount      atomic.Int64
	highestRevision atomic.Int64

	// workload ends before the final reads, and observers after them.
	workload, observers *taskGroup

	mutex   sync.Mutex
	history history.History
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
	if len(config.Endpoints) < 2 || config.KeyCount < 2 || config.RequestRate < 1 || config.HashInterval <= 0 {
		return nil, fmt.Errorf("expected at least 2 endpoints, 2 keys, and a positive request rate and hash interval in %+v", config)
	}
	r := &Recorder{config: config, prefix: "/faults/" + rand.Text()[:8] + "/", startTime: time.Now(), workload: newTaskGroup(), observers: newTaskGroup()}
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
	if err != nil {
		return err
	}
	if err := r.readAllMembers(ctx); err != nil {
		return err
	}
	r.startWatches(r.highestRevision.Load() + 1)
	if err := r.startLeases(ctx); err != nil {
		return err
	}
	r.startRequests()
	r.startMaintenance()
	return nil
}

func (r *Recorder) addSession(name string, endpoints []string, options ...grpc.DialOption) error {
	etcd, err := clientv3.New(clientv3.Config{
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

func (r *Recorder) updateHistory(update func(*history.History)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.history)
}

// RecordRestart must be called while no process serves endpoint.
func (r *Recorder) RecordRestart(endpoint string) {
	restart := history.Restart{Endpoint: endpoint, Time: r.getTime()}
	r.updateHistory(func(h *history.History) { h.Restarts = append(h.Restarts, restart) })
}

// CountWrites returns how many writes endpoint has acknowledged to its own client.
func (r *Recorder) CountWrites(endpoint string) int64 {
	return r.members[slices.Index(r.config.Endpoints, endpoint)].writeCount.Load()
}

// Finish needs every member to serve again before ctx ends. It returns the
// history even with an error, which says what did not recover.
func (r *Recorder) Finish(ctx context.Context) (*history.History, error) {
	r.workload.stop()
	err := errors.Join(r.waitForExpiries(ctx), r.readAllMembers(ctx), r.recordFinalHashes(ctx), r.waitForWatches(ctx))
	r.Close()
	return &r.history, err
}

// Close stops all goroutines and clients. It may be called more than once.
func (r *Recorder) Close() {
	r.workload.stop()
	r.observers.stop()
	for _, session := range r.sessions {
		_ = session.Close() // It returns the cancellation of its own context.
	}
}

func (r *Recorder) readAllMembers(ctx context.Context) error {
	for _, member := range r.members {
		if err := retryUntilSuccess(ctx, func(ctx context.Context) error {
			_, err := r.execute(ctx, member, history.Request{Kind: history.Get, KeyRange: history.KeyRange{Key: r.prefix, IsPrefix: true}})
			return err
		}); err != nil {
			return fmt.Errorf("read from %s: %w", member.name, err)
		}
	}
	return nil
}
