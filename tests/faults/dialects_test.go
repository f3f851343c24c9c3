package faults

import (
	"flag"
	"testing"

	"github.com/nilvane/tailrace/internal/testing/historycheck"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

var storeScheme = flag.String("store-scheme", "s3", "dialect of the development store for the tests that select none: s3, az or gs")

func TestFaultsInEachDialect(t *testing.T) {
	for _, scheme := range []string{"az", "gs"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			f := startFixtureWith(t, testcluster.Options{MemberCount: 3, SegmentSize: segmentSize, Scheme: scheme}, 150, historycheck.Keys, historycheck.Locks)
			defer f.checkHistory()
			f.runWithStoreFaults(AddRequestFailures, f.waitForTruncation)
			for _, fault := range selectFaults(t, "wipe all members", "pause a member across a truncation", "cut all peer links") {
				f.runFault(fault)
			}
		})
	}
}
