package workload

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// WriteSource draws the write mix for a sender that sees no responses. A run
// on the same keys accepts its values and deletions as another shard's.
type WriteSource struct {
	config   Config
	random   *rand.Rand
	keys     keyspace
	ranks    zipf
	writerID uint64
	// release frees the lock of the previous lock write, if that acquired one.
	release *pb.TxnRequest
}

// NewWriteSource uses the prefix, keys, values and shares of config, and a fresh seed.
func NewWriteSource(config Config) *WriteSource {
	return &WriteSource{
		config: config, random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		keys: keyspace{config.Prefix + dataDirectory}, ranks: newZipf(config.KeyCount, config.Skew), writerID: rand.Uint64() | 1,
	}
}

// DrawWrite returns a *pb.PutRequest, *pb.TxnRequest or *pb.DeleteRangeRequest. A lock is taken under leaseID.
func (s *WriteSource) DrawWrite(leaseID int64) proto.Message {
	config := &s.config
	switch draw := s.random.Float64(); {
	case draw < config.CASShare:
		request := newSwap(s.drawPut(), 1) // No key has revision 1.
		if s.random.Float64() < casChangeShare {
			request.Compare[0].Result = pb.Compare_NOT_EQUAL
		}
		return request
	case draw < config.CASShare+config.DeleteShare:
		return &pb.DeleteRangeRequest{Key: s.keys.formatKey(s.ranks.drawRank(s.random) | deletableMask)}
	case draw >= config.CASShare+config.DeleteShare+config.LockShare:
		return s.drawPut()
	}
	request := s.release
	if s.release = nil; request == nil {
		key := fmt.Appendf(nil, "%slock/%d", config.Prefix, s.random.IntN(config.LockCount))
		request, s.release = newLockRequests(key, binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, s.writerID), s.random.Uint64()), leaseID)
	}
	return request
}

func (s *WriteSource) drawPut() *pb.PutRequest {
	key := s.keys.formatKey(s.ranks.drawRank(s.random))
	return &pb.PutRequest{Key: key, Value: encodeValue(s.random, key, drawValueSize(s.random, s.config.ValueSize), s.writerID, 0)}
}
