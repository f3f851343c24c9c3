package inspect

import (
	"context"
	"encoding/json"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore/pricing"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

const (
	// A survey takes dozens of LISTs. The members and the tail take two, and a GET and a handshake for each member.
	maxSurveyAge, maxStatusAge = 30 * time.Second, time.Second
	// handshakeTimeout and maxStatusAge together bound the time for which a dead member shows as serving.
	handshakeTimeout = 2 * time.Second
)

// LiveStatus is ReadStatus for a member, whose requests to the store do not grow with the number of its callers. It is safe for concurrent use.
type LiveStatus struct {
	OpenSource func(context.Context) (*replay.Source, error)
	Prices     pricing.Prices
	// IsAnswering reports whether a member runs, and can be reached.
	IsAnswering func(context.Context, registry.Member) bool

	mutex                sync.Mutex
	bucket               *Bucket
	survey               survey
	status               Status
	surveyedAt, probedAt time.Time
}

// Read returns a result that the caller must not modify.
func (l *LiveStatus) Read(ctx context.Context) (Status, error) {
	calledAt := time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if calledAt.Sub(l.probedAt) < maxStatusAge {
		return l.status, nil
	}
	if err := l.updateSurvey(ctx); err != nil {
		l.surveyedAt = time.Time{}
		return Status{}, err
	}
	probedAt, now := time.Now(), l.bucket.Store.Clock.EstimateTime()
	unreachableIDs := l.findUnreachableMembers(ctx, now)
	if err := ctx.Err(); err != nil {
		return Status{}, err
	}
	l.status, l.probedAt = l.survey.buildStatus(now, l.Prices, unreachableIDs), probedAt
	return l.status, nil
}

// FetchStatus asks a member for its LiveStatus.
func FetchStatus(ctx context.Context, conn grpc.ClientConnInterface) (status Status, err error) {
	response, err := adminpb.NewOperatorClient(conn).GetStatus(ctx, &adminpb.ClusterStatusRequest{})
	if err != nil {
		return status, err
	}
	text, err := json.Marshal(restoreLargestIntegers(response.Status.AsMap()))
	if err == nil {
		err = json.Unmarshal(text, &status)
	}
	return status, err
}

// restoreLargestIntegers modifies and returns a decoded google.protobuf.Struct. Its numbers are float64, which rounds math.MaxInt64 out of the range of int64.
func restoreLargestIntegers(value any) any {
	switch value := value.(type) {
	case float64:
		if value == math.MaxInt64 {
			return int64(math.MaxInt64)
		}
	case []any:
		for index := range value {
			value[index] = restoreLargestIntegers(value[index])
		}
	case map[string]any:
		for key := range value {
			value[key] = restoreLargestIntegers(value[key])
		}
	}
	return value
}

func (l *LiveStatus) updateSurvey(ctx context.Context) (err error) {
	if time.Since(l.surveyedAt) >= maxSurveyAge {
		l.bucket, l.surveyedAt = new(Bucket), time.Now()
		if l.bucket.Source, err = l.OpenSource(ctx); err == nil {
			l.survey, err = l.bucket.takeSurvey(ctx)
		}
		return err
	}
	if l.bucket.Identity.Log.IsSeparate() { // Such a source ends with the context of the call that opened it.
		if l.bucket.Source, err = l.OpenSource(ctx); err != nil {
			return err
		}
		if l.survey.status.LogStores, err = l.bucket.describeLogStores(ctx); err != nil {
			return err
		}
	}
	if l.survey.records, err = l.bucket.readOwnRecords(ctx); err != nil {
		return err
	}
	first := getListedStart(l.survey.status.Checkpoints)
	if count := len(l.survey.objects); count > 0 {
		first = l.survey.objects[count-1].Position + 1
	}
	return l.bucket.ScanLog(ctx, first, func(object logstore.ObjectInfo) bool {
		l.survey.objects = append(l.survey.objects, object)
		return true
	})
}

func (l *LiveStatus) findUnreachableMembers(ctx context.Context, now time.Time) []uint64 {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	ids := make([]uint64, len(l.survey.records))
	var probes sync.WaitGroup
	for index, record := range l.survey.records {
		probes.Go(func() {
			if record.IsLive(now) && !l.IsAnswering(ctx, record.Member) {
				ids[index] = record.ID
			}
		})
	}
	probes.Wait()
	return slices.DeleteFunc(ids, func(id uint64) bool { return id == 0 })
}
