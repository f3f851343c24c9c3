package replay

import (
	"context"
	"fmt"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logstore"
)

// findSeal sets Move and SealPosition.
func (s *Source) findSeal(ctx context.Context) error {
	move, err := cluster.LoadMove(ctx, s.Store.Store)
	if err != nil || move.ClusterID != s.Identity.ClusterID {
		return err
	}
	s.Move = move
	if s.SealPosition, err = s.getFinalLogStore().FindSeal(ctx, move); s.SealPosition != 0 {
		s.Store.Logger.Warn("the cluster has moved, and this prefix lacks its later writes", "target", move.TargetURL, "seal_position", s.SealPosition)
	}
	return err
}

// getLastPosition excludes the entries above a seal, which never took effect.
func (s *Source) getLastPosition() uint64 {
	if s.SealPosition == 0 {
		return logstore.MaxPosition
	}
	return s.SealPosition - 1
}

// CheckUnsealed is for a tool that needs the cluster's newest writes.
func (s *Source) CheckUnsealed() error {
	if s.LogLoss != nil {
		return s.LogLoss
	}
	if s.SealPosition != 0 {
		return fmt.Errorf("the cluster has moved to %q (use that as --store)", s.Move.TargetURL)
	}
	return nil
}

// checkSeal returns a *GapError if s, the state at point, has ended at a seal or a lost log, beyond which point may lie.
func (s *State) checkSeal(point Point) error {
	if s.source.LogLoss != nil && point.Revision != s.Revision() {
		return &GapError{Position: s.Position() + 1, Revision: s.Revision(), Time: s.GetTime(), Description: "and any later entries are in log stores that are emptied or unreachable"}
	}
	if s.Position() != s.source.getLastPosition() || point.Revision == s.Revision() {
		return nil
	}
	return &GapError{
		Position: s.source.SealPosition, Revision: s.Revision(), Time: s.GetTime(),
		Description: fmt.Sprintf("is a seal, and the later writes are in %q", s.source.Move.TargetURL),
	}
}
