package main

import (
	"fmt"
	"math"

	"github.com/dustin/go-humanize"
)

// sizeValue is a flag for a number of bytes.
type sizeValue int64

func (s *sizeValue) Type() string { return "size" }

func (s *sizeValue) String() string {
	if *s == 0 {
		return "0" // pflag omits this default from the usage.
	}
	return formatSize(int64(*s))
}

func (s *sizeValue) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	if err != nil || size > math.MaxInt64 {
		return fmt.Errorf("%q is not a size such as 512MiB or 20GB", text)
	}
	*s = sizeValue(size)
	return nil
}

func formatSize(byteCount int64) string { return humanize.IBytes(uint64(byteCount)) }

// parseSize parses the positive size in a string flag.
func parseSize(flagName, text string) (int64, error) {
	var size sizeValue
	if size.Set(text) != nil || size == 0 {
		return 0, fmt.Errorf("--%s is %q, expected a size such as 20GB", flagName, text)
	}
	return int64(size), nil
}
