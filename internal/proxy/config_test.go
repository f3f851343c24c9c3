package proxy

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListedEndpointKeepsSchemeAndLeavesOutForeignLoopback(t *testing.T) {
	p := new(proxy)
	p.members.seeds = []endpoint{{"a.invalid:1", true}}
	_, found := p.selectEndpoint([]string{"http://b.invalid:1", "https://127.0.0.1:1", "text"})
	require.False(t, found)
	selected, _ := p.selectEndpoint([]string{"https://b.invalid:1", "https://a.invalid:1"})
	require.Equal(t, p.members.seeds[0], selected)
}

func FuzzParseEndpoint(f *testing.F) {
	for _, text := range []string{"http://127.0.0.1:2379", "https://[::1]:1/", "host:1", "unix://path", ":", "http://user@host:1"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := parseEndpoint(text, false); err == nil {
			_, _, err := net.SplitHostPort(parsed.address)
			require.NoError(t, err)
		}
	})
}
