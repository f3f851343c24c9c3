package log

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

// stallMembers pauses one random member after another, as hosts that withhold their processors do.
func stallMembers(c *faultyCluster) {
	const stallCount, stallInterval = 40, 200 * time.Millisecond
	// Two commits then meet the same stalls.
	random := rand.New(rand.NewPCG(1, 1))
	for index := range stallCount {
		process, duration := c.members[random.IntN(len(c.members))].process, time.Duration(50+random.IntN(250))*time.Millisecond
		c.simulation.AfterFunc(time.Duration(index)*stallInterval, func() {
			process.Pause()
			c.simulation.AfterFunc(duration, process.Resume)
		})
	}
}

// dropBacklogReports makes the members for which isOld is true behave like release 0.4, which neither sends nor reads a backlogReport.
func dropBacklogReports(isOld func(memberID uint64) bool) func(*Config) {
	return func(config *Config) { config.Transport = oldReleaseTransport{config.Transport, config.MemberID, isOld} }
}

type oldReleaseTransport struct {
	Transport
	senderID uint64
	isOld    func(memberID uint64) bool
}

func (t oldReleaseTransport) Send(receiverID uint64, data []byte) {
	if data[1] != kindBacklogReport || !t.isOld(t.senderID) && !t.isOld(receiverID) {
		t.Transport.Send(receiverID, data)
	}
}

func TestTreesWorkWithMembersThatKnowNoBacklogReports(t *testing.T) {
	for name, isOld := range map[string]func(uint64) bool{
		"core":      func(id uint64) bool { return id <= 7 },
		"alternate": func(id uint64) bool { return id%2 == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 1)
			c.tuning.FanOut, c.adjustConfig = 1, dropBacklogReports(isOld)
			c.run(func(ctx context.Context) {
				c.startMembers(ctx, 24)
				c.sleep(ctx, 2*rejoinDelay)
				c.runLoad(ctx, 2*time.Second, 20, 20)
				c.resetMeasurements()
				c.runLoad(ctx, 3*time.Second, 20, 20)
				c.sleep(ctx, time.Second)
			})
			requireAllCompleted(t, c.members)
			for index, member := range c.members {
				require.Less(t, computePercentile(member.writeLatencies, 100), 150.0, "member %d", index)
			}
		})
	}
}

// The followers would otherwise get the announcement without the batch, and read the entry from the store.
func TestSubmittedBatchPrecedesItsAnnouncementToFollowers(t *testing.T) {
	const followerID = 10
	p := newFollower(t)
	p.setPeers([]Peer{{ID: testParentID}, {ID: followerID}})
	p.receive(followerID, followerReport{isAttached: true})
	batch := p.cutBatch(&openBatch{sequence: 1, records: [][]byte{[]byte("record")}}, 1).Batch
	require.Empty(t, p.tree.downstream.unsent.batches)
	p.tree.observeEntry(logformat.Entry{Position: 1, Batches: []logformat.Batch{batch}})
	require.Equal(t, []logformat.Batch{batch}, p.tree.downstream.unsent.batches)
}

// starveMembers pauses each member for most of the time, as too few processors do.
func starveMembers(c *faultyCluster) {
	const duration, maxPause, maxRunTime = 8 * time.Second, 150 * time.Millisecond, 50 * time.Millisecond
	for _, member := range c.members {
		for elapsed := time.Duration(0); elapsed < duration; elapsed += c.simulation.DrawDuration(0, maxRunTime) {
			c.simulation.AfterFunc(elapsed, member.process.Pause)
			elapsed += c.simulation.DrawDuration(time.Millisecond, maxPause)
			c.simulation.AfterFunc(elapsed, member.process.Resume)
		}
	}
}

// BenchmarkDepth reports the latencies of each level of narrow trees, in simulated time. Run it with -benchtime 3x.
func BenchmarkDepth(b *testing.B) {
	for _, memberCount := range []int{35, 100} {
		for _, row := range []struct {
			name      string
			delayUnit time.Duration
			inject    func(*faultyCluster)
		}{{"short-hops", 0, nil}, {"long-hops", 500 * time.Microsecond, nil}, {"stalls", 250 * time.Microsecond, stallMembers}, {"starved", 0, starveMembers}} {
			b.Run(fmt.Sprintf("%d/%s", memberCount, row.name), func(b *testing.B) {
				reportScale(b, scaleScenario{
					memberCount: memberCount, writeRate: 4500, paddingBytes: 1000, delayUnit: row.delayUnit, inject: row.inject,
					warmUp: 3 * time.Second, duration: 8 * time.Second, reportsDepths: true,
				})
			})
		}
	}
}
