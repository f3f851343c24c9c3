//go:build !linux || race

package member

// adviseHugePages does nothing. The race detector would write its shadow memory for the whole range.
func adviseHugePages(int64) {}
