package revert

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/google/uuid"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/state"
)

// A revert writes about 2,000 keys a second on a store at 20-80 ms, which is a fraction of the reference load.
const (
	transactionConcurrency = 4
	maxTransactionKeys     = 32
	maxTransactionBytes    = 256 << 10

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
	// Changed were skipped, because they have changed since the preview.
	Changed int `json:"changed"`
	// TooLarge were skipped, because a conditional write of their value exceeds the cluster's --max-request-bytes.
	TooLarge int `json:"too_large,omitzero"`
}

// transactionSize divides steps into transactions.
type transactionSize struct{ keyCount, byteCount int }

// addStep reports whether step ends a transaction and starts the next.
func (t *transactionSize) addStep(step Step, limit transactionSize) (isFull bool) {
	// The key appears in the comparison and in both branches.
	size := 3*len(step.Key) + len(step.Target.GetValue())
	if isFull = t.keyCount == limit.keyCount || t.keyCount > 0 && t.byteCount+size > limit.byteCount; isFull {
		*t = transactionSize{}
	}
	t.keyCount, t.byteCount = t.keyCount+1, t.byteCount+size
	return isFull
}

// writer is one call of Plan.Apply.
type writer struct {
	options      *Options
	reportChange func(Step) error
	// liveLeases says whether each lease of the target still exists.
	liveLeases map[int64]bool

	mutex    sync.Mutex
	outcome  Outcome
	loggedAt time.Time
}

// Apply writes each key only if it has not changed since the preview, and passes the others to
// reportChange. That condition also makes it safe to repeat the plan.
func (p *Plan) Apply(ctx context.Context, reportChange func(Step) error) (Outcome, error) {
	w := &writer{options: &p.options, reportChange: reportChange, liveLeases: map[int64]bool{}, loggedAt: time.Now()}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(transactionConcurrency)
	var steps []Step
	var transaction transactionSize
	flush := func() {
		if flushed := steps; len(flushed) > 0 {
			group.Go(func() error { return w.writeSteps(ctx, flushed) })
		}
		steps = nil
	}
	err := p.ScanSteps(func(step Step) error {
		if step.Action == SkipLeased {
			return nil
		}
		if transaction.addStep(step, p.transactionLimit) {
			flush()
		}
		steps = append(steps, step)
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

func newOperation(step Step) clientv3.Op {
	key := string(step.Key)
	write := clientv3.OpDelete(key)
	if step.Target != nil {
		write = clientv3.OpPut(key, string(step.Target.Value), clientv3.WithLease(clientv3.LeaseID(step.Target.Lease)))
	}
	// A key that does not exist has revision 0.
	isUnchanged := clientv3.Compare(clientv3.ModRevision(key), "=", step.Preview.GetModRevision())
	return clientv3.OpTxn([]clientv3.Cmp{isUnchanged}, []clientv3.Op{write}, []clientv3.Op{clientv3.OpGet(key)})
}

func (w *writer) writeSteps(ctx context.Context, steps []Step) error {
	operations := make([]clientv3.Op, len(steps))
	for index, step := range steps {
		operations[index] = newOperation(step)
	}
	responses, err := w.commitOperations(ctx, operations)
	if len(steps) == 1 && isTooLarge(err) {
		responses, err = w.commitLargeStep(ctx, steps[0])
	}
	if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index, step := range steps {
		nested := responses[index]
		var current *mvccpb.KeyValue
		if found := nested.Responses[0].GetResponseRange().GetKvs(); len(found) > 0 {
			current = found[0]
		}
		switch {
		case nested.Succeeded:
			w.outcome.Written++
		case isEquivalent(current, step.Target):
			w.outcome.AlreadyReverted++
		case current.GetModRevision() == step.Preview.GetModRevision():
			w.outcome.TooLarge++
			step.Action = SkipTooLarge
			err = cmp.Or(err, w.reportChange(step))
		default:
			w.outcome.Changed++
			step.Action = SkipChanged
			err = cmp.Or(err, w.reportChange(step))
		}
	}
	if time.Since(w.loggedAt) >= progressInterval {
		w.loggedAt = time.Now()
		w.options.Source.Store.Logger.Info("reverting keys", "written_count", w.outcome.Written)
	}
	return err
}

// commitOperations commits the results of newOperation together, and returns the response of each.
func (w *writer) commitOperations(ctx context.Context, operations []clientv3.Op) (responses []*pb.TxnResponse, err error) {
	if len(operations) == 1 {
		response, err := w.commitWithRetry(ctx, operations[0])
		return []*pb.TxnResponse{response}, err
	}
	response, err := w.commitWithRetry(ctx, clientv3.OpTxn(nil, operations, nil))
	for _, nested := range response.GetResponses() {
		responses = append(responses, nested.GetResponseTxn())
	}
	return responses, err
}

// commitLargeStep saves space by reading the key in a separate request. If the write is still too large, the response has only that read.
func (w *writer) commitLargeStep(ctx context.Context, step Step) ([]*pb.TxnResponse, error) {
	compares, writes, _ := newOperation(step).Txn()
	response, err := w.commitWithRetry(ctx, clientv3.OpTxn(compares, writes, nil))
	if response.GetSucceeded() || err != nil && !isTooLarge(err) {
		return []*pb.TxnResponse{response}, err
	}
	current, err := w.options.Client.Get(ctx, string(step.Key))
	return []*pb.TxnResponse{{Responses: []*pb.ResponseOp{{Response: &pb.ResponseOp_ResponseRange{ResponseRange: (*pb.RangeResponse)(current)}}}}}, err
}

// commitWithRetry sends all attempts with one request ID. The comparison alone would
// let a delayed attempt create a key again that was deleted after the revert.
func (w *writer) commitWithRetry(ctx context.Context, transaction clientv3.Op) (*pb.TxnResponse, error) {
	requestID := uuid.Must(uuid.NewV7()).String()
	for attemptCount := 1; ; attemptCount++ {
		attemptContext, cancel := context.WithTimeout(client.WithRequestID(ctx, requestID), attemptTimeout)
		response, err := w.options.Client.Do(attemptContext, transaction)
		cancel()
		if attemptCount == 1 && (errors.Is(err, state.ErrRequestIDTooOld) || errors.Is(err, state.ErrRequestIDInFuture)) {
			requestID = uuid.NewString() // It has no timestamp, so the cluster stores it permanently.
			continue
		}
		if err == nil || !isTransient(err) || attemptCount == maxAttemptCount {
			return (*pb.TxnResponse)(response.Txn()), err
		}
		if err := (scheduler.System{}).Sleep(ctx, retryDelay); err != nil {
			return nil, err
		}
	}
}

// isTooLarge includes gRPC's refusal of a request far above the limit, which only its text identifies.
func isTooLarge(err error) bool {
	return errors.Is(err, rpctypes.ErrRequestTooLarge) || status.Code(err) == codes.ResourceExhausted && strings.Contains(err.Error(), "message larger than max")
}

func isTransient(err error) bool {
	code := status.Code(err)
	if etcdError, isEtcdError := errors.AsType[rpctypes.EtcdError](err); isEtcdError {
		code = etcdError.Code()
	}
	return code == codes.Unavailable || errors.Is(err, rpctypes.ErrTooManyRequests) || errors.Is(err, context.DeadlineExceeded)
}
