package log

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/simulation/simlink"
)

const (
	replayWriterCount, replayWriteRate, replayRecordBytes = 3, 10, 20000
	replayLogRate                                         = replayWriterCount * replayWriteRate * replayRecordBytes
)

// replayCluster has members that write, and others that start later and replay the log.
type replayCluster struct {
	*testCluster
	ctx context.Context
}

func runReplayCluster(t *testing.T, test func(c replayCluster)) {
	runSeededReplayCluster(t, 1, test)
}

func runSeededReplayCluster(t *testing.T, seed uint64, test func(c replayCluster)) {
	c := newTestCluster(t, seed)
	c.paddingBytes = replayRecordBytes
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, replayWriterCount)
		test(replayCluster{c, ctx})
	})
}

func (c replayCluster) writeFor(duration time.Duration) {
	writers := *c.testCluster
	writers.members = c.members[:replayWriterCount]
	writers.runLoad(c.ctx, duration, replayWriteRate, 0)
}

// newLink returns a link that carries copyCount copies of the log from the store.
func (c replayCluster) newLink(copyCount float64) *simlink.Link {
	link := simlink.New(c.simulation)
	link.SetRates(simlink.Rate(copyCount*replayLogRate), simlink.Unlimited)
	return link
}

// startReplay starts a member at position that reaches the store through link.
func (c replayCluster) startReplay(position uint64, link *simlink.Link) *testMember {
	c.adjustConfig = func(config *Config) { config.Position, config.Tuning.BufferBytes = position, 8<<20 }
	c.startMembers(c.ctx, 1)
	member := c.members[len(c.members)-1]
	member.position, member.store.Link = position, link
	member.startRead()
	return member
}

// requireReplaysEnd keeps writing until members have served their first reads.
func (c replayCluster) requireReplaysEnd(members []*testMember) {
	startTime := c.simulation.Now()
	for slices.ContainsFunc(members, func(member *testMember) bool { return len(member.reads) > 0 }) {
		require.Less(c.t, c.simulation.Now()-startTime, 3*time.Minute, "simulated time")
		c.writeFor(time.Second)
	}
	c.t.Log("simulated time of the replays:", c.simulation.Now()-startTime)
	c.sleep(c.ctx, 2*time.Second)
	requireAllCompleted(c.t, slices.Concat(c.members[:replayWriterCount], members))
}

func TestReplaysThatShareALinkCatchUp(t *testing.T) {
	for _, test := range []struct {
		copyCount float64
		// The members start spacing positions apart.
		memberCount, spacing uint64
	}{{5, 8, 40}, {3, 4, 300}, {2, 8, 0}, {1.5, 4, 20}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			runReplayCluster(t, func(c replayCluster) {
				for c.members[0].position < 400+(test.memberCount-1)*test.spacing {
					c.writeFor(time.Second)
				}
				link := c.newLink(test.copyCount)
				for index := range test.memberCount {
					c.startReplay(index*test.spacing, link)
				}
				c.requireReplaysEnd(c.members[replayWriterCount:])
			})
		})
	}
}

// requireReplaysEndBesideSlowOne starts four replays that share a link, and one at slowPosition that cannot end.
func (c replayCluster) requireReplaysEndBesideSlowOne(slowPosition uint64) (startTime time.Duration) {
	for c.members[0].position < 800 {
		c.writeFor(time.Second)
	}
	c.startReplay(slowPosition, c.newLink(0.5))
	link, startTime := c.newLink(3), c.simulation.Now()
	c.requireReplaysEnd([]*testMember{c.startReplay(350, link), c.startReplay(350, link), c.startReplay(350, link), c.startReplay(350, link)})
	return startTime
}

func TestReplayThatCannotEndHoldsUpNoOther(t *testing.T) {
	for _, slowPosition := range []uint64{0, 700} {
		t.Run(fmt.Sprint(slowPosition), func(t *testing.T) {
			t.Parallel()
			runReplayCluster(t, func(c replayCluster) { c.requireReplaysEndBesideSlowOne(slowPosition) })
		})
	}
}

