package operator_test

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/api/schema"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

const secretValue = "secret-value"

// transport makes one call with token, and returns the response's messages as JSON.
type transport func(t *testing.T, method schema.Method, token string, request proto.Message) (string, error)

func findMethod(name string) schema.Method {
	if name == "GetUsage" {
		return schema.MustFindMethod(adminpb.Admin_ServiceDesc.ServiceName, name)
	}
	return schema.MustFindMethod(adminpb.Operator_ServiceDesc.ServiceName, name)
}

func (f *fixture) dial(address string, options ...grpc.DialOption) *grpc.ClientConn {
	conn := testassert.RequireOK(grpc.NewClient(address, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...))(f.t)
	f.t.Cleanup(func() { conn.Close() })
	return conn
}

func withToken(ctx context.Context, token string) context.Context {
	if token == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, "token", token)
}

func newGRPCTransport(conn *grpc.ClientConn) transport {
	return func(t *testing.T, method schema.Method, token string, request proto.Message) (text string, _ error) {
		stream, err := conn.NewStream(withToken(t.Context(), token), &grpc.StreamDesc{ServerStreams: true}, fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name()))
		require.NoError(t, err)
		require.NoError(t, errors.Join(stream.SendMsg(request), stream.CloseSend()))
		for {
			response := method.ResponseType.New().Interface()
			if err := stream.RecvMsg(response); errors.Is(err, io.EOF) {
				return text, nil
			} else if err != nil {
				return text, err
			}
			text += protojson.Format(response)
		}
	}
}

func getPath(method schema.Method) string {
	rule, _ := proto.GetExtension(method.Options(), annotations.E_Http).(*annotations.HttpRule)
	return rule.GetPost()
}

func postJSON(t *testing.T, url, body string, header http.Header) (int, string) {
	request := testassert.RequireOK(http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(body)))(t)
	request.Header = header
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode, string(testassert.RequireOK(io.ReadAll(response.Body))(t))
}

func newJSONTransport(endpoint string) transport {
	return func(t *testing.T, method schema.Method, token string, request proto.Message) (string, error) {
		header := http.Header{}
		if token != "" {
			header.Set("Authorization", token)
		}
		statusCode, text := postJSON(t, endpoint+getPath(method), protojson.Format(request), header)
		if statusCode != http.StatusOK || strings.Contains(text, `{"error":{`) {
			return "", errors.New(text)
		}
		return text, nil
	}
}

func (f *fixture) logIn(user string) string {
	return testassert.RequireOK(f.root.Authenticate(f.t.Context(), user, password))(f.t).Token
}

// fillCluster gives each call something to reveal, as user deployer. It returns a revision with secretValue.
func (f *fixture) fillCluster() int64 {
	deployer := f.connect("deployer", len(f.Members)-1)
	require.True(f.t, (<-deployer.Watch(f.t.Context(), "/app/key", withCreatedNotify)).Created)
	session := testassert.RequireOK(concurrency.NewSession(deployer))(f.t)
	require.NoError(f.t, concurrency.NewElection(session, "/app/leader").Campaign(f.t.Context(), secretValue))
	return f.putKey(deployer, "/app/key", secretValue)
}

