package budget

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDescriptorTableIsAllocatedInAdvance(t *testing.T) {
	GrowDescriptorTable()
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(t, err)
	_, value, _ := strings.Cut(string(status), "FDSize:")
	var tableSize int
	_, err = fmt.Sscan(value, &tableSize)
	require.NoError(t, err)
	require.GreaterOrEqual(t, tableSize, min(getDescriptorLimit(), descriptorTableSize))
}
