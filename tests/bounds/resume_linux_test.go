package bounds_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

const (
	servicePrefix   = "service/"
	serviceKeyCount = 40_000
	// The history is 33 s of the reference load's writes, in rounds that each also change one service.
	historyRoundCount = 300
	historyRoundPuts  = 1000
)

var (
	bystanderEndpoint = flag.String("bystander-endpoint", "", "member of BenchmarkBystander")
	bystanderRevision = flag.Int64("bystander-revision", 0, "revision from which BenchmarkBystander resumes watches")
)

// watchSummary is what countingCodec decodes of a WatchResponse.
type watchSummary struct {
	eventCount            int
	isCreated, isCanceled bool
}

// countingCodec does not decode events, so that the clients leave the processors to the member.
type countingCodec struct{ encoding.CodecV2 }

func (countingCodec) Unmarshal(data mem.BufferSlice, value any) error {
	const createdField, canceledField, eventsField = 3, 4, 11
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	summary := value.(*watchSummary)
	for rest := buffer.ReadOnlyData(); len(rest) > 0; {
		number, _, length := protowire.ConsumeField(rest)
		if length < 0 {
			return protowire.ParseError(length)
		}
		switch rest = rest[length:]; number {
		case createdField:
			summary.isCreated = true
		case canceledField:
			summary.isCanceled = true
		case eventsField:
			summary.eventCount++
		}
	}
	return nil
}

// resumeWatch returns the number of events of prefix from startRevision up to the present.
func resumeWatch(ctx context.Context, connection *grpc.ClientConn, prefix string, startRevision int64) (eventCount int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewWatchClient(connection).Watch(ctx, grpc.ForceCodecV2(countingCodec{encoding.GetCodecV2(proto.Name)}))
	if err != nil {
		return 0, err
	}
	create := &pb.WatchCreateRequest{Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix)), StartRevision: startRevision}
	err = errors.Join(
		stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}),
		stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}))
	for err == nil {
		var summary watchSummary
		switch err = stream.RecvMsg(&summary); {
		case summary.isCanceled:
			err = errors.New("the watch was canceled")
		case err == nil && summary == watchSummary{}: // The progress response follows all events.
			return eventCount, nil
		}
		eventCount += summary.eventCount
	}
	return 0, err
}

func (f *fixture) dialMember() *grpc.ClientConn {
	connection := testassert.RequireOK(grpc.NewClient(f.Members[0].Address, grpc.WithTransportCredentials(insecure.NewCredentials())))(f.t)
	f.t.Cleanup(func() { require.NoError(f.t, connection.Close()) })
	testassert.RequireOK(pb.NewMaintenanceClient(connection).Status(f.ctx, &pb.StatusRequest{}))(f.t)
	return connection
}

// writeHistory puts one key in each revision. It returns the first revision of each round.
func (f *fixture) writeHistory() (revisions []int64) {
	value := strings.Repeat("v", 1000)
	for round := range historyRoundCount {
		revisions = append(revisions, testassert.RequireOK(f.client.Put(f.ctx, formatKey(servicePrefix, round), value[:100]))(f.t).Header.Revision)
		var puts errgroup.Group
		for range historyRoundPuts {
			puts.Go(func() error { return dropResponse(f.client.Put(f.ctx, formatKey(keyPrefix, rand.IntN(500_000)), value)) })
		}
		require.NoError(f.t, puts.Wait())
	}
	return revisions
}

// measureLongest repeats action until ctx ends, and returns its longest time.
func measureLongest(ctx context.Context, action func() error) (longest time.Duration, err error) {
	for ; err == nil && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		start := time.Now()
		err = action()
		longest = max(longest, time.Since(start))
	}
	return longest, err
}

