package simulation

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/google/uuid"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const (
	maxAttemptCount = 4
	retryDelay      = 50 * time.Millisecond
	maxLeaseTTL     = 4
)

// client sends one request at a time to members that it picks at random.
type client struct {
	simulatedCluster *simulatedCluster
	name             string
	// revision and modRevisions are the latest that the client has read.
	revision     int64
	modRevisions map[string]int64
}

func newClient(w *simulatedCluster, index int) *client {
	return &client{simulatedCluster: w, name: fmt.Sprintf("client-%d", index), revision: 1, modRevisions: map[string]int64{}}
}

func (c *client) runKeyOperations(ctx context.Context) error {
	w := c.simulatedCluster
	for {
		if err := w.Sleep(ctx, w.DrawDuration(0, w.scenario.MaxThinkTime)); err != nil {
			return err
		}
		key := fmt.Appendf(nil, "key-%d", w.Random.IntN(w.scenario.KeyCount))
		switch choice := w.Random.IntN(100); {
		case choice < 25:
			c.write(ctx, command.Command{Put: c.newPut(key)})
		case choice < 45:
			c.write(ctx, command.Command{Txn: c.newCompareAndSwap(key)})
		case choice < 48:
			c.write(ctx, command.Command{DeleteRange: &pb.DeleteRangeRequest{Key: key, RangeEnd: []byte{0}}})
		case choice < 50:
			c.write(ctx, command.Command{DeleteRange: &pb.DeleteRangeRequest{Key: key}})
		case choice < 52:
			c.write(ctx, command.Command{Compact: &pb.CompactionRequest{Revision: c.drawPastRevision()}})
		case choice < 85:
			c.callAnyMember(ctx, c.newRead(&pb.RangeRequest{}, 0))
		case choice < 90:
			c.callAnyMember(ctx, c.newRead(&pb.RangeRequest{Revision: c.drawPastRevision()}, 0))
		default:
			c.callAnyMember(ctx, c.newRead(&pb.RangeRequest{Serializable: true}, chooseOne(w.Random, 0, c.revision)))
		}
	}
}

// runLeaseOperations holds one lease after another. Some renewals come so late
// that they race with the expiry.
func (c *client) runLeaseOperations(ctx context.Context) error {
	w := c.simulatedCluster
	for ctx.Err() == nil {
		id, ttl := w.newOperationID(), command.MinLeaseTTL+w.Random.Int64N(maxLeaseTTL-command.MinLeaseTTL+1)
		if !c.write(ctx, command.Command{LeaseGrant: &pb.LeaseGrantRequest{ID: id, TTL: ttl}}) {
			continue
		}
		put := c.newPut(fmt.Appendf(nil, "lock-%d", id%3))
		put.Lease = id
		c.write(ctx, command.Command{Put: put})
		for range w.Random.IntN(4) {
			duration := time.Duration(ttl) * time.Second
			delay := chooseOne(w.Random, duration/3, w.DrawDuration(duration, duration+time.Second))
			if err := w.Sleep(ctx, delay); err != nil {
				return err
			}
			c.write(ctx, command.Command{LeaseRenew: &pb.LeaseKeepAliveRequest{ID: id}})
		}
		if w.DrawChance(0.3) {
			c.write(ctx, command.Command{LeaseRevoke: &pb.LeaseRevokeRequest{ID: id}})
		}
	}
	return ctx.Err()
}

func (w *simulatedCluster) newOperationID() int64 {
	w.lastOperationID++
	return w.lastOperationID
}

func (c *client) drawPastRevision() int64 { return 1 + c.simulatedCluster.Random.Int64N(c.revision) }

// newPut returns a request with a unique value. Pebble stores the long ones in separate files.
func (c *client) newPut(key []byte) *pb.PutRequest {
	padding := strings.Repeat(".", chooseOne(c.simulatedCluster.Random, 0, 0, 0, 80))
	if c.simulatedCluster.scenario.HasLargeValues {
		padding = "." + drawIncompressiblePadding(c.simulatedCluster.Random)
	}
	return &pb.PutRequest{Key: key, Value: fmt.Appendf(nil, "value-%d%s", c.simulatedCluster.newOperationID(), padding)}
}

func (c *client) newCompareAndSwap(key []byte) *pb.TxnRequest {
	put, modRevision := c.newPut(key), c.modRevisions[string(key)]
	c.simulatedCluster.checker.comparisons[string(put.Value)] = keyVersion{key: string(key), modRevision: modRevision}
	return &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: modRevision}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}},
	}
}

