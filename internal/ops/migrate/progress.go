package migrate

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/state"
)

const progressInterval = 5 * time.Second

// progress logs the start of a phase, and its count at intervals.
type progress struct {
	logger        *slog.Logger
	message, unit string

	mutex        sync.Mutex
	count, total int64
	loggedAt     time.Time
	isFinished   bool
}

func newProgress(logger *slog.Logger, message, unit string, total int64) *progress {
	p := &progress{logger: logger, message: message, unit: unit, total: total}
	p.addCount(0)
	return p
}

func (p *progress) addCount(count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.count += int64(count); !p.isFinished && time.Since(p.loggedAt) >= progressInterval {
		p.loggedAt = time.Now()
		p.logger.Info(p.message, p.unit, p.count, "total_"+p.unit, p.total)
	}
}

func (p *progress) finish() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isFinished = true
}

// trackedContents reports the progress of ScanKeys, and ends it with ctx.
type trackedContents struct {
	state.Contents
	ctx      context.Context
	progress *progress
}

func trackProgress(ctx context.Context, contents state.Contents, logger *slog.Logger, message string) state.Contents {
	return trackedContents{contents, ctx, newProgress(logger, message, "keys", contents.GetSummary().KeyCount)}
}

func (c trackedContents) ScanKeys(visit func(*mvccpb.KeyValue) error) error {
	return c.Contents.ScanKeys(func(keyValue *mvccpb.KeyValue) error {
		if err := c.ctx.Err(); err != nil {
			return err
		}
		c.progress.addCount(1)
		return visit(keyValue)
	})
}

// uploadTracker reports the bytes that Create has stored.
type uploadTracker struct {
	objectstore.Store
	progress *progress
}

func (u *uploadTracker) Create(ctx context.Context, key string, body []byte) error {
	err := u.Store.Create(ctx, key, body)
	if err == nil {
		u.progress.addCount(len(body))
	}
	return err
}
