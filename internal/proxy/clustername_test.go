package proxy

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newNamedConfig(clusterName string) Config {
	config := DefaultConfig()
	config.ClusterName = clusterName
	return config
}

// startNamedNetwork calls cluster 1 and its restore 3 "dispatch", and cluster 2 "staging". Cluster 4 has no name.
func startNamedNetwork(t *testing.T) (*fakeNetwork, []*listedMember) {
	network, members := startNetwork(t, true)
	for clusterID, name := range map[uint64]string{1: "dispatch", 2: "staging", 3: "dispatch"} {
		network.clusterNames.Store(clusterID, name)
	}
	return network, members
}

func TestProxyThatStartsDuringOutageAvoidsOtherCluster(t *testing.T) {
	for _, nameOrID := range []string{"dispatch", "1"} {
		synctest.Test(t, func(t *testing.T) {
			network, members := startNamedNetwork(t)
			for _, member := range members {
				member.Stop()
			}
			network.startMember("a", 2)
			network.startMember("b", 2)
			conn := network.startProxy(newNamedConfig(nameOrID), "a", "b", "c")
			require.Zero(t, sendPut(t, conn, time.Minute))
			network.startMember("c", 1)
			time.Sleep(5 * time.Second)
			require.Equal(t, 1, sendPut(t, conn, time.Second), "the other cluster's majority counts")
		})
	}
}

func TestCallsFollowOnlyRestoreWithClusterName(t *testing.T) {
	for restoredID, expectedID := range map[uint64]int{2: 0, 3: 3, 4: 0} {
		for _, hosts := range [][]string{{"a"}, {"a", "b", "c"}} {
			synctest.Test(t, func(t *testing.T) {
				network, members := startNamedNetwork(t)
				conn := network.connectThroughProxy(newNamedConfig("dispatch"), "a", "b", "c")
				for _, member := range members {
					member.Stop()
				}
				for _, host := range hosts {
					network.startMemberAtRevision(host, restoredID, restoredRevision)
				}
				time.Sleep(time.Minute)
				require.Equal(t, expectedID, sendPut(t, conn, time.Second))
			})
		}
	}
}

func TestCallsStartOnceClusterIsNamedAndSurviveRenaming(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, members := startNetwork(t, true)
		conn := network.startProxy(newNamedConfig("dispatch"), "a")
		require.Zero(t, sendPut(t, conn, time.Minute))
		network.clusterNames.Store(uint64(1), "dispatch")
		time.Sleep(time.Second)
		require.Equal(t, 1, sendPut(t, conn, time.Second))

		network.clusterNames.Store(uint64(1), "renamed")
		for _, member := range members {
			member.Stop()
		}
		network.startMember("a", 1)
		time.Sleep(5 * time.Second)
		require.Equal(t, 1, sendPut(t, conn, time.Second))
	})
}

func TestFirstCallWithClusterIDDoesNotWaitForSilentEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, members := startNamedNetwork(t)
		members[1].pauseCalls(time.Minute)
		require.Equal(t, 1, sendPut(t, network.startProxy(newNamedConfig("1"), "a", "b"), 500*time.Millisecond))
	})
}