// BenchmarkBystander is a process that BenchmarkResume starts, so that the watchers' own work does not delay it. Until its input
// ends, it times a put with its event, and the resumption of a watch on another prefix. It prints the longest of each.
func BenchmarkBystander(b *testing.B) {
	if *bystanderEndpoint == "" {
		b.Skip("BenchmarkResume runs it")
	}
	client := testcluster.NewClient(b, clientv3.Config{Endpoints: []string{*bystanderEndpoint}})
	ctx, stop := context.WithCancel(b.Context())
	events := client.Watch(b.Context(), "live", clientv3.WithCreatedNotify())
	<-events
	var measurements errgroup.Group
	var liveTime, resumeTime time.Duration
	measurements.Go(func() (err error) {
		liveTime, err = measureLongest(ctx, func() error {
			if _, err := client.Put(b.Context(), "live", ""); err != nil {
				return err
			}
			response := <-events
			return response.Err()
		})
		return err
	})
	measurements.Go(func() (err error) {
		resumeTime, err = measureLongest(ctx, func() error {
			return dropResponse(resumeWatch(b.Context(), client.ActiveConnection(), fmt.Sprint("other/", rand.Int()), *bystanderRevision))
		})
		return err
	})
	fmt.Fprintln(os.Stderr, "ready")
	_, err := io.Copy(io.Discard, os.Stdin)
	stop()
	require.NoError(b, errors.Join(err, measurements.Wait()))
	fmt.Fprintln(os.Stderr, int64(liveTime), int64(resumeTime))
}

func (f *fixture) startBystander(startRevision int64) (stop func() (liveTime, resumeTime time.Duration)) {
	process := exec.CommandContext(f.ctx, testassert.RequireOK(os.Executable())(f.t), "-test.run=^$", "-test.bench=Bystander", "-test.benchtime=1x",
		"-bystander-endpoint", f.Members[0].Endpoint(), "-bystander-revision", fmt.Sprint(startRevision))
	input, report := testassert.RequireOK(process.StdinPipe())(f.t), testassert.RequireOK(process.StderrPipe())(f.t)
	require.NoError(f.t, process.Start())
	testassert.RequireOK(fmt.Fscanln(report, new(string)))(f.t)
	return func() (liveTime, resumeTime time.Duration) {
		require.NoError(f.t, input.Close())
		testassert.RequireOK(fmt.Fscanln(report, &liveTime, &resumeTime))(f.t)
		require.NoError(f.t, process.Wait())
		return liveTime, resumeTime
	}
}

// BenchmarkResume resumes watchers from slightly different revisions on one member, each on its own
// connection, beside BenchmarkBystander. Use -benchtime 1x.
func BenchmarkResume(b *testing.B) {
	const startRoundCount = 10
	f := newFixture(b, testcluster.Options{MemberCount: 1, ServeFlags: []string{"--enable-pprof"}}, time.Hour)
	f.putKeys(servicePrefix, serviceKeyCount, "address")
	revisions := f.writeHistory()
	for _, load := range []struct {
		watcherCount, eventsPerRound int
		prefix                       string
	}{{6000, 1, servicePrefix}, {50, historyRoundPuts, keyPrefix}} {
		b.Run(fmt.Sprintf("%d watchers of %d events", load.watcherCount, load.eventsPerRound*historyRoundCount), func(b *testing.B) {
			clients := &fixture{Cluster: f.Cluster, t: b, ctx: f.ctx}
			var connections []*grpc.ClientConn
			for range load.watcherCount {
				connections = append(connections, clients.dialMember())
			}
			defer clients.startProfile(fmt.Sprint("resume ", load.watcherCount))()
			stopBystander := clients.startBystander(revisions[0])
			// The watchers would otherwise take all processors from the member.
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(max(runtime.NumCPU()/4, 1)))
			var watchers errgroup.Group
			start := time.Now()
			for _, connection := range connections {
				watchers.Go(func() error {
					// The watcher starts within the puts of a round, after its change of a service.
					round, skippedCount := rand.IntN(startRoundCount), rand.IntN(historyRoundPuts)
					eventCount, err := resumeWatch(f.ctx, connection, load.prefix, revisions[round]+1+int64(skippedCount))
					expected := (historyRoundCount - round - 1) * load.eventsPerRound
					if load.prefix == keyPrefix {
						expected += historyRoundPuts - skippedCount
					}
					if err == nil && eventCount != expected {
						return fmt.Errorf("received %d events, expected %d", eventCount, expected)
					}
					return err
				})
			}
			require.NoError(b, watchers.Wait())
			b.ReportMetric(time.Since(start).Seconds(), "catch-up-s")
			liveTime, resumeTime := stopBystander()
			b.ReportMetric(liveTime.Seconds()*1000, "live-event-ms")
			b.ReportMetric(resumeTime.Seconds()*1000, "other-resume-ms")
		})
	}
}
