package state

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
)

const (
	benchmarkKeyCount  = 200_000
	benchmarkEntrySize = 1000
	benchmarkMembers   = 7
)

func formatBenchmarkKey(index uint64) string {
	return fmt.Sprintf("/registry/objects/%012d", index*7919%benchmarkKeyCount)
}

// benchmark is a Machine on disk that holds benchmarkKeyCount values of 1 KiB.
type benchmark struct {
	harness
	random *rand.Rand
	keys   *rand.Zipf
	noise  []byte
}

func newBenchmark(b *testing.B) *benchmark {
	machine, err := Open(Options{ClusterID: 1, InitialSettings: command.DefaultSettings(), Directory: b.TempDir()})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, machine.Close()) })
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	m := &benchmark{
		harness: harness{Machine: machine, t: b, now: startTime},
		random:  random, keys: rand.NewZipf(random, 1.01, 10, benchmarkKeyCount-1), noise: make([]byte, 64<<20),
	}
	// Runs of 256 random bytes alternate with runs of zeros, which compresses 2:1.
	for i := range m.noise {
		m.noise[i] = byte(random.IntN(256) * (i >> 8 & 1))
	}
	for start := uint64(0); start < benchmarkKeyCount; start += benchmarkEntrySize {
		commands := make([]command.Command, benchmarkEntrySize)
		for i := range commands {
			commands[i].Put = m.drawPut(formatBenchmarkKey(start + uint64(i)))
		}
		m.requireApplied(commands...)
	}
	return m
}

func (m *benchmark) drawPut(key string) *pb.PutRequest {
	offset := m.random.IntN(len(m.noise) - 1024)
	return &pb.PutRequest{Key: []byte(key), Value: m.noise[offset : offset+1024]}
}

// drawWrite returns 60% puts, 30% compare-and-swaps that succeed if the key exists, and 10% deletes.
func (m *benchmark) drawWrite() command.Command {
	key := formatBenchmarkKey(m.keys.Uint64())
	switch choice := m.random.IntN(10); {
	case choice < 6:
		return command.Command{Put: m.drawPut(key)}
	case choice < 9:
		compare := commandtest.NewModCompare(key, 0)
		compare.Result = pb.Compare_GREATER
		request := newTxn(m.drawPut(key))
		request.Compare, request.Failure = []*pb.Compare{compare}, commandtest.NewOperations(newRange(key, ""))
		return command.Command{Txn: request}
	default:
		return command.Command{DeleteRange: newDelete(key, "")}
	}
}

// BenchmarkApply reports the apply task's time per command. Log time advances a
// second per entry, so that long runs include the eviction of request IDs.
func BenchmarkApply(b *testing.B) {
	for _, hasRequestIDs := range []bool{false, true} {
		b.Run(fmt.Sprint("requestIDs=", hasRequestIDs), func(b *testing.B) {
			m := newBenchmark(b)
			entries := make([]Entry, (b.N+benchmarkEntrySize-1)/benchmarkEntrySize)
			for i := range entries {
				m.now += 1000
				entry := Entry{Position: m.Position() + 1 + uint64(i), Timestamp: m.now}
				for member := range uint64(benchmarkMembers) {
					entry.Batches = append(entry.Batches, Batch{Incarnation: 2 + member, Sequence: uint64(i), ExpiresAt: math.MaxInt64, NeedsResults: member == 0})
				}
				for j := range benchmarkEntrySize {
					c, batch := m.drawWrite(), &entry.Batches[j%benchmarkMembers]
					if hasRequestIDs {
						c.RequestID = commandtest.FormatUUIDv7(m.now-m.random.Int64N(1000), m.random.Uint64()>>16)
					}
					batch.Commands = append(batch.Commands, c)
				}
				if i%5 == 0 {
					entry.Batches[0].Commands[0].Clocks = m.newTick()
					entry.Batches[0].Commands[0].Clocks.Position = entry.Position - 1
				}
				entries[i] = entry
			}
			b.ReportAllocs()
			b.ResetTimer()
			for i := range entries {
				_, err := m.Apply(entries[i : i+1])
				require.NoError(b, err)
			}
			b.StopTimer()
			b.ReportMetric(float64(len(entries)*benchmarkEntrySize)/b.Elapsed().Seconds(), "writes/s")
		})
	}
}

func BenchmarkRangeOfOneKey(b *testing.B) {
	m := newBenchmark(b)
	requests := make([]*pb.RangeRequest, 1<<16)
	for i := range requests {
		requests[i] = newRange(formatBenchmarkKey(m.keys.Uint64()), "")
	}
	for _, buffer := range []*RangeBuffer{nil, {}} {
		b.Run(fmt.Sprint("buffer=", buffer != nil), func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				if response, err := m.RangeInto(buffer, anonymous, requests[i%len(requests)], 0); err != nil || response.Count != 1 {
					b.Fatal(response, err)
				}
			}
		})
	}
}

// BenchmarkExpire reports the time for 4,000 of 40,000 leases, with one key each.
func BenchmarkExpire(b *testing.B) {
	m := newBenchmark(b)
	grantLeases := func(count int64) (ids []int64) {
		var commands []command.Command
		for id := int64(1); id <= count; id++ {
			commands, ids = append(commands, newGrantCommand(id), newPutCommand(fmt.Sprint("/locks/", id), "", id)), append(ids, id)
		}
		m.requireApplied(commands...)
		return ids
	}
	ids := grantLeases(40_000)[:4000]
	for b.Loop() {
		m.requireApplied(m.newExpireCommand(ids...))
		b.StopTimer()
		grantLeases(4000)
		b.StartTimer()
	}
}
