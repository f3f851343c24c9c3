package workload

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
)

const (
	dataDirectory   = "data/"
	markerDirectory = "preloaded/"
	minChunkSize    = 500
	// A transaction stays below etcd's defaults of 128 operations and 1.5 MiB.
	maxBatchKeyCount = 127
	maxBatchSize     = 256 << 10
	preloadTimeout   = 90 * time.Second
)

// Preload writes this shard's part of the data set, skipping what an earlier call completed.
func Preload(ctx context.Context, config Config, progress io.Writer) error {
	r, err := openRun(ctx, config, progress)
	if err != nil {
		return err
	}
	defer r.close()
	return r.preloadKeys(ctx, config.ShardIndex, config.ShardCount)
}

func (r *run) getMarkerPrefix() []byte {
	return fmt.Appendf(nil, "%s%dx%d/", r.config.Prefix+markerDirectory, r.config.KeyCount, r.config.ValueSize)
}

// preloadKeys writes chunks, which are key groups, in key order. The last
// transaction of a chunk also writes a marker key, which makes it resumable.
func (r *run) preloadKeys(ctx context.Context, shardIndex, shardCount int) error {
	markerPrefix := r.getMarkerPrefix()
	var markers pb.RangeResponse
	request := &pb.RangeRequest{Key: markerPrefix, RangeEnd: getPrefixEnd(markerPrefix), KeysOnly: true}
	if err := r.invokeControl(ctx, 0, preloadTimeout, pb.KV_Range_FullMethodName, request, &markers); err != nil {
		return fmt.Errorf("list preload markers: %w", err)
	}
	isComplete := map[string]bool{}
	for _, marker := range markers.Kvs {
		isComplete[string(marker.Key)] = true
	}

	digitCount := getDigitCount(r.config.KeyCount, minChunkSize)
	chunkCount := int(getStride(digitCount))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(r.config.PreloadConcurrency)
	var byteCount atomic.Int64
	startTime, reportTime := time.Now(), time.Now()
	// A generator of its own keeps the run's draws independent of how much was preloaded.
	chunkRandom := splitRandom(r.random)
	for index := shardIndex; index < chunkCount && groupContext.Err() == nil; index += shardCount {
		marker := fmt.Appendf(bytes.Clone(markerPrefix), "%d", index)
		if isComplete[string(marker)] {
			continue
		}
		chunk := keyGroup{reverseDigits(uint32(index)) >> (4 * (keyDigitCount - digitCount)), digitCount}
		random := splitRandom(chunkRandom)
		group.Go(func() error { return r.preloadChunk(groupContext, random, chunk, marker, &byteCount) })
		if time.Since(reportTime) > 2*time.Second {
			reportTime = time.Now()
			r.printProgress("preload: %d%%, %.0f MB/s", 100*index/chunkCount, float64(byteCount.Load())/1e6/time.Since(startTime).Seconds())
		}
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	if ctx.Err() == nil {
		r.printProgress("preload: complete, wrote %.0f MB in %.1f s", float64(byteCount.Load())/1e6, time.Since(startTime).Seconds())
	}
	return ctx.Err()
}

func (r *run) preloadChunk(ctx context.Context, random *rand.Rand, chunk keyGroup, marker []byte, byteCount *atomic.Int64) error {
	var keys [][]byte
	for rank := uint64(chunk.rank); rank < uint64(r.config.KeyCount); rank += getStride(chunk.digitCount) {
		keys = append(keys, r.keys.formatKey(uint32(rank)))
	}
	slices.SortFunc(keys, bytes.Compare)
	for len(keys) > 0 {
		var request pb.TxnRequest
		size := 0
		for ; len(keys) > 0 && len(request.Success) < maxBatchKeyCount && size < maxBatchSize; keys = keys[1:] {
			value := encodeValue(random, keys[0], drawValueSize(random, r.config.ValueSize), 0, 0)
			request.Success = append(request.Success, wrapPut(&pb.PutRequest{Key: keys[0], Value: value}))
			size += len(value)
		}
		if len(keys) == 0 {
			request.Success = append(request.Success, wrapPut(&pb.PutRequest{Key: marker}))
		}
		if err := r.invokeControl(ctx, int(r.preloadCallCount.Add(1)), preloadTimeout, pb.KV_Txn_FullMethodName, &request, &pb.TxnResponse{}); err != nil {
			return err
		}
		byteCount.Add(int64(size))
	}
	return nil
}

func reverseDigits(value uint32) uint32 {
	value = bits.ReverseBytes32(value)
	return value&0x0f0f0f0f<<4 | value>>4&0x0f0f0f0f
}
