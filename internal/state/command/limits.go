package command

import (
	"cmp"
	"fmt"

	"github.com/nilvane/tailrace/internal/base/codec"
)

// WorkLimits bounds the work of apply from FeatureBoundedApply on, in keys
// examined and bytes touched. A zero field selects its default.
type WorkLimits struct {
	// CommandKeys and CommandBytes are the cost above which a command is refused.
	CommandKeys  int64 `json:"command_keys,omitzero"`
	CommandBytes int64 `json:"command_bytes,omitzero"`
	// EntryKeys and EntryBytes are the cost after which costly commands wait for a later entry.
	EntryKeys  int64 `json:"entry_keys,omitzero"`
	EntryBytes int64 `json:"entry_bytes,omitzero"`
}

// maxWorkLimit keeps the arithmetic on limits from overflowing.
const maxWorkLimit = 1 << 40

// WithDefaults replaces each zero field. The defaults are apply rules, so they must never change.
func (l WorkLimits) WithDefaults() WorkLimits {
	return WorkLimits{
		CommandKeys: cmp.Or(l.CommandKeys, 128<<10), CommandBytes: cmp.Or(l.CommandBytes, 16<<20),
		EntryKeys: cmp.Or(l.EntryKeys, 64<<10), EntryBytes: cmp.Or(l.EntryBytes, 4<<20),
	}
}

// GetMinWorkLimits returns the floors. They admit any put, any deletion, and the
// keys of any transaction that is not nested.
func GetMinWorkLimits() WorkLimits {
	return WorkLimits{CommandKeys: 80 << 10, CommandBytes: 4 << 20, EntryKeys: 8 << 10, EntryBytes: 1 << 20}
}

// Validate checks the range of each limit, and names it as its flag does.
func (l WorkLimits) Validate() error {
	l, floors := l.WithDefaults(), GetMinWorkLimits()
	for _, limit := range []struct {
		name         string
		value, floor int64
	}{
		{"max-command-keys", l.CommandKeys, floors.CommandKeys},
		{"max-command-size", l.CommandBytes, floors.CommandBytes},
		{"max-entry-keys", l.EntryKeys, floors.EntryKeys},
		{"max-entry-size", l.EntryBytes, floors.EntryBytes},
	} {
		if limit.value < limit.floor || limit.value > maxWorkLimit {
			return fmt.Errorf("--%s must be from %d to %d, not %d", limit.name, limit.floor, int64(maxWorkLimit), limit.value)
		}
	}
	return nil
}

func (l *WorkLimits) encode(w *codec.Writer) {
	for _, field := range [...]int64{l.CommandKeys, l.CommandBytes, l.EntryKeys, l.EntryBytes} {
		w.WriteInt(field)
	}
}

func decodeWorkLimits(r *codec.Reader) WorkLimits {
	return WorkLimits{CommandKeys: r.ReadInt(), CommandBytes: r.ReadInt(), EntryKeys: r.ReadInt(), EntryBytes: r.ReadInt()}
}
