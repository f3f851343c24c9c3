package recovery

import (
	"context"
	"errors"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/state"
)

// CheckIdentity returns a contradiction if the prefix no longer belongs to this cluster.
func (m *Manager) CheckIdentity(ctx context.Context) error { return m.logStore.CheckIdentity(ctx) }

// IsPrefixLost reports whether err says that the prefix no longer belongs to the member's cluster.
func IsPrefixLost(err error) bool {
	contradiction, isContradiction := errors.AsType[*objectstore.ContradictionError](err)
	return isContradiction && contradiction.Key == cluster.IdentityKey || errors.Is(err, state.ErrWrongCluster)
}
