package api

import (
	"context"
	"errors"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

// memberListTimeout bounds the wait for the member records.
const memberListTimeout = 10 * time.Second

type adminService struct{ *Server }

// checkMembersHave refuses a feature version at which a running member would have to stop.
func (s *adminService) checkMembersHave(ctx context.Context, featureVersion uint64) error {
	ctx, cancel := context.WithTimeout(ctx, memberListTimeout)
	defer cancel()
	names, err := s.backend.ListMembersWithout(ctx, featureVersion)
	switch {
	case err != nil:
		return status.Errorf(codes.Unavailable, "tailrace: cannot read the feature versions of the members: %v", err)
	case len(names) > 0:
		return status.Errorf(codes.FailedPrecondition, "tailrace: feature version %d is unknown to these live members: %s "+
			"(upgrade or stop them; a member that was killed counts as live for 90 s)", featureVersion, strings.Join(names, ", "))
	}
	return nil
}

// UpdateSettings needs the root role. It proposes a compare-and-swap, so that
// concurrent updates of different fields all take effect.
func (s *adminService) UpdateSettings(ctx context.Context, update *adminpb.Settings) (*adminpb.Settings, error) {
	for {
		identity, err := s.authorizeAfterBarrier(ctx, (*auth.State).CheckAdmin)
		if err != nil {
			return nil, err
		}
		current := s.state.Settings()
		next := update.ApplyTo(current)
		if next == current {
			return adminpb.NewSettings(current), nil
		}
		if next.FeatureVersion < current.FeatureVersion {
			return nil, status.Errorf(codes.InvalidArgument, "tailrace: feature version cannot be lowered from %d to %d", current.FeatureVersion, next.FeatureVersion)
		}
		if err := command.ValidateSettings(next); err != nil {
			return nil, err
		}
		if role := next.OperatorRole; role != current.OperatorRole && role != "" && !s.state.Auth().HasRole(role) {
			return nil, status.Errorf(codes.FailedPrecondition, "tailrace: --operator-role %q does not exist (create it with `etcdctl role add`)", role)
		}
		if next.FeatureVersion > current.FeatureVersion {
			if err := s.checkMembersHave(ctx, next.FeatureVersion); err != nil {
				return nil, err
			}
		}
		result, err := s.backend.Propose(ctx, command.Command{Identity: identity, Settings: &next, ExpectedSettings: current})
		switch {
		case err != nil:
			return nil, err
		case result.Err == nil:
			s.updateMessageLimit()
			return adminpb.NewSettings(next), nil
		case !errors.Is(result.Err, state.ErrSettingsChanged):
			return nil, result.Err
		}
	}
}
