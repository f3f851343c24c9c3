package identity

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestReplicatedRecordsCauseNoRestoreOnCopy(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2})
	production := c.Members[0]
	staging := copyPrefix(t, c, true)
	staging.Start()
	staging.WaitReady()
	waitForLogLine(t, staging, refusalMessage)
	// A member writes its record, and reads the others, within 5 s of each 100 positions.
	for _, members := range [][]*testcluster.Member{{staging, production}, {staging}} {
		for _, member := range members {
			for range 110 {
				putValue(t, member, "route", member.Name)
			}
		}
		time.Sleep(7 * time.Second)
	}
	assert.NotContains(t, staging.ReadLog(), "restoring from a checkpoint")
}
