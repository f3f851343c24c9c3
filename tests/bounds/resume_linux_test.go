package bounds_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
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

var watchersArgument = flag.String("watchers", "", "address, count, prefix and first revision for BenchmarkWatcherProcess")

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

// writeHistory puts one key in each revision. It returns the first revision.
func (f *fixture) writeHistory() (firstRevision int64) {
	value := strings.Repeat("v", 1000)
	for round := range historyRoundCount {
		response := testassert.RequireOK(f.client.Put(f.ctx, formatKey(servicePrefix, round), value[:100]))(f.t)
		firstRevision = cmp.Or(firstRevision, response.Header.Revision)
		var puts errgroup.Group
		for range historyRoundPuts {
			puts.Go(func() error {
				return dropResponse(f.client.Put(f.ctx, formatKey(keyPrefix, rand.IntN(500_000)), value))
			})
		}
		require.NoError(f.t, puts.Wait())
	}
	return firstRevision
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

// BenchmarkWatcherProcess is the part of BenchmarkResume that would otherwise delay the store and the other watches.
// It connects, prints a line, resumes all watchers from slightly different revisions, and prints their time.
func BenchmarkWatcherProcess(b *testing.B) {
	const startRoundCount = 10
	var address, prefix string
	var watcherCount, firstRevision int
	if _, err := fmt.Sscan(*watchersArgument, &address, &watcherCount, &prefix, &firstRevision); err != nil {
		b.Skip("BenchmarkResume runs it")
	}
	var connections []*grpc.ClientConn
	for range watcherCount {
		connection := testassert.RequireOK(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials())))(b)
		defer connection.Close()
		testassert.RequireOK(pb.NewMaintenanceClient(connection).Status(b.Context(), &pb.StatusRequest{}))(b)
		connections = append(connections, connection)
	}
	// The watchers would otherwise take all processors from the member.
	runtime.GOMAXPROCS(max(runtime.NumCPU()/4, 1))
	fmt.Fprintln(os.Stderr, "connected")
	var watchers errgroup.Group
	start := time.Now()
	for _, connection := range connections {
		watchers.Go(func() error {
			// The watcher starts within the puts of a round, after its change of a service.
			round, skippedCount := rand.IntN(startRoundCount), rand.IntN(historyRoundPuts)
			expected := historyRoundCount - round - 1
			if prefix == keyPrefix {
				expected = (historyRoundCount-round)*historyRoundPuts - skippedCount
			}
			eventCount, err := resumeWatch(b.Context(), connection, prefix, int64(firstRevision+round*(1+historyRoundPuts)+1+skippedCount))
			if err == nil && eventCount != expected {
				return fmt.Errorf("received %d events, expected %d", eventCount, expected)
			}
			return err
		})
	}
	require.NoError(b, watchers.Wait())
	fmt.Fprintln(os.Stderr, time.Since(start).Seconds())
}

// BenchmarkResume resumes watchers on one member, each on its own connection. Beside them it reports the longest
// time of a put with its event, and that of resuming a watch on another prefix. Use -benchtime 1x.
func BenchmarkResume(b *testing.B) {
	f := newFixture(b, testcluster.Options{MemberCount: 1}, time.Hour)
	f.putKeys(servicePrefix, serviceKeyCount, "address")
	firstRevision, events := f.writeHistory(), f.client.Watch(f.ctx, "live", clientv3.WithCreatedNotify())
	<-events
	otherWatches := map[string]func() error{
		"live-event-ms": func() error {
			if _, err := f.client.Put(f.ctx, "live", ""); err != nil {
				return err
			}
			response := <-events
			return response.Err()
		},
		"other-resume-ms": func() error {
			return dropResponse(resumeWatch(f.ctx, f.client.ActiveConnection(), fmt.Sprint("other/", rand.Int()), firstRevision))
		},
	}
	for _, load := range []struct {
		watcherCount int
		prefix       string
	}{{6000, servicePrefix}, {50, keyPrefix}} {
		b.Run(fmt.Sprint(load.watcherCount, " watchers"), func(b *testing.B) {
			process := exec.CommandContext(b.Context(), testassert.RequireOK(os.Executable())(b), "-test.run=^$", "-test.bench=WatcherProcess", "-test.benchtime=1x",
				"-watchers", fmt.Sprintln(f.Members[0].Address, load.watcherCount, load.prefix, firstRevision))
			var output bytes.Buffer
			process.Stdout = &output
			report := testassert.RequireOK(process.StderrPipe())(b)
			require.NoError(b, process.Start())
			_, startErr := fmt.Fscanln(report, new(string))
			ctx, stop := context.WithCancel(f.ctx)
			var measurements errgroup.Group
			var metricMutex sync.Mutex
			for unit, action := range otherWatches {
				measurements.Go(func() error {
					longest, err := measureLongest(ctx, action)
					metricMutex.Lock()
					defer metricMutex.Unlock()
					b.ReportMetric(longest.Seconds()*1000, unit)
					return err
				})
			}
			var seconds float64
			_, err := fmt.Fscanln(report, &seconds)
			stop()
			require.NoError(b, errors.Join(startErr, err, measurements.Wait(), process.Wait()), "%s", &output)
			b.ReportMetric(seconds, "catch-up-s")
		})
	}
}
