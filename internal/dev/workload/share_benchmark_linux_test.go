package workload

import (
	"cmp"
	"context"
	"flag"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	apiwatch "github.com/nilvane/tailrace/internal/api/watch"
	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

var (
	shareScale     = flag.Float64("share.scale", 16, "multiple of the reference load")
	shareKeyCount  = flag.Int("share.keys", 1_000_000, "number of keys")
	shareDirectory = flag.String("share.directory", "", "directory that keeps the state between runs; the default is temporary")
	shareCacheSize = flag.Int64("share.cache", 0, "size of the caches in bytes; 0 is the default")
	shareWarmUp    = flag.Duration("share.warm-up", 20*time.Second, "duration of the load before the measurement")
	shareDuration  = flag.Duration("share.duration", 20*time.Second, "duration of the measurement")
	shareRetention = flag.Duration("share.retention", 10*time.Second, "history retention")
	shareProfile   = flag.String("share.profile", "", "file for a CPU profile of the measurement")
	shareHasReads  = flag.Bool("share.reads", true, "run the reads and watches beside the writes")
)

const (
	shareMemberCount      = 7
	sharePositionInterval = 22 * time.Millisecond
	shareReaderCount      = 4
	// shareQueuedEntries is the number of entries that are decoded ahead of apply, as during their PUTs.
	shareQueuedEntries = 2
	shareLeaseID       = 1
)

// memberShare runs everything that a member does for the reference load, except for its sockets and the log protocol.
type memberShare struct {
	b       *testing.B
	config  Config
	keys    keyspace
	ranks   zipf
	machine *state.Machine
	hub     *apiwatch.Hub
	// generatorNanoseconds is the CPU time spent on creating writes, which other members' clients spend in a cluster.
	generatorNanoseconds atomic.Int64
}

// BenchmarkMemberShare measures the cores that one member's share of a load takes in decoding, apply, storage,
// reads and watches. Run it with -benchtime=1x and GOGC=800 GOMEMLIMIT=5GiB, which a member sets for itself.
func BenchmarkMemberShare(b *testing.B) {
	s := newMemberShare(b)
	ctx, cancel := context.WithCancel(b.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	if *shareHasReads {
		s.startWatches(ctx, &tasks)
	}
	entries := s.startEntries(ctx, &tasks)
	s.runLoad(entries, *shareWarmUp)
	if *shareProfile != "" {
		file, err := os.Create(*shareProfile)
		require.NoError(b, err)
		defer file.Close()
		require.NoError(b, pprof.StartCPUProfile(file))
		defer pprof.StopCPUProfile()
	}
	start, before, generatorBefore, eventsBefore := time.Now(), getUsage(syscall.RUSAGE_SELF), s.generatorNanoseconds.Load(), s.hub.GetStatistics().SentEventCount
	durations := s.runLoad(entries, *shareDuration)
	seconds, after := time.Since(start).Seconds(), getUsage(syscall.RUSAGE_SELF)
	cores := (sumCPUTime(after) - sumCPUTime(before) - time.Duration(s.generatorNanoseconds.Load()-generatorBefore)).Seconds() / seconds
	deliveredScale := *shareScale * float64(len(durations)) * sharePositionInterval.Seconds() / seconds
	slices.Sort(durations)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(deliveredScale, "scale")
	b.ReportMetric(cores, "cores")
	b.ReportMetric(cores/deliveredScale/s.config.WriteRate*1e6, "cpu-µs/write")
	b.ReportMetric(durations[len(durations)/2].Seconds()*1e3, "apply-p50-ms")
	b.ReportMetric(durations[len(durations)*99/100].Seconds()*1e3, "apply-p99-ms")
	b.ReportMetric(float64(s.hub.GetStatistics().SentEventCount-eventsBefore)/seconds, "events/s")
	b.ReportMetric(float64(after.Inblock-before.Inblock)*512e-6/seconds, "read-MB/s")
	b.ReportMetric(float64(after.Oublock-before.Oublock)*512e-6/seconds, "write-MB/s")
	b.ReportMetric(float64(s.machine.Store().DiskBytes()>>20), "disk-MB")
	b.ReportMetric(float64(after.Maxrss>>10), "peak-MB")
}

func getUsage(subject int) (usage syscall.Rusage) {
	_ = syscall.Getrusage(subject, &usage) // It fails only on an invalid argument.
	return usage
}

func sumCPUTime(usage syscall.Rusage) time.Duration {
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func newMemberShare(b *testing.B) *memberShare {
	config := NewReferenceConfig()
	config.KeyCount = *shareKeyCount
	machine, err := state.Open(state.Options{ClusterID: 1, InitialSettings: command.DefaultSettings(), Directory: cmp.Or(*shareDirectory, b.TempDir()), CacheSize: *shareCacheSize})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, machine.Close()) })
	s := &memberShare{b: b, config: config, keys: keyspace{config.Prefix + dataDirectory}, ranks: newZipf(config.KeyCount, config.Skew), machine: machine}
	settings := command.DefaultSettings()
	settings.HistoryRetention, settings.HistoryBytes = *shareRetention, 1<<20
	s.applyCommands([]command.Command{{Settings: &settings}, {LeaseGrant: &pb.LeaseGrantRequest{ID: shareLeaseID, TTL: 3600}}})
	if machine.Revision() == 1 {
		s.preloadKeys()
	}
	s.hub = apiwatch.NewHub(machine.Store(), apiwatch.Options{})
	b.Cleanup(s.hub.Close)
	return s
}

