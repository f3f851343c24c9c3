package state

import (
	"math"
	"slices"

	"github.com/nilvane/tailrace/internal/base/codec"
)

// responseCohort is the records that were stored up to the tick at which AgeClock.Millis was startMillis.
type responseCohort struct {
	timestamps  timeSpan
	startMillis int64
}

// responseAges keeps every record of a request for RequestWindow on the age clock, from FeatureAgeClock on.
//
// No record is below progress.requestFloor, and the floor never passes one that is in a cohort.
// The lists are immutable, so a copy is a snapshot.
type responseAges struct {
	// open covers the timestamps of the records that no tick has followed.
	open timeSpan
	// cohorts cover those of the other records that are younger than RequestWindow, oldest first.
	cohorts []responseCohort
	// uuidSpans cover those of the remembered UUIDv7s. Other IDs have permanent records, so their eviction refuses nothing.
	uuidSpans []timeSpan
	// initialFloor refuses new IDs for the first RequestWindow. It is 0, or the date of the cluster's
	// restore, because the source may have applied earlier IDs after its backup.
	initialFloor int64
	isDirty      bool
}

// getYoungSpan covers the timestamps of all records that are younger than RequestWindow.
func (r *responseAges) getYoungSpan() timeSpan {
	young := r.open
	for _, cohort := range r.cohorts {
		young = young.join(cohort.timestamps)
	}
	return young
}

// addRecord rounds timestamp outward, so that the stored form changes rarely.
func (r *responseAges) addRecord(timestamp int64, isUUIDv7 bool, date int64) {
	end := getHoldEnd(timestamp)
	step := timeSpan{start: end - holdStepMillis, end: end}
	if !r.open.contains(timestamp) {
		r.open, r.isDirty = r.open.join(step), true
	}
	if isUUIDv7 && !containsTimestamp(r.uuidSpans, timestamp) {
		r.uuidSpans, r.isDirty = addSpan(r.uuidSpans, step, date), true
	}
}

// closeCohort starts the age of the open records. The ticks of each holdStepMillis share a cohort.
func (r *responseAges) closeCohort(ageMillis int64) {
	if r.open == (timeSpan{}) {
		return
	}
	closed, kept := responseCohort{timestamps: r.open, startMillis: ageMillis}, r.cohorts
	if last := len(kept) - 1; last >= 0 && kept[last].startMillis/holdStepMillis == ageMillis/holdStepMillis {
		closed.timestamps, kept = closed.timestamps.join(kept[last].timestamps), kept[:last]
	}
	r.open, r.cohorts = timeSpan{}, append(slices.Clone(kept), closed)
}

func (r *responseAges) dropOldCohorts(ageMillis int64) {
	for len(r.cohorts) > 0 && ageMillis-r.cohorts[0].startMillis >= RequestWindow.Milliseconds() {
		r.cohorts = r.cohorts[1:]
	}
}

// retainTimestamp keeps what the current entry stores under timestamp for RequestWindow.
func (a *applier) retainTimestamp(timestamp int64, isUUIDv7 bool) {
	if a.hasAgeClock() {
		a.responseAges.addRecord(timestamp, isUUIDv7, a.getDate())
		a.requestFloor = min(a.requestFloor, timestamp/bucketMillis*bucketMillis)
	}
}

// getEvictionFloor returns the timestamp below which records are both old and outside the date's window.
// The date can only delay an eviction, which would refuse the new IDs of that timestamp.
func (a *applier) getEvictionFloor() int64 {
	if !a.hasAgeClock() {
		return a.computeRequestFloor() - a.getEvictionLag()
	}
	if young := a.responseAges.getYoungSpan(); young != (timeSpan{}) {
		return min(a.computeRequestFloor(), young.start)
	}
	return a.computeRequestFloor()
}

// recordEviction keeps the IDs of an evicted bucket refused.
func (a *applier) recordEviction(bucket timeSpan) {
	if c := &a.calendar; !a.hasAgeClock() {
		c.evictedSpans = addLegacySpan(c.evictedSpans, bucket)
	} else if containsTimestamp(a.responseAges.uuidSpans, bucket.start) {
		c.evictedSpans = addSpan(c.evictedSpans, bucket, a.getDate())
	}
}

// startResponseAges takes every existing record for a new UUIDv7.
func (a *applier) startResponseAges() error {
	a.calendar.startTracking(a.requestFloor)
	a.writeHashedRecord([]byte{prefixCalendar}, a.calendar.encode)
	for _, span := range a.responseUsage.refusedSpans {
		a.retainTimestamp(span.start, false)
	}
	return scanBuckets(a.batch, a.requestFloor/bucketMillis, math.MaxInt64, holdStepMillis/bucketMillis, func(number int64) {
		a.retainTimestamp(number*bucketMillis, true)
	})
}

func (r *responseAges) encode(w *codec.Writer) {
	w.WriteUint(clockRecordVersion)
	w.WriteInt(r.initialFloor)
	writeTimeSpan(w, r.open)
	writeTimeSpans(w, r.uuidSpans)
	codec.WriteList(w, r.cohorts, func(w *codec.Writer, cohort responseCohort) {
		writeTimeSpan(w, cohort.timestamps)
		w.WriteInt(cohort.startMillis)
	})
}

func (r *responseAges) decode(reader *codec.Reader) {
	readClockRecordVersion(reader)
	*r = responseAges{initialFloor: reader.ReadInt(), open: readTimeSpan(reader), uuidSpans: readTimeSpans(reader)}
	r.cohorts = codec.ReadList(reader, func() responseCohort {
		return responseCohort{timestamps: readTimeSpan(reader), startMillis: reader.ReadInt()}
	})
}
