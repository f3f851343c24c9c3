package state

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func (h *harness) setPrefixQuotas(quotas map[string]int64) {
	h.updateSettings(func(s *command.Settings) {
		s.PrefixQuotas = s.PrefixQuotas.Update(quotas)
	})
}

func (h *harness) getPrefixUsage(prefix string) PrefixUsage {
	for _, usage := range testassert.RequireOK(h.ListPrefixUsage())(h.t) {
		if usage.Prefix == prefix {
			return usage
		}
	}
	require.FailNow(h.t, "no quota", prefix)
	return PrefixUsage{}
}

func (h *harness) sumLiveBytes(prefix string) (byteCount int64) {
	for _, keyValue := range testassert.RequireOK(h.Range(anonymous, newRange(prefix, prefix+"\xff"), 0))(h.t).Kvs {
		byteCount += int64(len(keyValue.Key) + len(keyValue.Value))
	}
	return byteCount
}

// putUntilRefused returns the refusal.
func (h *harness) putUntilRefused(newCommand func(index int) command.Command) error {
	for index := range 1_000_000 {
		if err := h.applyCommand(newCommand(index)).Err; err != nil {
			return err
		}
	}
	return nil
}

func TestPrefixQuotaCountsHistoryAndRefusesOnlyItsPuts(t *testing.T) {
	h := newHarness(t)
	h.setPrefixQuotas(map[string]int64{"a/": 10_000, "a/b/": 1 << 20, "ab": 1 << 20})
	overwrite := newPutCommand("a/b/key", strings.Repeat("x", 1000), 0)
	err := h.putUntilRefused(func(int) command.Command { return overwrite })
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	require.ErrorContains(t, err, `prefix "a/" has used its quota of 10000 bytes`)
	assert.Equal(t, PrefixUsage{Prefix: "a/", QuotaBytes: 10_000, UsedBytes: h.UsedBytes(), HistoryBytes: h.store.Stats().HistoryBytes}, h.getPrefixUsage("a/"))

	h.restart()
	revision := h.Revision()
	require.Error(t, h.applyCommand(command.Command{Txn: newTxn(newPut("other", "", 0), newPut("a/c", "", 0))}).Err)
	require.Equal(t, revision, h.Revision())
	h.requireApplied(newPutCommand("a", "", 0), newPutCommand("ab", "", 0), newGrantCommand(1), command.Command{DeleteRange: newDelete("a/c", "")})
	assert.Empty(t, h.Alarms())

	// The refusal has asked for a compaction, although the history is far below Settings.HistoryBytes.
	require.Error(t, h.applyCommand(overwrite).Err)
	h.advanceTime(h.Settings().HistoryRetention - time.Second)
	require.Error(t, h.applyCommand(overwrite).Err)
	h.advanceTime(2 * time.Second)
	h.requireApplied(overwrite)
}

func TestNewPrefixQuotaMeasuresExistingKeysInBoundedSteps(t *testing.T) {
	h := newHarness(t)
	var puts []command.Command
	for index := range 3 * busyMeasurementCost {
		puts = append(puts, newPutCommand(fmt.Sprintf("a/%05d", index), "value", 0))
	}
	h.requireApplied(puts...)
	h.setPrefixQuotas(map[string]int64{"a/": 1 << 20})
	assert.Equal(t, h.sumLiveBytes("a/")/3, h.getPrefixUsage("a/").UsedBytes)
	h.restart()
	require.True(t, h.HasPendingSteps())
	h.requireApplied(command.Command{DeletionStep: &command.DeletionStep{}})
	assert.Equal(t, PrefixUsage{Prefix: "a/", QuotaBytes: 1 << 20, UsedBytes: h.sumLiveBytes("a/")}, h.getPrefixUsage("a/"))
	assert.False(t, h.HasPendingSteps())
}

