package interfaces

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

const userName, password = "service", "password"

// deployment is one member and its proxy. tlsConfig is nil unless the member has TLS and authentication.
type deployment struct {
	member    *testcluster.Member
	proxy     *testcluster.Proxy
	endpoint  string
	tlsConfig *tls.Config
}

func startDeployment(b *testing.B, isSecured bool) *deployment {
	c := testcluster.Start(b, testcluster.Options{MemberCount: 1, ServeFlags: []string{"--put-budget", "1000", "--memory-mib", "4096"}})
	d := &deployment{member: c.Members[0], endpoint: c.Members[0].Endpoint()}
	if !isSecured {
		d.proxy = c.StartProxy(c.Endpoints())
		return d
	}
	authority := testcert.NewAuthority(b)
	certificate := authority.Issue(b, "member")
	d.endpoint, d.tlsConfig = "https://"+teststore.ReserveAddress(b), authority.NewClientConfig(nil)
	d.member.ServeFlags = append(d.member.ServeFlags, "--listen-client-urls", d.endpoint, "--advertise-client-urls", d.endpoint,
		"--cert-file", certificate.CertificateFile, "--key-file", certificate.KeyFile)
	d.member.Restart()
	admin, ctx := d.member.NewClient(), b.Context()
	for _, name := range []string{"root", userName} {
		testassert.RequireOK(admin.RoleAdd(ctx, name))(b)
		testassert.RequireOK(admin.UserAdd(ctx, name, password))(b)
		testassert.RequireOK(admin.UserGrantRole(ctx, name, name))(b)
	}
	testassert.RequireOK(admin.RoleGrantPermission(ctx, userName, "/", "0", clientv3.PermissionType(clientv3.PermReadWrite)))(b)
	testassert.RequireOK(admin.AuthEnable(ctx))(b)
	d.proxy = c.StartProxy([]string{d.endpoint}, "--cacert", authority.CertificateFile)
	return d
}

// caller is one connection to a deployment.
type caller interface {
	// invoke sends a RangeRequest, PutRequest or TxnRequest.
	invoke(ctx context.Context, request, response proto.Message) error
	// watchKey returns a function that waits for the next response with events, and returns their number.
	watchKey(b *testing.B, key string) (receiveEvents func() int)
}

var interfaceNames = []string{"grpc", "client", "proxy", "json"}

func (d *deployment) newCaller(b *testing.B, interfaceName string) caller {
	config := clientv3.Config{Endpoints: []string{d.endpoint}, TLS: d.tlsConfig}
	if d.tlsConfig != nil {
		config.Username, config.Password = userName, password
	}
	switch interfaceName {
	case "client":
		config.DialOptions = client.DialOptions(client.Options{})
	case "proxy":
		config.Endpoints, config.TLS = []string{d.proxy.Endpoint()}, nil
	case "json":
		return d.newJSONCaller(b)
	}
	return grpcCaller{testcluster.NewClient(b, config)}
}

// getMethod returns the gRPC method and the JSON path of request.
func getMethod(request proto.Message) (method, path string) {
	switch request.(type) {
	case *pb.RangeRequest:
		return pb.KV_Range_FullMethodName, "/v3/kv/range"
	case *pb.PutRequest:
		return pb.KV_Put_FullMethodName, "/v3/kv/put"
	case *pb.AuthenticateRequest:
		return pb.Auth_Authenticate_FullMethodName, "/v3/auth/authenticate"
	case *pb.WatchRequest:
		return pb.Watch_Watch_FullMethodName, "/v3/watch"
	}
	return pb.KV_Txn_FullMethodName, "/v3/kv/txn"
}

type grpcCaller struct{ etcd *clientv3.Client }

func (c grpcCaller) invoke(ctx context.Context, request, response proto.Message) error {
	method, _ := getMethod(request)
	return c.etcd.ActiveConnection().Invoke(ctx, method, request, response, grpc.WaitForReady(true))
}

func (c grpcCaller) watchKey(b *testing.B, key string) func() int {
	responses := c.etcd.Watch(b.Context(), key, clientv3.WithCreatedNotify())
	require.True(b, (<-responses).Created)
	return func() int { return len((<-responses).Events) }
}

type jsonCaller struct {
	http            *http.Client
	endpoint, token string
}

func (d *deployment) newJSONCaller(b *testing.B) caller {
	c := &jsonCaller{http: &http.Client{Transport: &http.Transport{TLSClientConfig: d.tlsConfig}}, endpoint: d.endpoint}
	b.Cleanup(c.http.CloseIdleConnections)
	if d.tlsConfig != nil {
		var login pb.AuthenticateResponse
		require.NoError(b, c.invoke(b.Context(), &pb.AuthenticateRequest{Name: userName, Password: password}, &login))
		c.token = login.Token
	}
	return c
}

func (c *jsonCaller) postRequest(ctx context.Context, request proto.Message) (io.ReadCloser, error) {
	text, err := protojson.Marshal(request)
	if err != nil {
		return nil, err
	}
	_, path := getMethod(request)
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, c.endpoint+path, bytes.NewReader(text))
	if err != nil {
		return nil, err
	}
	if c.token != "" {
		post.Header.Set("Authorization", c.token)
	}
	response, err := c.http.Do(post)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		response.Body.Close()
		return nil, fmt.Errorf("POST %s returned status %d", path, response.StatusCode)
	}
	return response.Body, nil
}

func (c *jsonCaller) invoke(ctx context.Context, request, response proto.Message) error {
	body, err := c.postRequest(ctx, request)
	if err != nil {
		return err
	}
	defer body.Close()
	text, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	return protojson.Unmarshal(text, response)
}

func (c *jsonCaller) watchKey(b *testing.B, key string) func() int {
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key)}}}
	body := testassert.RequireOK(c.postRequest(b.Context(), request))(b)
	b.Cleanup(func() { body.Close() })
	decoder := json.NewDecoder(body)
	receiveEvents := func() int {
		var line struct {
			Result struct{ Events []struct{} }
		}
		_ = decoder.Decode(&line) // An error leaves no events.
		return len(line.Result.Events)
	}
	receiveEvents() // The create response.
	return receiveEvents
}
