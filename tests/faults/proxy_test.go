package faults

import (
	"slices"
	"testing"

	"github.com/nilvane/tailrace/internal/testing/historycheck"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

var killProxy = fault{"kill the proxy", func(f *fixture, _ *member, _ []*member) {
	f.proxy.Kill()
	f.recorder.RecordRestart(f.proxy.Endpoint())
	f.proxy.Start()
}}

func (f *fixture) waitForProxyWrites() {
	f.t.Helper()
	expected := f.recorder.CountWrites(f.proxy.Endpoint()) + progressWriteCount
	testassert.WaitUntil(f.t, "the proxy acknowledges writes", func() bool { return f.recorder.CountWrites(f.proxy.Endpoint()) >= expected })
}

// TestFaultsThroughProxy adds kills of the proxy. With -through-proxy, the other tests record through one too.
func TestFaultsThroughProxy(t *testing.T) {
	f := startRecordedCluster(t, testcluster.Options{MemberCount: 4, SegmentSize: segmentSize}, true, 250, historycheck.Keys, historycheck.Locks)
	defer f.checkHistory()
	testassert.WaitUntil(t, "the workload has run", func() bool { return f.recorder.highestRevision.Load() > 200 })
	for _, fault := range slices.Concat(
		selectFaults(t, "kill a member", "stop a member", "pause all members but one"), []fault{killProxy},
		selectFaults(t, "kill all members", "cut a member off from its peers and the store", "cut all members off from the store"), []fault{killProxy},
	) {
		f.runFault(fault)
	}
}
