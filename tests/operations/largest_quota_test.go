package operations_test

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestMemberStatusHasLargestQuota(t *testing.T) {
	quota := fmt.Sprint(int64(math.MaxInt64))
	f := startMoveFixture(t, "--quota", quota)
	f.member.Restart() // A member records the quota at its start.
	testassert.WaitUntil(t, "the status has the quota", func() bool {
		return strings.Contains(f.requireSuccess("status", "--store", "", "--endpoints", f.member.Endpoint(), "-w", "json"), quota)
	})
}
