package state

import (
	"fmt"
	"math/bits"
	"net/netip"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/catalog"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const (
	defaultEventLimit = 64 << 20
	// maxCommitResponseBytes is the size of stored responses after which Apply commits early.
	maxCommitResponseBytes = 8 << 20
	// prefetchedCommandCount is the number of commands whose CPU cache misses apply overlaps.
	prefetchedCommandCount = 32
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
	holds     historyHolds
	accounts  prefixAccounts
	churn     churnSketch
	// responseUsage is empty below FeatureStrictApply.
	responseUsage responseUsage
	// provisionalPosition, unless 0, is the last position that the newest mark covers. It may have committed after the mark's time.
	provisionalPosition uint64
	// eventLimit bounds the memory of the events of one call of Apply.
	eventLimit int64
	// revisionLimit is 0 unless SetRevisionLimit has set it.
	revisionLimit int64
	origins       originList

	// The fields below are valid during one call of Apply.
	batch        *mvcc.Batch
	leaseChanges []LeaseChange
	// entryTimestamp is below the date while an earlier, wrong one keeps that ahead.
	entryTimestamp int64
	// resultBytes and eventBytes are the memory of the results and events so far.
	resultBytes, eventBytes int64
	// resultKeyCount and entryResponseKeyCount are the work that this entry spent on results and on stored responses.
	resultKeyCount, entryResponseKeyCount int64
	// entryResponseBytes is the size of the keys and values in the responses that this entry stored.
	entryResponseBytes int64
	// pendingCount is Entry.PendingCount.
	pendingCount uint64
	// These describe the commands of this entry.
	hasCommand, hasClientCommand, hasDeletionStep, hasCatalogChange bool
	// revisionCounts becomes the Origins.RevisionCounts of this entry.
	revisionCounts codec.Writer
	// uncommittedStepCount counts the steps of deferred deletions in batch.
	uncommittedStepCount int

	// The fields below are valid during one command.
	query       query
	identity    auth.Identity
	requestID   string
	needsResult bool
	// plannedPutBytes is the size of the puts that checkChurn has admitted.
	plannedPutBytes int64
	// plannedAccounts are those whose plannedBytes is set.
	plannedAccounts []*prefixAccount
	clientAddress   netip.AddrPort
	proxiedCaller   uint64
	// hasPrepaidDeletions is set if checkDeletionBacklog has paid for deleting the small ranges key by key.
	hasPrepaidDeletions bool
	// isRepeat is set if the command is a retry.
	isRepeat bool
	// repeated is set if the command is a retry whose response is deferred. It replaces the error in the proposer's result.
	repeated *DeferredResponse
	// scratch and responseBuffer are reused for encoding.
	scratch        codec.Writer
	responseBuffer []byte
}

// Apply applies consecutive entries, from Position()+1 on. Readers and restarts
// see whole entries. An error is local to this member and permanent.
func (m *Machine) Apply(entries []Entry) (Applied, error) {
	a := &m.applier
	a.leaseChanges, a.resultBytes, a.eventBytes = nil, 0, 0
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
	a.observeSizes()
	batch.LimitEvents(a.eventLimit - a.eventBytes)
	batch.ReserveEvents(estimateEventCount(entries))
	for i, responseBytes := 0, int64(0); i < len(entries) && responseBytes < maxCommitResponseBytes && a.uncommittedStepCount < maxUncommittedSteps; i++ {
		if err := a.applyEntry(&entries[i], applied); err != nil {
			return err
		}
		if err := m.CheckLeaseCount(); err != nil {
			return err
		}
		applied.Hashes = append(applied.Hashes, a.hash)
		responseBytes += a.entryResponseBytes
	}
	writeRecord(batch, []byte{prefixProgress}, a.encodeProgress)
	writeRecord(batch, []byte{prefixBatches}, a.batches.encode)
	if a.rules.metersWork {
		writeRecord(batch, []byte{prefixDebt}, a.meter.encodeDebt)
	}
	if a.hasAgeClock() {
		writeRecord(batch, []byte{prefixClock}, a.clock.encode)
	}
	a.storePrefixAccounts()
	a.storeChurn()
	a.storeResponseUsage()
	a.retainHistory()
	m.newestAuth.Store(a.auth)
	events, err := batch.Commit()
	if err != nil {
		return err
	}
	m.committed.Store(new(a.snapshot))
	if len(events) > 0 && events[0].IsGap {
		a.eventBytes = 0
	} else if applied.Events != nil {
		events = append(applied.Events, events...)
	}
	a.eventBytes += batch.GetEventBytes()
	applied.Events = events
	return nil
}

