package recovery_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// Each member's survey reads every record, so the GETs after a stall grow with the square of the cluster's size.
func TestSurveysAfterAStallReadFewMemberRecords(t *testing.T) {
	const memberCount = 12
	runSeed(t, 1, memberCount, func(f *fixture) {
		f.sleepFor(10 * time.Second)
		f.bucket.Outage = simstore.OutageRefuse
		f.sleepFor(5 * time.Second)
		f.bucket.Outage = simstore.OutageNone
		readCount := 0
		for _, member := range f.members {
			member.client.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
				if operation == simstore.OperationGet && strings.HasPrefix(key, "members/") {
					readCount++
				}
				return nil
			}
		}
		f.sleepFor(3 * time.Second)
		assert.Less(knownbug.ExpectFailure(t, "10.45"), readCount, memberCount*memberCount/2)
	})
}
