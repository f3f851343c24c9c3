package state

import (
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/state/command"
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
	// maxRefusedLeadMillis keeps a client whose clock is ahead from blocking the future IDs of other clients.
	maxRefusedLeadMillis = 1000
)

func (a *applier) hasLeaseSpace() bool {
	freeBytes, _ := a.getFreeQuota()
	return !a.rules.chargesRecords || recordBytes*a.leaseCount/leaseQuotaFactor <= freeBytes
}

// requestCompactionForRecords follows a refusal by a limit that rises with the free part of the quota.
func (a *applier) requestCompactionForRecords() {
	if a.batch.Stats().HistoryBytes > 0 {
		a.requestCompaction(causeRecordLimit)
	}
}

// checkPermanentIDSpace precedes the first use of a request ID that is not a UUIDv7.
func (a *applier) checkPermanentIDSpace() error {
	if !a.rules.chargesRecords || recordBytes*a.requestIDCount < a.settings.QuotaBytes/permanentIDQuotaDivisor {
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
	case !a.rules.recordsRefusals:
		return false
	case !id.isUUIDv7:
		return recordBytes*a.requestIDCount <= limitBytes
	case !hasAlarm:
		return true // Like the record of a small write, it takes no quota.
	case a.responseBytes > limitBytes:
		a.extendRefusedSpan(id.timestamp)
		return false
	}
	a.chargeResponse(id.timestamp, recordBytes)
	return true
}

// provisionalRefusal carries Result.IsProvisional to newResult. It is neither hashed nor stored.
type provisionalRefusal struct{ error }

func (r provisionalRefusal) GRPCStatus() *status.Status { return status.Convert(r.error) }

// markUnrecordedRefusal takes an error of c that has left no record under id. A span covers only growth under a UUIDv7.
func (a *applier) markUnrecordedRefusal(c *command.Command, id requestID, err error) error {
	if status.Code(err) != codes.ResourceExhausted || isDeferral(err) || id.isUUIDv7 && IsGrowth(c) && a.isInRefusedSpan(id.timestamp) {
		return err
	}
	return provisionalRefusal{err}
}

// AnnotateRefusal reports whether apply can record a member's own refusal of c. If so, c must be proposed.
func (m *Machine) AnnotateRefusal(c *command.Command, refusal error) bool {
	if c.RequestID == "" || status.Code(refusal) != codes.ResourceExhausted || !m.committed.Load().rules.recordsRefusals {
		return false
	}
	c.Annotations.Refusal = status.Convert(refusal).Message()
	return true
}

// extendRefusedSpan makes a refusal without a record hold: all growth under new IDs in the span is refused.
func (a *applier) extendRefusedSpan(timestamp int64) {
	if timestamp > a.getDate()+maxRefusedLeadMillis {
		return
	}
	a.retainTimestamp(timestamp, false)
	usage := &a.responseUsage
	usage.isDirty = true
	for index, span := range usage.refusedSpans {
		if getHoldEnd(span.start) == getHoldEnd(timestamp) {
			usage.refusedSpans[index] = timeSpan{start: min(span.start, timestamp), end: max(span.end, timestamp+1)}
			return
		}
	}
	usage.refusedSpans = append(usage.refusedSpans, timeSpan{start: timestamp, end: timestamp + 1})
}

func (a *applier) isInRefusedSpan(timestamp int64) bool {
	return containsTimestamp(a.responseUsage.refusedSpans, timestamp)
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
