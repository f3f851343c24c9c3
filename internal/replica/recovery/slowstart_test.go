package recovery_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
	"github.com/nilvane/tailrace/internal/testing/simulation/simlink"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func (f *fixture) requireProposal(member *testMember, proposal command.Command) {
	result, err := member.replica.Propose(f.ctx, proposal)
	require.NoError(f.t, err)
	require.NoError(f.t, result.Err)
}

const responseBytes, responseCount = 512 << 10, 32

// runWithStoredResponses starts a wiped member on a slow link. Its Open needs all stored responses.
func runWithStoredResponses(t *testing.T, linkRate simlink.Rate, test func(f *fixture, whole, wiped *testMember)) {
	t.Parallel()
	runSimulation(t, 1, 0, func(f *fixture) {
		f.chunkSize = 256 << 10
		whole := f.addMember()
		f.writeUntil(whole, "the member serves", func() bool { return whole.replica != nil })
		for index := range responseCount {
			value := make([]byte, responseBytes)
			_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(value)
			f.requireProposal(whole, command.Command{RequestID: fmt.Sprint(index), Put: &pb.PutRequest{Key: []byte("key"), Value: value, PrevKv: true}})
		}
		lastID := whole.replica.State().Catalog().LastID
		f.writeUntil(whole, "two checkpoints follow", func() bool { return whole.replica.State().Catalog().GetNewest().ID >= lastID+2 })
		wiped := f.addMember()
		wiped.client.Link.SetRate(linkRate)
		test(f, whole, wiped)
	})
}

func TestOpenThatOutlastsTheLogRetentionKeepsItsCheckpoint(t *testing.T) {
	runWithStoredResponses(t, 400e3, func(f *fixture, whole, wiped *testMember) {
		startTime := f.Now()
		f.writeUntil(whole, "the wiped member serves", func() bool { return wiped.replica != nil })
		require.Greater(t, f.Now()-startTime, 5*logRetention)
		require.Less(t, wiped.client.Link.CountReceivedBytes(), int64(responseBytes*responseCount*3/2))
	})
}

func TestSlowLinkCarriesStoredResponsesOnce(t *testing.T) {
	runWithStoredResponses(t, 2e6, func(f *fixture, _, wiped *testMember) {
		for deadline := f.Now() + 5*time.Minute; wiped.replica == nil; f.sleepFor(100 * time.Millisecond) {
			require.Less(t, f.Now(), deadline)
		}
		require.True(t, wiped.replica.State().Store().IsPartial())
		require.Less(t, wiped.client.Link.CountReceivedBytes(), int64(responseBytes*responseCount*5/4))
	})
}

func TestReplayThatWaitsForManyValuesDownloadsAtFullSpeed(t *testing.T) {
	const keyCount, roundTrip = 300, 200 * time.Millisecond
	t.Parallel()
	runSimulation(t, 1, 0, func(f *fixture) {
		f.chunkSize = 8 << 10
		whole := f.addMember()
		f.writeUntil(whole, "the member serves", func() bool { return whole.replica != nil })
		formatKey := func(index int) []byte { return fmt.Appendf(nil, "queue/%03d", index) }
		for index := range keyCount {
			f.requireProposal(whole, command.Command{Put: &pb.PutRequest{Key: formatKey(index), Value: newLargeValue(index)}})
		}
		f.writeUntilTruncated(whole)
		whole.stop()
		f.checkpointInterval, f.logRetention = time.Hour, time.Hour
		f.startMember(whole)
		f.writeUntil(whole, "the member serves", func() bool { return whole.replica != nil })
		// Each step reads the head of a queue, which only the step before has uncovered, so no prefetch foresees it.
		for first := 0; first < keyCount; first += 50 {
			var steps []*pb.RequestOp
			for index := first; index < first+50; index++ {
				steps = append(steps,
					&pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{
						Key: []byte("queue/"), RangeEnd: formatKey(index + 1), Limit: 1, SortTarget: pb.RangeRequest_MOD,
					}}},
					&pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: formatKey(index)}}})
			}
			f.requireProposal(whole, command.Command{RequestID: fmt.Sprint(first), Txn: &pb.TxnRequest{Success: steps}})
		}
		wiped, startTime := f.addMember(), f.Now()
		wiped.client.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
			if operation != simstore.OperationGet || !isValueChunk(key) {
				return nil
			}
			return &simstore.Outcome{ResponseDelay: roundTrip}
		}
		f.writeUntil(whole, "the wiped member serves", func() bool { return wiped.replica != nil })
		require.Less(t, f.Now()-startTime, keyCount/6*roundTrip, "simulated time")
	})
}

