package logformat

import (
	"fmt"
	"strconv"
	"strings"
)

// KeyPrefix is the common prefix of all log objects.
const KeyPrefix = "log/"

// FormatKey returns the object key of a position. Keys sort in position order.
func FormatKey(position uint64) string {
	return fmt.Sprintf("%s%020d", KeyPrefix, position)
}

// ParseKey is the inverse of FormatKey.
func ParseKey(key string) (position uint64, ok bool) {
	position, err := strconv.ParseUint(strings.TrimPrefix(key, KeyPrefix), 10, 64)
	return position, err == nil && FormatKey(position) == key
}

// FormatName returns the name of a position in messages and stop reports. Those are
// stored, so it is independent of the key layout. Only package logstore uses keys.
func FormatName(position uint64) string { return FormatKey(position) }

// ParseName is the inverse of FormatName.
func ParseName(name string) (position uint64, ok bool) { return ParseKey(name) }
