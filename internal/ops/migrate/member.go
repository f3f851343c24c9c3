package migrate

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/base/scheduler"
)

const readRetryDelay = 100 * time.Millisecond

// leaseListing selects whether sourceMember.leases is set. A listing is costly with many leases.
type leaseListing bool

const withLeases, withoutLeases leaseListing = true, false

// sourceMember is a connection to one member that has just answered a linearizable read.
// A member that is cut off from its leader answers other calls from an old state, or not at all.
type sourceMember struct {
	clientv3.KV
	clientv3.Lease
	clientv3.Auth
	conn *grpc.ClientConn
	// revision is the result of that read, and leases were listed after it.
	revision int64
	leases   []clientv3.LeaseStatus
}

func (m *sourceMember) Close() error { return errors.Join(m.Lease.Close(), m.conn.Close()) }

// dialCurrentMember asks all members at once, so that a dead one does not lengthen the cut-over.
func (e Etcd) dialCurrentMember(ctx context.Context, listing leaseListing) (member *sourceMember, err error) {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	type result struct {
		member *sourceMember
		err    error
	}
	results, decided := make(chan result), make(chan struct{})
	defer close(decided)
	endpoints := e.Endpoints
	if len(endpoints) == 0 {
		endpoints = e.Client.Endpoints()
	}
	for _, endpoint := range endpoints {
		go func() {
			member, err := e.dialMember(ctx, endpoint, listing)
			select {
			case results <- result{member, err}:
			case <-decided:
				if err == nil {
					_ = member.Close() // It has only read.
				}
			}
		}()
	}
	for range endpoints {
		answer := <-results
		if answer.err == nil {
			return answer.member, nil
		}
		err = errors.Join(err, answer.err)
	}
	return nil, fmt.Errorf("find a member that is current: %w", err)
}

func (e Etcd) dialMember(ctx context.Context, endpoint string, listing leaseListing) (*sourceMember, error) {
	conn, err := e.Client.Dial(endpoint)
	if err != nil {
		return nil, err
	}
	member := &sourceMember{
		conn: conn, KV: clientv3.NewKVFromKVClient(pb.NewKVClient(conn), e.Client),
		Lease: clientv3.NewLeaseFromLeaseClient(pb.NewLeaseClient(conn), e.Client, etcdTimeout),
		Auth:  clientv3.NewAuthFromAuthClient(pb.NewAuthClient(conn), e.Client),
	}
	for {
		// An election fails a read, and these clients repeat none.
		if err = member.readRevisionAndLeases(ctx, listing); err == nil {
			return member, nil
		} else if !isUnavailable(err) || (scheduler.System{}).Sleep(ctx, readRetryDelay) != nil {
			return nil, errors.Join(err, member.Close())
		}
	}
}

func (m *sourceMember) readRevisionAndLeases(ctx context.Context, listing leaseListing) error {
	keys, err := m.Get(ctx, "\x00", clientv3.WithCountOnly())
	if err != nil {
		return err
	}
	if m.revision = keys.Header.Revision; listing == withoutLeases {
		return nil
	}
	leases, err := m.Leases(ctx)
	if err == nil {
		m.leases = leases.Leases
	}
	return err
}

func isUnavailable(err error) bool {
	if etcdError, isEtcdError := errors.AsType[rpctypes.EtcdError](err); isEtcdError {
		return etcdError.Code() == codes.Unavailable
	}
	return status.Code(err) == codes.Unavailable
}