// fetchProposalValues does what package api does before a proposal.
func (f *partialFixture) fetchProposalValues(proposal command.Command) error {
	machine := f.partial.replica.State()
	require.True(f.t, machine.MayFetchValues(&proposal))
	list, needsExecution := machine.ListProposalValues(&proposal)
	if err := list.FetchValues(mvcc.FetchForProposal); err != nil || !needsExecution {
		return err
	}
	return machine.ReadProposalValues(f.ctx, &proposal)
}

func newRangeOperation(request *pb.RangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

func TestProposalFetchesWhatItsOwnDeletionUncovers(t *testing.T) {
	runPartialFixture(t, func(f *partialFixture) {
		proposal := command.Command{RequestID: "pop", Txn: &pb.TxnRequest{Success: []*pb.RequestOp{
			{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: formatLargeKey(0), RangeEnd: formatLargeKey(10)}}},
			newRangeOperation(&pb.RangeRequest{Key: []byte("large-"), RangeEnd: []byte("large."), Limit: 1}),
		}}}
		require.NoError(f.t, f.fetchProposalValues(proposal))
		f.outcome = &simstore.Outcome{Err: simstore.ErrConnectionReset}
		f.requireProposal(f.partial, proposal)
	})
}

func TestOtherBranchCostsOneFetchAndFailsTheWriteOnlyInAnOutage(t *testing.T) {
	runPartialFixture(t, func(f *partialFixture) {
		proposal := command.Command{Txn: &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: []byte("absent"), Target: pb.Compare_VERSION}},
			Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("other")}}}},
			Failure: []*pb.RequestOp{newRangeOperation(&pb.RangeRequest{Key: []byte("large-"), RangeEnd: []byte("large.")})},
		}}
		initialCount := f.partial.replica.GetDownloadProgress().RangeCount
		require.NoError(f.t, f.fetchProposalValues(proposal))
		f.requireProposal(f.partial, proposal)
		require.Equal(f.t, initialCount+1, f.partial.replica.GetDownloadProgress().RangeCount)
		f.outcome = &simstore.Outcome{Err: simstore.ErrConnectionReset}
		require.ErrorIs(f.t, f.fetchProposalValues(proposal), mvcc.ErrValueUnavailable)
	})
}

func TestValuesAreFetchedBeforeTheProposal(t *testing.T) {
	runPartialFixture(t, func(f *partialFixture) {
		proposal, slow := command.Command{Txn: newDependentTxn()}, f.outcome
		f.outcome = &simstore.Outcome{Err: simstore.ErrConnectionReset}
		require.ErrorIs(f.t, f.fetchProposalValues(proposal), mvcc.ErrValueUnavailable)
		f.outcome = slow
		require.NoError(f.t, f.fetchProposalValues(proposal))
		f.outcome = &simstore.Outcome{Err: simstore.ErrConnectionReset}
		f.requireDependentTxn(f.partial)
		f.finishDownload(1)
	})
}

