package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// The choice of a survivor is final, and a process cannot tell a failed bucket from its own bad link. So it first asks the
// members, through the cluster's own prefix: a member that cannot reach that serves nothing, whichever bucket survives.
// Each writes one report for each bucket, which is empty if the bucket works for it. One listing thus shows all reports.
//
// A round counts the reports that a listing before its request did not have. So no date decides, and concurrent rounds share
// their reports. Each report has a new key. Release 0.4 overwrites one key instead, which changes its date.

const (
	reportPrefix = "reports/"
	// requestKey changes whenever a process wants new reports. Members read it every reportPollInterval.
	requestKey         = reportPrefix + "request"
	reportPollInterval = time.Second
	// reportDelay, plus latencyFactor times the latency of the cluster's prefix, lets every running member answer.
	reportDelay = 2 * time.Second
	// reportLifetime is the age at which a report of an earlier round is deleted.
	reportLifetime = time.Minute
)

// reportCounts counts the members for which a bucket works, and those for which it has failed while another works.
type reportCounts struct{ workingCount, failedCount int }

// countLead is positive if the bucket has failed for most.
func (c reportCounts) countLead() int { return c.failedCount - c.workingCount }

// reports has the counts by the URL of the bucket.
type reports map[string]reportCounts

// ownReports are the keys of this process's last reports, which have the number sequence.
type ownReports struct {
	sequence uint64
	keys     []string
}

func formatReportPrefix(url string) string {
	return fmt.Sprintf("%s%016x/", reportPrefix, xxhash.Sum64String(url))
}

// newReporter answers the requests of other processes.
func (s *Store) newReporter() func() {
	var lastRequest []byte
	return func() {
		if request, err := s.main.Get(s.ctx, requestKey); err == nil && !bytes.Equal(request, lastRequest) {
			lastRequest = request
			_, size, _ := strings.Cut(string(request), " ")
			byteCount, _ := strconv.Atoi(size) // A request of release 0.4 has no size.
			s.writeReports(min(max(byteCount, 0), objectstore.MaxObjectBytes))
		}
	}
}

// writeReports tests the watched buckets with a body of byteCount bytes, and reports on them unless all have failed.
func (s *Store) writeReports(byteCount int) {
	buckets, last := s.listWatchedBuckets(), s.getLastChain()
	conditions := slices.Repeat([]condition{conditionFailed}, len(buckets))
	// These tasks fail only once s.ctx has ended.
	_ = scheduler.ForEach(s.ctx, s.tasks, len(buckets), len(buckets), func(_ context.Context, index int) error {
		b := buckets[index]
		if result := b.testCondition(byteCount); !slices.ContainsFunc(last.listActiveLinks(), func(l link) bool { return l.bucket == b && l.isLost() }) {
			conditions[index] = result
		}
		return nil
	})
	best := slices.Min(conditions)
	if best == conditionFailed {
		return
	}
	written := ownReports{s.reportSequence.Add(1), make([]string, len(buckets))}
	if scheduler.ForEach(s.ctx, s.tasks, len(buckets), len(buckets), func(ctx context.Context, index int) error {
		var body []byte
		if conditions[index] != best {
			body = []byte("failed")
		}
		written.keys[index] = fmt.Sprintf("%s%d-%016x", formatReportPrefix(buckets[index].url), s.processID, written.sequence)
		return s.main.Put(ctx, written.keys[index], body)
	}) != nil {
		return
	}
	s.mutex.Lock()
	superseded := written
	if written.sequence > s.ownReports.sequence {
		superseded, s.ownReports = s.ownReports, written
	}
	s.mutex.Unlock()
	s.startDeletion(superseded.keys)
}

func (s *Store) startDeletion(reportKeys []string) {
	if len(reportKeys) > 0 {
		s.startRequest(func(ctx context.Context) { _ = s.Store.Delete(ctx, reportKeys...) }) // A later round deletes what remains.
	}
}

