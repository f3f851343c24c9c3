package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/base/scheduler"
)

const endpointProbeInterval, endpointComparisonTimeout = time.Second, 2 * time.Second

// connectToResponding returns the client of the first endpoint that responds, and adds each other one once it has responded too.
// clientv3 sends logins and reads to all its endpoints in turn, and a member without a leader holds them until their timeout.
func (f *clientFlags) connectToResponding(ctx context.Context) (_ *clientv3.Client, err error) {
	if len(f.config.Endpoints) <= 1 {
		return f.connect(ctx)
	}
	if _, err := f.appendTLSOption(nil, nil); err != nil {
		return nil, err
	}
	results := make(chan probeResult, len(f.config.Endpoints))
	for _, endpoint := range f.config.Endpoints {
		go func() { results <- f.probeEndpoint(ctx, endpoint) }()
	}
	for index := range f.config.Endpoints {
		result := <-results
		if result.err == nil {
			if !errors.Is(err, errTwoClusters) {
				err = f.addEndpoints(result.client, results, len(f.config.Endpoints)-index-1)
			}
			if err != nil {
				result.client.Close()
				return nil, err
			}
			return result.client, nil
		}
		err = errors.Join(err, result.err)
	}
	return nil, err
}

// addEndpoints adds the endpoints of pendingCount results to client. It waits up
// to endpointComparisonTimeout for them, and fails if one belongs to another cluster.
func (f *clientFlags) addEndpoints(client *clientv3.Client, results <-chan probeResult, pendingCount int) error {
	probeErrors := make(chan error, pendingCount)
	for range pendingCount {
		go func() {
			result := <-results
			if result.err != nil {
				probeErrors <- result.err
			}
			if f.addEndpoint(client, result); result.err == nil {
				probeErrors <- nil
			}
		}()
	}
	timeout := time.After(endpointComparisonTimeout)
	for range pendingCount {
		select {
		case err := <-probeErrors:
			if errors.Is(err, errTwoClusters) {
				return err
			}
		case <-timeout:
			return nil
		}
	}
	return nil
}

type probeResult struct {
	endpoint string
	client   *clientv3.Client
	err      error
}

func (f *clientFlags) probeEndpoint(ctx context.Context, endpoint string) probeResult {
	client, err := f.connectTo(ctx, []string{endpoint})
	if err == nil && f.requiresCurrentMember {
		if err = f.checkMemberIsCurrent(ctx, client); err != nil {
			client.Close()
		}
	}
	return probeResult{endpoint, client, err}
}

// checkMemberIsCurrent accepts a denial, which a member sends only after a read barrier.
func (f *clientFlags) checkMemberIsCurrent(ctx context.Context, client *clientv3.Client) error {
	ctx, cancel := context.WithTimeout(ctx, f.config.DialTimeout)
	defer cancel()
	if _, err := client.Get(ctx, "\x00", clientv3.WithCountOnly()); err != nil && !errors.Is(err, rpctypes.ErrPermissionDenied) {
		return fmt.Errorf("read from %s: %w", client.Endpoints()[0], err)
	}
	return nil
}

// addEndpoint repeats a failed probe until client is closed.
func (f *clientFlags) addEndpoint(client *clientv3.Client, probe probeResult) {
	for probe.err != nil {
		if (scheduler.System{}).Sleep(client.Ctx(), endpointProbeInterval) != nil {
			return
		}
		probe = f.probeEndpoint(client.Ctx(), probe.endpoint)
	}
	defer probe.client.Close()
	f.endpointsMutex.Lock()
	defer f.endpointsMutex.Unlock()
	client.SetEndpoints(append(client.Endpoints(), probe.endpoint)...)
}
