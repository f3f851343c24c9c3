package inspect

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/state/command"
)

// LogQuery selects entries.
type LogQuery struct {
	// From is the first position. Zero selects the last Count entries.
	From  uint64
	Count int
	// ShowsValues prints values instead of their sizes. Password hashes and token keys are never printed.
	ShowsValues bool
}

// Entry is a decoded log object.
type Entry struct {
	Position uint64    `json:"position"`
	Time     time.Time `json:"time,omitzero"`
	Claimant string    `json:"claimant,omitempty"`
	Bytes    int       `json:"bytes"`
	Batches  []Batch   `json:"batches"`
	// Error says why the object is missing or cannot be decoded.
	Error string `json:"error,omitempty"`
}

// Batch is a list of commands. One without commands is a read barrier's token.
type Batch struct {
	ID       string   `json:"id"`
	Commands []string `json:"commands"`
}

// ScanLog visits the selected positions in order, and ends at the tail.
func (b *Bucket) ScanLog(ctx context.Context, query LogQuery, visit func(Entry) error) error {
	objects, err := b.listLog(ctx)
	if err != nil || len(objects) == 0 {
		return err
	}
	first, tail := objects[0].position, objects[len(objects)-1].position
	if query.From == 0 {
		query.From = objects[max(len(objects)-query.Count, 0)].position
	}
	if query.From < first || query.From > tail {
		return fmt.Errorf("position %d is outside the retained log, %d to %d", query.From, first, tail)
	}
	for position := query.From; position <= tail && position-query.From < uint64(query.Count); position++ {
		object, err := b.store.Get(ctx, log.FormatKey(position))
		if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
			return err
		}
		entry := Entry{Position: position, Bytes: len(object), Batches: []Batch{}}
		if err == nil {
			err = entry.decode(object, b.identity.ClusterID, describer{query.ShowsValues})
		}
		if err != nil {
			entry.Error = err.Error()
		}
		if err := visit(entry); err != nil {
			return err
		}
	}
	return nil
}

func (e *Entry) decode(object []byte, clusterID uint64, d describer) error {
	decoded, err := log.DecodeEntry(object, clusterID, e.Position)
	if err != nil {
		return err
	}
	e.Time, e.Claimant = time.UnixMilli(decoded.Timestamp).UTC(), fmt.Sprintf("%x", decoded.ClaimantID)
	for _, batch := range decoded.Batches {
		records, err := batch.DecodeRecords()
		if err != nil {
			return err
		}
		commands := make([]string, len(records))
		for index, record := range records {
			c, err := command.Decode(record)
			if err != nil {
				return err
			}
			commands[index] = d.describeCommand(&c)
		}
		e.Batches = append(e.Batches, Batch{ID: fmt.Sprintf("%x/%d", batch.ID.Incarnation, batch.ID.Sequence), Commands: commands})
	}
	return nil
}

// WriteText prints one line for the entry, each batch and each command.
func (e Entry) WriteText(output io.Writer) error {
	var text strings.Builder
	if e.Error != "" {
		fmt.Fprintf(&text, "%d  error: %s\n", e.Position, escapeText(e.Error))
	} else {
		fmt.Fprintf(&text, "%d  %s  claimant=%s  bytes=%d\n", e.Position, e.Time.Format("2006-01-02T15:04:05.000Z"), e.Claimant, e.Bytes)
	}
	for _, batch := range e.Batches {
		if len(batch.Commands) == 0 {
			fmt.Fprintf(&text, "  barrier %s\n", batch.ID)
		} else {
			fmt.Fprintf(&text, "  batch %s\n    %s\n", batch.ID, strings.Join(batch.Commands, "\n    "))
		}
	}
	_, err := io.WriteString(output, text.String())
	return err
}