func (s *memberShare) applyCommands(commands []command.Command) {
	s.applyBatches([]state.Batch{{Commands: commands}})
}

// applyBatches applies one entry. The first batch stands for this member's own.
func (s *memberShare) applyBatches(batches []state.Batch) state.Applied {
	position, timestamp := s.machine.Position()+1, s.machine.LogTime()+sharePositionInterval.Milliseconds()
	for index := range batches {
		batch := &batches[index]
		batch.Incarnation, batch.Sequence, batch.ExpiresAt, batch.NeedsResults = uint64(index+1), position, timestamp+time.Minute.Milliseconds(), index == 0
	}
	applied, err := s.machine.Apply([]state.Entry{{Position: position, Timestamp: timestamp, Batches: batches}})
	require.NoError(s.b, err)
	return applied
}

// preloadKeys writes the keys in the order of their ranks, as `tailrace bench preload` does.
func (s *memberShare) preloadKeys() {
	const entrySize, workerCount = 2000, 4
	entries := make(chan []command.Command, workerCount)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(rand.Uint64(), 0))
			for start := worker * entrySize; start < s.config.KeyCount; start += workerCount * entrySize {
				commands := make([]command.Command, min(entrySize, s.config.KeyCount-start))
				for index := range commands {
					key := s.keys.formatKey(uint32(start + index))
					commands[index].Put = &pb.PutRequest{Key: key, Value: encodeValue(random, key, drawValueSize(random, s.config.ValueSize), 1, 0)}
				}
				s.machine.Prefetch(commands)
				entries <- commands
			}
		})
	}
	go func() {
		workers.Wait()
		close(entries)
	}()
	for commands := range entries {
		s.applyCommands(commands)
	}
}

// getPositionCount returns the part of a rate that falls into one position.
func getPositionCount(rate float64) int {
	return int(math.Round(rate * *shareScale * sharePositionInterval.Seconds() / shareMemberCount))
}

// startEntries returns a channel of decoded and prefetched batches for each member.
func (s *memberShare) startEntries(ctx context.Context, tasks *sync.WaitGroup) (members []chan state.Batch) {
	for range shareMemberCount {
		payloads, batches := make(chan []byte, shareQueuedEntries), make(chan state.Batch, shareQueuedEntries)
		members = append(members, batches)
		tasks.Go(func() {
			pprof.Do(ctx, pprof.Labels("task", "generator"), func(ctx context.Context) { s.generatePayloads(ctx, payloads) })
		})
		tasks.Go(func() {
			for payload := range payloads {
				entry, err := replica.DecodeEntry(logformat.Entry{Batches: []logformat.Batch{{Payload: payload}}})
				if err != nil {
					s.b.Error(err)
					return
				}
				s.machine.Prefetch(entry.Batches[0].Commands)
				select {
				case batches <- entry.Batches[0]:
				case <-ctx.Done():
				}
			}
		})
	}
	return members
}