func estimateEventCount(entries []Entry) (count int) {
	for _, entry := range entries {
		for _, batch := range entry.Batches {
			for index := range batch.Commands {
				count += max(len(batch.Commands[index].Txn.GetSuccess()), 1)
			}
		}
	}
	return count
}

func (a *applier) applyEntry(entry *Entry, applied *Applied) error {
	if entry.Position != a.position+1 {
		return fmt.Errorf("entry has position %d, expected %d", entry.Position, a.position+1)
	}
	if !a.hasAgeClock() && a.rules.usesAgeClock {
		if err := a.startAgeClock(); err != nil {
			return err
		}
	}
	elapsedMillis := a.getLogTime(entry.Timestamp) - a.logTime
	a.meter.startEntry(elapsedMillis)
	a.holds.advanceTime(elapsedMillis)
	a.position, a.pendingCount = entry.Position, entry.PendingCount
	a.advanceDate(entry)
	a.hasCommand, a.hasCatalogChange = false, false
	a.entryResponseBytes, a.hasDeletionStep, a.hasClientCommand = 0, false, false
	a.resultKeyCount, a.entryResponseKeyCount = 0, 0
	a.batches.removeExpired(a.logTime)
	a.discountDateReturn(elapsedMillis)
	if err := a.removeExpiredData(); err != nil {
		return err
	}
	baseRevision := a.batch.Stats().Revision
	a.revisionCounts = a.revisionCounts[:0]
	for i := range entry.Batches {
		batch := &entry.Batches[i]
		outcome, err := a.applyBatch(batch)
		if err != nil {
			return err
		}
		if outcome.Status != BatchApplied {
			a.revisionCounts.WriteCount(0)
		}
		a.updateHash(int64(batch.Incarnation), int64(batch.Sequence), int64(outcome.Status))
		if batch.NeedsResults {
			applied.Outcomes = append(applied.Outcomes, outcome)
		}
	}
	if err := a.advanceDeletions(); err != nil {
		return err
	}
	if err := a.measurePrefixes(); err != nil {
		return err
	}
	if a.meter.debt != (work{}) {
		a.updateHash(a.meter.debt.keys, a.meter.debt.bytes)
	}
	if err := a.finishResponses(); err != nil {
		return err
	}
	if a.hasAgeClock() {
		a.finishClockEntry()
	}
	stats := a.batch.Stats()
	if stats.Revision > baseRevision {
		a.origins.add(Origins{Position: a.position, Date: a.getDate(), BaseRevision: baseRevision, LastRevision: stats.Revision, RevisionCounts: a.revisionCounts})
	}
	a.updateHash(int64(a.position), a.logTime, stats.CompactedRevision, stats.KeyCount, a.getUsedBytes(stats), a.chunkCount)
	return nil
}

// removeExpiredData runs before each entry, and at each tick of the age clock.
func (a *applier) removeExpiredData() error {
	if err := a.evictResponses(); err != nil {
		return err
	}
	a.expireRetryHolds(a.hasAlarm(pb.AlarmType_NOSPACE))
	if !a.hasAgeClock() {
		return a.compactHistoryByLogTime()
	}
	return a.compactHistory()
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
	commands, err := batch.getCommands()
	if err != nil {
		return Outcome{}, err
	}
	a.hasCommand = a.hasCommand || len(commands) > 0
	if a.needsResult = batch.NeedsResults; a.needsResult {
		outcome.Results = make([]Result, len(commands))
	}
	revision := a.batch.Stats().Revision
	a.revisionCounts.WriteCount(len(commands))
	for i := range commands {
		if a.isAtRevisionLimit(revision) {
			a.revisionCounts.WriteUint(0)
			continue
		}
		if i%prefetchedCommandCount == 0 {
			var keys [prefetchedCommandCount][]byte
			a.batch.PrefetchCacheLines(appendWrittenKeys(keys[:0], commands[i:min(i+prefetchedCommandCount, len(commands))]))
		}
		if err := a.applyClockReading(commands[i].Clocks); err != nil {
			return Outcome{}, err
		}
		a.query.budget, a.repeated = a.newLocalBudget(a.needsResult), nil
		a.meter.startCommand()
		response, err := a.applyCommand(&commands[i], batch.ExpiresAt)
		a.meter.finishCommand(err != nil)
		if err != nil && !isClientError(err) {
			return Outcome{}, err
		}
		baseRevision := revision
		revision = a.batch.EndTransaction()
		a.updateHash(revision)
		a.revisionCounts.WriteUint(uint64(revision - baseRevision))
		if a.needsResult {
			outcome.Results[i] = a.newResult(&commands[i], response, err, baseRevision, revision)
		}
	}
	return outcome, nil
}

