package migrate

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sort"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const (
	// etcdTimeout bounds a group of small calls, which the client would otherwise repeat for ever.
	etcdTimeout      = 30 * time.Second
	leaseConcurrency = 1024
)

// sourceStatus changes with every change of etcd that an import keeps.
type sourceStatus struct {
	revision, keyCount int64
	leaseTTLs          map[int64]int64
	auth               authStatus
}

// authStatus identifies a version of etcd's users and roles.
type authStatus struct {
	// hasRevision is false for etcd 3.4, which lacks the AuthStatus call. isEmpty is set only there.
	hasRevision, isEmpty bool
	isEnabled            bool
	revision             uint64
}

// isDescribing reports whether permissions are known to be current.
func (s authStatus) isDescribing(permissions *auth.State) bool {
	if s.hasRevision {
		return s.isEnabled == permissions.IsEnabled() && max(s.revision, auth.NewState().Revision()) == permissions.Revision()
	}
	userCount, roleCount := permissions.CountAccounts()
	return s.isEmpty && userCount+roleCount == 0
}

// isContradicting reports whether permissions are known to be out of date.
func (s authStatus) isContradicting(permissions *auth.State) bool {
	return (s.hasRevision || s.isEmpty) && !s.isDescribing(permissions)
}

// describeDifference returns "" if later equals s.
func (s sourceStatus) describeDifference(later sourceStatus) string {
	switch {
	case s.revision != later.revision:
		return fmt.Sprintf("its revision has moved from %d to %d", s.revision, later.revision)
	case !maps.Equal(s.leaseTTLs, later.leaseTTLs):
		return fmt.Sprintf("a lease was granted or revoked (it had %d, and has %d)", len(s.leaseTTLs), len(later.leaseTTLs))
	case s.auth != later.auth:
		return "its users or roles have changed"
	}
	return ""
}

func (e Etcd) readRevision(ctx context.Context) (int64, error) {
	member, err := e.dialCurrentMember(ctx, withoutLeases)
	if err != nil {
		return 0, err
	}
	defer member.Close()
	return member.revision, nil
}

func (e Etcd) readStatus(ctx context.Context) (result sourceStatus, err error) {
	member, err := e.dialCurrentMember(ctx, withLeases)
	if err != nil {
		return result, err
	}
	defer member.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
		defer cancel()
		response, err := member.Get(ctx, "\x00", clientv3.WithFromKey(), clientv3.WithCountOnly())
		if err == nil {
			result.revision, result.keyCount = response.Header.Revision, response.Count
		}
		return err
	})
	group.Go(func() (err error) {
		result.leaseTTLs, err = member.readLeaseTTLs(ctx)
		return err
	})
	group.Go(func() (err error) {
		result.auth, err = member.readAuthStatus(ctx)
		return err
	})
	err = group.Wait()
	return result, err
}

// readLeaseTTLs returns the granted TTL of each lease.
func (m *sourceMember) readLeaseTTLs(ctx context.Context) (map[int64]int64, error) {
	leases := m.leases
	ttls := make([]int64, len(leases))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(leaseConcurrency)
	for index, lease := range leases {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
			defer cancel()
			response, err := m.TimeToLive(ctx, lease.ID)
			if err == nil {
				ttls[index] = response.GrantedTTL
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("read the TTL of a lease in etcd: %w", err)
	}
	ttlsByID := make(map[int64]int64, len(leases))
	for index, lease := range leases {
		if ttls[index] > 0 { // Otherwise it has ended since the list.
			ttlsByID[int64(lease.ID)] = max(ttls[index], command.MinLeaseTTL)
		}
	}
	return ttlsByID, nil
}

func (m *sourceMember) readAuthStatus(ctx context.Context) (authStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	response, err := m.AuthStatus(ctx)
	if err == nil {
		return authStatus{hasRevision: true, isEnabled: response.Enabled, revision: response.AuthRevision}, nil
	} else if status.Code(err) != codes.Unimplemented {
		return authStatus{}, fmt.Errorf("read etcd's auth status: %w", err)
	}
	users, usersErr := m.UserList(ctx)
	roles, rolesErr := m.RoleList(ctx)
	if err := errors.Join(usersErr, rolesErr); err != nil {
		return authStatus{}, fmt.Errorf("list etcd's users and roles: %w", err)
	}
	return authStatus{isEmpty: len(users.Users)+len(roles.Roles) == 0}, nil
}

// findCompactedRevision returns the oldest revision of stats that etcd can still read. No call reports it directly.
func (m *sourceMember) findCompactedRevision(ctx context.Context, stats mvcc.Stats) (revision int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	isReadable := func(offset int) bool {
		_, readErr := m.Get(ctx, "\x00", clientv3.WithCountOnly(), clientv3.WithRev(stats.CompactedRevision+int64(offset)))
		if err == nil && !errors.Is(readErr, rpctypes.ErrCompacted) {
			err = readErr
		}
		return readErr == nil
	}
	revision = stats.CompactedRevision
	if !isReadable(0) {
		revision += int64(sort.Search(int(stats.Revision-stats.CompactedRevision), isReadable))
	}
	return revision, err
}
