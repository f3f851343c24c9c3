package api

import (
	"cmp"
	"context"
	"runtime"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

type authService struct {
	pb.UnsafeAuthServer
	*Server
	hashes *hashQueue
	tags   *tagChecker
	wave   loginWave
}

// newAuthService keeps bcrypt to half of the cores, so that a wave of logins does not delay other requests.
func newAuthService(server *Server) *authService {
	service := &authService{Server: server, hashes: newHashQueue(max(1, runtime.GOMAXPROCS(0)/2), server.config.MaxInflightRequests), tags: newTagChecker(server.listener.tagKey)}
	server.tasks.Go(func() { service.runLoginMonitor(server.drainCtx) })
	return service
}

// proxyAnonymousToken is what a proxy sends for a caller without a token.
const proxyAnonymousToken = "anonymous"

// AuthStatus needs no credentials, but refuses invalid ones, as etcd does.
func (s *authService) AuthStatus(ctx context.Context, _ *pb.AuthStatusRequest) (*pb.AuthStatusResponse, error) {
	if err := s.backend.Barrier(ctx); err != nil {
		return nil, err
	}
	authState := s.state.Auth()
	if authState.IsEnabled() && getToken(ctx) != proxyAnonymousToken {
		if _, err := s.identifyCaller(ctx, authState); err != nil {
			return nil, err
		}
	}
	return &pb.AuthStatusResponse{Header: s.newCurrentHeader(), Enabled: authState.IsEnabled(), AuthRevision: authState.Revision()}, nil
}

// changeAuth checks for an administrator before it hashes a password. Apply
// checks again.
func changeAuth[Response response](ctx context.Context, s *authService, request proto.Message) (none Response, err error) {
	if proto.Size(request) > command.MaxRequestBytes {
		return none, rpctypes.ErrGRPCRequestTooLarge
	}
	identity, err := s.authorize(ctx, (*auth.State).CheckAdmin)
	if err != nil {
		return none, err
	}
	operation, err := s.newOperation(ctx, identity, request)
	if err != nil {
		return none, err
	}
	proposal := command.Command{Auth: operation}
	if proposal.RequestID, err = parseRequestID(ctx); err != nil {
		return none, err
	}
	if err := s.checkAuthSpace(ctx, &proposal); err != nil {
		return none, err
	}
	result, err := proposeCommand[response](ctx, s.Server, proposal)
	if repeated, isRepeat := result.(repeatedAuthResponse); isRepeat {
		result, err = repeated.response, s.checkRepeatedPassword(ctx, identity, request, operation)
	}
	if err != nil {
		return none, err
	}
	return result.(Response), nil
}

func (s *authService) newOperation(ctx context.Context, identity auth.Identity, request proto.Message) (operation *auth.Operation, err error) {
	if !auth.HashesPassword(request) {
		return auth.NewOperation(request, s.config.BcryptCost)
	}
	err = s.runUserHash(ctx, identity, request, func() (err error) {
		operation, err = auth.NewOperation(request, s.config.BcryptCost)
		return err
	})
	return operation, err
}

// runUserHash runs hash in the turn of the caller.
func (s *authService) runUserHash(ctx context.Context, identity auth.Identity, request proto.Message, hash func() error) error {
	connection, leave, err := s.hashes.admitCall(hashClient{user: identity.User}, getRemoteAddress(ctx), proto.Size(request))
	if err != nil {
		return err
	}
	defer leave()
	waitErr := s.hashes.runHash(ctx, connection, func() { err = hash() })
	return cmp.Or(waitErr, err)
}

func (s *authService) UserGet(ctx context.Context, request *pb.AuthUserGetRequest) (response *pb.AuthUserGetResponse, err error) {
	identity, err := s.prepareRead(ctx, false)
	if err == nil {
		response, err = s.state.Auth().GetUser(identity, request.Name)
	}
	if err == nil {
		response.Header = s.newCurrentHeader()
	}
	return response, err
}

func (s *authService) UserList(ctx context.Context, _ *pb.AuthUserListRequest) (response *pb.AuthUserListResponse, err error) {
	identity, err := s.prepareRead(ctx, false)
	if err == nil {
		response, err = s.state.Auth().ListUsers(identity)
	}
	if err == nil {
		response.Header = s.newCurrentHeader()
	}
	return response, err
}

func (s *authService) RoleGet(ctx context.Context, request *pb.AuthRoleGetRequest) (response *pb.AuthRoleGetResponse, err error) {
	identity, err := s.prepareRead(ctx, false)
	if err == nil {
		response, err = s.state.Auth().GetRole(identity, request.Role)
	}
	if err == nil {
		response.Header = s.newCurrentHeader()
	}
	return response, err
}

func (s *authService) RoleList(ctx context.Context, _ *pb.AuthRoleListRequest) (response *pb.AuthRoleListResponse, err error) {
	identity, err := s.prepareRead(ctx, false)
	if err == nil {
		response, err = s.state.Auth().ListRoles(identity)
	}
	if err == nil {
		response.Header = s.newCurrentHeader()
	}
	return response, err
}

func (s *authService) AuthEnable(ctx context.Context, request *pb.AuthEnableRequest) (*pb.AuthEnableResponse, error) {
	return changeAuth[*pb.AuthEnableResponse](ctx, s, request)
}

func (s *authService) AuthDisable(ctx context.Context, request *pb.AuthDisableRequest) (*pb.AuthDisableResponse, error) {
	return changeAuth[*pb.AuthDisableResponse](ctx, s, request)
}

func (s *authService) UserAdd(ctx context.Context, request *pb.AuthUserAddRequest) (*pb.AuthUserAddResponse, error) {
	return changeAuth[*pb.AuthUserAddResponse](ctx, s, request)
}

func (s *authService) UserDelete(ctx context.Context, request *pb.AuthUserDeleteRequest) (*pb.AuthUserDeleteResponse, error) {
	return changeAuth[*pb.AuthUserDeleteResponse](ctx, s, request)
}

func (s *authService) UserChangePassword(ctx context.Context, request *pb.AuthUserChangePasswordRequest) (*pb.AuthUserChangePasswordResponse, error) {
	return changeAuth[*pb.AuthUserChangePasswordResponse](ctx, s, request)
}

func (s *authService) UserGrantRole(ctx context.Context, request *pb.AuthUserGrantRoleRequest) (*pb.AuthUserGrantRoleResponse, error) {
	return changeAuth[*pb.AuthUserGrantRoleResponse](ctx, s, request)
}

func (s *authService) UserRevokeRole(ctx context.Context, request *pb.AuthUserRevokeRoleRequest) (*pb.AuthUserRevokeRoleResponse, error) {
	return changeAuth[*pb.AuthUserRevokeRoleResponse](ctx, s, request)
}

func (s *authService) RoleAdd(ctx context.Context, request *pb.AuthRoleAddRequest) (*pb.AuthRoleAddResponse, error) {
	return changeAuth[*pb.AuthRoleAddResponse](ctx, s, request)
}

func (s *authService) RoleDelete(ctx context.Context, request *pb.AuthRoleDeleteRequest) (*pb.AuthRoleDeleteResponse, error) {
	return changeAuth[*pb.AuthRoleDeleteResponse](ctx, s, request)
}

func (s *authService) RoleGrantPermission(ctx context.Context, request *pb.AuthRoleGrantPermissionRequest) (*pb.AuthRoleGrantPermissionResponse, error) {
	return changeAuth[*pb.AuthRoleGrantPermissionResponse](ctx, s, request)
}

func (s *authService) RoleRevokePermission(ctx context.Context, request *pb.AuthRoleRevokePermissionRequest) (*pb.AuthRoleRevokePermissionResponse, error) {
	return changeAuth[*pb.AuthRoleRevokePermissionResponse](ctx, s, request)
}
