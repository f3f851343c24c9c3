package workload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	rootName = "root"
	roleName = "bench"
	// userSetupConcurrency keeps every core of several members busy with password hashes.
	userSetupConcurrency = 64
)

// account is a user with its current token. With an empty password it sends no token.
type account struct {
	name, password string
	token          atomic.Pointer[string]
	// loginLock is a mutex that a caller can stop waiting for.
	loginLock chan struct{}
}

func newAccount(name, password string) *account {
	a := &account{name: name, password: password, loginLock: make(chan struct{}, 1)}
	a.token.Store(new(""))
	return a
}

// newUserAccount returns the account of a client, counted over all shards. Each user has its own password.
func (c *Config) newUserAccount(clientIndex int) *account {
	if c.Password == "" {
		return newAccount("", "")
	}
	suffix := "-" + strconv.Itoa(clientIndex%c.UserCount)
	return newAccount(roleName+suffix, c.Password+suffix)
}

func (a *account) getToken() string { return *a.token.Load() }

// needsLogin reports whether err rejects the token, in which case the request had no effect.
func (a *account) needsLogin(err error) bool {
	if err == nil || a.password == "" {
		return false
	}
	err = rpctypes.Error(err)
	return errors.Is(err, rpctypes.ErrInvalidAuthToken) || errors.Is(err, rpctypes.ErrUserEmpty) || errors.Is(err, rpctypes.ErrAuthOldRevision)
}

// replaceToken logs in, unless a concurrent call has already replaced rejectedToken.
func (a *account) replaceToken(ctx context.Context, rejectedToken string, authenticate func(request, response proto.Message) error) error {
	select {
	case a.loginLock <- struct{}{}:
		defer func() { <-a.loginLock }()
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
	if a.getToken() != rejectedToken {
		return nil
	}
	var response pb.AuthenticateResponse
	err := authenticate(&pb.AuthenticateRequest{Name: a.name, Password: a.password}, &response)
	if err == nil {
		a.token.Store(&response.Token)
	}
	return err
}

// GetRequestMetadata implements credentials.PerRPCCredentials.
func (a *account) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	if token := a.getToken(); token != "" {
		return map[string]string{rpctypes.TokenFieldNameGRPC: token}, nil
	}
	return nil, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials.
func (a *account) RequireTransportSecurity() bool { return false }

// interceptCall logs in and repeats a call whose token is rejected.
func (a *account) interceptCall(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	token := a.getToken()
	err := invoke(ctx, method, request, response, connection, options...)
	if method == pb.Auth_Authenticate_FullMethodName || !a.needsLogin(err) {
		return err
	}
	authenticate := func(request, response proto.Message) error {
		return connection.Invoke(ctx, pb.Auth_Authenticate_FullMethodName, request, response)
	}
	if err := a.replaceToken(ctx, token, authenticate); err != nil {
		return err
	}
	return invoke(ctx, method, request, response, connection, options...)
}

// EnableAuthentication creates root and config.UserCount users who may read and write
// every key that starts with keyPrefix, and enables authentication. It skips what exists.
func EnableAuthentication(ctx context.Context, config Config, keyPrefix string, progress io.Writer) error {
	if config.Password == "" || keyPrefix == "" {
		return errors.New("password and prefix must not be empty")
	}
	r, err := openRun(ctx, config, progress)
	if err != nil {
		return err
	}
	defer r.close()
	create := func(ctx context.Context, sequence int, method string, request, response any) error {
		err := rpctypes.Error(r.invokeControl(ctx, sequence, preloadTimeout, method, request, response))
		if err == nil || errors.Is(err, rpctypes.ErrUserAlreadyExist) || errors.Is(err, rpctypes.ErrRoleAlreadyExist) {
			return nil
		}
		return fmt.Errorf("%s: %w", method, err)
	}
	createUser := func(ctx context.Context, sequence int, user *account, role string) error {
		if err := create(ctx, sequence, pb.Auth_UserAdd_FullMethodName, &pb.AuthUserAddRequest{Name: user.name, Password: user.password}, &pb.AuthUserAddResponse{}); err != nil {
			return err
		}
		return create(ctx, sequence, pb.Auth_UserGrantRole_FullMethodName, &pb.AuthUserGrantRoleRequest{User: user.name, Role: role}, &pb.AuthUserGrantRoleResponse{})
	}

	if err := create(ctx, 0, pb.Auth_RoleAdd_FullMethodName, &pb.AuthRoleAddRequest{Name: roleName}, &pb.AuthRoleAddResponse{}); err != nil {
		return err
	}
	permission := &authpb.Permission{PermType: authpb.Permission_READWRITE, Key: []byte(keyPrefix), RangeEnd: getPrefixEnd([]byte(keyPrefix))}
	grant := &pb.AuthRoleGrantPermissionRequest{Name: roleName, Perm: permission}
	if err := create(ctx, 0, pb.Auth_RoleGrantPermission_FullMethodName, grant, &pb.AuthRoleGrantPermissionResponse{}); err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(userSetupConcurrency)
	group.Go(func() error { return createUser(groupContext, 0, r.root, rootName) })
	for index := 0; index < config.UserCount && groupContext.Err() == nil; index++ {
		group.Go(func() error { return createUser(groupContext, index, config.newUserAccount(index), roleName) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := create(ctx, 0, pb.Auth_AuthEnable_FullMethodName, &pb.AuthEnableRequest{}, &pb.AuthEnableResponse{}); err != nil {
		return err
	}
	r.printProgress("authentication is enabled, for root and %d users", config.UserCount)
	return nil
}
