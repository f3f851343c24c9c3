package etcdapi

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/auth"
	"github.com/nilvane/tailrace/internal/command"
	"github.com/nilvane/tailrace/internal/etcdapi/adminpb"
	"github.com/nilvane/tailrace/internal/state"
)

type adminService struct{ *Server }

// UpdateSettings needs the root role. It proposes a compare-and-swap, so that
// concurrent updates of different fields all take effect.
func (s *adminService) UpdateSettings(ctx context.Context, update *adminpb.Settings) (*adminpb.Settings, error) {
	for {
		if _, err := s.authorizeAfterBarrier(ctx, (*auth.State).CheckAdmin); err != nil {
			return nil, err
		}
		current := s.state.Settings()
		next := update.ApplyTo(current)
		if next == current {
			return adminpb.NewSettings(current), nil
		}
		if err := command.ValidateSettings(next); err != nil {
			return nil, err
		}
		if next.FeatureVersion < current.FeatureVersion {
			return nil, status.Errorf(codes.InvalidArgument, "tailrace: feature version cannot be lowered from %d to %d", current.FeatureVersion, next.FeatureVersion)
		}
		result, err := s.backend.Propose(ctx, command.Command{Settings: &next, ExpectedSettings: current})
		switch {
		case err != nil:
			return nil, err
		case result.Err == nil:
			return adminpb.NewSettings(next), nil
		case !errors.Is(result.Err, state.ErrSettingsChanged):
			return nil, result.Err
		}
	}
}