// drawQuotaCommand changes keys in every way, often while a new quota is measured or a deletion is unfinished.
func drawQuotaCommand(h *harness, random *rand.Rand, prefixes []string) command.Command {
	drawKey := func() string { return fmt.Sprintf("%s%04d", prefixes[random.IntN(len(prefixes))], random.IntN(3000)) }
	switch choice := random.IntN(200); {
	case choice < 3:
		key := drawKey()
		return command.Command{DeleteRange: newDelete(key, key[:len(key)-random.IntN(3)]+"~")}
	case choice < 6:
		settings := h.Settings()
		settings.PrefixQuotas = settings.PrefixQuotas.Update(map[string]int64{prefixes[random.IntN(len(prefixes))]: random.Int64N(3) << 18})
		return command.Command{Settings: &settings}
	case choice < 8:
		return command.Command{Compact: &pb.CompactionRequest{Revision: h.Revision() - random.Int64N(50)}}
	case choice < 9:
		return newRevokeCommand(1)
	case choice < 15:
		return newGrantCommand(1)
	case choice < 30:
		return command.Command{DeleteRange: newDelete(drawKey(), "")}
	}
	return newPutCommand(drawKey(), strings.Repeat("x", random.IntN(200)), random.Int64N(2))
}

func TestPrefixUsageMatchesKeysAndDependsOnlyOnTheLog(t *testing.T) {
	prefixes := []string{"a/", "a/b/", "b/"}
	for seed := range uint64(4) {
		random, origin, follower := rand.New(rand.NewPCG(seed, 0)), newHarness(t), newHarness(t)
		var entries []Entry
		applyEntry := func(commands ...command.Command) {
			origin.now += 100
			batch := Batch{Incarnation: 1, Sequence: origin.Position(), ExpiresAt: math.MaxInt64, Commands: commands}
			origin.applyBatches(batch)
			entries = append(entries, Entry{Position: origin.Position(), Timestamp: origin.now, Batches: []Batch{batch}})
		}
		settings := command.DefaultSettings()
		settings.DeferredDeletionKeys, settings.QuotaBytes = 64, 600_000
		commands := []command.Command{{Settings: &settings}}
		for index := range 9000 {
			commands = append(commands, newPutCommand(fmt.Sprintf("%s%04d", prefixes[index%3], index/3), "value", 0))
		}
		applyEntry(commands...)
		for range 20 {
			for range 10 {
				commands = nil
				for range 20 {
					commands = append(commands, drawQuotaCommand(origin, random, prefixes))
				}
				applyEntry(commands...)
			}
			for origin.HasPendingSteps() {
				applyEntry(command.Command{DeletionStep: &command.DeletionStep{}})
			}
			for _, usage := range testassert.RequireOK(origin.ListPrefixUsage())(t) {
				require.Equal(t, origin.sumLiveBytes(usage.Prefix), usage.UsedBytes-usage.HistoryBytes, "seed %d, prefix %s", seed, usage.Prefix)
			}
		}
		applyEntry(command.Command{Compact: &pb.CompactionRequest{Revision: origin.Revision()}})
		for _, usage := range testassert.RequireOK(origin.ListPrefixUsage())(t) {
			require.Zero(t, usage.HistoryBytes)
		}
		for start := 0; start < len(entries); start = int(follower.Position()) {
			testassert.RequireOK(follower.Apply(entries[start:min(start+1+random.IntN(20), len(entries))]))(t)
			if random.IntN(2) == 0 {
				follower.restart()
			}
		}
		require.Equal(t, origin.Hash(), follower.Hash())
		require.Equal(t, origin.dumpState(), follower.dumpState())
	}
}

func TestPartialCompactionFreesPrefixHistoryWithinOneSpan(t *testing.T) {
	const quotaBytes = 320_000
	h := newHarness(t)
	h.setPrefixQuotas(map[string]int64{"k": quotaBytes})
	h.overwriteEachSecond(200)
	h.requireApplied(command.Command{Compact: &pb.CompactionRequest{Revision: 77}})
	excessBytes := h.getPrefixUsage("k").HistoryBytes - h.store.Stats().HistoryBytes
	assert.GreaterOrEqual(t, excessBytes, int64(0))
	assert.LessOrEqual(t, excessBytes, int64(quotaBytes/spansPerQuota))
}

