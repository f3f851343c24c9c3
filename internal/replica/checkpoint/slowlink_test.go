package checkpoint

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/testing/simulation/simlink"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// slowLinkFixture has a checkpoint of 16 files with 4 chunks each, and a repository on a limited link.
type slowLinkFixture struct {
	simulation *simscheduler.Simulation
	client     *simstore.Client
	repository *Repository
	manifest   Manifest
	chunk      []byte
}

func runSlowLink(t *testing.T, rate simlink.Rate, test func(ctx context.Context, f *slowLinkFixture)) {
	simulation := simscheduler.New(1)
	defer simulation.Close()
	bucket := simstore.NewBucket(simulation)
	f := &slowLinkFixture{simulation: simulation, client: bucket.NewClient(simulation.Process), manifest: Manifest{ID: 1}, chunk: make([]byte, DefaultChunkSize)}
	f.repository = newRepository(simulation.Process, f.client)
	f.client.Link.SetRate(rate)
	checksum := xxhash.Sum64(f.chunk)
	for fileIndex := range 16 {
		file := File{Name: fmt.Sprint(fileIndex), OwnerID: 1, Size: 4 * DefaultChunkSize, ChunkSize: DefaultChunkSize, Checksums: []uint64{checksum, checksum, checksum, checksum}}
		for index := range file.Checksums {
			bucket.Set(file.formatChunkKey(index), f.chunk)
		}
		f.manifest.Files = append(f.manifest.Files, file)
	}
	require.NoError(t, simulation.Run(func(ctx context.Context) {
		ctx, cancel := simulation.WithTimeout(ctx, time.Hour)
		defer cancel()
		test(ctx, f)
	}))
}

func TestSlowLinkCarriesEachChunkOnce(t *testing.T) {
	for name, transfer := range map[string]func(context.Context, *slowLinkFixture) error{
		"download": func(ctx context.Context, f *slowLinkFixture) error {
			return f.repository.Download(ctx, f.manifest, vfs.NewMem(), "state", new(atomic.Int64))
		},
		"verify": func(ctx context.Context, f *slowLinkFixture) error {
			return f.repository.Verify(ctx, f.manifest, new(atomic.Int64))
		},
		"seed": func(ctx context.Context, f *slowLinkFixture) error {
			return scheduler.ForEach(ctx, f.simulation.Process, 64, seedConcurrency, func(ctx context.Context, index int) error {
				_, err := f.repository.createObject(ctx, fmt.Sprint("seed/", index), f.chunk)
				return err
			})
		},
	} {
		for _, rate := range []simlink.Rate{300e3, 2e6, 20e6, 500e6} {
			t.Run(fmt.Sprint(name, "/", rate), func(t *testing.T) {
				runSlowLink(t, rate, func(ctx context.Context, f *slowLinkFixture) {
					require.NoError(t, transfer(ctx, f))
					size := float64(f.manifest.GetSize())
					t.Logf("%v of simulated time; the link needs %.1f s", f.simulation.Now(), size/float64(rate))
					require.Less(t, float64(f.client.Link.CountReceivedBytes()+f.client.Link.CountSentBytes()), 1.1*size)
					require.Less(t, f.simulation.Now().Seconds(), 1.1*size/float64(rate)+1, "simulated time")
				})
			})
		}
	}
}

func TestDownloadFollowsLinkThatBecomesSlow(t *testing.T) {
	const slowRate = 500e3
	runSlowLink(t, 500e6, func(ctx context.Context, f *slowLinkFixture) {
		require.NoError(t, f.repository.Verify(ctx, f.manifest, new(atomic.Int64)))
		f.client.Link.SetRate(slowRate)
		require.NoError(t, f.repository.Verify(ctx, f.manifest, new(atomic.Int64)))
		require.Less(t, f.simulation.Now().Seconds(), 1.25*float64(f.manifest.GetSize())/slowRate, "simulated time")
	})
}

func TestSlowResponsesDoNotSerializeTheDownload(t *testing.T) {
	const delay = 3 * time.Second
	runSlowLink(t, 500e6, func(ctx context.Context, f *slowLinkFixture) {
		f.client.Intercept = func(simstore.Operation, string) *simstore.Outcome { return &simstore.Outcome{ResponseDelay: delay} }
		require.NoError(t, f.repository.Verify(ctx, f.manifest, new(atomic.Int64)))
		require.Less(t, f.simulation.Now(), 8*delay, "simulated time")
	})
}