func TestEachCallerSeesOnlyWhatItsRolesAllow(t *testing.T) {
	f := startFixture(t, testcluster.Options{MemberCount: 3})
	revision := f.fillCluster()
	key, end := []byte("/app/"), []byte("/app0")
	allUsers, operators := slices.Collect(maps.Keys(rolesByUser)), []string{"root", "watchman", "oncall"}
	readers, readersOrOperators := []string{"root", "deployer", "wide", "oncall"}, append([]string{"deployer", "wide"}, operators...)
	const replays = adminpb.ChangesRequest_REPLAY
	calls := []struct {
		method  string
		request proto.Message
		allowed []string
		// hasAuthor is whether an operator's response must name the deployer. No other caller's response may.
		hasAuthor, hasValue bool
	}{
		{"GetSession", &adminpb.SessionRequest{}, allUsers, false, false},
		{"FindRevision", &adminpb.RevisionRequest{Date: time.Now().UnixMilli()}, allUsers, false, false},
		{"GetStatus", &adminpb.ClusterStatusRequest{}, operators, false, false},
		{"GetUsage", &adminpb.UsageRequest{AllMembers: true}, operators, false, false},
		{"GetUsage", &adminpb.UsageRequest{AllMembers: true, WindowSeconds: 3600}, operators, false, false},
		{"ListLeases", &adminpb.LeasesRequest{}, operators, false, false},
		{"ListWatchers", &adminpb.WatchersRequest{Key: key, RangeEnd: end, AllMembers: true}, operators, true, false},
		{"ListLocks", &adminpb.LocksRequest{Prefix: key}, readersOrOperators, true, false},
		{"ListLocks", &adminpb.LocksRequest{Prefix: []byte("/app")}, append([]string{"wide"}, operators...), true, false},
		{"ListLocks", &adminpb.LocksRequest{}, append([]string{"wide"}, operators...), true, false},
		{"ListChanges", &adminpb.ChangesRequest{Key: key, RangeEnd: end}, readersOrOperators, true, false},
		{"ListChanges", &adminpb.ChangesRequest{Key: key, RangeEnd: []byte{0}}, append([]string{"wide"}, operators...), true, false},
		{"ListChanges", &adminpb.ChangesRequest{Key: key, RangeEnd: end, IncludeValues: true}, readers, true, true},
		{"ListChanges", &adminpb.ChangesRequest{Key: key, RangeEnd: []byte{0}, IncludeValues: true}, []string{"root", "wide"}, true, true},
		{"ListChanges", &adminpb.ChangesRequest{Key: key, RangeEnd: end, User: "deployer"}, operators, true, false},
		{"ListChanges", &adminpb.ChangesRequest{Key: key, RangeEnd: end, OlderChanges: replays}, operators, true, false},
		{"ListChanges", &adminpb.ChangesRequest{Key: key, RangeEnd: end, OlderChanges: replays, IncludeValues: true}, []string{"root", "oncall"}, true, true},
		{"ReplayKeys", &adminpb.ReplayRequest{Key: key, RangeEnd: end, Revision: revision}, []string{"root", "oncall"}, false, true},
		{"ReplayKeys", &adminpb.ReplayRequest{Key: key, RangeEnd: []byte{0}, Revision: revision}, []string{"root"}, false, true},
	}
	tokens := map[string]string{"anonymous": "", "forged": f.logIn("root") + "x"}
	for _, user := range allUsers {
		tokens[user] = f.logIn(user)
	}
	transports := map[string]transport{
		"gRPC": newGRPCTransport(f.dial(f.Members[0].Address)), "JSON": newJSONTransport(f.Members[1].Endpoint()),
		"proxy": newGRPCTransport(f.dial(f.StartProxy(f.Endpoints()).Address)),
	}
	testedMethods := map[string]bool{}
	for _, call := range calls {
		testedMethods[call.method] = true
		var transportTests sync.WaitGroup
		testTransport := func(transportName string, invoke transport) {
			for user, token := range tokens {
				label := fmt.Sprint(transportName, " ", user, " ", call.method, " ", call.request)
				text, err := invoke(t, findMethod(call.method), token, call.request)
				if !slices.Contains(call.allowed, user) {
					assert.Regexp(t, "permission denied|user name is empty|invalid auth token", err, label)
					assert.Empty(t, text, label)
					continue
				}
				assert.NoError(t, err, label)
				assert.Equal(t, call.hasValue, strings.Contains(text, base64.StdEncoding.EncodeToString([]byte(secretValue))), label)
				if !slices.Contains(operators, user) && call.method != "GetSession" {
					assert.NotRegexp(t, `deployer|127\.0\.0\.1|"command"`, text, label)
				} else if call.hasAuthor {
					assert.Regexp(t, `(?s)"deployer".*127\.0\.0\.1`, text, label)
				}
			}
		}
		// A member paces its reads of the bucket, so two run at once. It runs one replay at a time, so the proxy follows them.
		for _, name := range []string{"gRPC", "JSON"} {
			transportTests.Go(func() { testTransport(name, transports[name]) })
		}
		transportTests.Wait()
		testTransport("proxy", transports["proxy"])
		statusCode, _ := postJSON(t, f.Members[0].Endpoint()+getPath(findMethod(call.method)), protojson.Format(call.request),
			http.Header{"Authorization": {tokens["root"]}, "Origin": {"http://other.example"}})
		assert.Equal(t, http.StatusForbidden, statusCode, call.method)
	}
	for _, method := range adminpb.Operator_ServiceDesc.Methods {
		assert.True(t, testedMethods[method.MethodName], method.MethodName)
	}
	for _, stream := range adminpb.Operator_ServiceDesc.Streams {
		assert.True(t, testedMethods[stream.StreamName], stream.StreamName)
	}
}

func TestGrantGivesNoOtherAccess(t *testing.T) {
	f := startFixture(t, testcluster.Options{MemberCount: 1})
	revision := f.putKey(f.root, "/app/key", secretValue)
	ctx, watchman := t.Context(), f.connect("watchman", 0)
	_, getErr := watchman.Get(ctx, "/app/key")
	_, putErr := watchman.Put(ctx, "/app/key", "")
	_, compactErr := watchman.Compact(ctx, revision)
	_, grantErr := watchman.UserGrantRole(ctx, "watchman", "app")
	for _, err := range []error{getErr, putErr, compactErr, grantErr} {
		assert.ErrorContains(t, err, "permission denied")
	}
	for _, arguments := range [][]string{{"settings", "--operator-role", "other"}, {"rotate-keys"}, {"revert", "/app/key", "--undo", fmt.Sprint(revision), "--yes"}} {
		assert.Empty(t, f.requireFailure("permission denied", "watchman", arguments...))
	}
	f.requireFailure(`"typo" does not exist`, "root", "settings", "--operator-role", "typo")

	f.requireOutput("watchman", "locks")
	f.requireOutput("root", "settings", "--operator-role", "")
	f.requireFailure("permission denied", "watchman", "locks")
	f.requireOutput("root", "settings", "--operator-role", "ops")
	testassert.RequireOK(f.root.RoleDelete(ctx, "ops"))(t)
	testassert.RequireOK(f.root.RoleAdd(ctx, "ops"))(t)
	f.requireFailure("--operator-role", "watchman", "status")
}

