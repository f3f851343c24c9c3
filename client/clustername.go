package client

import (
	"fmt"
	"strconv"
)

// ClusterNameKey is the gRPC metadata key with the name of the cluster, in a member's answer to a probe.
// In the trailer of a proxy's refusal, it has the name that the proxy requires of its members.
const ClusterNameKey = "tailrace-cluster-name"

// observeClusterName records what a probe of m's connection says of Options.ClusterName. A cluster that
// has reported the name once keeps it, so neither a member that lags nor a new name cuts a client off.
func (m *monitor) observeClusterName(result probeResult) {
	c, expected := m.conn, m.conn.config.Load().ClusterName
	if expected == "" {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case result.lacksProbe && result.clusterName == expected && !m.isNamedProxy:
		m.isNamedProxy = true
	case result.memberID != 0 && !c.isNamedCluster[result.clusterID] &&
		(result.clusterName == expected || strconv.FormatUint(result.clusterID, 16) == expected):
		c.isNamedCluster[result.clusterID] = true
	default:
		return
	}
	c.publishPicker()
}

// checkClusterName returns nil unless Options.ClusterName excludes the connection of m. The cluster ID behind
// a proxy proves nothing, because the proxy can choose another cluster at any time. It needs conn.mutex.
func (m *monitor) checkClusterName() error {
	expected := m.conn.config.Load().ClusterName
	if expected == "" || m.isNamedProxy || m.conn.isNamedCluster[m.clusterID] && m.member.health.isDescribed() {
		return nil
	}
	return fmt.Errorf("tailrace: %s is neither a member of cluster %q nor a proxy with that --cluster-name", m.member.address, expected)
}
