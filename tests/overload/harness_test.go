package overload

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/ops/inspect"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// callTimeout is far above every timeout of a member.
const callTimeout = 30 * time.Second

// dial returns a connection without clientv3's retries.
func dial(t testing.TB, member *testcluster.Member) *grpc.ClientConn {
	conn, err := grpc.NewClient(member.Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

// startLoops calls run repeatedly on each of count goroutines, until stop is called or the test ends.
func startLoops(t testing.TB, count int, run func(ctx context.Context, index int)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var loops sync.WaitGroup
	for index := range count {
		loops.Go(func() {
			for ctx.Err() == nil {
				run(ctx, index)
			}
		})
	}
	stop = func() {
		cancel()
		loops.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func getHTTP(t *testing.T, member *testcluster.Member, path string) (statusCode int, body string) {
	response, err := (&http.Client{Timeout: callTimeout}).Get(member.Endpoint() + path)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode, string(testassert.RequireOK(io.ReadAll(response.Body))(t))
}

// readMetric returns 0 for a series that is absent.
func readMetric(t *testing.T, member *testcluster.Member, series string) float64 {
	_, body := getHTTP(t, member, "/metrics")
	match := regexp.MustCompile(`(?m)^tailrace_` + regexp.QuoteMeta(series) + ` (.*)$`).FindStringSubmatch(body)
	if match == nil {
		return 0
	}
	return testassert.RequireOK(strconv.ParseFloat(match[1], 64))(t)
}

func waitForLog(t *testing.T, member *testcluster.Member, text string) {
	t.Helper()
	testassert.WaitUntil(t, member.Name+" logs "+text, func() bool { return strings.Contains(member.ReadLog(), text) })
}

func runStatus(t *testing.T, cluster *testcluster.Cluster, flags ...string) []byte {
	command := testcluster.NewCommand(t, callTimeout, append([]string{"status", "--store", devcluster.StoreURL, "--s3-endpoint", cluster.Store.Endpoint}, flags...)...)
	return testassert.RequireOK(command.Output())(t)
}

func readMemberStatus(t *testing.T, cluster *testcluster.Cluster, member *testcluster.Member) inspect.MemberStatus {
	var status inspect.Status
	require.NoError(t, json.Unmarshal(runStatus(t, cluster, "-w", "json"), &status))
	for _, listed := range status.Members {
		if listed.Name == member.Name {
			return listed
		}
	}
	require.FailNow(t, "status does not list "+member.Name)
	return inspect.MemberStatus{}
}

func getError[Result any](_ Result, err error) error { return err }
