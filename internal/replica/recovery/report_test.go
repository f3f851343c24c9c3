package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRepairWithdrawsStopReport(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member, rollBack := f.members[0], f.copyBucket()
		f.writeKeys(member, 20)
		member.stop()
		repair := f.copyBucket()
		rollBack()
		f.startMember(member)
		f.requireStop(member)
		reportKeys := f.bucket.ListKeys("stops/")
		require.Len(f.t, reportKeys, 1)
		report, _ := f.bucket.Lookup(reportKeys[0])
		repair()
		f.bucket.Set(reportKeys[0], report)
		f.startMember(member)
		f.requireWrites(member)
		assert.Empty(f.t, f.bucket.ListKeys("stops/"))
	})
}

func TestStopReportBlocksNoServingClusterAndExpires(t *testing.T) {
	for name, report := range map[string]string{
		"intact":          `{"format_version":1,"cluster_id":"1","position":1000000}`,
		"unknown version": `{"format_version":2}`,
	} {
		t.Run(name, func(t *testing.T) {
			runWithoutCheckpoints(t, 1, func(f *fixture) {
				f.bucket.Set("stops/0000000000000001", []byte(report))
				added := f.addMember()
				f.requireWrites(added)
				assert.Len(f.t, f.bucket.ListKeys("stops/"), 1)
				f.waitUntil(11*time.Minute, "the report is deleted", func() bool { return len(f.bucket.ListKeys("stops/")) == 0 })
			})
		})
	}
}

func TestDateStepDoesNotExpireStopReport(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.requireWrites(f.members[0])
		f.bucket.Set("stops/00000000000000ff", []byte(`{"format_version":1,"cluster_id":"1","position":1}`))
		f.sleepFor(30 * time.Second)
		f.bucket.Faults.DateOffset = time.Hour
		f.members[0].stop() // Only a new process follows the step at once.
		f.startMember(f.members[0])
		f.sleepFor(4 * time.Minute)
		assert.Len(f.t, f.bucket.ListKeys("stops/"), 1)
		f.waitUntil(2*time.Minute, "the report expires", func() bool { return len(f.bucket.ListKeys("stops/")) == 0 })
	})
}
