package auth

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/base/keyrange"
)

// MaxHashCost bounds the time for which one login occupies a processor to
// several seconds. bcrypt itself allows a cost of 31, which takes days.
const MaxHashCost = 16

// OperationKind selects what an Operation does. The values are stored in the log.
type OperationKind uint8

// The kinds correspond to the mutating RPCs of etcd's Auth service.
const (
	Enable OperationKind = iota + 1
	Disable
	UserAdd
	UserDelete
	UserChangePassword
	UserGrantRole
	UserRevokeRole
	RoleAdd
	RoleDelete
	RoleGrantPermission
	RoleRevokePermission
	// ReplaceTokenKey is no RPC of etcd. It needs feature version 3.
	ReplaceTokenKey
)

// Operation is a change to the State, as it is stored in the log.
type Operation struct {
	Kind       OperationKind
	User       string
	Role       string
	Permission Permission
	NoPassword bool
	// Secret is the token key of Enable and ReplaceTokenKey, or the bcrypt hash of a password.
	Secret []byte
}

var operationNames = map[OperationKind]string{
	Enable: "Enable", Disable: "Disable", UserAdd: "UserAdd", UserDelete: "UserDelete", UserChangePassword: "UserChangePassword",
	UserGrantRole: "UserGrantRole", UserRevokeRole: "UserRevokeRole", RoleAdd: "RoleAdd", RoleDelete: "RoleDelete",
	RoleGrantPermission: "RoleGrantPermission", RoleRevokePermission: "RoleRevokePermission", ReplaceTokenKey: "ReplaceTokenKey",
}

// String describes the operation without its Secret.
func (o *Operation) String() string {
	text := operationNames[o.Kind]
	if o.User != "" {
		text += fmt.Sprintf(" name=%q", o.User)
	}
	if o.Role != "" {
		text += fmt.Sprintf(" role=%q", o.Role)
	}
	if o.Kind == RoleGrantPermission {
		text += " " + o.Permission.Type.String()
	}
	if keys := o.Permission.Range; len(keys.Key) != 0 {
		text += fmt.Sprintf(" %q..%q", keys.Key, keys.End)
	}
	return text
}

// NewOperation converts a mutating request of etcd's Auth service. It does the
// nondeterministic work, so that no password reaches the log: it hashes
// passwords at hashCost, which takes tens of milliseconds, and generates the token key.
func NewOperation(request proto.Message, hashCost int) (*Operation, error) {
	switch r := request.(type) {
	case *pb.AuthEnableRequest:
		return &Operation{Kind: Enable, Secret: generateTokenKey()}, nil
	case *pb.AuthDisableRequest:
		return &Operation{Kind: Disable}, nil
	case *pb.AuthUserAddRequest:
		if r.GetOptions().GetNoPassword() {
			return &Operation{Kind: UserAdd, User: r.Name, NoPassword: true}, nil
		}
		return newPasswordOperation(UserAdd, r.Name, r.Password, r.HashedPassword, hashCost)
	case *pb.AuthUserChangePasswordRequest:
		if r.Password == "" && r.HashedPassword == "" {
			// As in etcd, this leaves the user without a valid password.
			return &Operation{Kind: UserChangePassword, User: r.Name}, nil
		}
		return newPasswordOperation(UserChangePassword, r.Name, r.Password, r.HashedPassword, hashCost)
	case *pb.AuthUserDeleteRequest:
		return &Operation{Kind: UserDelete, User: r.Name}, nil
	case *pb.AuthUserGrantRoleRequest:
		return &Operation{Kind: UserGrantRole, User: r.User, Role: r.Role}, nil
	case *pb.AuthUserRevokeRoleRequest:
		return &Operation{Kind: UserRevokeRole, User: r.Name, Role: r.Role}, nil
	case *pb.AuthRoleAddRequest:
		return &Operation{Kind: RoleAdd, Role: r.Name}, nil
	case *pb.AuthRoleDeleteRequest:
		return &Operation{Kind: RoleDelete, Role: r.Role}, nil
	case *pb.AuthRoleGrantPermissionRequest:
		if r.Perm == nil {
			return nil, rpctypes.ErrGRPCPermissionNotGiven
		}
		permission := Permission{Type: r.Perm.PermType, Range: keyrange.Range{Key: r.Perm.Key, End: r.Perm.RangeEnd}}
		return &Operation{Kind: RoleGrantPermission, Role: r.Name, Permission: permission}, nil
	case *pb.AuthRoleRevokePermissionRequest:
		permission := Permission{Range: keyrange.Range{Key: r.Key, End: r.RangeEnd}}
		return &Operation{Kind: RoleRevokePermission, Role: r.Role, Permission: permission}, nil
	}
	return nil, fmt.Errorf("request type %T does not change the auth state", request)
}

// NewTokenKeyReplacement returns an operation that invalidates all tokens.
func NewTokenKeyReplacement() *Operation {
	return &Operation{Kind: ReplaceTokenKey, Secret: generateTokenKey()}
}

func generateTokenKey() []byte {
	return []byte(rand.Text()) //nolint:forbidigo // Drawn before the proposal, not in apply.
}

// HashesPassword reports whether NewOperation computes a bcrypt hash for request.
func HashesPassword(request proto.Message) bool {
	switch r := request.(type) {
	case *pb.AuthUserAddRequest:
		return !r.GetOptions().GetNoPassword() && (r.Password != "" || r.HashedPassword == "")
	case *pb.AuthUserChangePasswordRequest:
		return r.Password != ""
	}
	return false
}

// newPasswordOperation hashes password, unless only a base64 bcrypt hash is given.
func newPasswordOperation(kind OperationKind, name, password, encodedHash string, hashCost int) (*Operation, error) {
	var hash []byte
	var err error
	if password == "" && encodedHash != "" {
		hash, err = base64.StdEncoding.DecodeString(encodedHash)
	} else {
		hash, err = bcrypt.GenerateFromPassword([]byte(password), hashCost)
	}
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "tailrace: invalid password: %v", err)
	}
	if cost, err := bcrypt.Cost(hash); err == nil && cost > MaxHashCost {
		return nil, status.Errorf(codes.InvalidArgument, "tailrace: invalid password: the bcrypt hash has cost %d, the maximum is %d", cost, MaxHashCost)
	}
	return &Operation{Kind: kind, User: name, Secret: hash}, nil
}

// NewResponse returns the response of the RPC that the operation came from.
func (o *Operation) NewResponse(header *pb.ResponseHeader) proto.Message {
	switch o.Kind {
	case Enable, ReplaceTokenKey:
		return &pb.AuthEnableResponse{Header: header}
	case Disable:
		return &pb.AuthDisableResponse{Header: header}
	case UserAdd:
		return &pb.AuthUserAddResponse{Header: header}
	case UserDelete:
		return &pb.AuthUserDeleteResponse{Header: header}
	case UserChangePassword:
		return &pb.AuthUserChangePasswordResponse{Header: header}
	case UserGrantRole:
		return &pb.AuthUserGrantRoleResponse{Header: header}
	case UserRevokeRole:
		return &pb.AuthUserRevokeRoleResponse{Header: header}
	case RoleAdd:
		return &pb.AuthRoleAddResponse{Header: header}
	case RoleDelete:
		return &pb.AuthRoleDeleteResponse{Header: header}
	case RoleGrantPermission:
		return &pb.AuthRoleGrantPermissionResponse{Header: header}
	case RoleRevokePermission:
		return &pb.AuthRoleRevokePermissionResponse{Header: header}
	}
	return nil
}
