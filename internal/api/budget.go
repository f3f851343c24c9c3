package api

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/admission"
	"github.com/nilvane/tailrace/internal/api/transport"
	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/state"
)

const (
	// smallResponseBytes is the size up to which a read of one key needs no reservation.
	smallResponseBytes = 64 << 10
	// mediumResponseBytes fits any one key, unless a setting allows larger ones.
	mediumResponseBytes = maxMessageBytes
	// largeResponseBytes leaves room below gRPC's message limit of 2 GiB.
	largeResponseBytes = 1536 << 20
	// responseGrowthFactor separates the sizes that a read tries above mediumResponseBytes.
	responseGrowthFactor = 8
	// smallReadDivisor gives the part of the memory for responses that larger reads leave free, because their clients may be slow.
	smallReadDivisor = 8
	// A response exists decoded and encoded. JSON is a third larger, and its encoder copies it.
	grpcCopyCount = 2
	jsonCopyCount = 5
	// chunkBytes covers one chunk of a RangeStream or a snapshot while it is built.
	chunkBytes = 2 * mediumResponseBytes
)

// errNoStreamMemory is Unavailable, because clients give up a watch after ResourceExhausted.
var errNoStreamMemory = status.Error(codes.Unavailable,
	"tailrace: this connection has used its share of the member's memory for streams and watches; use more members, or raise --memory-mib")

// runRead calls read with a rising maxBytes until the response fits, because its size is
// unknown until the read has run. Each attempt waits for its connection's share of the memory
// for responses. The state shares the processors between long reads. A call that already holds
// such memory must not call it: enough of those calls would wait for each other forever.
func runRead(ctx context.Context, read func(maxBytes int64) error) error {
	account := &budget.GetClient(ctx).Responses
	limitBytes, copyCount := getResponseLimit(ctx)
	for maxBytes := int64(mediumResponseBytes); ; maxBytes = selectNextReadSize(maxBytes, limitBytes) {
		reservedBytes := copyCount * maxBytes
		var headroomBytes int64
		if maxBytes > mediumResponseBytes {
			// No read waits for more free memory than the largest response needs.
			headroomBytes = min(account.GetCapacity()/smallReadDivisor, copyCount*limitBytes-reservedBytes)
		}
		awaitedBytes := reservedBytes + headroomBytes
		if copyCount == grpcCopyCount {
			// The largest read overdraws the pool by up to an eighth until it is encoded, rather than wait for the share of a slow connection.
			awaitedBytes = min(awaitedBytes, account.GetCapacity()/8*5)
		}
		if err := account.Reserve(ctx, awaitedBytes); err != nil {
			return err
		}
		account.Charge(reservedBytes - awaitedBytes)
		release := func() { account.Release(reservedBytes) }
		err := read(maxBytes)
		// The reservation lasts until the transport has charged the encoded response.
		// A long call, such as Lock, reads only single keys and would hold it while it waits.
		if err != nil || ctx.Value(longCallKey{}) != nil {
			release()
		} else if !transport.AfterEncoding(ctx, release) {
			context.AfterFunc(ctx, release)
		}
		if !errors.Is(err, state.ErrResponseTooLarge) || maxBytes >= limitBytes {
			return err
		}
	}
}

// selectNextReadSize only doubles a size that is a large part of the pool, because a read waits for all that it reserves.
// Two thirds of limitBytes is the most that fits beside the whole share of another connection.
func selectNextReadSize(maxBytes, limitBytes int64) int64 {
	next := min(maxBytes*responseGrowthFactor, max(2*maxBytes, mediumResponseBytes*responseGrowthFactor, limitBytes/6))
	if sharedBytes := limitBytes / 3 * 2; maxBytes < sharedBytes {
		return min(next, sharedBytes)
	}
	return limitBytes
}

// getResponseLimit returns the size of the largest response of the call, and how often it is held.
func getResponseLimit(ctx context.Context) (limitBytes, copyCount int64) {
	copyCount = grpcCopyCount
	if ctx.Value(connectionKey{}) != nil {
		copyCount = jsonCopyCount
	}
	return min(budget.GetClient(ctx).Responses.GetCapacity()/4*3/copyCount, largeResponseBytes), copyCount
}

// longCallKey marks the context of a call without a natural end.
type longCallKey struct{}

// canReadWithoutReservation reports whether a read of key is likely to be small, and its client is reading.
func (s *Server) canReadWithoutReservation(ctx context.Context, key []byte) bool {
	return budget.GetClient(ctx).Responses.IsWithinShare() && !s.state.Store().IsValueLarge(key, smallResponseBytes)
}

// runChunkedCall runs a short call that streams its response. It reserves no memory, because
// the call has yet to wait for its request and its barrier.
func (s *Server) runChunkedCall(ctx context.Context, run func(context.Context) error) error {
	if err := s.waitForRate(ctx); err != nil {
		return err
	}
	return s.runShortCall(ctx, admission.StoreSlots, run)
}

// runStreamedRead runs an authorized read that holds about byteCount bytes for as long as its
// client takes to receive it. Such reads share a part of the memory for responses.
func runStreamedRead(ctx context.Context, byteCount int64, read func() error) error {
	account := &budget.GetClient(ctx).StreamedReads
	return runReserved(ctx, account, min(byteCount, account.GetCapacity()/2), read)
}

// runChunkedRead is runStreamedRead for a read that reserves nothing itself.
func runChunkedRead(ctx context.Context, byteCount int64, read func() error) error {
	return runStreamedRead(ctx, byteCount, func() error { return runReserved(ctx, &budget.GetClient(ctx).Responses, byteCount, read) })
}

func runReserved(ctx context.Context, account *budget.Account, byteCount int64, run func() error) error {
	if err := account.Reserve(ctx, byteCount); err != nil {
		return err
	}
	defer account.Release(byteCount)
	return run()
}
