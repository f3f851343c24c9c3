//go:build !race

package member

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// readMappingFlags returns the VmFlags of the mapping that contains address.
func readMappingFlags(t *testing.T, address uintptr) []string {
	text, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	isInMapping := false
	for line := range strings.Lines(string(text)) {
		var start, end uintptr
		if count, _ := fmt.Sscanf(line, "%x-%x", &start, &end); count == 2 {
			isInMapping = start <= address && address < end
		} else if flags, found := strings.CutPrefix(line, "VmFlags:"); found && isInMapping {
			return strings.Fields(flags)
		}
	}
	return nil
}

func TestLaterAllocationsKeepHugePageAdvice(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	const heapBytes = 1 << 30
	adviseHugePages(heapBytes)
	// Only the advised range is likely to have room for this, and a new mapping would lack the flag.
	allocation := make([]byte, heapBytes/8)
	require.Contains(t, readMappingFlags(t, uintptr(unsafe.Pointer(&allocation[len(allocation)/2]))), "hg")
}
