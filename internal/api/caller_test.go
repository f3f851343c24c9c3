package api

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/api/admission"
)

func TestCallersOfProxyHaveOwnFlowsWithinOneClient(t *testing.T) {
	f := startFixture(t)
	getCaller := func(number string) admission.Caller {
		return f.server.getCaller(metadata.NewIncomingContext(t.Context(), metadata.Pairs(callerKey, number)))
	}
	require.True(t, getCaller("1") != getCaller("2"))
	require.Equal(t, getCaller("1").Client, getCaller("2").Client)
	require.True(t, getCaller("1") == getCaller("1025"), "the number of flows is bounded")
}