// collectReports runs one round, and returns whether its reports satisfy isSufficient with minCount agreeing ones. That is a
// majority of the members until all have had time to answer, and then one. It gives up once isNeeded is false.
func (s *Store) collectReports(isNeeded func() bool, isSufficient func(r reports, minCount int) bool) bool {
	earlier, err := s.main.List(s.ctx, reportPrefix, 0)
	if err != nil {
		return false
	}
	round := reportRound{earlierDates: map[string]time.Time{}, latest: map[string]objectstore.ObjectInfo{}}
	for _, object := range earlier {
		round.earlierDates[object.Key] = object.LastModified
	}
	byteCount := s.findRefusedBytes()
	group, _ := scheduler.NewGroup(s.ctx, s.tasks)
	group.Go(func() error {
		return s.main.Do(s.ctx, requestKey, func(ctx context.Context) error { return s.requestReports(ctx, byteCount) })
	})
	s.writeReports(byteCount)
	if group.Wait() != nil {
		return false
	}
	defer func() { s.startDeletion(round.expiredKeys) }()
	deadline := s.tasks.Now() + reportDelay + latencyFactor*s.main.Clock.GetLatency()
	for isNeeded() {
		isFinal := s.tasks.Now() >= deadline
		objects, err := s.main.List(s.ctx, reportPrefix, 0)
		// After a long pause, other processes may have deleted some of the reports.
		if err != nil || s.tasks.Now() > deadline+reportLifetime/2 {
			return false
		}
		round.addListing(objects, s.main.Clock.EstimateTime())
		counts := round.countReports(s.listWatchedBuckets(), s.processID)
		if isFinal {
			return isSufficient(counts, 1)
		}
		if s.config.CountMembers != nil && isSufficient(counts, max(s.config.CountMembers()/2+1, 2)) {
			return true
		}
		if s.tasks.Sleep(s.ctx, tickInterval) != nil {
			break
		}
	}
	return false
}

// requestReports accepts a conflict, which is another process's request. GCS takes one write of a key each second.
func (s *Store) requestReports(ctx context.Context, byteCount int) error {
	if err := s.Store.Put(ctx, requestKey, fmt.Appendf(nil, "%016x %d", s.tasks.Uint64(), byteCount)); !errors.Is(err, objectstore.ErrConflict) {
		return err
	}
	return nil
}

// reportRound collects the answers to one request.
type reportRound struct {
	// earlierDates has the reports that preceded the request. Those at expiredKeys are also older than reportLifetime, or from the future.
	earlierDates map[string]time.Time
	expiredKeys  []string
	// latest has each process's last report on each bucket, by its key without the sequence number.
	latest map[string]objectstore.ObjectInfo
}

func (r *reportRound) addListing(objects []objectstore.ObjectInfo, now time.Time) {
	r.expiredKeys = nil
	for _, object := range objects {
		source, _, _ := strings.Cut(object.Key, "-")
		switch date, isEarlier := r.earlierDates[object.Key]; {
		case object.Key == requestKey:
		case isEarlier && date.Equal(object.LastModified):
			if now.Sub(date).Abs() > reportLifetime {
				r.expiredKeys = append(r.expiredKeys, object.Key)
			}
		case object.Key >= r.latest[source].Key:
			r.latest[source] = object
		}
	}
}

// countReports returns nil until the round has a report of the process ownID.
func (r *reportRound) countReports(buckets []*bucket, ownID uint64) reports {
	counts, hasOwn := reports{}, false
	for source, report := range r.latest {
		for _, b := range buckets {
			process, isOfBucket := strings.CutPrefix(source, formatReportPrefix(b.url))
			if !isOfBucket {
				continue
			}
			current := counts[b.url]
			if report.Size == 0 {
				current.workingCount++
			} else {
				current.failedCount++
			}
			counts[b.url], hasOwn = current, hasOwn || process == fmt.Sprint(ownID)
		}
	}
	if !hasOwn {
		return nil
	}
	return counts
}
