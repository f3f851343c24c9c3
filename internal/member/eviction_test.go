package member

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

// By default, a kubelet evicts pods below 10% of free space on the file system of their emptyDir volumes.
func TestDiskIsShortBeforeKubeletEvicts(t *testing.T) {
	const diskBytes, databaseBytes = 100 << 30, 20 << 30
	assert.Greater(knownbug.ExpectFailure(t, "17.5"), getDiskReserve(diskBytes, databaseBytes), int64(diskBytes/10))
}
