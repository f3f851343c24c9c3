package recovery

import (
	"encoding/json"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// openGRPCConnection reports whether member has answered the HTTP/2 preface. The connection then stays open.
func openGRPCConnection(t *testing.T, member *testcluster.Member) (isAccepted bool) {
	conn, err := net.Dial("tcp", member.Address)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	if _, err = io.WriteString(conn, http2.ClientPreface); err == nil {
		framer := http2.NewFramer(conn, conn)
		if err = framer.WriteSettings(); err == nil {
			_, err = framer.ReadFrame()
		}
	}
	return err == nil
}

func TestFirstMemberAfterWipeLeavesClientsToThoseThatStart(t *testing.T) {
	const usualCount, otherMemberCount, statistic = 50, 60, "client_connections_usual"
	f := startFixture(t, 1, nil)
	member := f.Members[0]
	readOwnRecord := func() (record registry.Record) {
		if body, err := f.bucket.Get(t.Context(), registry.FormatKey(registry.DeriveMemberID(member.Name))); err == nil {
			require.NoError(t, json.Unmarshal(body, &record))
		}
		return record
	}
	for range usualCount {
		require.True(t, openGRPCConnection(t, member))
	}
	stopWriters := f.startWriters(member)
	testassert.WaitUntil(t, "the record has the connections", func() bool { return readOwnRecord().Statistics[statistic] >= usualCount })
	stopWriters()
	member.Kill()
	member.Wipe()

	// The limit reaches the connections of this many members only after 35 s.
	previous := readOwnRecord()
	for id := range uint64(otherMemberCount) {
		body, err := json.Marshal(registry.Record{
			FormatVersion: previous.FormatVersion, ClusterID: previous.ClusterID, WrittenAt: time.Now(),
			Member: registry.Member{ID: id + 1, FeatureVersion: previous.FeatureVersion}, Statistics: map[string]float64{statistic: usualCount},
		})
		require.NoError(t, err)
		require.NoError(t, f.bucket.Put(t.Context(), registry.FormatKey(id+1), body))
	}
	member.Start()
	member.WaitReady()
	acceptedCount := 0
	for ; openGRPCConnection(t, member); acceptedCount++ {
		require.Less(t, acceptedCount, usualCount*otherMemberCount, "the member has accepted the clients of all members")
	}
	require.GreaterOrEqual(t, acceptedCount, usualCount-1, "the client of startWriters may have taken one connection")
	require.True(t, member.IsReady(), "the limit must not apply to health checks")
	testassert.WaitUntil(t, "the new record has the connections", func() bool { return readOwnRecord().Incarnation != previous.Incarnation })
	require.GreaterOrEqual(t, readOwnRecord().Statistics[statistic], float64(usualCount-1))
	testassert.WaitUntil(t, "the limit has risen", func() bool { return openGRPCConnection(t, member) })
	f.requireWrites(member)
}
