package compatibility_test

import (
	"context"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

// userPassword is that of every user that sendCommand adds.
const userPassword = "password"

type response interface {
	proto.Message
	GetHeader() *pb.ResponseHeader
}

// sendCommand sends c as a client's request. It sends nothing if c is no KV or lease request.
func sendCommand(ctx context.Context, connection *grpc.ClientConn, c command.Command) (response, error) {
	ctx = withRequestID(ctx, c.RequestID)
	kv, leases, option := pb.NewKVClient(connection), pb.NewLeaseClient(connection), grpc.MaxCallRecvMsgSize(1<<30)
	switch c.Kind() {
	case command.KindPut:
		return kv.Put(ctx, c.Put, option)
	case command.KindDeleteRange:
		return kv.DeleteRange(ctx, c.DeleteRange, option)
	case command.KindTxn:
		return kv.Txn(ctx, c.Txn, option)
	case command.KindCompact:
		return kv.Compact(ctx, c.Compact)
	case command.KindLeaseGrant:
		return leases.LeaseGrant(ctx, c.LeaseGrant)
	case command.KindLeaseRevoke:
		return leases.LeaseRevoke(ctx, c.LeaseRevoke)
	default:
		return nil, nil
	}
}

func withRequestID(ctx context.Context, id string) context.Context {
	if id == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, "tailrace-request-id", id)
}

// sendAuthCommand is sendCommand for c.Auth.
func sendAuthCommand(ctx context.Context, connection *grpc.ClientConn, c command.Command) (response, error) {
	ctx = withRequestID(ctx, c.RequestID)
	service, user, role, permission := pb.NewAuthClient(connection), c.Auth.User, c.Auth.Role, c.Auth.Permission
	switch c.Auth.Kind {
	case auth.Enable:
		return service.AuthEnable(ctx, &pb.AuthEnableRequest{})
	case auth.Disable:
		return service.AuthDisable(ctx, &pb.AuthDisableRequest{})
	case auth.UserAdd:
		return service.UserAdd(ctx, &pb.AuthUserAddRequest{Name: user, Password: userPassword})
	case auth.UserDelete:
		return service.UserDelete(ctx, &pb.AuthUserDeleteRequest{Name: user})
	case auth.UserChangePassword:
		return service.UserChangePassword(ctx, &pb.AuthUserChangePasswordRequest{Name: user, Password: userPassword})
	case auth.UserGrantRole:
		return service.UserGrantRole(ctx, &pb.AuthUserGrantRoleRequest{User: user, Role: role})
	case auth.UserRevokeRole:
		return service.UserRevokeRole(ctx, &pb.AuthUserRevokeRoleRequest{Name: user, Role: role})
	case auth.RoleAdd:
		return service.RoleAdd(ctx, &pb.AuthRoleAddRequest{Name: role})
	case auth.RoleDelete:
		return service.RoleDelete(ctx, &pb.AuthRoleDeleteRequest{Role: role})
	case auth.RoleGrantPermission:
		granted := &authpb.Permission{PermType: permission.Type, Key: permission.Range.Key, RangeEnd: permission.Range.End}
		return service.RoleGrantPermission(ctx, &pb.AuthRoleGrantPermissionRequest{Name: role, Perm: granted})
	default:
		return service.RoleRevokePermission(ctx, &pb.AuthRoleRevokePermissionRequest{Role: role, Key: permission.Range.Key, RangeEnd: permission.Range.End})
	}
}
