package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// On a slow link, probes wait behind a large response, on whichever member sends it.
func TestWatchStreamOutlastsResponseThatDelaysProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const transferTime = 100 * probeInterval
		conn, _, calls := startProbedCluster(t, true)
		for range 10 {
			stream := testassert.RequireOK(pb.NewWatchClient(conn).Watch(t.Context()))(t)
			member := (<-calls).member
			member.isSilent.Store(true)
			select {
			case <-stream.Context().Done():
			case <-time.After(transferTime):
			}
			member.isSilent.Store(false)
			if stream.Context().Err() != nil {
				continue
			}
			time.Sleep(time.Minute)
			member.isSilent.Store(true)
			time.Sleep(3 * probeInterval)
			require.Error(t, stream.Context().Err(), "a later fault moves the stream without delay")
			return
		}
		t.Fatal("no stream stayed for transferTime")
	})
}

// A congested member answers a probe now and then, which starts no new series of faults.
func TestWatchStreamOutlastsResponseThatDelaysMostProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _, calls := startProbedCluster(t, true)
		for range 10 {
			stream := testassert.RequireOK(pb.NewWatchClient(conn).Watch(t.Context()))(t)
			member := (<-calls).member
			for phase := range 60 {
				member.isSilent.Store(phase%6 != 5)
				select {
				case <-stream.Context().Done():
				case <-time.After(2 * probeInterval):
				}
			}
			if stream.Context().Err() == nil {
				return
			}
		}
		t.Fatal("no stream stayed until its response had arrived")
	})
}
