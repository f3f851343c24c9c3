package state

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// These are apply rules: changing one needs a new feature version.
const (
	// maxProofAge, in entries, bounds the event log that the check of a proof reads.
	maxProofAge = 128
	// comparesPerKey is the number of comparisons in memory that cost one key examined.
	comparesPerKey = 32
)

// maxCompareScan is the work of a command's range comparisons from which it needs a proof.
var maxCompareScan = work{keys: 2048, bytes: 2 << 20}

// ErrProofRequired reports a transaction that had no effect because its range comparisons are too
// costly for apply. The member that proposed it proposes it again with the result of ProveCompares.
var ErrProofRequired = status.Error(codes.Unavailable, "tailrace: range comparisons were not evaluated; send the request again")

// maxCounterexampleBytes keeps a transaction with its proof within the size of a log record.
const maxCounterexampleBytes = 2 * command.MaxRequestBytes

var errProofTooLarge = status.Errorf(codes.InvalidArgument,
	"tailrace: the keys that fail the range comparisons have more than %d bytes, which is the limit; use fewer comparisons", maxCounterexampleBytes)

// comparer holds what the current transaction knows of its range comparisons.
type comparer struct {
	// proven maps a comparison to a key that failed it, or to nil if no key fails it now.
	proven map[*pb.Compare][]byte
	// scanned is the work of the comparisons that were not proven.
	scanned work
}

func needsValue(compare *pb.Compare) bool { return compare.Target == pb.Compare_VALUE }

func endsAfter(compare *pb.Compare, key []byte) bool {
	return isUnbounded(compare.RangeEnd) || bytes.Compare(key, compare.RangeEnd) < 0
}

func isUnbounded(end []byte) bool { return len(end) == 1 && end[0] == 0 }

func getScanWork(keyValue *mvccpb.KeyValue) work {
	return work{keys: 1, bytes: int64(len(keyValue.Key) + len(keyValue.Value))}
}

// evaluateCompare reports whether compare holds for every key in its range.
func (q *query) evaluateCompare(compare *pb.Compare) (bool, error) {
	if len(compare.RangeEnd) == 0 {
		keyValue, err := q.readOperand(compare, compare.Key)
		return matchCompare(compare, keyValue), err
	}
	counterexample, isProven := q.comparer.proven[compare]
	if counterexample != nil {
		if keyValue, err := q.readOperand(compare, counterexample); err != nil || keyValue != nil && !matchCompare(compare, keyValue) {
			return false, err
		}
		isProven = false
	}
	if err := q.meter.reserve(work{keys: seekCost}); err != nil {
		return false, err
	}
	// The scan reads a value of any size before it can reserve its cost.
	if !isProven && needsValue(compare) && q.meter.isThrottled() {
		return false, ErrDeferred
	}
	// If no key fails the comparison, it remains to see whether the range is empty.
	holds := matchCompare(compare, nil)
	var meterErr error
	keys := mvcc.Query{Key: compare.Key, End: compare.RangeEnd, KeysOnly: isProven || !needsValue(compare)}
	err := q.scanMetered(keys, func(cost int64) { meterErr = q.reserveCompareScan(work{keys: cost}, isProven) }, func(keyValue *mvccpb.KeyValue) bool {
		if holds = isProven || matchCompare(compare, keyValue); isProven || meterErr != nil {
			return false
		}
		meterErr = q.reserveCompareScan(work{keys: scanKeyCost, bytes: getScanWork(keyValue).bytes}, false)
		return holds && meterErr == nil
	})
	return holds, cmp.Or(err, meterErr)
}

// reserveCompareScan reserves a part of the scan of a range comparison.
func (q *query) reserveCompareScan(cost work, isProven bool) error {
	if !isProven {
		if q.comparer.scanned = q.comparer.scanned.plus(cost); q.meter.enforcesLimits && q.comparer.scanned.exceeds(maxCompareScan) {
			return ErrProofRequired
		}
	}
	return q.meter.reserve(cost)
}

// readOperand returns a result that is valid until the next call.
func (q *query) readOperand(compare *pb.Compare, key []byte) (*mvccpb.KeyValue, error) {
	// A deferred command pays nothing, so it must not read the value first.
	if needsValue(compare) && q.meter.isThrottled() {
		valueSize, err := q.getMeteredBatch().GetValueSize(key)
		if err != nil {
			return nil, err
		}
		if cost := getOperandCost(compare, valueSize); !q.meter.hasRoom(cost) {
			return nil, q.meter.reserve(cost)
		}
	}
	keyValue, err := q.reader.GetInto(q.compareBuffer, key, !needsValue(compare))
	if err != nil {
		return nil, err
	}
	return keyValue, q.meter.reserve(getOperandCost(compare, int64(len(keyValue.GetValue()))))
}

func getOperandCost(compare *pb.Compare, valueSize int64) work {
	return work{keys: lookupCost, bytes: max(valueSize-int64(len(compare.GetValue())), 0)}
}