func TestChurnLeavesRoomInTheQuotaForOtherWriters(t *testing.T) {
	const quotaBytes = 1 << 20
	largeValue := strings.Repeat("x", 16<<10)
	for name, newChurn := range map[string]func(index int) command.Command{
		"large values beside the other key": func(index int) command.Command { return newPutCommand(fmt.Sprint("other/", index%16), largeValue, 0) },
		"small values":                      func(index int) command.Command { return newPutCommand(fmt.Sprint("churn/", index%16), "x", 0) },
		"another user": func(int) command.Command {
			return command.Command{Put: newPut("other/churn", "x", 0), Identity: auth.Identity{User: "churn"}}
		},
		"transactions": func(int) command.Command {
			return command.Command{Txn: newTxn(newPut("1", largeValue, 0), newPut("2", largeValue, 0), newPut("3", largeValue, 0), newPut("4", largeValue, 0))}
		},
		"creations and deletions in ever new directories": func(index int) command.Command {
			return command.Command{Txn: newTxn(newPut(fmt.Sprintf("%d/key", index), largeValue[:1000], 0), newDelete(fmt.Sprintf("%d/key", index-1), ""))}
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.updateSettings(func(s *command.Settings) { s.QuotaBytes = quotaBytes })
			require.Equal(t, rpctypes.ErrGRPCNoSpace, h.putUntilRefused(newChurn))
			require.Greater(t, h.UsedBytes(), int64(quotaBytes*3/4))
			h.restart()
			require.True(t, h.IsRefusingChurn())
			for index := range 50 {
				require.Error(t, h.putUntilRefused(newChurn))
				h.requireApplied(newPutCommand("other/key", "x", 0), newGrantCommand(int64(index+1)))
			}
			assert.Empty(t, h.Alarms())

			h.advanceTime(h.Settings().HistoryRetention / markCount) // An idle entry marks the burst.
			h.advanceTime(h.Settings().HistoryRetention + time.Second)
			assert.False(t, h.IsRefusingChurn())
			h.requireApplied(newChurn(0))
		})
	}
}

// Each size alone would take most of the space that the larger ones have left.
func TestChurnOfManySizesLeavesRoomInTheQuota(t *testing.T) {
	for name, test := range map[string]struct{ user, keyFormat string }{
		"one directory":               {"", "churn/a/%d"},
		"a user with new directories": {"churn", "%d/key"},
	} {
		t.Run(name, func(t *testing.T) {
			const quotaBytes = 4 << 20
			h := newHarness(t)
			h.updateSettings(func(s *command.Settings) { s.QuotaBytes = quotaBytes })
			for size := 16 << 10; size > 0; size /= 4 {
				require.Equal(t, rpctypes.ErrGRPCNoSpace, h.putUntilRefused(func(index int) command.Command {
					return command.Command{Put: newPut(fmt.Sprintf(test.keyFormat, index%32), strings.Repeat("x", size), 0), Identity: auth.Identity{User: test.user}}
				}))
			}
			for range 100 {
				h.requireApplied(newPutCommand("other/key", "x", 0))
			}
			assert.Less(t, h.UsedBytes(), int64(quotaBytes-quotaBytes/200))
		})
	}
}

func TestNewKeysMayFillTheWholeQuota(t *testing.T) {
	h := newHarness(t)
	h.updateSettings(func(s *command.Settings) { s.QuotaBytes = 100_000 })
	require.Error(t, h.putUntilRefused(func(index int) command.Command { return newPutCommand(fmt.Sprint(index), strings.Repeat("x", 1000), 0) }))
	assert.GreaterOrEqual(t, h.UsedBytes(), int64(100_000))
}

func TestChurnIsNotLimitedBelowFeatureVersion3(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureDeferredDeletion)
	h.updateSettings(func(s *command.Settings) { s.FeatureVersion, s.QuotaBytes = command.FeatureDeferredDeletion, 100_000 })
	require.Error(t, h.putUntilRefused(func(int) command.Command { return newPutCommand("k", strings.Repeat("x", 1000), 0) }))
	assert.GreaterOrEqual(t, h.UsedBytes(), int64(100_000))
}
