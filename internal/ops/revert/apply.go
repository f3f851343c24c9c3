package revert

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/google/uuid"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/state"
)

// A split revert writes about 2,000 keys a second on a store at 20-80 ms, and creates fewer, which is a fraction of the reference load.
const (
	transactionConcurrency = 4
	splitTransactionKeys   = 32
	splitTransactionBytes  = 256 << 10

	maxAttemptCount  = 10
	attemptTimeout   = 30 * time.Second
	retryDelay       = time.Second
	progressInterval = 5 * time.Second
)

// Outcome counts the keys of Plan.Apply.
type Outcome struct {
	Written int `json:"written"`
	// AlreadyReverted had the target's state, as after an interrupted run.
	AlreadyReverted int `json:"already_reverted"`
	// Changed were skipped, because they have changed since the preview or the undone revisions.
	Changed int `json:"changed"`
	// TooLarge were skipped, because a conditional write of their value exceeds the cluster's --max-request-bytes, or their key its --max-key-size.
	TooLarge int `json:"too_large,omitzero"`
}

// TransactionSize is the size of a conditional write of several keys, or a limit on it.
type TransactionSize struct {
	KeyCount  int64 `json:"keys"`
	ByteCount int64 `json:"bytes"`
}

func (t TransactionSize) addStep(step Step) TransactionSize {
	return TransactionSize{t.KeyCount + 1, t.ByteCount + int64(proto.Size(newTransaction([]Step{step})))}
}

func (t TransactionSize) fitsIn(limit TransactionSize) bool {
	return t.KeyCount <= limit.KeyCount && t.ByteCount <= limit.ByteCount
}

// newTransaction writes all steps if none of their keys has changed since the preview. It is flat and has no
// second branch, so that it holds as many keys as the transaction that it undoes.
func newTransaction(steps []Step) *pb.TxnRequest {
	request := new(pb.TxnRequest)
	for _, step := range steps {
		write := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: step.Key}}}
		if step.Target != nil {
			write.Request = &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: step.Key, Value: step.Target.Value, Lease: step.Target.Lease}}
		}
		// A key that does not exist has revision 0.
		isUnchanged := &pb.Compare{Key: step.Key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: step.Preview.GetModRevision()}}
		request.Compare, request.Success = append(request.Compare, isUnchanged), append(request.Success, write)
	}
	return request
}

// writer is one call of Plan.Apply.
type writer struct {
	options      *Options
	deletions    *deletionTracker
	reportChange func(Step) error
	// liveLeases says whether each lease of the target still exists.
	liveLeases map[int64]bool

	mutex    sync.Mutex
	outcome  Outcome
	loggedAt time.Time
}

// Apply writes each key only if it has not changed since the preview, and passes the others to reportChange.
// That condition also makes it safe to repeat the plan. It uses one transaction if Summary.IsAtomic is set.
func (p *Plan) Apply(ctx context.Context, reportChange func(Step) error) (Outcome, error) {
	summary, err := p.Summarize(func(Step) error { return ctx.Err() })
	if err != nil {
		return Outcome{}, err
	}
	limit := p.options.TransactionLimit
	if !summary.IsAtomic {
		limit = TransactionSize{min(limit.KeyCount, splitTransactionKeys), min(limit.ByteCount, splitTransactionBytes)}
	}
	w := &writer{options: &p.options, deletions: p.deletions, reportChange: reportChange, liveLeases: map[int64]bool{}, loggedAt: time.Now()}
	w.outcome.Changed, w.outcome.TooLarge = summary.Counts[SkipChanged], summary.Counts[SkipTooLarge]
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(transactionConcurrency)
	var steps []Step
	var size TransactionSize
	flush := func() {
		if flushed := steps; len(flushed) > 0 {
			group.Go(func() error { return w.writeSteps(ctx, flushed) })
		}
		steps, size = nil, TransactionSize{}
	}
	err = p.ScanSteps(func(step Step) error {
		if !step.Action.isWrite() {
			return nil
		}
		if !size.addStep(step).fitsIn(limit) {
			flush()
		}
		steps, size = append(steps, step), size.addStep(step)
		return cmp.Or(ctx.Err(), w.detachEndedLease(ctx, step.Target))
	})
	if err == nil {
		flush()
	}
	err = cmp.Or(group.Wait(), err)
	return w.outcome, err
}

// detachEndedLease removes the lease from target if that lease no longer exists.
func (w *writer) detachEndedLease(ctx context.Context, target *mvccpb.KeyValue) error {
	id := target.GetLease()
	if id == 0 {
		return nil
	}
	if _, isKnown := w.liveLeases[id]; !isKnown {
		response, err := w.options.Client.TimeToLive(ctx, clientv3.LeaseID(id))
		if err != nil {
			return err
		}
		w.liveLeases[id] = response.TTL >= 0
	}
	if !w.liveLeases[id] {
		target.Lease = 0
	}
	return nil
}

