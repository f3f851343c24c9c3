package recovery_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// damageMetadata imitates MinIO for the running members: listings omit key, and its GETs and DELETEs fail until a PUT replaces it.
func (f *fixture) damageMetadata(key string) (isDamaged func() bool) {
	f.removeObjects(key)
	isReplaced := false
	for _, member := range f.members {
		member.client.Intercept = func(operation simstore.Operation, requestedKey string) *simstore.Outcome {
			if requestedKey != key || operation == simstore.OperationList {
				return nil
			}
			if isReplaced = isReplaced || operation == simstore.OperationPut; isReplaced {
				return nil
			}
			return &simstore.Outcome{Err: objectstore.ErrInternal}
		}
	}
	return func() bool { return !isReplaced }
}

func TestUnlistedRecordIsNotTakenForMissing(t *testing.T) {
	for name, isOwner := range map[string]bool{"own record": true, "other record": false} {
		t.Run(name, func(t *testing.T) {
			runWithoutCheckpoints(t, 1, func(f *fixture) {
				member := f.members[0]
				member.stop()
				f.removeEntriesAbove(90)
				var reporter assert.TestingT = f.t
				if member.fs = vfs.NewCrashableMem(); isOwner {
					f.startMember(member)
				} else {
					member, reporter = f.addMember(), knownbug.ExpectFailure(f.t, "1.12")
				}
				f.damageMetadata(f.members[0].getRecordKey())
				f.sleepFor(3 * time.Minute)
				assert.False(reporter, f.isServing(member))
			})
		})
	}
}

func TestUnlistedOwnRecordIsSupersededByServingMember(t *testing.T) {
	runWithoutCheckpoints(t, 2, func(f *fixture) {
		owner := f.members[1]
		owner.stop()
		f.startMember(owner)
		isDamaged := f.damageMetadata(owner.getRecordKey())
		f.waitUntilServing(owner)
		f.waitUntil(time.Minute, "the record is replaced", func() bool { return !isDamaged() })
	})
}

func (m *testMember) getReportKey() string {
	return strings.Replace(m.getRecordKey(), "members/", "stops/", 1)
}

func TestUnlistedReportIsSupersededByServingMember(t *testing.T) {
	runWithoutCheckpoints(t, 2, func(f *fixture) {
		f.members[1].stop()
		third, reportKey := f.addMember(), f.members[1].getReportKey()
		isDamaged := f.damageMetadata(reportKey)
		f.waitUntilServing(third)
		f.sleepFor(20 * time.Minute)
		assert.False(f.t, isDamaged() || slices.Contains(f.bucket.ListKeys("stops/"), reportKey), "the report has not expired")
	})
}

func TestLoneMemberWaitsForUnlistedReport(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member := f.members[0]
		member.stop()
		f.startMember(member)
		f.damageMetadata(member.getReportKey())
		f.sleepFor(3 * time.Minute)
		assert.False(f.t, f.isServing(member))
		member.client.Intercept = nil // The key is vacant.
		f.waitUntilServing(member)
	})
}
