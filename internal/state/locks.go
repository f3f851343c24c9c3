package state

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"net/netip"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/base/smallest"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// maxCreatorUserBytes is an apply rule. It bounds the record, which no quota counts.
const maxCreatorUserBytes = 128

// Creator describes the put that queued for a lock or an election.
type Creator struct {
	User    string
	Address netip.AddrPort
	// Date is in Unix milliseconds.
	Date int64
}

func (c *Creator) encode(w *codec.Writer) {
	var buffer [32]byte
	address, _ := c.Address.AppendBinary(buffer[:0]) // It never fails.
	w.WriteString(c.User)
	w.WriteBytes(address)
	w.WriteInt(c.Date)
}

func decodeCreator(r *codec.Reader) *Creator {
	creator := &Creator{User: r.ReadString()}
	if err := creator.Address.UnmarshalBinary(r.ReadBytes()); err != nil {
		r.Fail(err)
	}
	creator.Date = r.ReadInt()
	return creator
}

// parseLockPrefix returns "NAME/" if key is "NAME/LEASE", with its lease in hexadecimal, as etcd's locks and elections name their keys.
func parseLockPrefix(key []byte, lease int64) (prefix []byte, isLockKey bool) {
	var buffer [20]byte
	prefix, hasLease := bytes.CutSuffix(key, strconv.AppendInt(buffer[:0], lease, 16))
	return prefix, hasLease && lease != 0 && bytes.HasSuffix(prefix, []byte("/"))
}

// recordLockCreator follows AttachKey. A lock may be held for longer than the history and the log last.
func (a *applier) recordLockCreator(lease int64, key []byte) {
	if lease == 0 || !a.rules.recordsLockCreators {
		return
	}
	if _, isLockKey := parseLockPrefix(key, lease); isLockKey {
		user := a.identity.User
		record := attachment{creator: &Creator{User: user[:min(len(user), maxCreatorUserBytes)], Address: a.clientAddress, Date: a.getDate()}}
		writeRecord(a.batch, formatLeaseKey(prefixAttachment, lease, key), record.encode)
	}
}

// LockQuery selects a page of the locks whose name, with a slash appended, starts with Prefix.
type LockQuery struct {
	Prefix []byte
	// After is the Lock.Prefix that ended the previous page, or empty.
	After string
	// LockLimit and CandidateLimit are positive.
	LockLimit, CandidateLimit int
}

// Lock is the queue of a lock or an election.
type Lock struct {
	// Prefix is the name and a slash.
	Prefix string
	// Candidates are the oldest of CandidateCount keys under Prefix, so the first is the holder. Any key counts, as it does for the clients.
	Candidates     []LockCandidate
	CandidateCount int64
}

// LockCandidate is one key of a Lock.
type LockCandidate struct {
	Key            []byte
	CreateRevision int64
	// Lease is the zero value for a key without one.
	Lease Lease
	// Creator is nil for a key that is not named after its lease, or that precedes feature version 5 or a restore.
	Creator *Creator
}

// ScanLocks is a long read of one revision. It checks no permission. It visits locks in order until visit returns false, and reports whether others follow the last.
func (m *Machine) ScanLocks(ctx context.Context, query LockQuery, visit func(Lock) bool) (hasMore bool, err error) {
	view, err := m.store.NewView()
	if err != nil {
		return false, err
	}
	defer view.Close()
	pacer := m.newPacer(ctx)
	defer pacer.releaseSlot()
	reader, selector := pacer.wrapReader(view), smallest.NewSelector(query.LockLimit, strings.Compare, nil)
	// The attachments are in order of lease, but usually far fewer than the keys.
	if err := scanRecords(reader, allAttachments.Key, allAttachments.End, func(record, _ []byte) error {
		prefix, isLockKey := parseLockPrefix(record[leaseKeySize:], int64(binary.BigEndian.Uint64(record[1:])))
		if isLockKey && bytes.HasPrefix(prefix, query.Prefix) && string(prefix) > query.After {
			selector.Add(string(prefix))
		}
		return nil
	}); err != nil {
		return false, err
	}
	prefixes, hasMore := selector.ListItems()
	for index, prefix := range prefixes {
		lock, err := readLock(reader, prefix, query.CandidateLimit)
		if err != nil || !pacer.advance(seekCost+2*lookupCost*int64(len(lock.Candidates))) {
			return false, cmp.Or(err, pacer.err)
		}
		if !visit(lock) {
			return hasMore || index+1 < len(prefixes), nil
		}
	}
	return hasMore, nil
}

// readLock finds no candidate if a deferred deletion has left only their attachments.
func readLock(reader mvcc.Reader, prefix string, candidateLimit int) (Lock, error) {
	lock := Lock{Prefix: prefix}
	selector := smallest.NewSelector(candidateLimit, func(a, b LockCandidate) int {
		return cmp.Or(cmp.Compare(a.CreateRevision, b.CreateRevision), bytes.Compare(a.Key, b.Key))
	}, nil)
	end := append([]byte(prefix[:len(prefix)-1]), '/'+1)
	if err := reader.Scan(mvcc.Query{Key: []byte(prefix), End: end, KeysOnly: true}, func(keyValue *mvccpb.KeyValue) bool {
		lock.CandidateCount++
		selector.Add(LockCandidate{Key: bytes.Clone(keyValue.Key), CreateRevision: keyValue.CreateRevision, Lease: Lease{ID: keyValue.Lease}})
		return true
	}); err != nil {
		return lock, err
	}
	lock.Candidates, _ = selector.ListItems()
	for index := range lock.Candidates {
		candidate := &lock.Candidates[index]
		var record attachment
		_, attachmentErr := readRecord(reader, formatLeaseKey(prefixAttachment, candidate.Lease.ID, candidate.Key), record.decode)
		_, leaseErr := readRecord(reader, formatLeaseKey(prefixLease, candidate.Lease.ID, nil), candidate.Lease.decode)
		if err := cmp.Or(attachmentErr, leaseErr); err != nil {
			return lock, err
		}
		candidate.Creator = record.creator
	}
	return lock, nil
}
