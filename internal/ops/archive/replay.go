package archive

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/base/wakeup"
)

var errReplayRunning = status.Error(codes.ResourceExhausted, "tailrace: this member is running another replay; wait for it, or ask another member")

// runReplay runs one replay at a time, and ends it before it can leave the member short of disk space.
func (a *Archive) runReplay(parent context.Context, run func(context.Context) error) (err error) {
	if !a.replayMutex.TryLock() {
		return errReplayRunning
	}
	defer a.replayMutex.Unlock()
	if err := a.config.CheckReplay(0); err != nil {
		return err
	}
	if err := os.MkdirAll(a.config.Directory, 0o700); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	go wakeup.RunPeriodically(ctx, checkInterval, func(time.Time) {
		if err := a.config.CheckReplay(0); err != nil {
			cancel(err)
		}
	})
	if err = run(ctx); err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if removalErr := os.RemoveAll(a.config.Directory); removalErr != nil {
		return errors.Join(err, removalErr)
	}
	return err
}

// noticeHandler turns each record into a Notice.
type noticeHandler struct {
	slog.Handler
	notify func(*adminpb.Notice)
}

func newNoticeLogger(notify func(*adminpb.Notice)) *slog.Logger {
	return slog.New(noticeHandler{slog.DiscardHandler, notify})
}

func (h noticeHandler) Enabled(_ context.Context, level slog.Level) bool {
	return h.notify != nil && level >= slog.LevelInfo
}

func (h noticeHandler) Handle(_ context.Context, record slog.Record) error {
	words := []string{record.Message}
	record.Attrs(func(attribute slog.Attr) bool {
		words = append(words, attribute.String())
		return true
	})
	h.notify(&adminpb.Notice{Text: strings.ToValidUTF8(strings.Join(words, " "), "\uFFFD"), IsWarning: record.Level >= slog.LevelWarn})
	return nil
}
