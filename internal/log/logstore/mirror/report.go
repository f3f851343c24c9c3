package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// The choice of a survivor is final, and a process cannot tell a failed bucket from its own bad link. So it first asks the
// members, through the cluster's own prefix: a member that cannot reach that serves nothing, whichever bucket survives.
// Each writes one report for each bucket, which is empty if the bucket works for it. One listing thus shows all reports.

const (
	reportPrefix = "reports/"
	// requestKey changes whenever a process wants new reports. Members read it every reportPollInterval.
	requestKey         = reportPrefix + "request"
	reportPollInterval = time.Second
	// reportDelay, plus latencyFactor times the latency of the cluster's prefix, lets every running member answer.
	reportDelay = 2 * time.Second
	// A report counts if it is at most maxReportAge older than the request, and is deleted after reportLifetime.
	maxReportAge   = 2 * time.Second
	reportLifetime = time.Minute
)

// reportCounts counts the members for which a bucket works, and those for which it has failed while another works.
type reportCounts struct{ workingCount, failedCount int }

// countLead is positive if the bucket has failed for most.
func (c reportCounts) countLead() int { return c.failedCount - c.workingCount }

// reports has the counts by the URL of the bucket.
type reports map[string]reportCounts

func formatReportPrefix(url string) string {
	return fmt.Sprintf("%s%016x/", reportPrefix, xxhash.Sum64String(url))
}

// newReporter answers the requests of other processes.
func (s *Store) newReporter() func() {
	var lastRequest []byte
	return func() {
		if request, err := s.main.Get(s.ctx, requestKey); err == nil && !bytes.Equal(request, lastRequest) {
			lastRequest = request
			s.writeReports()
		}
	}
}

// writeReports tests the watched buckets, and reports on them unless none works.
func (s *Store) writeReports() {
	buckets, last := s.listWatchedBuckets(), s.getLastChain()
	isWorking := make([]bool, len(buckets))
	// These tasks fail only once s.ctx has ended.
	_ = scheduler.ForEach(s.ctx, s.tasks, len(buckets), len(buckets), func(_ context.Context, index int) error {
		b := buckets[index]
		isWorking[index] = b.testWrites() && !slices.ContainsFunc(last.listActiveLinks(), func(l link) bool { return l.bucket == b && l.isLost() })
		return nil
	})
	if !slices.Contains(isWorking, true) {
		return
	}
	_ = scheduler.ForEach(s.ctx, s.tasks, len(buckets), len(buckets), func(ctx context.Context, index int) error {
		var body []byte
		if !isWorking[index] {
			body = []byte("failed")
		}
		return s.main.Put(ctx, formatReportPrefix(buckets[index].url)+s.processID, body)
	})
}

// testWrites returns true once the bucket has answered a check and a write, or false once it is unreachable.
func (b *bucket) testWrites() bool {
	s := b.store
	var hasPassed atomic.Bool
	answered := s.tasks.NewSignal()
	for !hasPassed.Load() && !b.isUnreachable() && s.ctx.Err() == nil {
		s.startRequest(func(ctx context.Context) {
			if b.readMarker(ctx) == nil && b.probeWrites(ctx) == nil {
				hasPassed.Store(true)
				answered.Notify()
			}
		})
		_ = answered.Wait(s.ctx, 2*tickInterval) // The loop checks s.ctx.
	}
	return hasPassed.Load()
}

// collectReports asks for reports, and returns whether they satisfy isSufficient with minCount agreeing ones. That is a
// majority of the members until all have had time to answer, and then one. It gives up once isNeeded is false.
func (s *Store) collectReports(isNeeded func() bool, isSufficient func(r reports, minCount int) bool) bool {
	group, _ := scheduler.NewGroup(s.ctx, s.tasks)
	group.Go(func() error { return s.main.Do(s.ctx, requestKey, s.requestReports) })
	s.writeReports()
	if group.Wait() != nil {
		return false
	}
	deadline := s.tasks.Now() + reportDelay + latencyFactor*s.main.Clock.GetLatency()
	for isNeeded() {
		isFinal := s.tasks.Now() >= deadline
		objects, err := s.main.List(s.ctx, reportPrefix, 0)
		if err != nil {
			return false
		}
		counts := s.countReports(objects)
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
func (s *Store) requestReports(ctx context.Context) error {
	if err := s.Store.Put(ctx, requestKey, fmt.Appendf(nil, "%016x", s.tasks.Uint64())); !errors.Is(err, objectstore.ErrConflict) {
		return err
	}
	return nil
}

// countReports takes a listing of reportPrefix, and starts the deletion of the old reports in it.
func (s *Store) countReports(objects []objectstore.ObjectInfo) reports {
	// This process's own reports were written beside its request. Others may have repeated the request since.
	var requestTime time.Time
	for _, object := range objects {
		if strings.HasSuffix(object.Key, "/"+s.processID) && object.LastModified.After(requestTime) {
			requestTime = object.LastModified
		}
	}
	if requestTime.IsZero() {
		return nil
	}
	counts, buckets := reports{}, s.listWatchedBuckets()
	var oldKeys []string
	for _, object := range objects {
		age := requestTime.Sub(object.LastModified)
		if age > reportLifetime {
			oldKeys = append(oldKeys, object.Key)
		}
		for _, b := range buckets {
			if current := counts[b.url]; age <= maxReportAge && strings.HasPrefix(object.Key, formatReportPrefix(b.url)) {
				if object.Size == 0 {
					current.workingCount++
				} else {
					current.failedCount++
				}
				counts[b.url] = current
			}
		}
	}
	if len(oldKeys) > 0 {
		s.startRequest(func(ctx context.Context) { _ = s.Store.Delete(ctx, oldKeys...) }) // The next listing finds them again.
	}
	return counts
}
