package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/datadir"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

// A bucket that was rolled back, or that accepted two claims, can be consistent in itself.
// Only the members that stopped know that it lacks acknowledged writes, so they report
// their stop in the bucket, for `tailrace verify` and for members that start later.

const (
	reportPrefix        = "stops/"
	reportFormatVersion = 1
	// reportLifetime is how long other members must keep serving before they delete a report.
	reportLifetime = 5 * time.Minute
	// reportTimeout bounds the PUT of a member that is stopping.
	reportTimeout = 2 * time.Second
)

// StopReport says that a member has stopped because the store contradicts itself.
type StopReport struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     uint64 `json:"cluster_id,string"`
	MemberName    string `json:"member_name"`
	// Position is the last one that the member applied.
	Position uint64 `json:"position"`
	// FaultKey and Evidence are those of the objectstore.ContradictionError.
	FaultKey string `json:"key"`
	Evidence string `json:"evidence"`
	// Key and WrittenAt describe the report's own object. For an unlisted one, WrittenAt is an upper bound.
	Key       string    `json:"-"`
	WrittenAt time.Time `json:"-"`
	// unreadableErr is the retry.ErrUnreadable of that object, or nil.
	unreadableErr error
	isUnlisted    bool
}

// Describe completes the sentence that starts with Key. It escapes control characters.
func (r StopReport) Describe() string {
	if r.unreadableErr != nil {
		return "says that a member stopped, but the store cannot read it at present"
	}
	if r.FormatVersion != reportFormatVersion {
		return fmt.Sprintf("says that a member stopped, but is damaged or does not have format version %d", reportFormatVersion)
	}
	quoted := strconv.Quote(fmt.Sprintf("says that member %s stopped at position %d, because %s %s", r.MemberName, r.Position, r.FaultKey, r.Evidence))
	return quoted[1 : len(quoted)-1]
}

func formatReportKey(memberID uint64) string { return fmt.Sprintf("%s%016x", reportPrefix, memberID) }

// ReadStopReports returns the reports of cluster clusterID, and those that cannot be decoded. It may return retry.ErrUnreadable.
func ReadStopReports(ctx context.Context, store retry.Store, clusterID uint64) ([]StopReport, error) {
	reports, err := listStopReports(ctx, store, clusterID)
	for _, report := range reports {
		if report.unreadableErr != nil {
			return nil, report.unreadableErr
		}
	}
	return reports, err
}

// listStopReports also returns the unreadable reports, with the highest possible Position.
func listStopReports(ctx context.Context, store retry.Store, clusterID uint64) (reports []StopReport, err error) {
	var objects []objectstore.ObjectInfo
	var memberIDs []uint64
	group, groupContext := scheduler.NewGroup(ctx, store.Scheduler)
	group.Go(func() (err error) {
		objects, err = store.List(groupContext, reportPrefix, 0)
		return err
	})
	group.Go(func() (err error) {
		memberIDs, err = registry.ListMemberIDs(groupContext, store)
		return err
	})
	err = group.Wait()
	isListingEmpty := len(objects) == 0
	if err == nil && isListingEmpty {
		objects, err = findUnlistedReports(ctx, store, memberIDs)
	}
	if err != nil {
		return nil, err
	}
	for _, object := range objects {
		if _, err := strconv.ParseUint(strings.TrimPrefix(object.Key, reportPrefix), 16, 64); err != nil {
			continue
		}
		body, err := store.ReadObject(ctx, object.Key)
		if errors.Is(err, objectstore.ErrNotFound) {
			continue
		} else if retry.IgnoreUnreadable(err) != nil {
			return nil, err
		}
		var report StopReport
		if err != nil {
			report = StopReport{ClusterID: clusterID, Position: math.MaxUint64, unreadableErr: err}
		} else if json.Unmarshal(body, &report) != nil || report.FormatVersion != reportFormatVersion {
			report = StopReport{ClusterID: clusterID, Position: 1}
		}
		if report.Key, report.WrittenAt, report.isUnlisted = object.Key, object.LastModified, isListingEmpty; report.ClusterID == clusterID {
			reports = append(reports, report)
		}
	}
	return reports, nil
}

// findUnlistedReports reads the key of each known member, because a fault of the store can make a listing empty.
// The age of a report that it finds is unknown, so the report counts as new.
func findUnlistedReports(ctx context.Context, store retry.Store, ids []uint64) ([]objectstore.ObjectInfo, error) {
	objects := make([]objectstore.ObjectInfo, len(ids))
	err := scheduler.ForEach(ctx, store.Scheduler, len(ids), readConcurrency, func(ctx context.Context, index int) error {
		key := formatReportKey(ids[index])
		if _, err := store.ReadObject(ctx, key); !errors.Is(err, objectstore.ErrNotFound) {
			objects[index] = objectstore.ObjectInfo{Key: key, LastModified: store.Clock.EstimateTime()}
			return retry.IgnoreUnreadable(err)
		}
		return nil
	})
	return slices.DeleteFunc(objects, func(object objectstore.ObjectInfo) bool { return object.Key == "" }), err
}

// StopReportsConfig configures NewStopReports.
type StopReportsConfig struct {
	Store               retry.Store
	Directory           *datadir.Directory
	ClusterID, MemberID uint64
	MemberName          string
}

