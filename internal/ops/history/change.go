// Package history lists the changes that took effect on a range of keys, and who made them.
package history

import (
	"bytes"
	"fmt"
	"io"
	"net/netip"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

// The values of Change.Operation.
const putOperation, deleteOperation = "put", "delete"

// Change is what one revision did to one key. JSON has keys and values in base64, as that of etcdctl does.
type Change struct {
	Time     time.Time `json:"time"`
	Revision int64     `json:"revision"`
	Position uint64    `json:"position"`
	// Operation is put or delete.
	Operation  string `json:"operation"`
	Key        []byte `json:"key"`
	ValueBytes int    `json:"value_bytes"`
	// Value is nil unless it was requested.
	Value []byte `json:"value,omitzero"`
	Lease int64  `json:"lease,omitzero"`
	// Command is the kind of the command that made the change. It and the fields below
	// are empty if a member holds the change, but the log no longer does, or if the caller lacks the operator grant.
	Command string `json:"command,omitzero"`
	// User is empty without authentication. Address is empty below feature version 3, and for a lease's expiry.
	User    string         `json:"user,omitzero"`
	Address netip.AddrPort `json:"address,omitzero"`
}

// IsDeletion reports whether the change has deleted its key.
func (c Change) IsDeletion() bool { return c.Operation == deleteOperation }

// WriteText prints one line. It quotes all text from users.
func (c Change) WriteText(output io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%s  revision=%d  %s %q", replay.FormatTime(c.Time), c.Revision, c.Operation, c.Key)
	if c.Value != nil {
		fmt.Fprintf(&text, " %q", c.Value)
	} else if c.Operation == putOperation {
		fmt.Fprintf(&text, " (%d bytes)", c.ValueBytes)
	}
	if c.Lease != 0 {
		fmt.Fprintf(&text, "  lease=%x", c.Lease)
	}
	if c.Command != "" {
		fmt.Fprintf(&text, "  command=%s", c.Command)
	}
	if c.User != "" {
		fmt.Fprintf(&text, "  user=%q", c.User)
	}
	if c.Address.IsValid() {
		fmt.Fprintf(&text, "  address=%v", c.Address)
	}
	_, err := fmt.Fprintln(output, text.String())
	return err
}

// attributor turns the events of one entry into changes.
type attributor struct {
	origins state.Origins
	// record is nil if the entry is truncated.
	record  *replay.Record
	indexes []state.CommandIndex
	// commands are those of the batch at batchIndex, unless nil.
	commands   []command.Command
	batchIndex int
}

func newAttributor(origins state.Origins, record *replay.Record) (*attributor, error) {
	indexes, err := origins.ListCommands()
	return &attributor{origins: origins, record: record, indexes: indexes}, err
}

func (a *attributor) findCommand(revision int64) (_ *command.Command, err error) {
	index := a.indexes[revision-a.origins.BaseRevision-1]
	if (a.commands == nil || a.batchIndex != index.Batch) && index.Batch < len(a.record.Decoded.Batches) {
		if a.commands, err = a.record.GetCommands(index.Batch); err != nil {
			return nil, err
		}
		a.batchIndex = index.Batch
	}
	if a.batchIndex != index.Batch || index.Command >= len(a.commands) {
		return nil, fmt.Errorf("the entry at position %d lacks the command of revision %d (the member uses another copy of the bucket)", a.origins.Position, revision)
	}
	return &a.commands[index.Command], nil
}

// newChange returns a change without its author.
func (q *Query) newChange(origins *state.Origins, eventType mvccpb.Event_EventType, keyValue *mvccpb.KeyValue) Change {
	change := Change{
		Time: time.UnixMilli(origins.Date).UTC(), Revision: keyValue.ModRevision, Position: origins.Position,
		Operation: putOperation, Key: bytes.Clone(keyValue.Key), ValueBytes: len(keyValue.Value), Lease: keyValue.Lease,
	}
	if eventType == mvccpb.DELETE {
		change.Operation = deleteOperation
	} else if q.IncludesValues {
		change.Value = append([]byte{}, keyValue.Value...)
	}
	return change
}

func (a *attributor) reportEvent(query *Query, eventType mvccpb.Event_EventType, keyValue *mvccpb.KeyValue) error {
	return a.reportChange(query, query.newChange(&a.origins, eventType, keyValue))
}

// reportChange adds the author, and passes change to query.Visit if it matches.
func (a *attributor) reportChange(query *Query, change Change) error {
	if a.record != nil {
		origin, err := a.findCommand(change.Revision)
		if err != nil {
			return err
		}
		change.Command, change.User, change.Address = origin.Kind().String(), origin.Identity.User, origin.ClientAddress
	}
	if query.User != "" && change.User != query.User {
		return nil
	}
	return query.Visit(change)
}