func (s *memberShare) generatePayloads(ctx context.Context, payloads chan<- []byte) {
	defer close(payloads)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1))
	source, records := NewWriteSource(s.config), make([][]byte, getPositionCount(s.config.WriteRate))
	var list codec.Writer
	for ctx.Err() == nil {
		before := sumCPUTime(getUsage(syscall.RUSAGE_THREAD))
		for index := range records {
			var drawn command.Command
			switch request := source.DrawWrite(shareLeaseID).(type) {
			case *pb.PutRequest:
				drawn.Put = request
			case *pb.TxnRequest:
				drawn.Txn = request
			case *pb.DeleteRangeRequest:
				drawn.DeleteRange = request
			}
			records[index] = command.Encode(drawn)
		}
		list = list[:0]
		codec.WriteList(&list, records, (*codec.Writer).WriteBytes)
		payload := compressor.EncodeAll(list, nil)
		s.generatorNanoseconds.Add(int64(sumCPUTime(getUsage(syscall.RUSAGE_THREAD)) - before))
		payloads <- payload
	}
}

// startWatches opens streams that encode their responses and discard them.
func (s *memberShare) startWatches(ctx context.Context, tasks *sync.WaitGroup) {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	groups := planWatches(random, s.ranks, s.config.WatchCount/shareMemberCount, s.config.getFanOut()/shareMemberCount)
	streams := make([]chan *pb.WatchRequest, s.config.ClientCount/shareMemberCount)
	for index := range streams {
		requests, buffer, header := make(chan *pb.WatchRequest), make([]byte, 0, 16<<10), &pb.ResponseHeader{}
		streams[index] = requests
		tasks.Go(func() {
			_ = s.hub.Serve(ctx, apiwatch.Connection{Requests: requests, Send: func(response *apiwatch.Response) error {
				if _, fits := response.AppendSmall(buffer, header); !fits {
					response.Encode(header)
				}
				return nil
			}})
		})
	}
	for index, group := range groups {
		key, end := s.keys.formatRange(group)
		streams[index%len(streams)] <- &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key, RangeEnd: end}}}
	}
}

// runLoad applies an entry in each interval, or at once if it is behind, and returns the duration of each apply.
func (s *memberShare) runLoad(members []chan state.Batch, duration time.Duration) (durations []time.Duration) {
	var readers sync.WaitGroup
	defer readers.Wait()
	for origin := time.Now(); time.Since(origin) < duration; {
		time.Sleep(time.Until(origin.Add(time.Duration(len(durations)) * sharePositionInterval)))
		batches := make([]state.Batch, len(members))
		for index, member := range members {
			batches[index] = <-member
		}
		start := time.Now()
		s.hub.Publish(s.applyBatches(batches).Events)
		durations = append(durations, time.Since(start))
		if readers.Wait(); *shareHasReads {
			for range shareReaderCount {
				readers.Go(func() { s.readKeys(getPositionCount(s.config.ReadRate) / shareReaderCount) })
			}
		}
	}
	return durations
}

var shareRangeBuffers = sync.Pool{New: func() any { return new(state.RangeBuffer) }}

func (s *memberShare) readKeys(count int) {
	random, buffer := rand.New(rand.NewPCG(rand.Uint64(), 0)), shareRangeBuffers.Get().(*state.RangeBuffer)
	defer shareRangeBuffers.Put(buffer)
	for range count {
		rank, request := s.ranks.drawRank(random), &pb.RangeRequest{}
		var response *pb.RangeResponse
		var err error
		if random.Float64() < s.config.RangeShare {
			request.Key, request.RangeEnd = s.keys.formatRange(newKeyGroup(rank, getDigitCount(s.config.KeyCount, minRangeSize)))
			request.Limit = rangeLimit
			response, err = s.machine.Range(auth.Identity{}, request, 0)
		} else {
			request.Key = s.keys.formatKey(rank)
			response, err = s.machine.RangeInto(buffer, auth.Identity{}, request, 0)
		}
		if err != nil || (len(response.Kvs) == 0 && !isDeletable(rank)) {
			s.b.Errorf("range at key %q returned %v and error %v", request.Key, response, err)
			return
		}
		for _, keyValue := range response.Kvs {
			if _, isValid := decodeValue(keyValue.Key, keyValue.Value); !isValid {
				s.b.Errorf("key %q has a corrupt value", keyValue.Key)
			}
		}
	}
}
