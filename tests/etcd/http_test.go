package etcd_test

import (
	"bufio"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// serverFields matches the fields of a response header that identify the server or depend on its clock.
var serverFields = regexp.MustCompile(`"(cluster_id|member_id|raft_term)":"\d+"`)

// normalizeBody also drops the fields that Tailrace adds to errors for older clients, and the order of lines.
func normalizeBody(t *testing.T, body string) string {
	var object map[string]any
	if json.Unmarshal([]byte(body), &object) != nil {
		return strings.Join(slices.Sorted(strings.Lines(body)), "")
	}
	if streamError, isObject := object["error"].(map[string]any); isObject {
		maps.DeleteFunc(streamError, func(name string, _ any) bool {
			return name == "grpc_code" || name == "http_code" || name == "http_status"
		})
	} else {
		delete(object, "error")
	}
	return serverFields.ReplaceAllString(string(testassert.RequireOK(json.Marshal(object))(t)), "")
}

type httpAnswer struct {
	StatusCode int
	Header     map[string]string
	Body       string
}

type httpCase struct {
	method, path, body string
	header             http.Header
	// isEndless selects only the first line of the body.
	isEndless bool
}

func (c httpCase) send(t *testing.T, endpoint string) httpAnswer {
	request := testassert.RequireOK(http.NewRequestWithContext(t.Context(), c.method, endpoint+c.path, strings.NewReader(c.body)))(t)
	maps.Copy(request.Header, c.header)
	response, err := (&http.Client{Timeout: requestTimeout}).Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	answer := httpAnswer{StatusCode: response.StatusCode, Header: map[string]string{}}
	for _, name := range []string{"Content-Type", "Allow", "X-Content-Type-Options", "Access-Control-Allow-Origin", "Access-Control-Allow-Methods", "Access-Control-Allow-Headers"} {
		answer.Header[name] = response.Header.Get(name)
	}
	if c.isEndless {
		answer.Body = normalizeBody(t, testassert.RequireOK(bufio.NewReader(response.Body).ReadString('\n'))(t))
	} else {
		answer.Body = normalizeBody(t, string(testassert.RequireOK(io.ReadAll(response.Body))(t)))
	}
	return answer
}

func TestHTTPAnswersMatchEtcd(t *testing.T) {
	t.Parallel()
	reference := startEtcdWithGateway(t)
	member := testcluster.Start(t, testcluster.Options{MemberCount: 1, ServeFlags: []string{"--cors", "*"}}).Members[0].Endpoint()
	testassert.WaitUntil(t, "etcd has raised its storage version, which it does after its start", func() bool {
		var versions struct{ EtcdCluster, Storage string }
		require.NoError(t, json.Unmarshal([]byte(httpCase{method: http.MethodGet, path: "/version"}.send(t, reference).Body), &versions))
		return versions.Storage == versions.EtcdCluster
	})
	const key = `{"key":"YQ=="}`
	var cases []httpCase
	for _, path := range []string{
		"/", "/v2/keys", "/version", "/health", "/health?serializable=true", "/livez", "/livez?verbose", "/livez/serializable_read", "/readyz", "/readyz?verbose",
		"/readyz?verbose&exclude=non_learner", "/readyz/linearizable_read?verbose", "/readyz/unknown", "/v3/", "/v3/kv/range", "/v3alpha/kv/range", "/debug/pprof/",
	} {
		cases = append(cases, httpCase{method: http.MethodGet, path: path}, httpCase{method: http.MethodPost, path: path},
			httpCase{method: http.MethodOptions, path: path, header: http.Header{"Origin": {"http://app.example"}}})
	}
	for _, call := range [][2]string{
		{"/v3/kv/put", key}, {"/v3beta/kv/range", key}, {"/v3/kv/put", `{"key":"YQ==","lease":9}`}, {"/v3/kv/range", `{"key":"YQ==","revision":99}`},
		{"/v3/kv/txn", `{"success":[{"request_range":` + key + `}]}`}, {"/v3/kv/compaction", `{"revision":2}`}, {"/v3/kv/compaction", `{"revision":1}`},
		{"/v3/lease/revoke", `{"ID":9}`}, {"/v3/lease/timetolive", `{"ID":9}`}, {"/v3/lease/leases", ""}, {"/v3/lease/keepalive", `{"ID":9}`},
		{"/v3/election/leader", `{"name":"YQ=="}`}, {"/v3/auth/authenticate", "{}"}, {"/v3/auth/user/get", `{"name":"unknown"}`}, {"/v3/maintenance/alarm", ""},
	} {
		cases = append(cases, httpCase{method: http.MethodPost, path: call[0], body: call[1]})
	}
	cases = append(cases,
		httpCase{method: http.MethodPost, path: "/v3/kv/range", body: key, header: http.Header{"Grpc-Timeout": {"1M"}}},
		httpCase{method: http.MethodPost, path: "/v3/kv/range", body: key, header: http.Header{"Grpc-Timeout": {"soon"}}},
		httpCase{method: http.MethodPost, path: "/v3/watch", body: `{"create_request":` + key + `}`, isEndless: true},
	)
	for _, c := range cases {
		assert.Equal(t, c.send(t, reference), c.send(t, member), "%+v", c)
	}

	for path, request := range map[string]string{"/v3/watch": `{"create_request":` + key + `}`, "/v3/lease/keepalive": `{"ID":9}`} {
		exchange := func(endpoint string) string {
			conn, response, err := websocket.DefaultDialer.DialContext(t.Context(), strings.Replace(endpoint, "http", "ws", 1)+path, nil)
			require.NoError(t, err)
			defer response.Body.Close()
			defer conn.Close()
			require.NoError(t, conn.WriteMessage(websocket.TextMessage, []byte(request)))
			_, message, err := conn.ReadMessage()
			require.NoError(t, err)
			return normalizeBody(t, string(message))
		}
		assert.Equal(t, exchange(reference), exchange(member), path)
	}
}
