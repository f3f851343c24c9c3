package api

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestHealthWatchesRetainNoServiceNames(t *testing.T) {
	f := startFixture(t)
	client := grpc_health_v1.NewHealthClient(f.dial())
	for index := range 10 {
		stream := testassert.RequireOK(client.Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: fmt.Sprint("service-", index)}))(t)
		require.Equal(t, grpc_health_v1.HealthCheckResponse_SERVICE_UNKNOWN, testassert.RequireOK(stream.Recv())(t).Status)
	}
	f.server.Stop(t.Context())
	// The heap's size depends on other tests, and grpc-go exports no count of the names.
	require.Equal(t, 1, reflect.ValueOf(f.server.health).Elem().FieldByName("updates").Len())
}
