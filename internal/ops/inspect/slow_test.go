package inspect

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyMembersMuchSlowerThanTheOthersAreNamed(t *testing.T) {
	status := Status{Members: []MemberStatus{
		{State: "serving", LocalDelaySeconds: 0.001, CallLatencySeconds: 0.055},
		{State: "serving", LocalDelaySeconds: 0.012, CallLatencySeconds: 0.075},
		{State: "serving", LocalDelaySeconds: 0.002, CallLatencySeconds: 0.060},
		{State: "serving", LocalDelaySeconds: 0.050, CallLatencySeconds: 0.058},
		{State: "serving", LocalDelaySeconds: 0.001, CallLatencySeconds: 0.110},
		{State: "serving"},
		{State: "stopped", LocalDelaySeconds: 1, CallLatencySeconds: 1},
	}}
	status.findSlowMembers()
	var reasons []string
	for _, member := range status.Members {
		reasons = append(reasons, member.SlowReason)
	}
	require.Equal(t, []string{
		"", "", "", "input and apply wait 50 ms, against 2 ms on the other members", "calls take 110 ms, against 60 ms on the other members", "", "",
	}, reasons)
}
