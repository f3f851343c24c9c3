package state

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/base/cputime"
	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	bulkEntryBytes   = 2 << 20
	bulkEntryTxns    = 16
	bulkStreamCount  = 64
	bulkTxnPutCount  = 127
	bulkStreamLength = 5000
)

// BenchmarkBulkLoad creates keys in transactions, as fast as apply takes them. One iteration is one put, so run it with a count such as -benchtime 1000000x.
func BenchmarkBulkLoad(b *testing.B) {
	for _, valueSize := range []int{100, 1000, 100_000} {
		for _, order := range []string{"sorted", "streams", "random"} {
			b.Run(fmt.Sprintf("%d/%s", valueSize, order), func(b *testing.B) {
				machine, err := Open(Options{ClusterID: 1, InitialSettings: command.DefaultSettings(), Directory: b.TempDir()})
				require.NoError(b, err)
				defer func() { require.NoError(b, machine.Close()) }()
				entries, startCPUTime := make(chan Entry, 8), cputime.Read()
				go generateBulkEntries(machine, b.N, valueSize, order, entries)
				b.ResetTimer()
				for entry := range entries {
					_, err := machine.Apply([]Entry{entry})
					require.NoError(b, err)
				}
				b.StopTimer()
				b.ReportMetric(float64(b.N*valueSize)/1e6/b.Elapsed().Seconds(), "MB/s")
				b.ReportMetric(float64((cputime.Read()-startCPUTime).Nanoseconds())/float64(b.N), "cpu-ns/op")
			})
		}
	}
}

// generateBulkEntries also prefetches them. In the order "streams", as in `tailrace bench preload`, each transaction continues one of several sorted runs.
func generateBulkEntries(machine *Machine, putCount, valueSize int, order string, entries chan<- Entry) {
	defer close(entries)
	random, noise := rand.New(rand.NewPCG(rand.Uint64(), 0)), make([]byte, 4<<20)
	for i := range noise {
		noise[i] = byte(random.IntN(256) * (i >> 5 & 1))
	}
	var streams [bulkStreamCount]uint64
	for position, count := uint64(1), 0; count < putCount; position++ {
		entry := Entry{Position: position, Timestamp: startTime + 20*int64(position)}
		for index := range bulkEntryTxns {
			request, stream := &pb.TxnRequest{}, &streams[random.IntN(bulkStreamCount)]
			for range min(bulkTxnPutCount, bulkEntryBytes/bulkEntryTxns/valueSize, putCount-count) {
				number := uint64(count)
				switch order {
				case "random":
					number = random.Uint64() >> 16
				case "streams":
					if *stream%bulkStreamLength == 0 {
						*stream = bulkStreamLength * (random.Uint64() >> 30)
					}
					number, *stream = *stream, *stream+1
				}
				offset := random.IntN(len(noise) - valueSize)
				put := &pb.PutRequest{Key: fmt.Appendf(nil, "/registry/objects/%012x", number), Value: noise[offset:][:valueSize]}
				request.Success, count = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}), count+1
			}
			commands := []command.Command{{Txn: request}}
			machine.Prefetch(commands)
			entry.Batches = append(entry.Batches, Batch{
				Incarnation: uint64(index + 1), Sequence: position, ExpiresAt: entry.Timestamp + 1000, NeedsResults: index%benchmarkMembers == 0, Commands: commands,
			})
		}
		entries <- entry
	}
}
