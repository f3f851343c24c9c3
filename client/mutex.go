package client

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
)

// Mutex replaces concurrency.Mutex, whose keys and errors it has, so both exclude each other.
// Its waiters wait on a member, so a hand-off takes one round trip to the store instead of three,
// unless the client's KV is wrapped, as by package namespace.
// It is not safe for concurrent use, and must not share both its session and its name with another mutex.
type Mutex struct {
	candidate candidate
}

// NewMutex returns an unlocked mutex.
func NewMutex(session *concurrency.Session, name string) *Mutex {
	return &Mutex{candidate{session: session, name: name}}
}

// Lock waits until the session owns the mutex, or until ctx ends. After an error, the removal of its key goes on in the
// background until it succeeds or the client is closed. The next Lock, TryLock or Unlock with this session and name completes it first.
func (m *Mutex) Lock(ctx context.Context) error { return m.candidate.campaign(ctx, "") }

// TryLock returns concurrency.ErrLocked if another session owns the mutex.
func (m *Mutex) TryLock(ctx context.Context) error {
	c := &m.candidate
	return c.acquire(ctx, func() error {
		// The put also keeps the withdrawal of an earlier, failed Lock from deleting the key.
		put := clientv3.OpPut(c.key, "", clientv3.WithLease(c.session.Lease()))
		isFree := clientv3.Compare(clientv3.CreateRevision(c.name+"/"), "=", 0).WithPrefix()
		response, err := c.commitCreation(ctx, func(txn clientv3.Txn) clientv3.Txn {
			return txn.If(isFree).Then(put).Else(clientv3.OpGet(c.key, clientv3.WithCountOnly()))
		})
		if err != nil {
			return err
		}
		if response.Succeeded {
			c.createRevision, c.header = response.Header.Revision, response.Header
			return nil
		}
		if response.Responses[0].GetResponseRange().Count == 0 {
			return concurrency.ErrLocked
		}
		return m.renewOwnership(ctx, put)
	})
}

// renewOwnership applies put if the session's existing key is the owner.
func (m *Mutex) renewOwnership(ctx context.Context, put clientv3.Op) error {
	c := &m.candidate
	owners, err := c.session.Client().Get(ctx, c.name+"/", clientv3.WithFirstCreate()...)
	if err != nil {
		return err
	}
	if len(owners.Kvs) == 0 || string(owners.Kvs[0].Key) != c.key {
		return concurrency.ErrLocked
	}
	revision := owners.Kvs[0].CreateRevision
	response, err := c.session.Client().Txn(ctx).If(c.compareCreateRevision(revision)).Then(put).Commit()
	if err != nil {
		return err
	}
	if !response.Succeeded {
		return concurrency.ErrLocked
	}
	c.createRevision, c.header = revision, response.Header
	return nil
}

// Unlock deletes the key, and may be repeated after an error. After a timeout it goes on in the background, as for Lock.
// It returns concurrency.ErrLockReleased if there is none.
func (m *Mutex) Unlock(ctx context.Context) error {
	hadKey, err := m.candidate.resign(ctx)
	if !hadKey {
		return concurrency.ErrLockReleased
	}
	return err
}

// IsOwner returns a comparison that holds only while the last acquisition lasts. Guard the owner's writes with it.
func (m *Mutex) IsOwner() clientv3.Cmp {
	if !m.candidate.isOwner {
		return clientv3.Compare(clientv3.CreateRevision(m.candidate.name+"/"), "=", -1)
	}
	return m.candidate.compareCreateRevision(m.candidate.createRevision)
}

// Key returns the key of the session, or "" after Unlock.
func (m *Mutex) Key() string { return m.candidate.key }

// Header returns the header of the last acquisition or release.
func (m *Mutex) Header() *pb.ResponseHeader { return m.candidate.header }