// About one seed in eight once kept the others suspended for minutes.
func TestReplayThatLosesGroundDuringItsTurnGoesLast(t *testing.T) {
	for seed := uint64(2); seed < 8; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runSeededReplayCluster(t, seed, func(c replayCluster) {
				startTime := c.requireReplaysEndBesideSlowOne(0)
				require.Less(t, c.simulation.Now()-startTime, 80*time.Second, "simulated time")
			})
		})
	}
}

func TestSlowReplaysOnSeparateLinksRunTogether(t *testing.T) {
	const spacing, expectedProgress = 100, 450
	t.Parallel()
	runReplayCluster(t, func(c replayCluster) {
		for c.members[0].position < 1200 {
			c.writeFor(time.Second)
		}
		for index := range uint64(6) {
			c.startReplay(index*spacing, c.newLink(1.2))
		}
		c.writeFor(30 * time.Second)
		var progress []uint64
		for index, member := range c.members[replayWriterCount:] {
			progress = append(progress, member.position-uint64(index)*spacing)
		}
		assert.Greater(t, slices.Min(progress), uint64(expectedProgress), "entries of each replay: %v", progress)
	})
}

func TestReplaysOnSeparateLinksPauseBriefly(t *testing.T) {
	const memberCount, maxPauseSeconds = 6, 7
	for _, copyCount := range []float64{0.8, 1.2} {
		t.Run(fmt.Sprint(copyCount), func(t *testing.T) {
			t.Parallel()
			runReplayCluster(t, func(c replayCluster) {
				for c.members[0].position < 1200 {
					c.writeFor(time.Second)
				}
				for index := range uint64(memberCount) {
					c.startReplay(index*100, c.newLink(copyCount))
				}
				var positions, pauseSeconds [memberCount]uint64
				for range 60 {
					c.writeFor(time.Second)
					for index, member := range c.members[replayWriterCount:] {
						if pauseSeconds[index]++; member.position > positions[index] {
							positions[index], pauseSeconds[index] = member.position, 0
						}
					}
					require.LessOrEqual(t, slices.Max(pauseSeconds[:]), uint64(maxPauseSeconds), "simulated seconds without an entry: %v", pauseSeconds)
				}
			})
		})
	}
}

func TestReplayNoticesThatOthersHaveJoinedItsLink(t *testing.T) {
	t.Parallel()
	runReplayCluster(t, func(c replayCluster) {
		for c.members[0].position < 600 {
			c.writeFor(time.Second)
		}
		link := c.newLink(1.2)
		c.startReplay(0, link)
		c.writeFor(10 * time.Second)
		link.SetRates(2*replayLogRate, simlink.Unlimited)
		for range 4 {
			c.startReplay(400, link)
		}
		c.requireReplaysEnd(c.members[replayWriterCount:])
	})
}

func TestReplaysOnTwoSharedLinksCatchUp(t *testing.T) {
	t.Parallel()
	runReplayCluster(t, func(c replayCluster) {
		for c.members[0].position < 600 {
			c.writeFor(time.Second)
		}
		links := []*simlink.Link{c.newLink(2), c.newLink(2)}
		for index := range uint64(8) {
			c.startReplay(index*20, links[index%2])
		}
		c.requireReplaysEnd(c.members[replayWriterCount:])
	})
}

// entryDroppingTransport loses every entryResponse.
type entryDroppingTransport struct{ Transport }

func (t entryDroppingTransport) SendBulk(receiverID uint64, data []byte) {
	if data[1] != kindEntryResponse {
		t.Send(receiverID, data)
	}
}

func TestReplaysTakeTurnsIfTheyCannotShareEntries(t *testing.T) {
	t.Parallel()
	runReplayCluster(t, func(c replayCluster) {
		c.writeFor(10 * time.Second)
		link := c.newLink(4)
		for range 5 {
			member := c.startReplay(0, link)
			member.config.Transport = entryDroppingTransport{member.config.Transport}
		}
		c.requireReplaysEnd(c.members[replayWriterCount:])
	})
}
