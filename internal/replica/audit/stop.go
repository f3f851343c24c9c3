package audit

import (
	"errors"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/replica/datadir"
	"github.com/nilvane/tailrace/internal/state"
)

// ClassifyContradiction returns the stop that cause requires, or nil. machine is nil if no state is open.
func (a *Auditor) ClassifyContradiction(cause error, machine *state.Machine) *datadir.StopError {
	stop, isStop := errors.AsType[*datadir.StopError](cause)
	if !isStop {
		contradiction, isContradiction := errors.AsType[*objectstore.ContradictionError](cause)
		if !isContradiction {
			return nil
		}
		stop = a.config.Directory.NewStop(chooseStopKind(contradiction, machine), contradiction.Key, contradiction.Evidence)
		stop.Cause = contradiction
	}
	if stop.Position = a.config.Applied.GetLastPosition(); machine != nil {
		stop.Position = max(stop.Position, machine.Position())
	}
	return stop
}

func chooseStopKind(contradiction *objectstore.ContradictionError, machine *state.Machine) datadir.StopKind {
	switch position, isEntry := logformat.ParseName(contradiction.Key); {
	case isEntry && !contradiction.IsUnreadable:
		return datadir.StopPermanent
	case isEntry && machine != nil && position > machine.Position():
		return datadir.StopForGap
	default:
		return datadir.StopUntilRepaired
	}
}

// IsPrefixLost reports whether err says that the prefix no longer belongs to the member's cluster.
func IsPrefixLost(err error) bool {
	contradiction, isContradiction := errors.AsType[*objectstore.ContradictionError](err)
	return isContradiction && contradiction.Key == cluster.IdentityKey || errors.Is(err, state.ErrWrongCluster)
}