func (c *client) newTimeOrderedID() string {
	var id uuid.UUID
	binary.BigEndian.PutUint64(id[:], uint64(c.simulatedCluster.bucket.Now().UnixMilli())<<16|0x7000)
	binary.BigEndian.PutUint64(id[8:], c.simulatedCluster.Uint64()>>2|1<<63)
	return id.String()
}

// nameOperation makes proposal recognizable in the log. Auth is disabled, so the user has no other effect.
func (c *client) nameOperation(proposal *command.Command) {
	proposal.Identity = auth.Identity{User: fmt.Sprintf("%s/%v-%d", c.name, proposal.Kind(), c.simulatedCluster.newOperationID())}
}

// write reports whether proposal was answered. It retries only under a request ID.
func (c *client) write(ctx context.Context, proposal command.Command) bool {
	c.nameOperation(&proposal)
	switch {
	case proposal.LeaseRenew != nil:
	case proposal.LeaseGrant != nil:
		proposal.RequestID = chooseOne(c.simulatedCluster.Random, "", c.newTimeOrderedID())
	default:
		proposal.RequestID = chooseOne(c.simulatedCluster.Random, "", c.newTimeOrderedID(), proposal.Identity.User)
	}
	for range maxAttemptCount {
		if c.callAnyMember(ctx, c.newWrite(proposal)) {
			return true
		}
		if c.simulatedCluster.Sleep(ctx, retryDelay) != nil || proposal.RequestID == "" {
			break
		}
	}
	return false
}

// callAnyMember often gives up early, so that a retry races with the first attempt.
func (c *client) callAnyMember(ctx context.Context, handle handler) bool {
	w := c.simulatedCluster
	ctx, cancel := w.WithTimeout(ctx, chooseOne(w.Random, w.scenario.MedianLatency, 500*time.Millisecond, time.Second, 3*time.Second))
	defer cancel()
	return chooseOne(w.Random, w.members...).process.call(ctx, handle)
}

func (c *client) newWrite(proposal command.Command) handler {
	return func(ctx context.Context, g *generation) bool {
		w := c.simulatedCluster
		start := w.checker.startRequest()
		start.committed = g.GetCommittedPosition()
		result, err := g.Propose(ctx, proposal)
		if errors.Is(err, rpctypes.ErrGRPCTimeout) && !g.process.isCrashed.Load() {
			w.checker.checkTimedOutWrite(g, start)
		}
		if !c.recordAnswer(g, "write", proposal.Identity.User, start, err) {
			return false
		}
		w.checker.checkWrite(g, start, proposal, result)
		return true
	}
}

// newRead returns a read of all keys, in the steps that package api takes.
func (c *client) newRead(request *pb.RangeRequest, minimumRevision int64) handler {
	request.Key, request.RangeEnd = []byte{0}, []byte{0}
	return func(ctx context.Context, g *generation) bool {
		w := c.simulatedCluster
		start := w.checker.startRequest()
		if request.Serializable {
			if !c.recordAnswer(g, "stale read", c.name, start, g.WaitRevision(ctx, minimumRevision)) {
				return false
			}
		} else {
			if !c.recordAnswer(g, "read", c.name, start, g.Barrier(ctx)) {
				return false
			}
			w.checker.checkBarrier(g, start)
		}
		// A read of a partial state may wait, so a later one can end first.
		shownRevision, isPartial := g.minimumRevision, g.State().Store().IsPartial()
		response, err := g.State().Range(auth.Identity{}, request, 0)
		if isPartial && (err == nil || errors.Is(err, mvcc.ErrValueUnavailable) || errors.Is(err, mvcc.ErrDownloadStopped)) &&
			!c.recordAnswer(g, "read of a partial state", c.name, start, err) {
			return false
		}
		w.checker.checkRange(g, request, minimumRevision, shownRevision, response, err)
		c.revision = max(c.revision, response.GetHeader().GetRevision())
		clear(c.modRevisions)
		for _, kv := range response.GetKvs() {
			c.modRevisions[string(kv.Key)] = kv.ModRevision
		}
		return true
	}
}

// recordAnswer reports whether the member answered a request.
func (c *client) recordAnswer(g *generation, kind, name string, start requestStart, err error) bool {
	if g.process.isCrashed.Load() {
		return false
	}
	recorder := c.simulatedCluster.recorder
	recorder.tracef("%s: %s %s from %v: error %v", g.process.name, kind, name, start.time, err)
	recorder.updateDigest(name, nil)
	if err != nil {
		kind = "failed " + kind
	}
	recorder.addCount("answer: "+kind, 1)
	return err == nil
}
