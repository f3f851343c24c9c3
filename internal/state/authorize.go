package state

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/auth"
	"github.com/nilvane/tailrace/internal/command"
	"github.com/nilvane/tailrace/internal/keyrange"
	"github.com/nilvane/tailrace/internal/mvcc"
)

// authorize checks the sender's permissions as of this point in the log.
func (a *applier) authorize(c *command.Command) error {
	if !a.auth.IsEnabled() {
		return nil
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
		return a.authorizeLease(c.LeaseRenew.ID)
	case command.KindCompact, command.KindAlarm, command.KindAuth:
		return a.auth.CheckAdmin(a.identity)
	default:
		return nil
	}
}

func (a *applier) authorizeWrite(key, end []byte, returnsPrevious bool) error {
	if err := a.auth.CheckWrite(a.identity, key, end); err != nil || !returnsPrevious {
		return err
	}
	return a.auth.CheckRead(a.identity, key, end)
}

func (a *applier) authorizePut(request *pb.PutRequest) error {
	if err := a.authorizeWrite(request.Key, nil, request.PrevKv); err != nil {
		return err
	}
	return a.authorizeLease(request.Lease)
}

// authorizeLease requires write permission on every key that is attached to the lease.
func (a *applier) authorizeLease(id int64) error {
	if err := a.auth.CheckAuthenticated(a.identity); err != nil {
		return err
	}
	lease, writer := a.leases[id], leaseWriter{permissions: a.auth, user: a.identity.User}
	if lease == nil || lease.authorized == writer {
		return nil
	}
	err := authorizeAttachedKeys(a.auth, a.identity, a.batch, getAttachmentRange(id), a.auth.CheckWrite)
	if err == nil {
		lease.authorized = writer
	}
	return err
}

func authorizeAttachedKeys(
	permissions *auth.State, identity auth.Identity, reader mvcc.Reader, attachments keyrange.Range,
	checkKey func(identity auth.Identity, key, end []byte) error,
) error {
	if permissions.CheckAdmin(identity) == nil {
		return nil
	}
	if err := permissions.CheckAuthenticated(identity); err != nil {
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
	for _, compare := range request.Compare {
		if err := permissions.CheckRead(identity, compare.Key, compare.RangeEnd); err != nil {
			return err
		}
	}
	for _, branch := range command.GetBranches(request) {
		for _, operation := range branch {
			var err error
			switch o := operation.Request.(type) {
			case *pb.RequestOp_RequestRange:
				err = permissions.CheckRead(identity, o.RequestRange.Key, o.RequestRange.RangeEnd)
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
