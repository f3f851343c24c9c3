package state

import (
	"fmt"
	"math/bits"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/auth"
	"github.com/nilvane/tailrace/internal/checkpoint/catalog"
	"github.com/nilvane/tailrace/internal/codec"
	"github.com/nilvane/tailrace/internal/command"
	"github.com/nilvane/tailrace/internal/mvcc"
)

const (
	// maxResultBytes bounds the memory that the large responses of one call of Apply take.
	maxResultBytes = 512 << 20
	// maxCommitResponseBytes is the size of stored responses after which Apply commits early.
	maxCommitResponseBytes = 64 << 20
)

// applier is the writer's state.
//
// Apply is a pure function of the log because each field is either restored by
// Open or a cache, periodic work runs per entry and not per call, and the
// response budget decides only what is read, never what is written or hashed.
// The store has no rollback, so a command makes every check before its first write.
type applier struct {
	snapshot
	batches   batchSet
	marks     []historyMark
	leases    map[int64]*leaseState
	cohorts   leaseCohorts
	responses responseStore
	meter     workMeter

	// The fields below are valid during one call of Apply.
	batch        *mvcc.Batch
	leaseChanges []LeaseChange
	resultBytes  int64
	// entryResponseBytes is the size of the keys and values in the responses that this entry stored.
	entryResponseBytes int64
	// hasDeletionStep is set if this entry has a DeletionStep.
	hasDeletionStep bool
	// uncommittedStepCount counts the steps of deferred deletions in batch.
	uncommittedStepCount int

	// The fields below are valid during one command.
	query    query
	identity auth.Identity
	// scratch and responseBuffer are reused for encoding.
	scratch        codec.Writer
	responseBuffer []byte
}

// Apply applies consecutive entries, from Position()+1 on. Readers and restarts
// see whole entries. An error is local to this member and permanent.
func (m *Machine) Apply(entries []Entry) (Applied, error) {
	a := &m.applier
	a.leaseChanges, a.resultBytes = nil, 0
	applied := Applied{Hashes: make([]uint64, 0, len(entries))}
	for m.applyErr == nil && len(applied.Hashes) < len(entries) {
		if err := m.commitEntries(entries[len(applied.Hashes):], &applied); err != nil {
			m.applyErr = fmt.Errorf("apply after position %d: %w", m.Position(), err)
		}
	}
	if m.applyErr != nil {
		return Applied{}, m.applyErr
	}
	applied.Leases = a.newLeaseChanges(a.leaseChanges)
	return applied, nil
}

// commitEntries applies a prefix of entries, usually all of them, in one atomic write.
func (m *Machine) commitEntries(entries []Entry, applied *Applied) error {
	batch, err := m.store.NewBatch()
	if err != nil {
		return err
	}
	defer batch.Close()
	a := &m.applier
	a.batch, a.query.reader, a.uncommittedStepCount = batch, batch, 0
	batch.ReserveEvents(countCommands(entries))
	for i, responseBytes := 0, int64(0); i < len(entries) && responseBytes < maxCommitResponseBytes && a.uncommittedStepCount < maxUncommittedSteps; i++ {
		if err := a.applyEntry(&entries[i], applied); err != nil {
			return err
		}
		applied.Hashes = append(applied.Hashes, a.hash)
		responseBytes += a.entryResponseBytes
	}
	writeRecord(batch, []byte{prefixProgress}, a.encodeProgress)
	writeRecord(batch, []byte{prefixBatches}, a.batches.encode)
	m.newestAuth.Store(a.auth)
	events, err := batch.Commit()
	if err != nil {
		return err
	}
	m.committed.Store(new(a.snapshot))
	if applied.Events != nil {
		events = append(applied.Events, events...)
	}
	applied.Events = events
	return nil
}

func countCommands(entries []Entry) (count int) {
	for _, entry := range entries {
		for _, batch := range entry.Batches {
			count += len(batch.Commands)
		}
	}
	return count
}

func (a *applier) applyEntry(entry *Entry, applied *Applied) error {
	if entry.Position != a.position+1 {
		return fmt.Errorf("entry has position %d, expected %d", entry.Position, a.position+1)
	}
	a.meter.startEntry(a.getLogTime(entry.Timestamp) - a.logTime)
	a.position, a.logTime = entry.Position, a.getLogTime(entry.Timestamp)
	a.entryResponseBytes, a.hasDeletionStep = 0, false
	a.batches.removeExpired(a.logTime)
	if err := a.evictResponses(); err != nil {
		return err
	}
	if err := a.compactHistory(); err != nil {
		return err
	}
	for i := range entry.Batches {
		batch := &entry.Batches[i]
		outcome, err := a.applyBatch(batch)
		if err != nil {
			return err
		}
		a.updateHash(int64(batch.Incarnation), int64(batch.Sequence), int64(outcome.Status))
		if batch.NeedsResults {
			applied.Outcomes = append(applied.Outcomes, outcome)
		}
	}
	if err := a.advanceDeletions(); err != nil {
		return err
	}
	a.storeDebt()
	a.chunkCount += a.responses.finishEntry(a.batch)
	stats := a.batch.Stats()
	a.updateHash(int64(a.position), a.logTime, stats.CompactedRevision, stats.KeyCount, a.getUsedBytes(stats), a.chunkCount)
	return nil
}

