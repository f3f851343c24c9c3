package compatibility_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// listErrorExpressions returns the source of each call below directory that creates an error.
func listErrorExpressions(t *testing.T, directory string) (expressions []string) {
	constructors := []string{"status.Error", "status.Errorf", "status.New", "status.Newf", "newLimitError", "a.newKeySizeError"}
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		for node := range ast.Preorder(testassert.RequireOK(parser.ParseFile(token.NewFileSet(), path, nil, 0))(t)) {
			if call, isCall := node.(*ast.CallExpr); isCall && slices.Contains(constructors, types.ExprString(call.Fun)) {
				expressions = append(expressions, types.ExprString(call))
			}
		}
		return nil
	}))
	return expressions
}

// Apply stores the text of a refusal and charges its length, so a changed text makes mixed members diverge.
// The random requests of the other tests reach few refusals. The file lists the statuses that releases 0.2 and 0.3 create in
// internal/state, except those that they never store. Another text needs a new feature version.
func TestReleasedRefusalTextsAreUnchanged(t *testing.T) {
	t.Parallel()
	actual := listErrorExpressions(t, "../../internal/state")
	expected := testassert.RequireOK(os.ReadFile("refusals.txt"))(t)
	for expression := range strings.SplitSeq(strings.TrimSpace(string(expected)), "\n") {
		assert.True(t, slices.Contains(actual, expression), "internal/state no longer has %s", expression)
	}
}

// An update of etcd's module can change the texts that apply takes from it.
func TestRefusalTextsFromEtcdAreUnchanged(t *testing.T) {
	t.Parallel()
	for refusal, expected := range map[error]string{
		rpctypes.ErrGRPCAuthFailed:           "etcdserver: authentication failed, invalid user ID or password",
		rpctypes.ErrGRPCAuthNotEnabled:       "etcdserver: authentication is not enabled",
		rpctypes.ErrGRPCCompacted:            "etcdserver: mvcc: required revision has been compacted",
		rpctypes.ErrGRPCCorrupt:              "etcdserver: corrupt cluster",
		rpctypes.ErrGRPCDuplicateKey:         "etcdserver: duplicate key given in txn request",
		rpctypes.ErrGRPCEmptyKey:             "etcdserver: key is not provided",
		rpctypes.ErrGRPCFutureRev:            "etcdserver: mvcc: required revision is a future revision",
		rpctypes.ErrGRPCInvalidAuthMgmt:      "etcdserver: invalid auth management",
		rpctypes.ErrGRPCInvalidAuthToken:     "etcdserver: invalid auth token",
		rpctypes.ErrGRPCInvalidSortOption:    "etcdserver: invalid sort option",
		rpctypes.ErrGRPCKeyNotFound:          "etcdserver: key not found",
		rpctypes.ErrGRPCLeaseExist:           "etcdserver: lease already exists",
		rpctypes.ErrGRPCLeaseNotFound:        "etcdserver: requested lease not found",
		rpctypes.ErrGRPCLeaseProvided:        "etcdserver: lease is provided",
		rpctypes.ErrGRPCLeaseTTLTooLarge:     "etcdserver: too large lease TTL",
		rpctypes.ErrGRPCNoSpace:              "etcdserver: mvcc: database space exceeded",
		rpctypes.ErrGRPCPermissionDenied:     "etcdserver: permission denied",
		rpctypes.ErrGRPCPermissionNotGiven:   "etcdserver: permission not given",
		rpctypes.ErrGRPCPermissionNotGranted: "etcdserver: permission is not granted to the role",
		rpctypes.ErrGRPCRequestTooLarge:      "etcdserver: request is too large",
		rpctypes.ErrGRPCRoleAlreadyExist:     "etcdserver: role name already exists",
		rpctypes.ErrGRPCRoleEmpty:            "etcdserver: role name is empty",
		rpctypes.ErrGRPCRoleNotFound:         "etcdserver: role name not found",
		rpctypes.ErrGRPCRoleNotGranted:       "etcdserver: role is not granted to the user",
		rpctypes.ErrGRPCRootRoleNotExist:     "etcdserver: root user does not have root role",
		rpctypes.ErrGRPCRootUserNotExist:     "etcdserver: root user does not exist",
		rpctypes.ErrGRPCTooManyOps:           "etcdserver: too many operations in txn request",
		rpctypes.ErrGRPCUserAlreadyExist:     "etcdserver: user name already exists",
		rpctypes.ErrGRPCUserEmpty:            "etcdserver: user name is empty",
		rpctypes.ErrGRPCUserNotFound:         "etcdserver: user name not found",
		rpctypes.ErrGRPCValueProvided:        "etcdserver: value is provided",
	} {
		assert.Equal(t, expected, status.Convert(refusal).Message())
	}
}
