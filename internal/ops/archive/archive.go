// Package archive runs the logic of status, history and revert inside a member, within limits that protect its clients.
package archive

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/nilvane/tailrace/internal/api"
	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/base/wakeup"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/pricing"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/ops/history"
	"github.com/nilvane/tailrace/internal/ops/inspect"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state"
)

const (
	// storeFailureTimeout ends a call whose read keeps failing while the log advances. It includes the waits of pacedStore.
	storeFailureTimeout = 2 * time.Minute
	checkInterval       = 100 * time.Millisecond
	pendingGroupCount   = 2
	replayCacheSize     = 64 << 20
)

// Config connects an Archive to one generation of a member.
type Config struct {
	Store         objectstore.Backend
	OpenLogBucket mirror.Opener
	Machine       *state.Machine
	// Directory is for replays alone. It need not exist.
	Directory string
	// CheckReplay returns why the member cannot afford a replay that takes byteCount more of its disk.
	CheckReplay func(byteCount int64) error
	// IsStoreReachable ends all calls once it is false, so that their clients can turn to another member.
	IsStoreReachable func() bool
	// IsBusy pauses all reads but those of the status.
	IsBusy func() bool
	// IsAnswering is inspect.LiveStatus.IsAnswering.
	IsAnswering func(context.Context, registry.Member) bool
}

// Archive implements api.Archive.
type Archive struct {
	config      Config
	store       *pacedStore
	status      inspect.LiveStatus
	replayMutex sync.Mutex
}

// New starts no task.
func New(config Config) *Archive {
	a := &Archive{config: config, store: newPacedStore(config.Store, config.IsBusy)}
	a.status.IsAnswering, a.status.Prices = config.IsAnswering, pricing.GetListPrices(config.Store.Location().Scheme)
	a.status.OpenSource = func(ctx context.Context) (*replay.Source, error) {
		return replay.OpenSource(ctx, config.Store, config.Store, mirror.Options{OpenBucket: config.OpenLogBucket, SkipsUnreachable: true}, slog.New(slog.DiscardHandler))
	}
	return a
}

// runCall gives the errors of run their gRPC codes.
func (a *Archive) runCall(parent context.Context, run func(context.Context) error) error {
	ctx, cancel := retry.WithFailureTimeout(parent, storeFailureTimeout)
	defer cancel(nil)
	go wakeup.RunPeriodically(ctx, checkInterval, func(time.Time) {
		if !a.config.IsStoreReachable() {
			cancel(objectstore.ErrUnavailable)
		}
	})
	err := run(ctx)
	_, hasCode := status.FromError(err)
	switch {
	case err == nil:
		return nil
	case parent.Err() != nil:
		return parent.Err()
	case ctx.Err() != nil || errors.Is(err, objectstore.ErrUnavailable):
		return status.Error(codes.Unavailable, "tailrace: the member cannot read the bucket")
	case hasCode:
		return err
	case errors.Is(err, history.ErrNotHeld):
		return codedError{err, codes.OutOfRange}
	}
	return codedError{err, codes.FailedPrecondition}
}

// codedError keeps its cause, which may be the error of a callback.
type codedError struct {
	error
	code codes.Code
}

func (e codedError) Unwrap() error { return e.error }

func (e codedError) GRPCStatus() *status.Status { return status.New(e.code, "tailrace: "+e.Error()) }

// runWithSource passes what the source logs to notify, unless that is nil.
func (a *Archive) runWithSource(ctx context.Context, notify func(*adminpb.Notice), run func(context.Context, *replay.Source) error) error {
	return a.runCall(ctx, func(ctx context.Context) error {
		source, err := replay.OpenSource(ctx, a.store, a.config.Store, mirror.Options{OpenBucket: a.openPacedLogBucket}, newNoticeLogger(notify))
		if err != nil {
			return err
		}
		source.Limits = replay.Limits{PendingGroupCount: pendingGroupCount, CacheSize: replayCacheSize, CheckSpace: a.config.CheckReplay}
		return run(ctx, source)
	})
}

// ReadStatus implements api.Archive.
func (a *Archive) ReadStatus(ctx context.Context) (*structpb.Struct, error) {
	document := new(structpb.Struct)
	return document, a.runCall(ctx, func(ctx context.Context) error {
		current, err := a.status.Read(ctx)
		if err != nil {
			return err
		}
		text, err := json.Marshal(current)
		if err != nil {
			return err
		}
		return document.UnmarshalJSON(text)
	})
}

// FindRevision implements api.Archive.
func (a *Archive) FindRevision(ctx context.Context, date int64) (revision int64, err error) {
	err = a.runWithSource(ctx, nil, func(ctx context.Context, source *replay.Source) (err error) {
		revision, err = history.FindRevision(ctx, source, a.config.Machine, time.UnixMilli(date))
		return err
	})
	return revision, err
}

// ListChanges implements api.Archive.
func (a *Archive) ListChanges(ctx context.Context, asked api.ChangeQuery, notify func(*adminpb.Notice)) error {
	request := asked.Request
	query := history.StateQuery{OmitsAuthors: !asked.IncludesAuthors, Query: history.Query{
		Filter: replay.Filter{
			Keys: keyrange.Range{Key: request.Key, End: request.RangeEnd}, User: request.User,
			Since: time.UnixMilli(max(request.SinceDate, 1)), Until: adminpb.ConvertToTime(request.UntilDate),
		},
		FirstRevision:  asked.FirstRevision,
		IncludesValues: request.IncludeValues,
		Visit:          func(change history.Change) error { return asked.Visit(change.BuildMessage()) },
	}}
	if request.OlderChanges == adminpb.ChangesRequest_OMIT {
		query.ReportOmission = asked.ReportOmission
	}
	return a.runWithSource(ctx, notify, func(ctx context.Context, source *replay.Source) error {
		err := history.ListFromState(ctx, source, a.config.Machine, query)
		isAmbiguous := errors.Is(err, replay.ErrAmbiguousTime) // A replay names the revisions, or starts earlier.
		switch {
		case !isAmbiguous && !errors.Is(err, history.ErrNotHeld):
			return err
		case request.OlderChanges != adminpb.ChangesRequest_REPLAY:
			return codedError{err, codes.OutOfRange}
		}
		return a.runReplay(ctx, func(ctx context.Context) error {
			return history.ListFromBucket(ctx, source, a.config.Directory, query.Query)
		})
	})
}

// ReplayKeys implements api.Archive.
func (a *Archive) ReplayKeys(ctx context.Context, request *adminpb.ReplayRequest, visit func(int64, *mvccpb.KeyValue) error, notify func(*adminpb.Notice)) error {
	query := replay.KeyQuery{
		Keys: keyrange.Range{Key: request.Key, End: request.RangeEnd}, BaseRevision: request.BaseRevision, Visit: visit,
		Point: replay.Point{Revision: request.Revision, Time: adminpb.ConvertToTime(request.Date)},
	}
	return a.runWithSource(ctx, notify, func(ctx context.Context, source *replay.Source) error {
		return a.runReplay(ctx, func(ctx context.Context) error { return source.ScanKeys(ctx, a.config.Directory, query) })
	})
}
