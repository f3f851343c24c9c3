package inspect

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore/pricing"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

// Status is the state of a cluster at Time, on the store's clock.
type Status struct {
	ClusterID   string                   `json:"cluster_id"`
	Time        time.Time                `json:"time"`
	Members     []MemberStatus           `json:"members"`
	Log         LogStatus                `json:"log"`
	Checkpoints []checkpoint.Description `json:"checkpoints"`
	Recovery    RecoveryStatus           `json:"recovery"`
	Requests    RequestStatus            `json:"requests"`
	Transfer    TransferStatus           `json:"transfer"`
	// DollarsPerMonth is the sum for requests, storage and transfer.
	DollarsPerMonth float64        `json:"dollars_per_month"`
	Prices          pricing.Prices `json:"prices"`
	// Space is nil until a member has served.
	Space *registry.Space `json:"space,omitempty"`
	// Stops are the reports of members that found the store contradicting itself.
	Stops        []Problem     `json:"stops,omitempty"`
	MissingLinks []MissingLink `json:"missing_links,omitempty"`
	// Upgrade is nil unless a member has a newer feature version than the cluster.
	Upgrade *PendingUpgrade `json:"pending_upgrade,omitempty"`
	Move    *MoveStatus     `json:"move,omitempty"`
	// LogStores is nil if the log is in the cluster's own prefix.
	LogStores *LogStoreStatus `json:"log_stores,omitempty"`
	// ServingByZone counts the serving members of each zone.
	ServingByZone map[string]int `json:"serving_by_zone"`
}

// MemberStatus is a member's last report.
type MemberStatus struct {
	Name       string   `json:"name"`
	Zone       string   `json:"zone"`
	Version    string   `json:"version"`
	ClientURLs []string `json:"client_urls"`
	// State is serving, standby, lagging, starting, restoring, blocked, stopped, silent or, in a LiveStatus, unreachable.
	State           string    `json:"state"`
	ReportedAt      time.Time `json:"reported_at"`
	AppliedPosition uint64    `json:"applied_position"`
	Revision        int64     `json:"revision"`
	// Lag is the number of positions by which the member was behind when it
	// reported or, if it is stopped, silent or unreachable, by which it is behind now.
	Lag        uint64 `json:"lag"`
	ClaimCount uint64 `json:"claims"`
	WinCount   uint64 `json:"wins"`
	// WinRate is WinCount / ClaimCount, or 0 without claims.
	WinRate float64 `json:"win_rate"`
	// LocalDelaySeconds and CallLatencySeconds are the registry's statistics of those names.
	LocalDelaySeconds  float64 `json:"local_delay_seconds"`
	CallLatencySeconds float64 `json:"call_latency_seconds"`
	// SlowReason is empty unless the member lags, or is much slower than the others.
	SlowReason string `json:"slow_reason,omitempty"`
	// Statistics holds the member's metrics without labels, by their names without "tailrace_".
	Statistics map[string]float64 `json:"statistics,omitempty"`
	// Download is nil unless the member is downloading a checkpoint.
	Download *DownloadStatus `json:"download,omitempty"`
}

// LogStatus describes the retained log. Beyond 16,000 entries, EntryCount and Bytes are estimated from samples.
type LogStatus struct {
	// Tail is the highest occupied position.
	Tail          uint64    `json:"tail"`
	FirstPosition uint64    `json:"first_position"`
	EntryCount    int       `json:"entries"`
	Bytes         int64     `json:"bytes"`
	OldestAt      time.Time `json:"oldest_at,omitzero"`
	// Gaps are the committed entries that the listing lacks.
	Gaps []Problem `json:"gaps"`
}

// RequestStatus sums the recent request rates of the live members.
type RequestStatus struct {
	PutsPerSecond   float64 `json:"puts_per_second"`
	GetsPerSecond   float64 `json:"gets_per_second"`
	DollarsPerMonth float64 `json:"dollars_per_month"`
}

// TransferStatus sums what the live members have recently sent to peers in other zones.
type TransferStatus struct {
	BytesPerSecond  float64 `json:"bytes_per_second"`
	DollarsPerMonth float64 `json:"dollars_per_month"`
}

// ReadStatus works whether or not any member runs.
func (b *Bucket) ReadStatus(ctx context.Context, prices pricing.Prices) (Status, error) {
	taken, err := b.takeSurvey(ctx)
	return taken.buildStatus(taken.status.Time, prices, nil), err
}

// survey is what the bucket shows. Its status lacks what follows from records and objects.
type survey struct {
	status  Status
	records []registry.Record
	objects []logstore.ObjectInfo
}

func (b *Bucket) takeSurvey(ctx context.Context) (survey, error) {
	return repeatWhileCollected(func() (survey, error) { return b.takeSurveyOnce(ctx) })
}

// readOwnRecords omits the records that are left from another cluster with the same prefix.
func (b *Bucket) readOwnRecords(ctx context.Context) ([]registry.Record, error) {
	records, err := b.ReadRecords(ctx)
	return slices.DeleteFunc(records, func(record registry.Record) bool {
		return record.ClusterID != 0 && record.ClusterID != b.Identity.ClusterID
	}), err
}

