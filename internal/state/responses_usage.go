package state

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/command"
)

// These are apply rules from FeatureStrictApply on: changing one needs a new feature version.
const (
	// A response with up to maxUnchargedResponseBytes of keys and values is always stored whole, and is not charged to the quota.
	maxUnchargedResponseBytes = 512
	// Larger ones are stored whole within a part of getQuotaForResponses, and within maxWholeResponseBytes. Beyond that, their outlines are stored.
	wholeResponseQuotaDivisor = 8
	maxWholeResponseBytes     = 256 << 20
	// outlineQuotaDivisor selects the part of the quota from which a transaction with a large outline is refused.
	outlineQuotaDivisor = 4
	// maxAlarmResponseBytes lowers both limits during a NOSPACE alarm.
	maxAlarmResponseBytes = 8 << 20
)

// responseSpan is the charge for the stored responses whose request timestamps are within holdStepMillis below end.
type responseSpan struct{ end, byteCount int64 }

// responseUsage lets snapshot.responseBytes fall as responses are evicted, without reading them.
type responseUsage struct {
	spans []responseSpan
	// refusedSpans cover the timestamps of refusals that have no record, with one span for each holdStepMillis.
	refusedSpans []timeSpan
	isDirty      bool
}

// hasResponseSpace reports whether byteCount more bytes of stored responses are within limitBytes.
func (a *applier) hasResponseSpace(byteCount, limitBytes int64) bool {
	if a.hasAlarm(pb.AlarmType_NOSPACE) {
		limitBytes = min(limitBytes, maxAlarmResponseBytes)
	}
	return !a.rules.chargesRecords || a.responseBytes+byteCount <= limitBytes
}

// getQuotaForResponses returns the bytes of the quota that all other data leaves.
func (a *applier) getQuotaForResponses() int64 {
	return a.settings.QuotaBytes - a.getDataBytes(a.batch.Stats())
}

func (a *applier) canStoreWholeResponse(keyValueBytes int64) bool {
	return keyValueBytes <= maxUnchargedResponseBytes ||
		a.hasResponseSpace(keyValueBytes, min(a.getQuotaForResponses()/wholeResponseQuotaDivisor, maxWholeResponseBytes))
}

// hasLargeOutline reports whether the response to request may be large even without its keys and values.
func hasLargeOutline(request *pb.TxnRequest) bool {
	return countResponses(request) > command.MaxTxnOperations
}

func countResponses(request *pb.TxnRequest) (maxCount int) {
	for _, branch := range command.GetBranches(request) {
		count := len(branch)
		for _, operation := range branch {
			count += countResponses(operation.GetRequestTxn())
		}
		maxCount = max(maxCount, count)
	}
	return maxCount
}

// checkResponseSpace refuses a command with a new request ID whose outline has no space.
func (a *applier) checkResponseSpace(c *command.Command) error {
	if !hasLargeOutline(c.Txn) || a.hasResponseSpace(0, a.settings.QuotaBytes/outlineQuotaDivisor) {
		return nil
	}
	return status.Errorf(codes.ResourceExhausted,
		"tailrace: the responses that are stored for retries have used their space of %d bytes; send at most %d operations in a transaction, or wait up to %v",
		a.responseBytes, command.MaxTxnOperations, RequestWindow)
}

// chargeResponse counts byteCount toward the quota for as long as a request with timestamp is remembered.
func (a *applier) chargeResponse(timestamp, byteCount int64) {
	if !a.rules.chargesRecords {
		return
	}
	usage, end := &a.responseUsage, getHoldEnd(timestamp)
	index := slices.IndexFunc(usage.spans, func(span responseSpan) bool { return span.end == end })
	if index < 0 {
		index, usage.spans = len(usage.spans), append(usage.spans, responseSpan{end: end})
	}
	usage.spans[index].byteCount += byteCount
	a.responseBytes, usage.isDirty = a.responseBytes+byteCount, true
}

// releaseEvictedResponses follows a rise of the request floor.
func (a *applier) releaseEvictedResponses() {
	usage := &a.responseUsage
	kept := slices.DeleteFunc(usage.spans, func(span responseSpan) bool { return span.end <= a.requestFloor || a.isFromWrongDate(span.end) })
	if len(kept) != len(usage.spans) {
		usage.spans, usage.isDirty = kept, true
		a.responseBytes = usage.sumBytes()
	}
	refused := slices.DeleteFunc(usage.refusedSpans, func(span timeSpan) bool {
		isReleased := span.end <= a.requestFloor || span.start > a.getDate()+maxRefusedLeadMillis && span.end > a.responseAges.getYoungSpan().end
		if isReleased && a.hasAgeClock() { // The date may move back, and must not admit these IDs then.
			a.calendar.evictedSpans = addSpan(a.calendar.evictedSpans, span, a.getDate())
			a.writeHashedRecord([]byte{prefixCalendar}, a.calendar.encode)
		}
		return isReleased
	})
	if len(refused) != len(usage.refusedSpans) {
		usage.refusedSpans, usage.isDirty = refused, true
	}
}

func (u *responseUsage) sumBytes() (byteCount int64) {
	for _, span := range u.spans {
		byteCount += span.byteCount
	}
	return byteCount
}

func (a *applier) storeResponseUsage() {
	if a.responseUsage.isDirty {
		writeRecord(a.batch, []byte{prefixResponseUsage}, a.responseUsage.encode)
		a.responseUsage.isDirty = false
	}
}

func (u *responseUsage) encode(w *codec.Writer) {
	w.WriteUint(quotaRecordVersion)
	codec.WriteList(w, u.spans, func(w *codec.Writer, span responseSpan) {
		w.WriteInt(span.end)
		w.WriteInt(span.byteCount)
	})
	if len(u.refusedSpans) > 0 {
		writeTimeSpans(w, u.refusedSpans)
	}
}

func (u *responseUsage) decode(r *codec.Reader) {
	readQuotaRecordVersion(r)
	u.spans = codec.ReadList(r, func() responseSpan { return responseSpan{end: r.ReadInt(), byteCount: r.ReadInt()} })
	if r.HasMore() {
		u.refusedSpans = readTimeSpans(r)
	}
}

// MayStoreLargeResponse reports whether the record of c's request ID may take much more space than a plain write's.
func MayStoreLargeResponse(c *command.Command) bool {
	if c.RequestID == "" {
		return false
	}
	return len(appendReturnedRanges(nil, c)) > 0 || hasLargeOutline(c.Txn)
}

// CountResponseChunks returns the number of records that hold the responses to request IDs.
func (m *Machine) CountResponseChunks() int64 { return m.committed.Load().chunkCount }
