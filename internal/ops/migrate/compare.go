package migrate

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/backup"
)

// summaryOverride is Contents with another summary.
type summaryOverride struct {
	state.Contents
	summary state.Summary
}

func (o summaryOverride) GetSummary() state.Summary { return o.summary }

// compareContents compares everything but the revision, request floor and settings, which a load changes.
func compareContents(source, loaded state.Contents) error {
	summary, original := loaded.GetSummary(), source.GetSummary()
	summary.Revision, summary.RequestFloor, summary.Settings = original.Revision, original.RequestFloor, original.Settings
	summary.FutureRequests = original.FutureRequests
	expected, actual := sha256.New(), sha256.New()
	group, ctx := errgroup.WithContext(context.Background())
	group.Go(func() error { return backup.WriteRecords(cancelableWriter{ctx, expected}, source) })
	group.Go(func() error {
		return backup.WriteRecords(cancelableWriter{ctx, actual}, summaryOverride{loaded, summary})
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if !bytes.Equal(actual.Sum(nil), expected.Sum(nil)) {
		return fmt.Errorf("%w: it has %d keys and SHA-256 %x, expected %d and %x",
			errMismatch, summary.KeyCount, actual.Sum(nil), original.KeyCount, expected.Sum(nil))
	}
	return nil
}

var errMismatch = errors.New("the copy differs from its source")

type cancelableWriter struct {
	ctx    context.Context
	output io.Writer
}

func (w cancelableWriter) Write(data []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	return w.output.Write(data)
}
