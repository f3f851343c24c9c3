package log

import "github.com/nilvane/tailrace/internal/log/logformat"

// Temporary aliases of names that have moved to package logformat.
type (
	Entry   = logformat.Entry   //nolint:revive // Temporary.
	Batch   = logformat.Batch   //nolint:revive // Temporary.
	BatchID = logformat.BatchID //nolint:revive // Temporary.
)

// KeyPrefix is a temporary alias.
const KeyPrefix = logformat.KeyPrefix

// Temporary aliases.
var (
	FormatKey    = logformat.FormatName
	ParseKey     = logformat.ParseKey
	DecodeEntry  = logformat.DecodeEntry
	ReadChecksum = logformat.ReadChecksum
)
