//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/base/scheduler"
)

const (
	callTimeout     = 5 * time.Second
	leaseTTLSeconds = 10
	bulkWriteBytes  = 32_000
	// smallCallRate is per second, both of smallWrite and of defaultRead.
	smallCallRate = 200
)

type callKind int

const (
	smallWrite callKind = iota
	// bulkWrite is a transaction whose comparison fails, so it uses the links and almost no CPU.
	bulkWrite
	defaultRead
)

type fleetCall struct {
	kind callKind
	// valueBytes applies to a bulkWrite.
	valueBytes int
	// answeredAt is zero unless the call has succeeded.
	dueAt, answeredAt time.Time
}

// fleet is an open-loop load from clients that each keep a lease alive.
type fleet struct {
	clients                                            []*clientv3.Client
	tasks                                              sync.WaitGroup
	writeBytes, bulkBytesPerSecond                     atomic.Int64
	lostSessionCount, lostLeaseCount, wrongAnswerCount atomic.Int64

	mutex             sync.Mutex
	calls             []fleetCall
	highestRevision   int64
	longestRenewalGap time.Duration
}

func (b *cappedBed) startFleet(ctx context.Context) error {
	const proxyURL = "http://127.0.0.1:23790"
	newClient, listEndpoints := clientv3.New, func(index int) []string { return b.listClientURLs(index, 3) }
	switch b.clientKind {
	case "tailrace":
		newClient = func(config clientv3.Config) (*clientv3.Client, error) {
			config.DialOptions = client.DialOptions(client.Options{})
			return clientv3.New(config)
		}
	case "proxy":
		listEndpoints = func(int) []string { return []string{proxyURL} }
		endpoints := strings.Join(b.listClientURLs(0, b.clusterSize), ",")
		if _, err := b.startServer(ctx, "proxy", proxyURL+"/readyz", b.tool, "proxy", "--endpoints", endpoints, "--listen-client-urls", proxyURL); err != nil {
			return err
		}
	}
	f := &fleet{}
	f.writeBytes.Store(bulkWriteBytes)
	ctx, cancel := context.WithCancel(ctx)
	b.addCleanup(func() error {
		cancel()
		f.tasks.Wait()
		for _, c := range f.clients {
			_ = c.Close() // Its error says nothing about the measurement.
		}
		return nil
	})
	for index := range b.clientCount {
		c, err := newClient(clientv3.Config{Endpoints: listEndpoints(index), Logger: zap.NewNop()})
		if err != nil {
			return err
		}
		f.clients = append(f.clients, c)
	}
	if err := f.grantLeases(ctx); err != nil {
		return fmt.Errorf("grant the leases: %w", err)
	}
	b.fleet = f
	f.setBulkRate(float64(b.logRate))
	for _, kind := range []callKind{smallWrite, bulkWrite, defaultRead} {
		f.tasks.Go(func() { f.offerCalls(ctx, kind) })
	}
	return nil
}

func (f *fleet) setBulkRate(bytesPerSecond float64) {
	f.bulkBytesPerSecond.Store(max(int64(bytesPerSecond), 1))
}

func (f *fleet) grantLeases(ctx context.Context) error {
	grantCtx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var grants errgroup.Group
	for _, c := range f.clients {
		grants.Go(func() error {
			granted, err := c.Grant(grantCtx, leaseTTLSeconds)
			if err == nil {
				f.tasks.Go(func() { f.renewLease(ctx, c, granted.ID) })
			}
			return err
		})
	}
	return grants.Wait()
}

// renewLease ends when its keep-alive channel closes, as a concurrency.Session does. It then asks whether the lease has expired too.
func (f *fleet) renewLease(ctx context.Context, c *clientv3.Client, id clientv3.LeaseID) {
	if responses, err := c.KeepAlive(ctx, id); err == nil {
		renewedAt := time.Now()
		for range responses {
			f.mutex.Lock()
			f.longestRenewalGap, renewedAt = max(f.longestRenewalGap, time.Since(renewedAt)), time.Now()
			f.mutex.Unlock()
		}
	}
	if ctx.Err() != nil {
		return
	}
	f.lostSessionCount.Add(1)
	if _, err := c.KeepAliveOnce(ctx, id); errors.Is(err, rpctypes.ErrLeaseNotFound) {
		f.lostLeaseCount.Add(1)
	}
}

func (f *fleet) getLongestRenewalGap() time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.longestRenewalGap
}

func (f *fleet) offerCalls(ctx context.Context, kind callKind) {
	for nextAt := time.Now(); (scheduler.System{}).Sleep(ctx, time.Until(nextAt)) == nil; {
		dueAt, rate := nextAt, float64(smallCallRate)
		f.tasks.Go(func() { f.recordCall(ctx, kind, dueAt) })
		if kind == bulkWrite {
			rate = float64(f.bulkBytesPerSecond.Load()) / float64(f.writeBytes.Load())
		}
		nextAt = nextAt.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
	}
}

func (f *fleet) recordCall(ctx context.Context, kind callKind, dueAt time.Time) {
	call := fleetCall{kind: kind, valueBytes: int(f.writeBytes.Load()), dueAt: dueAt}
	f.mutex.Lock()
	index, minRevision := len(f.calls), f.highestRevision
	f.calls = append(f.calls, call)
	f.mutex.Unlock()
	ctx, cancel := context.WithDeadline(ctx, dueAt.Add(callTimeout))
	defer cancel()
	revision, err := sendCall(ctx, f.clients[rand.N(len(f.clients))], call)
	if err != nil {
		return
	}
	if revision < minRevision {
		f.wrongAnswerCount.Add(1)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.calls[index].answeredAt, f.highestRevision = time.Now(), max(f.highestRevision, revision)
}

func sendCall(ctx context.Context, c *clientv3.Client, call fleetCall) (revision int64, err error) {
	key, transaction := fmt.Sprint("/congestion/", rand.N(1000)), c.Txn(ctx)
	switch call.kind {
	case smallWrite:
		transaction = transaction.Then(clientv3.OpPut(key, key))
	case defaultRead:
		transaction = transaction.Then(clientv3.OpGet(key))
	case bulkWrite:
		value := make([]byte, 0, call.valueBytes)
		for len(value) < call.valueBytes {
			value = binary.LittleEndian.AppendUint64(value, rand.Uint64())
		}
		transaction = transaction.If(clientv3.Compare(clientv3.Version(key), "<", 0)).Then(clientv3.OpPut(key, string(value)))
	}
	response, err := transaction.Commit()
	if err != nil {
		return 0, err
	}
	return response.Header.Revision, nil
}

// computeP99 covers the calls of kinds that were due from start until end. It returns callTimeout if there is none.
func (f *fleet) computeP99(start, end time.Time, kinds ...callKind) time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var latencies []time.Duration
	for _, call := range f.calls {
		switch {
		case call.dueAt.Before(start) || !call.dueAt.Before(end) || !slices.Contains(kinds, call.kind):
		case call.answeredAt.IsZero():
			latencies = append(latencies, callTimeout)
		default:
			latencies = append(latencies, call.answeredAt.Sub(call.dueAt))
		}
	}
	if len(latencies) == 0 {
		return callTimeout
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

// computeCommitRate covers the bulk writes that were acknowledged from start until end.
func (f *fleet) computeCommitRate(start, end time.Time) (bytesPerSecond float64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, call := range f.calls {
		if call.kind == bulkWrite && call.answeredAt.After(start) && call.answeredAt.Before(end) {
			bytesPerSecond += float64(call.valueBytes) / end.Sub(start).Seconds()
		}
	}
	return bytesPerSecond
}
