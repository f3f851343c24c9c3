package state

import (
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// These are apply rules from FeatureStrictApply on: changing one needs a new feature version.
const (
	// Leases may take leaseQuotaFactor times the free part of the quota.
	leaseQuotaFactor = 4
	// permanentIDQuotaDivisor selects the part of the quota for the request IDs that are never evicted. It does not
	// depend on the free part, because a refusal that is not recorded must hold for every later attempt.
	permanentIDQuotaDivisor = 2
	// refusalQuotaDivisor selects the part of the quota within which refusals for space are recorded.
	refusalQuotaDivisor = 1024
	// maxAlarmRefusalBytes lowers that limit during the disk alarm.
	maxAlarmRefusalBytes = 2 << 20
)

func (a *applier) hasLeaseSpace() bool {
	freeBytes, _ := a.getFreeQuota()
	return !a.isStrict() || recordBytes*a.leaseCount/leaseQuotaFactor <= freeBytes
}

// requestCompactionForRecords follows a refusal by a limit that rises with the free part of the quota.
func (a *applier) requestCompactionForRecords() {
	if a.batch.Stats().HistoryBytes > 0 {
		a.requestCompaction(causeRecordLimit)
	}
}

// checkPermanentIDSpace precedes the first use of a request ID that is not a UUIDv7.
func (a *applier) checkPermanentIDSpace() error {
	if !a.isStrict() || recordBytes*a.requestIDCount < a.settings.QuotaBytes/permanentIDQuotaDivisor {
		return nil
	}
	return status.Errorf(codes.ResourceExhausted,
		"tailrace: %d request IDs that are not UUIDv7 take half of the quota, which is the limit; use UUIDv7 IDs, or raise it with tailrace settings --quota", a.requestIDCount)
}

// reserveRefusalRecord reports whether a refusal for space is recorded under id, so that a delayed attempt cannot
// apply once there is space. The limit keeps the records from using up the quota or the disk that the refusals protect.
func (a *applier) reserveRefusalRecord(id requestID) bool {
	limitBytes, hasAlarm := a.settings.QuotaBytes/refusalQuotaDivisor, slices.Contains(a.alarms, diskAlarm)
	if hasAlarm {
		limitBytes = min(limitBytes, maxAlarmRefusalBytes)
	}
	switch {
	case !a.isStrict():
		return false
	case !id.isUUIDv7:
		return recordBytes*a.requestIDCount <= limitBytes
	case !hasAlarm:
		return true // Like the record of a small write, it takes no quota.
	case a.responseBytes > limitBytes:
		return false
	}
	a.chargeResponse(id.timestamp, recordBytes)
	return true
}

// LeaseCountError reports a state with more leases than Options.MaxLeaseCount.
type LeaseCountError struct{ LeaseCount int64 }

func (e *LeaseCountError) Error() string {
	return fmt.Sprintf("the state has %d leases, which do not fit in this member's memory", e.LeaseCount)
}

// CheckLeaseCount returns a LeaseCountError if m can only be read. It must not run concurrently with Apply.
func (m *Machine) CheckLeaseCount() error {
	if limit := m.options.MaxLeaseCount; limit != 0 && m.applier.leaseCount > limit {
		return &LeaseCountError{LeaseCount: m.applier.leaseCount}
	}
	return nil
}