// writeSteps writes in one transaction all steps whose keys have not changed.
func (w *writer) writeSteps(ctx context.Context, steps []Step) (err error) {
	for fruitlessCount := 0; ; {
		if steps, err = w.removeDeletedSteps(ctx, steps); err != nil {
			return err
		} else if len(steps) == 0 {
			break
		}
		response, err := w.commitWithRetry(ctx, newTransaction(steps))
		if state.IsKeySizeError(err) {
			if steps, err = w.removeLongestKey(steps); err != nil {
				return err
			}
			continue
		}
		if err != nil {
			return err
		} else if response.Succeeded {
			break
		}
		previousCount := len(steps)
		if steps, err = w.removeChangedSteps(ctx, steps); err != nil {
			return err
		}
		// A key that was absent can have been created and deleted again.
		if len(steps) == previousCount {
			if fruitlessCount++; fruitlessCount == maxAttemptCount {
				return fmt.Errorf("one of the %d keys from %q on keeps being created and deleted", len(steps), steps[0].Key)
			}
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.outcome.Written += len(steps); time.Since(w.loggedAt) >= progressInterval {
		w.loggedAt = time.Now()
		slog.Info("reverting keys", "written_count", w.outcome.Written)
	}
	return nil
}

// removeDeletedSteps counts and reports the creations whose keys were created and deleted after the plan.
func (w *writer) removeDeletedSteps(ctx context.Context, steps []Step) (remaining []Step, err error) {
	if !slices.ContainsFunc(steps, func(step Step) bool { return step.Action == Create }) {
		return steps, nil
	}
	if _, err := w.deletions.catchUp(ctx); err != nil {
		return nil, err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, step := range steps {
		if step.Action != Create || w.deletions.findDeletion(step.Key) == 0 {
			remaining = append(remaining, step)
		} else if err := w.skipChangedStep(step); err != nil {
			return nil, err
		}
	}
	return remaining, nil
}

// removeLongestKey counts and reports the step that creates the longest key. A member does not tell its limit.
func (w *writer) removeLongestKey(steps []Step) (remaining []Step, err error) {
	longestIndex := 0
	for index, step := range steps {
		if longest := steps[longestIndex]; step.Action == Create && (longest.Action != Create || len(step.Key) > len(longest.Key)) {
			longestIndex = index
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	skipped := steps[longestIndex]
	w.outcome.TooLarge++
	skipped.Action = SkipTooLarge
	return slices.Delete(steps, longestIndex, longestIndex+1), w.reportChange(skipped)
}

// skipChangedStep needs the mutex.
func (w *writer) skipChangedStep(step Step) error {
	w.outcome.Changed++
	step.Action = SkipChanged
	return w.reportChange(step)
}

// removeChangedSteps counts and reports the steps that it removes.
func (w *writer) removeChangedSteps(ctx context.Context, steps []Step) (unchanged []Step, err error) {
	// The present values may together exceed the largest response.
	found, err := w.readKeys(ctx, steps, true)
	if err != nil {
		return nil, err
	}
	var changed []Step
	for index, step := range steps {
		if found[index].GetModRevision() == step.Preview.GetModRevision() {
			unchanged = append(unchanged, step)
		} else {
			changed = append(changed, step)
		}
	}
	if len(changed) == 0 {
		return unchanged, nil
	}
	return unchanged, w.classifyChangedSteps(ctx, changed)
}

// classifyChangedSteps counts the steps as already reverted, or skips them.
func (w *writer) classifyChangedSteps(ctx context.Context, steps []Step) error {
	found, err := w.readKeys(ctx, steps, false)
	if errors.Is(err, state.ErrResponseTooLarge) && len(steps) > 1 {
		if err := w.classifyChangedSteps(ctx, steps[:len(steps)/2]); err != nil {
			return err
		}
		return w.classifyChangedSteps(ctx, steps[len(steps)/2:])
	} else if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index, step := range steps {
		if isEquivalent(found[index], step.Target) {
			w.outcome.AlreadyReverted++
		} else if err := w.skipChangedStep(step); err != nil {
			return err
		}
	}
	return nil
}

// readKeys returns nil for each absent key.
func (w *writer) readKeys(ctx context.Context, steps []Step, keysOnly bool) ([]*mvccpb.KeyValue, error) {
	reads := new(pb.TxnRequest)
	for _, step := range steps {
		reads.Success = append(reads.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: step.Key, KeysOnly: keysOnly}}})
	}
	response, err := w.commitWithRetry(ctx, reads)
	if err != nil {
		return nil, err
	}
	found := make([]*mvccpb.KeyValue, len(steps))
	for index, read := range response.Responses {
		if keyValues := read.GetResponseRange().GetKvs(); len(keyValues) > 0 {
			found[index] = keyValues[0]
		}
	}
	return found, nil
}

// commitWithRetry sends all attempts with one request ID. The comparison alone would
// let a delayed attempt create a key again that was deleted after the revert.
func (w *writer) commitWithRetry(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	requestID := uuid.Must(uuid.NewV7()).String()
	for attemptCount := 1; ; attemptCount++ {
		attemptContext, cancel := context.WithTimeout(client.WithRequestID(ctx, requestID), attemptTimeout)
		response, err := pb.NewKVClient(w.options.Client.ActiveConnection()).Txn(attemptContext, request, grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(math.MaxInt32))
		err = clientv3.ContextError(attemptContext, err)
		cancel()
		if attemptCount == 1 && (errors.Is(err, state.ErrRequestIDTooOld) || errors.Is(err, state.ErrRequestIDInFuture)) {
			requestID = uuid.NewString() // It has no timestamp, so the cluster stores it permanently.
			continue
		}
		if err == nil || !isTransient(err) || attemptCount == maxAttemptCount {
			return response, err
		}
		if err := (scheduler.System{}).Sleep(ctx, retryDelay); err != nil {
			return nil, err
		}
	}
}

func isTransient(err error) bool {
	code := status.Code(err)
	if etcdError, isEtcdError := errors.AsType[rpctypes.EtcdError](err); isEtcdError {
		code = etcdError.Code()
	}
	return code == codes.Unavailable || errors.Is(err, rpctypes.ErrTooManyRequests) || errors.Is(err, context.DeadlineExceeded)
}
