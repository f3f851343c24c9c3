package state

import (
	"bytes"
	"errors"
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const (
	// freeRoleSearches is an apply rule: so many searches for each key count as part of the command's size.
	freeRoleSearches = 16
	// maxSkippedAttachments is the number of steps of a scan that cost about as much as a seek.
	maxSkippedAttachments = 32
)

var errScanEnded = errors.New("scan ended early")

// authorize checks the sender's permissions as of this point in the log.
func (a *applier) authorize(c *command.Command) error {
	if !a.auth.IsEnabled() {
		return a.auth.CheckAuthRequirement(a.identity)
	}
	if a.rules.authorizesEveryCommand {
		// A client's change of the settings always has ExpectedSettings.
		if c.Settings != nil && c.ExpectedSettings != (command.Settings{}) {
			return a.auth.CheckAdmin(a.identity)
		}
		if c.Kind().IsFromClient() {
			if err := a.auth.CheckUser(a.identity); err != nil {
				return err
			}
		}
	}
	switch c.Kind() {
	case command.KindPut:
		return a.authorizePut(c.Put)
	case command.KindDeleteRange:
		return a.authorizeWrite(c.DeleteRange.Key, c.DeleteRange.RangeEnd, c.DeleteRange.PrevKv)
	case command.KindTxn:
		return authorizeTxn(a.auth, a.identity, c.Txn, a)
	case command.KindLeaseGrant:
		return a.auth.CheckAuthenticated(a.identity)
	case command.KindLeaseRevoke:
		return a.authorizeLease(c.LeaseRevoke.ID)
	case command.KindLeaseRenew:
		a.meter.raiseAllowance(expiryWork)
		return a.authorizeLease(c.LeaseRenew.ID)
	case command.KindCompact, command.KindAlarm, command.KindAuth:
		return a.auth.CheckAdmin(a.identity)
	default:
		return nil
	}
}

// authorizeKeys charges the searches of the sender's roles to the command.
func (a *applier) authorizeKeys(key, end []byte, needed auth.Access) error {
	freeCount := freeRoleSearches
	return a.auth.CheckRange(a.identity, keyrange.Range{Key: key, End: end}, needed, func(roleCount int) error {
		chargedCount := roleCount - freeCount
		if freeCount = max(-chargedCount, 0); chargedCount <= 0 {
			return nil
		}
		return a.meter.reserve(work{keys: int64(chargedCount)})
	})
}

func (a *applier) authorizeWrite(key, end []byte, returnsPrevious bool) error {
	if err := a.authorizeKeys(key, end, auth.WriteAccess); err != nil || !returnsPrevious {
		return err
	}
	return a.authorizeKeys(key, end, auth.ReadAccess)
}

func (a *applier) authorizePut(request *pb.PutRequest) error {
	if err := a.authorizeWrite(request.Key, nil, request.PrevKv); err != nil {
		return err
	}
	if a.isRepeat {
		return nil
	}
	denial := a.authorizeLease(request.Lease)
	if denial == nil || a.requestID == "" || !a.rules.exemptsRetries || !errors.Is(denial, rpctypes.ErrGRPCPermissionDenied) {
		return denial
	}
	// executeOnce never executes a command whose ID has a record, and a response reveals nothing about the lease's other keys.
	var err error
	if a.isRepeat, err = a.findRequest(a.parseRequestID(a.requestID), new(requestRecord)); a.isRepeat || err != nil {
		return err
	}
	return denial
}

// authorizeLease requires write permission on every key that is attached to the lease.
//
// The log does not decide whether the cache holds the result, so only the work on the attachments
// of deferred deletions is metered, and a check that needed such work is cached for its entry alone.
func (a *applier) authorizeLease(id int64) error {
	if err := a.auth.CheckAuthenticated(a.identity); err != nil {
		return err
	}
	lease, writer := a.leases[id], leaseWriter{permissions: a.auth, user: a.identity.User, isMetered: a.rules.metersWork}
	if lease == nil || lease.authorized == writer && a.position <= lease.authorizedThrough {
		return nil
	}
	lastPosition := uint64(math.MaxUint64)
	err := authorizeLeaseWrite(a.auth, a.identity, a.batch, id, func(cost int64) error {
		if !a.rules.metersWork {
			return nil
		}
		lastPosition = a.position
		return a.meter.reserveExempt(work{keys: cost})
	})
	if err == nil {
		lease.authorized, lease.authorizedThrough = writer, lastPosition
	}
	return err
}

// authorizeLeaseWrite seeks past each range that identity may write, and past each run of
// keys of a deferred deletion. It passes the cost of those keys to charge, and stops at its error.
func authorizeLeaseWrite(permissions *auth.State, identity auth.Identity, reader mvcc.Reader, id int64, charge func(cost int64) error) error {
	if permissions.CheckAdmin(identity) == nil {
		return nil
	}
	for attachments := getAttachmentRange(id); ; {
		var writableEnd, deletedKey []byte
		var skippedCount int
		err := scanRecords(reader, attachments.Key, attachments.End, func(record, _ []byte) (err error) {
			if key := record[leaseKeySize:]; bytes.Compare(key, writableEnd) >= 0 {
				var denial error
				if writableEnd, denial = permissions.FindWritableEnd(identity, key); denial == nil {
					deletedKey, skippedCount = nil, 0
				} else if deletedKey, err = bytes.Clone(key), checkDetached(reader, id, key, denial); err != nil {
					return err
				} else if err = charge(lookupCost); err != nil {
					return err
				}
			}
			if skippedCount++; skippedCount > maxSkippedAttachments || writableEnd == nil && deletedKey == nil {
				return errScanEnded
			}
			return nil
		})
		if !errors.Is(err, errScanEnded) {
			return err
		}
		next, err := writableEnd, error(nil)
		if deletedKey != nil {
			if err = charge(seekCost + mvcc.LongRunCost); err == nil {
				next, err = findNextLiveKey(reader, deletedKey)
			}
		}
		if next == nil || err != nil {
			return err
		}
		attachments.Key = formatLeaseKey(prefixAttachment, id, next)
	}
}

// checkDetached returns denial, unless a deferred deletion has yet to remove the attachment of key.
func checkDetached(reader mvcc.Reader, id int64, key []byte, denial error) error {
	if !reader.IsDeletionPending(key) {
		return denial
	}
	current, err := reader.Get(key, true)
	if err == nil && current.GetLease() == id {
		return denial
	}
	return err
}

// findNextLiveKey returns nil if no key follows key.
func findNextLiveKey(reader mvcc.Reader, key []byte) (next []byte, err error) {
	err = reader.Scan(mvcc.Query{Key: slices.Concat(key, []byte{0}), End: []byte{0}, KeysOnly: true}, func(keyValue *mvccpb.KeyValue) bool {
		next = bytes.Clone(keyValue.Key)
		return false
	})
	return next, err
}

func authorizeAttachedKeys(
	permissions *auth.State, identity auth.Identity, reader mvcc.Reader, attachments keyrange.Range,
	checkKey func(identity auth.Identity, key, end []byte) error,
) error {
	if permissions.CheckAdmin(identity) == nil {
		return nil
	}
	if err := permissions.CheckUser(identity); err != nil {
		return err
	}
	return scanAttachedKeys(reader, attachments, func(key []byte) error { return checkKey(identity, key, nil) })
}

// authorizeTxn checks both branches, so that a denial reveals nothing about the
// comparisons. writer is nil for a read-only transaction.
func authorizeTxn(permissions *auth.State, identity auth.Identity, request *pb.TxnRequest, writer *applier) error {
	if err := permissions.CheckAuthenticated(identity); err != nil {
		return err
	}
	checkRead := func(key, end []byte) error {
		if writer != nil {
			return writer.authorizeKeys(key, end, auth.ReadAccess)
		}
		return permissions.CheckRead(identity, key, end)
	}
	for _, compare := range request.Compare {
		if err := checkRead(compare.Key, compare.RangeEnd); err != nil {
			return err
		}
	}
	for _, branch := range command.GetBranches(request) {
		for _, operation := range branch {
			var err error
			switch o := operation.Request.(type) {
			case *pb.RequestOp_RequestRange:
				err = checkRead(o.RequestRange.Key, o.RequestRange.RangeEnd)
			case *pb.RequestOp_RequestPut:
				err = writer.authorizePut(o.RequestPut)
			case *pb.RequestOp_RequestDeleteRange:
				err = writer.authorizeWrite(o.RequestDeleteRange.Key, o.RequestDeleteRange.RangeEnd, o.RequestDeleteRange.PrevKv)
			case *pb.RequestOp_RequestTxn:
				err = authorizeTxn(permissions, identity, o.RequestTxn, writer)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