func (b *Bucket) takeSurveyOnce(ctx context.Context) (_ survey, err error) {
	status := Status{
		ClusterID: fmt.Sprintf("%x", b.Identity.ClusterID), Time: b.Store.Clock.EstimateTime(),
		Move: b.describeMove(),
	}
	var records []registry.Record
	var objects []logstore.ObjectInfo
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		records, err = b.readOwnRecords(groupContext)
		return err
	})
	group.Go(func() (err error) {
		inventory, err := b.Repository.TakeInventory(groupContext)
		if status.Checkpoints = inventory.Verified; err != nil {
			return err
		}
		if objects, err = b.listLog(groupContext, status.Checkpoints); err != nil {
			return err
		}
		return b.describeWindow(groupContext, &status, inventory)
	})
	group.Go(func() (err error) {
		status.LogStores, err = b.describeLogStores(groupContext)
		return err
	})
	group.Go(func() (err error) {
		status.Stops, err = b.findStops(groupContext)
		return err
	})
	if err := group.Wait(); err != nil {
		return survey{}, err
	}
	if status.LogStores != nil {
		if status.LogStores.MissingCopies, err = b.findMissingCopies(ctx, status.Checkpoints, records, objects); err != nil {
			return survey{}, err
		}
	}
	status.Log.Gaps, err = b.findGaps(ctx, status.Checkpoints, records, objects)
	return survey{status, records, objects}, err
}

// buildStatus does not modify s.
func (s survey) buildStatus(now time.Time, prices pricing.Prices, unreachableIDs []uint64) Status {
	status := s.status
	status.Time, status.Members, status.ServingByZone = now, []MemberStatus{}, map[string]int{}
	if status.LogStores != nil {
		status.LogStores = new(*status.LogStores)
	}
	status.summarizeLog(s.objects)
	status.Recovery.Bytes += status.Log.Bytes
	status.Space, status.MissingLinks = selectSpace(s.records), findMissingLinks(s.records, now)
	status.Upgrade = findPendingUpgrade(s.records, now)
	for _, record := range s.records {
		status.addMember(record, s.objects, slices.Contains(unreachableIDs, record.ID))
	}
	slices.SortFunc(status.Members, func(a, b MemberStatus) int { return cmp.Compare(a.Name, b.Name) })
	status.findSlowMembers()
	status.SetPrices(prices)
	return status
}

// summarizeLog adds objects to what describeWindow has found below them.
func (s *Status) summarizeLog(objects []logstore.ObjectInfo) {
	// A restored cluster has a checkpoint before it has an entry.
	for _, described := range s.Checkpoints {
		s.Log.Tail = max(s.Log.Tail, described.Position)
	}
	for _, object := range objects {
		s.Log.Tail = max(s.Log.Tail, object.Position)
		s.Log.Bytes += object.Size
	}
	if s.Log.EntryCount += len(objects); len(objects) > 0 && s.Log.FirstPosition == 0 {
		s.Log.FirstPosition, s.Log.OldestAt = objects[0].Position, objects[0].LastModified
	}
}

func (s *Status) addMember(record registry.Record, objects []logstore.ObjectInfo, isUnreachable bool) {
	member := MemberStatus{
		Name: record.Name, Zone: record.Zone, Version: record.Version, ClientURLs: record.ClientURLs,
		State: classifyMember(record, s.Time), ReportedAt: record.WrittenAt, AppliedPosition: record.AppliedPosition,
		Revision:   int64(record.Statistics["revision"]),
		ClaimCount: uint64(record.Statistics["log_claims_total"]), WinCount: uint64(record.Statistics["log_wins_total"]),
		LocalDelaySeconds: record.Statistics[registry.LocalDelayStatistic], CallLatencySeconds: record.Statistics[registry.CallLatencyStatistic],
		Statistics: record.Statistics,
	}
	if isUnreachable {
		member.State = "unreachable"
	}
	if member.State == "lagging" {
		member.SlowReason = "it does not keep up with the log; its own log says why"
	}
	member.Download = s.describeDownload(record)
	member.WinRate = float64(member.WinCount) / float64(max(member.ClaimCount, 1))
	tail := s.Log.Tail
	if record.IsLive(s.Time) && !isUnreachable {
		tail = findTailAt(objects, record.WrittenAt)
		s.Requests.PutsPerSecond += record.Statistics[registry.PutRateStatistic]
		s.Requests.GetsPerSecond += record.Statistics[registry.GetRateStatistic]
		s.Transfer.BytesPerSecond += record.Statistics[registry.CrossZoneRateStatistic]
		if s.LogStores != nil {
			s.LogStores.addRequests(record)
		}
	}
	member.Lag = tail - min(tail, record.AppliedPosition)
	if member.State == "serving" {
		s.ServingByZone[member.Zone]++
	}
	s.Members = append(s.Members, member)
}

func classifyMember(record registry.Record, now time.Time) string {
	switch {
	case record.IsStopped:
		return "stopped"
	case !record.IsLive(now):
		return "silent"
	case record.IsLagging:
		return "lagging"
	case record.IsStandby():
		return "standby"
	case record.IsReady:
		return "serving"
	case record.RestoringCheckpointID != 0:
		return "restoring"
	case record.DamagedPosition != 0:
		return "blocked"
	}
	return "starting"
}

// findTailAt returns the highest position that was certainly occupied at instant.
func findTailAt(objects []logstore.ObjectInfo, instant time.Time) uint64 {
	for _, object := range slices.Backward(objects) {
		// LastModified is rounded down to a second.
		if object.LastModified.Add(time.Second).Before(instant) {
			return object.Position
		}
	}
	return 0
}