// findCounterexamples returns, for each of compares, the first key that fails it,
// or nil. It reads each key once, however many ranges contain it. With
// stopsAtFirst, or if the budget is exceeded, it finds only some.
func (q *query) findCounterexamples(compares []*pb.Compare, stopsAtFirst bool) ([][]byte, error) {
	counterexamples := make([][]byte, len(compares))
	keys := mvcc.Query{KeysOnly: !slices.ContainsFunc(compares, needsValue)}
	var waiting, active []int
	for index, compare := range compares {
		waiting = append(waiting, index)
		if !isUnbounded(keys.End) && endsAfter(compare, keys.End) {
			keys.End = compare.RangeEnd
		}
	}
	slices.SortFunc(waiting, func(x, y int) int { return bytes.Compare(compares[x].Key, compares[y].Key) })
	for hasGap := true; hasGap && len(waiting) > 0 && q.budget.examine(seekCost); {
		keys.Key, hasGap = compares[waiting[0]].Key, false
		if err := q.reader.Scan(keys, func(keyValue *mvccpb.KeyValue) bool {
			for ; len(waiting) > 0 && bytes.Compare(compares[waiting[0]].Key, keyValue.Key) <= 0; waiting = waiting[1:] {
				active = append(active, waiting[0])
			}
			hasFailed := false
			active = slices.DeleteFunc(active, func(index int) bool {
				if !endsAfter(compares[index], keyValue.Key) {
					return true
				}
				if !matchCompare(compares[index], keyValue) && (counterexamples[index] == nil || q.rankKey(keyValue.Key) < q.rankKey(counterexamples[index])) {
					counterexamples[index], hasFailed = keyValue.Key, true
				}
				return counterexamples[index] != nil && q.counterexampleSeed == 0
			})
			if hasFailed && stopsAtFirst {
				return false
			}
			hasGap = len(active) == 0
			return q.budget.examineKeyValue(keyValue) && q.budget.examine(int64(len(active))/comparesPerKey) && !hasGap
		}); err != nil {
			return nil, err
		}
	}
	return counterexamples, nil
}

// rankKey orders keys at random, differently for each counterexampleSeed.
func (q *query) rankKey(key []byte) uint64 {
	return uint64(hashBytes(key)) * (2*q.counterexampleSeed + 1)
}

func (c *comparer) setProven(compares []*pb.Compare, counterexamples [][]byte) {
	c.proven = make(map[*pb.Compare][]byte, len(compares))
	for index, compare := range compares {
		c.proven[compare] = counterexamples[index]
	}
}

// putScanner is a Reader that lists recent changes.
type putScanner interface {
	mvcc.Reader
	ScanPutKeys(revision int64, visit func(key []byte) bool) error
}

// updateCounterexamples returns the counterexamples of proof, with those among
// the keys that were put after its revision. It stops at the first error of charge.
func updateCounterexamples(reader putScanner, compares []*pb.Compare, proof *command.CompareProof, charge func(work) error) ([][]byte, error) {
	counterexamples := slices.Clone(proof.Counterexamples)
	keysOnly := !slices.ContainsFunc(compares, needsValue)
	checkKey := func(key []byte) (err error) {
		cost := work{keys: 1 + int64(len(compares))/comparesPerKey, bytes: int64(len(key))}
		var current *mvccpb.KeyValue
		for index, compare := range compares {
			if counterexamples[index] != nil || bytes.Compare(key, compare.Key) < 0 || !endsAfter(compare, key) {
				continue
			}
			if current == nil {
				if current, err = reader.Get(key, keysOnly); err != nil {
					return err
				}
				if cost = cost.plus(work{keys: lookupCost, bytes: int64(len(current.GetValue()))}); current == nil {
					break
				}
			}
			if !matchCompare(compare, current) {
				counterexamples[index] = bytes.Clone(key)
			}
		}
		return charge(cost)
	}
	var checkErr error
	err := reader.ScanPutKeys(proof.Revision, func(key []byte) bool {
		checkErr = checkKey(key)
		return checkErr == nil
	})
	return counterexamples, cmp.Or(err, checkErr)
}

// replaceCounterexamples is updateCounterexamples, and also looks for a successor of each
// counterexample that has changed since proof. In a short queue, none outlives a proposal.
func replaceCounterexamples(reader putScanner, compares []*pb.Compare, proof *command.CompareProof, charge func(work) error) ([][]byte, error) {
	unchanged := *proof
	unchanged.Counterexamples = make([][]byte, len(compares))
	for index, key := range proof.Counterexamples {
		if key == nil {
			continue
		}
		current, err := reader.Get(key, true)
		if err = cmp.Or(err, charge(work{keys: lookupCost})); err != nil {
			return nil, err
		}
		if current != nil && current.ModRevision <= proof.Revision {
			unchanged.Counterexamples[index] = key
		}
	}
	counterexamples, err := updateCounterexamples(reader, compares, &unchanged, charge)
	for index, key := range counterexamples {
		if key == nil { // nil would claim that no key fails the comparison.
			counterexamples[index] = proof.Counterexamples[index]
		}
	}
	return counterexamples, err
}

