package keyrange

import "bytes"

// GetGroup returns the prefix that key shares with the other keys of its kind: its first depth
// directories, which end with '/' or ':'. A key without a directory is cut before its first digit.
// Apply uses it, so changing the result needs a new feature version.
func GetGroup(key []byte, depth int) []byte {
	length := 0
	// A leading separator ends no directory.
	for index := 1; index < len(key) && depth > 0; index++ {
		if key[index] == '/' || key[index] == ':' {
			length, depth = index+1, depth-1
		}
	}
	if length > 0 {
		return key[:length]
	}
	if index := bytes.IndexAny(key, "0123456789"); index >= 0 {
		return key[:index]
	}
	return key
}