func TestDeniedRequestsFetchNothing(t *testing.T) {
	runPartialFixture(t, func(f *partialFixture) {
		for _, operation := range []auth.Operation{
			{Kind: auth.UserAdd, User: auth.RootName}, {Kind: auth.UserGrantRole, User: auth.RootName, Role: auth.RootName},
			{Kind: auth.UserAdd, User: "guest"}, {Kind: auth.Enable, Secret: []byte("key")},
		} {
			f.requireProposal(f.partial, command.Command{Auth: &operation})
		}
		machine, guest := f.partial.replica.State(), auth.Identity{User: "guest"}
		request := &pb.RangeRequest{Key: []byte("large-"), RangeEnd: []byte("large.")}
		countRanges := func() int64 {
			f.sleepFor(10 * time.Millisecond)
			return f.partial.replica.GetDownloadProgress().RangeCount
		}
		initialCount := countRanges()
		machine.PrefetchRange(guest, request)
		proposal := command.Command{Identity: guest, Txn: newDependentTxn()}
		machine.PrefetchValues([]command.Command{proposal}, true)
		require.NoError(f.t, f.fetchProposalValues(proposal))
		require.Equal(f.t, initialCount, countRanges())
		machine.PrefetchRange(auth.Identity{User: auth.RootName}, request)
		require.Greater(f.t, countRanges(), initialCount)
	})
}

func TestReplayOfLargeEntriesEndsOnSlowLink(t *testing.T) {
	const entryBytes, entryCount, linkRate = 1 << 20, 60, 1e6
	t.Parallel()
	runSimulation(t, 1, 0, func(f *fixture) {
		f.checkpointInterval, f.logRetention = time.Hour, time.Hour
		whole := f.addMember()
		f.writeUntil(whole, "the member serves", func() bool { return whole.replica != nil })
		for index := range entryCount {
			value := make([]byte, entryBytes)
			_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(value)
			f.requireProposal(whole, command.Command{Put: &pb.PutRequest{Key: []byte("key"), Value: value}})
		}
		whole.stop()
		wiped := f.addMember()
		wiped.client.Link.SetRate(linkRate)
		for deadline := f.Now() + 10*time.Minute; wiped.replica == nil; f.sleepFor(100 * time.Millisecond) {
			require.Less(t, f.Now(), deadline)
		}
		receivedBytes := wiped.client.Link.CountReceivedBytes()
		t.Logf("the link carried %d MiB", receivedBytes>>20)
		require.Less(t, receivedBytes, int64(entryBytes*entryCount*5/4))
	})
}

func TestReplayThatNeedsMostValuesDownloadsThemOnce(t *testing.T) {
	const keyCount, keysPerTxn = 2000, 100
	t.Parallel()
	runSimulation(t, 1, 0, func(f *fixture) {
		f.chunkSize = 128 << 10
		whole := f.addMember()
		f.writeUntil(whole, "the member serves", func() bool { return whole.replica != nil })
		proposeForAllKeys := func(addKey func(request *pb.TxnRequest, key []byte, index int)) {
			for first := 0; first < keyCount; first += keysPerTxn {
				request := &pb.TxnRequest{Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: newPut("failed").Put}}}}
				for index := first; index < first+keysPerTxn; index++ {
					addKey(request, fmt.Appendf(nil, "value/%04d", index), index)
				}
				f.requireProposal(whole, command.Command{Txn: request})
			}
		}
		proposeForAllKeys(func(request *pb.TxnRequest, key []byte, index int) {
			request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: newLargeValue(index)}}})
		})
		f.writeUntilTruncated(whole)
		whole.stop()
		f.checkpointInterval, f.logRetention = time.Hour, time.Hour
		f.startMember(whole)
		f.writeUntil(whole, "the member serves", func() bool { return whole.replica != nil })
		proposeForAllKeys(func(request *pb.TxnRequest, key []byte, _ int) {
			request.Compare = append(request.Compare, &pb.Compare{Key: key, Target: pb.Compare_VALUE, Result: pb.Compare_NOT_EQUAL, TargetUnion: &pb.Compare_Value{}})
		})
		wiped := f.addMember()
		wiped.client.Link.SetRate(2e6)
		f.writeUntil(whole, "the download ends", func() bool { return wiped.replica != nil && !wiped.replica.State().Store().IsPartial() })
		require.Less(t, wiped.client.Link.CountReceivedBytes(), int64(keyCount*largeValueBytes*3/2))
	})
}