func (a *applier) applyCommand(c *command.Command, batchExpiresAt int64) (proto.Message, error) {
	a.hasClientCommand = a.hasClientCommand || c.Kind().IsFromClient()
	a.identity, a.clientAddress, a.proxiedCaller, a.plannedPutBytes = c.Identity, c.ClientAddress, c.Annotations.ProxiedCaller, 0
	a.requestID = c.RequestID
	a.resetPlannedAccounts()
	a.isRepeat, a.query.keepsLeases = false, a.rules.keepsLeasesInKeysOnly
	var err, unsupportedErr error
	if c.Settings != nil {
		unsupportedErr = c.Settings.CheckSupported()
	}
	if unsupportedErr == nil {
		err = a.validateCommand(c) // The proposer of a later version has validated the fields that this build lacks.
	}
	if err == nil && batchExpiresAt-c.DelayMillis < a.logTime {
		err = rpctypes.ErrGRPCTimeout
	}
	if err == nil {
		err = a.authorize(c)
	}
	if err != nil {
		a.hashError(err)
		return nil, err
	}
	// Only a refusal that every build gives lets this one go on. The record of a request ID covers all fields.
	if unsupportedErr != nil && (c.RequestID != "" || !a.haveSettingsChanged(c)) {
		return nil, unsupportedErr
	}
	if kind := c.Kind(); c.RequestID != "" && kind.IsFromClient() && kind != command.KindLeaseRenew {
		return a.executeOnce(c)
	}
	return a.execute(c)
}

func (a *applier) haveSettingsChanged(c *command.Command) bool {
	return c.ExpectedSettings != (command.Settings{}) && c.ExpectedSettings != a.settings
}

// execute runs an authorized command. If the response budget is exceeded, the
// response lacks keys and values, or is nil if nobody needs it.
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
		if err := a.checkDeleteRange(c.DeleteRange); err != nil {
			return nil, err
		}
		return a.executeDeleteRange(c.DeleteRange)
	case command.KindTxn:
		if err := a.loadProof(c); err != nil {
			return nil, err
		}
		return a.query.executeTxn(c.Txn, a)
	case command.KindCompact:
		return &pb.CompactionResponse{Header: a.query.newHeader()}, a.batch.Compact(c.Compact.Revision)
	case command.KindLeaseGrant:
		return a.grantLease(c.LeaseGrant)
	case command.KindLeaseRevoke:
		if a.rules.prioritizesDeletions {
			a.meter.prioritizeCommand() // The puts of its keys have paid for it.
		}
		err := a.revokeLease(c.LeaseRevoke.ID)
		return &pb.LeaseRevokeResponse{Header: a.query.newHeader()}, err
	case command.KindLeaseRenew:
		return a.executeRenew(c.LeaseRenew.ID), nil
	case command.KindAlarm:
		return a.executeAlarm(c.Alarm)
	case command.KindAuth:
		return c.Auth.NewResponse(a.query.newHeader()), a.updateAuth(c)
	case command.KindLeaseExpire:
		return nil, a.expireLeases(c.LeaseExpire)
	case command.KindLeaseTick:
		a.advanceLeaseClock(c.LeaseTick)
	case command.KindSettings:
		if a.haveSettingsChanged(c) {
			return nil, ErrSettingsChanged
		}
		if err := a.checkPendingCorrection(c); err != nil {
			return nil, err
		}
		if err := a.migrateState(c.Settings); err != nil {
			return nil, err
		}
		a.setSettings(*c.Settings)
		a.configurePrefixQuotas()
		a.setCompactionRequest(compactionRequest{})
		a.writeHashedRecord([]byte{prefixSettings}, a.settings.Encode)
	case command.KindCheckpoint:
		if a.catalog.Apply(*c.Checkpoint, a.getDate()) {
			a.hasCatalogChange = true
			a.writeHashedRecord([]byte{prefixCatalog}, func(w *codec.Writer) { w.WriteBytes(a.catalog.Encode()) })
		}
	case command.KindDeletionStep:
		a.hasDeletionStep = true
	case command.KindTimeCorrection:
		a.correctTime(c.TimeCorrection)
	case command.KindWithdrawal:
		return nil, a.withdrawCandidate(c.Withdrawal)
	case command.KindInvalid:
		return nil, status.Error(codes.InvalidArgument, "tailrace: empty command")
	}
	return nil, nil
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
