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
	// KeyBytes is the size above which a put may not create a key. Long keys enlarge the
	// index blocks of the database, which slows down the reads of all other keys.
	KeyBytes int64 `json:"key_bytes,omitzero"`
	// TxnOperations and RequestBytes are etcd's limits on a request.
	TxnOperations int64 `json:"txn_operations,omitzero"`
	RequestBytes  int64 `json:"request_bytes,omitzero"`
}

// maxWorkLimit keeps the arithmetic on limits from overflowing.
const maxWorkLimit = 1 << 40

const (
	// These floors admit the transactions of the lock services.
	minTxnOperationsLimit = 4
	minRequestBytesLimit  = 1 << 10
	// maxTxnOperationsLimit puts fit in the floor of CommandKeys.
	maxTxnOperationsLimit = 10_000
	// MaxRequestBytesLimit is the floor of CommandBytes, so that any value can be copied. With a CompareProof it fits in a log record.
	MaxRequestBytesLimit = 4 << 20
)

// WithDefaults replaces each zero field. The defaults are apply rules, so they must never change.
func (l WorkLimits) WithDefaults() WorkLimits {
	return WorkLimits{
		CommandKeys: cmp.Or(l.CommandKeys, 128<<10), CommandBytes: cmp.Or(l.CommandBytes, 16<<20),
		EntryKeys: cmp.Or(l.EntryKeys, 64<<10), EntryBytes: cmp.Or(l.EntryBytes, 4<<20),
		KeyBytes:      cmp.Or(l.KeyBytes, 8<<10),
		TxnOperations: l.getTxnOperations(), RequestBytes: l.GetRequestBytes(),
	}
}

func (l WorkLimits) getTxnOperations() int64 { return cmp.Or(l.TxnOperations, MaxTxnOperations) }

// GetRequestBytes returns RequestBytes or its default.
func (l WorkLimits) GetRequestBytes() int64 { return cmp.Or(l.RequestBytes, MaxRequestBytes) }

// GetMinWorkLimits returns the floors of the limits on work. They admit any put of a short key, any deletion, and the
// keys of any transaction of up to MaxTxnOperations that is not nested.
func GetMinWorkLimits() WorkLimits {
	return WorkLimits{CommandKeys: 112 << 10, CommandBytes: 4 << 20, EntryKeys: 8 << 10, EntryBytes: 1 << 20, KeyBytes: 1 << 10}
}

// GetMaxRequestLimits returns limits that admit every request that any setting does.
func GetMaxRequestLimits() WorkLimits {
	return WorkLimits{TxnOperations: maxTxnOperationsLimit, RequestBytes: MaxRequestBytesLimit}
}

// Validate checks the range of each limit, and names it as its flag does.
func (l WorkLimits) Validate() error {
	l, floors := l.WithDefaults(), GetMinWorkLimits()
	for _, limit := range []struct {
		name                  string
		value, floor, ceiling int64
	}{
		{"max-command-keys", l.CommandKeys, floors.CommandKeys, maxWorkLimit},
		{"max-command-size", l.CommandBytes, floors.CommandBytes, maxWorkLimit},
		{"max-entry-keys", l.EntryKeys, floors.EntryKeys, maxWorkLimit},
		{"max-entry-size", l.EntryBytes, floors.EntryBytes, maxWorkLimit},
		{"max-key-size", l.KeyBytes, floors.KeyBytes, maxWorkLimit},
		{"max-txn-ops", l.TxnOperations, minTxnOperationsLimit, maxTxnOperationsLimit},
		{"max-request-bytes", l.RequestBytes, minRequestBytesLimit, MaxRequestBytesLimit},
	} {
		if limit.value < limit.floor || limit.value > limit.ceiling {
			return fmt.Errorf("--%s must be from %d to %d, not %d", limit.name, limit.floor, limit.ceiling, limit.value)
		}
	}
	return nil
}

func (l *WorkLimits) encode(w *codec.Writer) {
	for _, field := range [...]int64{l.CommandKeys, l.CommandBytes, l.EntryKeys, l.EntryBytes, l.KeyBytes, l.TxnOperations, l.RequestBytes} {
		w.WriteInt(field)
	}
}

func decodeWorkLimits(r *codec.Reader) WorkLimits {
	return WorkLimits{
		CommandKeys: r.ReadInt(), CommandBytes: r.ReadInt(), EntryKeys: r.ReadInt(), EntryBytes: r.ReadInt(), KeyBytes: r.ReadInt(),
		TxnOperations: r.ReadInt(), RequestBytes: r.ReadInt(),
	}
}