// StopReports writes this member's report, and reads and expires those of all members.
// A report can keep a member from starting, but never stops one that serves. One task at a time may call CheckStart or DeleteExpired.
type StopReports struct {
	config StopReportsConfig
	// unlistedReportTimes holds, by key, when each unlisted report was first found.
	unlistedReportTimes map[string]time.Time
	// expiryTimes are monotonic times.
	expiryTimes map[reportVersion]time.Duration
}

// reportVersion tells a report from a later one of the same member.
type reportVersion struct {
	key       string
	writtenAt int64
}

// NewStopReports sends no request.
func NewStopReports(config StopReportsConfig) *StopReports { return &StopReports{config: config} }

// listDatedReports is listStopReports, but an unlisted report keeps the time at which it was first found, so that it ages.
func (s *StopReports) listDatedReports(ctx context.Context) ([]StopReport, error) {
	reports, err := listStopReports(ctx, s.config.Store, s.config.ClusterID)
	foundTimes := map[string]time.Time{}
	for index := range reports {
		if report := &reports[index]; report.isUnlisted {
			report.WrittenAt = cmp.Or(s.unlistedReportTimes[report.Key], report.WrittenAt)
			foundTimes[report.Key] = report.WrittenAt
		}
	}
	s.unlistedReportTimes = foundTimes
	return reports, err
}

// RecordStop saves stop in the data directory, and reports it in the bucket if it is new.
// A restart does not repeat the report, so that the other members can let it expire.
func (s *StopReports) RecordStop(stop *datadir.StopError) error {
	previous, _ := s.config.Directory.LoadStop() // SaveStop replaces an unreadable record.
	saveErr := s.config.Directory.SaveStop(stop)
	if stop.Kind == datadir.StopForGap || previous != nil && previous.Kind != datadir.StopForGap || IsPrefixLost(stop) {
		return saveErr
	}
	report := StopReport{
		FormatVersion: reportFormatVersion, ClusterID: s.config.ClusterID, MemberName: s.config.MemberName,
		Position: stop.Position, FaultKey: stop.Cause.Key, Evidence: stop.Cause.Evidence,
	}
	ctx, cancel := s.config.Store.Scheduler.WithTimeout(context.Background(), reportTimeout)
	defer cancel()
	body, err := json.Marshal(report)
	if err == nil {
		err = s.config.Store.Put(ctx, formatReportKey(s.config.MemberID), body)
	}
	if err != nil {
		s.config.Store.Logger.Warn("cannot report the stop in the bucket, so `tailrace verify` may pass", "error", err)
	}
	return saveErr
}

// CheckStart returns a stop if a member has stopped above position, up to which this
// member knows the log, and no member has served since. It never stops a cluster that serves.
func (s *StopReports) CheckStart(ctx context.Context, position uint64) error {
	for isFirstAttempt := true; ; isFirstAttempt = false {
		reports, err := s.listDatedReports(ctx)
		index := slices.IndexFunc(reports, func(report StopReport) bool { return report.Position > position })
		if err != nil || index < 0 {
			return err
		}
		records, err := registry.ReadRecords(ctx, s.config.Store)
		if retry.IgnoreUnreadable(err) != nil {
			return err
		}
		records = slices.DeleteFunc(records, func(record registry.Record) bool {
			return record.ID == s.config.MemberID || !record.IsReady || !record.IsLive(s.config.Store.Clock.EstimateTime())
		})
		if len(records) == 0 {
			if report := reports[index]; report.isUnlisted && report.unreadableErr != nil {
				return report.unreadableErr // The key may be vacant.
			}
			return s.config.Directory.NewStop(datadir.StopForReport, reports[index].Key, reports[index].Describe())
		}
		// WrittenAt of a report is rounded down to a second.
		lastReportTime := slices.MaxFunc(reports, func(a, b StopReport) int { return a.WrittenAt.Compare(b.WrittenAt) }).WrittenAt.Add(time.Second)
		if slices.ContainsFunc(records, func(record registry.Record) bool { return record.WrittenAt.After(lastReportTime) }) {
			return nil
		}
		if isFirstAttempt {
			s.config.Store.Logger.Warn("waiting for another member to show that it still serves after a stop", "key", reports[index].Key)
		}
		if err := s.config.Store.Scheduler.Sleep(ctx, ReportPollInterval); err != nil {
			return err
		}
	}
}

// DeleteExpired deletes the reports that this member has seen for reportLifetime while it served. No date shortens that time.
func (s *StopReports) DeleteExpired(ctx context.Context) error {
	reports, err := s.listDatedReports(ctx)
	if err != nil {
		return err
	}
	now, previousTimes := s.config.Store.Scheduler.Now(), s.expiryTimes
	s.expiryTimes = map[reportVersion]time.Duration{}
	for _, report := range reports {
		version := reportVersion{report.Key, report.WrittenAt.UnixMilli()}
		if s.expiryTimes[version] = cmp.Or(previousTimes[version], now+reportLifetime); now >= s.expiryTimes[version] {
			if err := s.deleteReport(ctx, report.Key); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *StopReports) withdrawReport(ctx context.Context) error {
	return s.deleteReport(ctx, formatReportKey(s.config.MemberID))
}

// deleteReport first overwrites an unreadable report, because MinIO fails the DELETE of such an object.
func (s *StopReports) deleteReport(ctx context.Context, key string) error {
	if _, err := s.config.Store.ReadObject(ctx, key); errors.Is(err, retry.ErrUnreadable) {
		if err := s.config.Store.Put(ctx, key, nil); err != nil {
			return err
		}
	}
	return s.config.Store.Delete(ctx, key)
}