func isReadable(stats mvcc.Stats, revision int64) bool {
	return revision >= max(stats.CompactedRevision, 1) && revision <= stats.Revision
}

// loadProof prepares the comparisons of c. It ignores a proof that is too old to check.
func (a *applier) loadProof(c *command.Command) error {
	a.query.comparer = comparer{}
	proof := c.CompareProof
	if proof == nil || !a.rules.metersWork || a.position-proof.Position > maxProofAge || !isReadable(a.batch.Stats(), proof.Revision) {
		return nil
	}
	compares := command.ListRangeCompares(c.Txn)
	if len(compares) != len(proof.Counterexamples) {
		return nil
	}
	update := updateCounterexamples
	if a.rules.replacesCounterexamples {
		update = replaceCounterexamples
	}
	counterexamples, err := update(a.batch, compares, proof, func(cost work) error {
		// The puts of other clients may delay the command, but never cause its refusal.
		if !a.meter.hasRoom(cost) {
			return ErrDeferred
		}
		a.meter.add(cost)
		return nil
	})
	if err == nil {
		a.meter.exempt()
		a.query.comparer.setProven(compares, counterexamples)
	}
	return err
}

// ProveCompares evaluates the range comparisons of a transaction that apply has
// authorized. If previous is not nil, it only brings that proof up to date.
func (m *Machine) ProveCompares(ctx context.Context, request *pb.TxnRequest, previous *command.CompareProof) (proof *command.CompareProof, err error) {
	compares := command.ListRangeCompares(request)
	if proof = previous; proof == nil {
		if proof, err = m.buildProof(ctx, func(q *query, _ *mvcc.View) ([][]byte, error) { return q.findCounterexamples(compares, false) }); err != nil {
			return nil, err
		}
	}
	// A long scan leaves a proof that is too old for apply.
	updated, err := m.buildProof(ctx, func(q *query, view *mvcc.View) ([][]byte, error) {
		return updateCounterexamples(view, compares, proof, func(cost work) error {
			q.budget.examine(cost.keys + cost.bytes/bytesPerKey)
			return q.budget.pacer.err
		})
	})
	if errors.Is(err, mvcc.ErrCompacted) {
		return m.ProveCompares(ctx, request, nil)
	}
	return updated, err
}

// ReplaceProof follows a proof that apply could not use. It draws its counterexamples
// at random, because the first key of a queue is gone before each proof of it commits.
func (m *Machine) ReplaceProof(ctx context.Context, request *pb.TxnRequest) (*command.CompareProof, error) {
	proof, err := m.buildProof(ctx, func(q *query, _ *mvcc.View) ([][]byte, error) {
		q.counterexampleSeed = m.Position()
		return q.findCounterexamples(command.ListRangeCompares(request), false)
	})
	if err != nil {
		return nil, err
	}
	return m.ProveCompares(ctx, request, proof)
}

func (m *Machine) buildProof(ctx context.Context, find func(*query, *mvcc.View) ([][]byte, error)) (*command.CompareProof, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	proof := &command.CompareProof{Position: m.Position()}
	view, err := m.store.NewView()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	q := m.newReadQuery(ctx, view, 0)
	proof.Revision = view.Stats().Revision
	proof.Counterexamples, err = find(&q, view)
	if err = q.finishRead(err); err != nil {
		return nil, err
	}
	size := 0
	for _, key := range proof.Counterexamples {
		size += len(key)
	}
	if size > maxCounterexampleBytes {
		return nil, errProofTooLarge
	}
	return proof, nil
}

// matchCompare treats a nil keyValue as a missing key: its numbers are 0, and no
// comparison of its value holds. As in etcd, an unknown target compares as equal
// and an unknown operator holds.
func matchCompare(compare *pb.Compare, keyValue *mvccpb.KeyValue) bool {
	var order int
	switch operand := command.GetCompareOperand(compare); compare.Target {
	case pb.Compare_VALUE:
		if keyValue == nil {
			return false
		}
		order = bytes.Compare(keyValue.Value, compare.GetValue())
	case pb.Compare_VERSION:
		order = cmp.Compare(keyValue.GetVersion(), operand)
	case pb.Compare_CREATE:
		order = cmp.Compare(keyValue.GetCreateRevision(), operand)
	case pb.Compare_MOD:
		order = cmp.Compare(keyValue.GetModRevision(), operand)
	case pb.Compare_LEASE:
		order = cmp.Compare(keyValue.GetLease(), operand)
	}
	switch compare.Result {
	case pb.Compare_EQUAL:
		return order == 0
	case pb.Compare_NOT_EQUAL:
		return order != 0
	case pb.Compare_GREATER:
		return order > 0
	case pb.Compare_LESS:
		return order < 0
	}
	return true
}