func TestLossOfAccessEndsListing(t *testing.T) {
	f := startFixture(t, testcluster.Options{MemberCount: 1})
	const keyCount = 12
	var revision int64
	for index := range keyCount {
		revision = f.putKey(f.root, formatRoute(index), strings.Repeat("x", 1<<20))
	}
	// A fixed window keeps the member from sending all values before the revocation.
	client := adminpb.NewOperatorClient(f.dial(f.Members[0].Address, grpc.WithStaticStreamWindowSize(64<<10)))
	key, end := []byte("/app/"), []byte("/app0")
	for _, role := range []string{"ops", "app"} {
		revokeOnce := func(receivedCount *int, addedCount int) {
			if *receivedCount == 0 && addedCount > 0 {
				testassert.RequireOK(f.root.UserRevokeRole(t.Context(), "oncall", role))(t)
			}
			*receivedCount += addedCount
		}
		ctx, changeCount, keyValueCount := withToken(t.Context(), f.logIn("oncall")), 0, 0
		err := adminpb.ReceiveStream(ctx, client.ListChanges, &adminpb.ChangesRequest{Key: key, RangeEnd: end, IncludeValues: true},
			func(response *adminpb.ChangesResponse) error {
				revokeOnce(&changeCount, len(response.Changes))
				return nil
			})
		assert.Equal(t, codes.PermissionDenied, status.Code(err), err)
		testassert.RequireOK(f.root.UserGrantRole(t.Context(), "oncall", role))(t)
		err = adminpb.ReceiveStream(ctx, client.ReplayKeys, &adminpb.ReplayRequest{Key: key, RangeEnd: end, Revision: revision},
			func(response *adminpb.ReplayResponse) error {
				revokeOnce(&keyValueCount, len(response.Kvs))
				return nil
			})
		assert.Equal(t, codes.PermissionDenied, status.Code(err), err)
		testassert.RequireOK(f.root.UserGrantRole(t.Context(), "oncall", role))(t)
		assert.Less(t, max(changeCount, keyValueCount), keyCount/2)
	}
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	f := startFixture(t, testcluster.Options{MemberCount: 1})
	invoke, token, key := newGRPCTransport(f.dial(f.Members[0].Address)), f.logIn("root"), []byte("key")
	for method, requests := range map[string][]proto.Message{
		"ListChanges": {
			&adminpb.ChangesRequest{}, &adminpb.ChangesRequest{Key: key, PageToken: "?"}, &adminpb.ChangesRequest{Key: key, SinceDate: 2, UntilDate: 1},
			&adminpb.ChangesRequest{Key: key, SinceDate: -1},
		},
		"ReplayKeys":   {&adminpb.ReplayRequest{Key: key}, &adminpb.ReplayRequest{Key: key, Revision: 1, Date: 1}, &adminpb.ReplayRequest{Key: key, Revision: 1, BaseRevision: -1}},
		"FindRevision": {&adminpb.RevisionRequest{}},
		"ListLocks":    {&adminpb.LocksRequest{PageToken: "AQ"}},
		"ListLeases":   {&adminpb.LeasesRequest{PageToken: "AgI"}},
		"ListWatchers": {&adminpb.WatchersRequest{PageToken: "AQI"}, &adminpb.WatchersRequest{Key: make([]byte, 1<<20)}},
		"GetUsage":     {&adminpb.UsageRequest{WindowSeconds: 3601}, &adminpb.UsageRequest{WindowSeconds: 1, PrefixDepth: 5}},
	} {
		for index, request := range requests {
			_, err := invoke(t, findMethod(method), token, request)
			assert.Equal(t, codes.InvalidArgument, status.Code(err), "%s %d: %v", method, index, err)
		}
	}
	for expected, arguments := range map[string][]string{
		"--since must be from":   {"top", "--since", "2h"},
		"--depth must be at":     {"top", "--since", "1h", "--depth", "5"},
		"--limit must be":        {"watchers", "--limit", "0"},
		"--waiters must be":      {"locks", "--waiters", "1001"},
		"an ascending range":     {"revert", "key", "--undo", "5-3"},
		"or else --undo":         {"revert", "key", "--undo", "3", "--revision", "2"},
		"is a future revision":   {"revert", "key", "--undo", "99999"},
		"a revision from 2 on":   {"revert", "key", "--undo", "1"},
		"KEY is empty":           {"watchers", ""},
		"after the end of the s": {"history", "key", "--since", "1m", "--until", "2m"},
	} {
		f.requireFailure(expected, "root", arguments...)
	}
}