func (a *applier) applyBatch(batch *Batch) (Outcome, error) {
	outcome := Outcome{Sequence: batch.Sequence, Status: BatchApplied}
	switch {
	case batch.ExpiresAt < a.logTime:
		outcome.Status = BatchExpired
		return outcome, nil
	case !a.batches.insert(batch.Incarnation, batch.Sequence, batch.ExpiresAt):
		outcome.Status = BatchDuplicate
		return outcome, nil
	}
	if batch.NeedsResults {
		outcome.Results = make([]Result, len(batch.Commands))
	}
	for i := range batch.Commands {
		a.query.budget = responseBudget{limit: noResponse}
		if batch.NeedsResults {
			a.query.budget.limit = max(maxResultBytes-a.resultBytes, maxStoredResponseBytes)
		}
		a.meter.startCommand()
		response, err := a.applyCommand(&batch.Commands[i])
		a.meter.finishCommand()
		if err != nil && !isClientError(err) {
			return Outcome{}, err
		}
		revision := a.batch.EndTransaction()
		a.updateHash(revision)
		if batch.NeedsResults {
			outcome.Results[i] = a.newResult(response, err, revision)
		}
	}
	return outcome, nil
}

func (a *applier) newResult(response proto.Message, err error, revision int64) Result {
	switch {
	case err != nil:
		return Result{Err: err}
	case a.query.budget.isExceeded():
		return Result{Err: newLostResponseError(revision, "its response is too large")}
	}
	a.resultBytes += a.query.budget.used
	return Result{Response: response}
}

// newLostResponseError uses a code that no client retries or mistakes for a refusal.
func newLostResponseError(revision int64, reason string) error {
	return status.Errorf(codes.AlreadyExists, "tailrace: request was processed at revision %d, but %s", revision, reason)
}

func (a *applier) applyCommand(c *command.Command) (proto.Message, error) {
	a.identity = c.Identity
	err := c.Validate()
	if err == nil {
		err = a.authorize(c)
	}
	if err != nil {
		a.hashError(err)
		return nil, err
	}
	if kind := c.Kind(); c.RequestID != "" && kind.IsFromClient() && kind != command.KindLeaseRenew {
		return a.executeOnce(c)
	}
	return a.execute(c)
}

// execute runs an authorized command. The response is meaningful only if the
// error is nil and the response budget is not exceeded.
func (a *applier) execute(c *command.Command) (proto.Message, error) {
	response, err := a.dispatch(c)
	if err != nil {
		a.hashError(err)
	}
	return response, err
}

func (a *applier) dispatch(c *command.Command) (proto.Message, error) {
	if err := a.checkAlarms(c); err != nil {
		return nil, err
	}
	switch c.Kind() {
	case command.KindPut:
		if err := a.checkPut(c.Put); err != nil {
			return nil, err
		}
		return a.executePut(c.Put)
	case command.KindDeleteRange:
		return a.executeDeleteRange(c.DeleteRange)
	case command.KindTxn:
		return a.query.executeTxn(c.Txn, a)
	case command.KindCompact:
		return &pb.CompactionResponse{Header: a.query.newHeader()}, a.batch.Compact(c.Compact.Revision)
	case command.KindLeaseGrant:
		return a.grantLease(c.LeaseGrant)
	case command.KindLeaseRevoke:
		err := a.revokeLease(c.LeaseRevoke.ID)
		return &pb.LeaseRevokeResponse{Header: a.query.newHeader()}, err
	case command.KindLeaseRenew:
		return a.executeRenew(c.LeaseRenew.ID), nil
	case command.KindAlarm:
		return a.executeAlarm(c.Alarm)
	case command.KindAuth:
		return c.Auth.NewResponse(a.query.newHeader()), a.updateAuth(c.Auth)
	case command.KindLeaseExpire:
		return nil, a.expireLeases(c.LeaseExpire)
	case command.KindLeaseTick:
		a.advanceLeaseClock(c.LeaseTick)
	case command.KindSettings:
		if c.ExpectedSettings != (command.Settings{}) && c.ExpectedSettings != a.settings {
			return nil, ErrSettingsChanged
		}
		a.settings = *c.Settings
		a.meter.configure(&a.settings)
		a.writeHashedRecord([]byte{prefixSettings}, a.settings.Encode)
	case command.KindCheckpoint:
		if a.catalog.Apply(*c.Checkpoint, a.getDate()) {
			a.writeHashedRecord([]byte{prefixCatalog}, func(w *codec.Writer) { w.WriteBytes(a.catalog.Encode()) })
		}
	case command.KindDeletionStep:
		a.hasDeletionStep = true
	case command.KindTimeCorrection:
		a.correctTime(c.TimeCorrection)
	case command.KindInvalid:
		return nil, status.Error(codes.InvalidArgument, "tailrace: empty command")
	}
	return nil, nil
}

func (a *applier) updateAuth(operation *auth.Operation) error {
	next, err := a.auth.Apply(operation)
	if err != nil {
		return err
	}
	a.auth = next
	a.writeHashedRecord([]byte{prefixAuth}, next.Encode)
	return nil
}

func (a *applier) decodeCatalog(r *codec.Reader) {
	var err error
	if a.catalog, err = catalog.Decode(r.ReadBytes()); err != nil {
		r.Fail(err)
	}
}

// updateHash folds values into the running hash. Each step is a bijection of the
// hash, so a difference between members persists.
func (a *applier) updateHash(values ...int64) {
	for _, value := range values {
		a.hash = bits.RotateLeft64((a.hash^uint64(value))*0x9e3779b97f4a7c15, 31) + 1
	}
}

func (a *applier) hashError(err error) {
	a.updateHash(int64(status.Code(err)))
}

func hashBytes(data []byte) int64 { return int64(xxhash.Sum64(data)) }

func (a *applier) writeHashedRecord(key []byte, encode func(*codec.Writer)) {
	writeRecord(a.batch, key, func(w *codec.Writer) {
		encode(w)
		a.updateHash(hashBytes(key), hashBytes(*w))
	})
}
