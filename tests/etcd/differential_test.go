package etcd_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	gocmp "github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

var (
	firstSeed = flag.Uint64("seed", 1, "first seed of the differential tests")
	seedCount = flag.Uint64("seeds", 1, "number of seeds of each differential test")
	stepCount = flag.Int("steps", 1000, "number of random requests for each seed")
)

// comparison sends each request to etcd and to a random member of a Tailrace cluster.
type comparison struct {
	generator
	t         *testing.T
	cluster   *testcluster.Cluster
	reference *grpc.ClientConn
	members   []*grpc.ClientConn
	watches   []*watchPair
}

func newComparison(t *testing.T, seed uint64) *comparison {
	c := &comparison{
		generator: generator{Rand: rand.New(rand.NewPCG(seed, 0)), revision: 1},
		t:         t,
		cluster:   startTailrace(t),
		reference: dial(t, startEtcd(t)),
	}
	for _, endpoint := range c.cluster.Endpoints() {
		c.members = append(c.members, dial(t, endpoint))
	}
	return c
}

func runSeeds(t *testing.T, run func(*comparison)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			run(newComparison(t, seed))
		})
	}
}

func (c *comparison) drawMember() *grpc.ClientConn { return drawElement(&c.generator, c.members...) }

// drawCurrentMember returns a member that has applied every write so far, for requests that have no barrier.
func (c *comparison) drawCurrentMember() *grpc.ClientConn {
	member := c.drawMember()
	_, err := pb.NewKVClient(member).Range(c.t.Context(), &pb.RangeRequest{Key: []byte("a"), CountOnly: true})
	require.NoError(c.t, err)
	return member
}

type response interface {
	proto.Message
	GetHeader() *pb.ResponseHeader
}

// call makes one request on a connection.
type call func(context.Context, *grpc.ClientConn) (response, error)

// compareCall requires equal responses, or errors with equal codes and texts. It returns etcd's error.
func (c *comparison) compareCall(member *grpc.ClientConn, request proto.Message, invoke call) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), requestTimeout)
	defer cancel()
	expected, expectedErr := invoke(ctx, c.reference)
	actual, actualErr := invoke(ctx, member)
	description := fmt.Sprintf("%T %.1500s\nat revision %d, compacted at %d", request, abbreviateValues(fmt.Sprint(request)), c.revision, c.compactedRevision)
	require.Equal(c.t, status.Convert(expectedErr).String(), status.Convert(actualErr).String(), description)
	if expectedErr == nil {
		clearKeysOnlyLeases(request, actual)
		c.requireNoDifference(expected, actual, description)
		c.revision = max(c.revision, expected.GetHeader().GetRevision())
	}
	return expectedErr
}

// requireNoDifference ignores the header fields that identify the server or depend on its clock.
func (c *comparison) requireNoDifference(expected, actual proto.Message, description string) {
	clearServerFields := func(path protopath.Values) error {
		if message, isMessage := path.Index(-1).Value.Interface().(protoreflect.Message); isMessage {
			if header, isHeader := message.Interface().(*pb.ResponseHeader); isHeader {
				header.ClusterId, header.MemberId, header.RaftTerm = 0, 0, 0
			}
		}
		return nil
	}
	require.NoError(c.t, protorange.Range(expected.ProtoReflect(), clearServerFields))
	require.NoError(c.t, protorange.Range(actual.ProtoReflect(), clearServerFields))
	if !proto.Equal(expected, actual) {
		format := prototext.MarshalOptions{Multiline: true}.Format
		require.FailNow(c.t, "responses differ (-etcd +tailrace)", "%s\n%s", description,
			gocmp.Diff(abbreviateValues(format(expected)), abbreviateValues(format(actual))))
	}
}

func abbreviateValues(text string) string {
	return strings.ReplaceAll(text, strings.Repeat("z", 1000), "z...")
}

// compareUnary calls a unary method, such as pb.KVClient.Put, through the client that newClient returns.
func compareUnary[Client any, Request proto.Message, Response response](
	c *comparison,
	member *grpc.ClientConn,
	newClient func(grpc.ClientConnInterface) Client,
	method func(Client, context.Context, Request, ...grpc.CallOption) (Response, error),
	request Request,
) error {
	return c.compareCall(member, request, func(ctx context.Context, connection *grpc.ClientConn) (response, error) {
		result, err := method(newClient(connection), ctx, request)
		if err == nil {
			normalizeResponse(result)
		}
		return result, err
	})
}

// clearKeysOnlyLeases removes the leases that etcd 3.7 omits. TestKeysOnlyRangeHasLease covers them.
func clearKeysOnlyLeases(request, result proto.Message) {
	switch request := request.(type) {
	case *pb.RangeRequest:
		for _, keyValue := range result.(*pb.RangeResponse).GetKvs() {
			if request.KeysOnly && request.SortTarget != pb.RangeRequest_VALUE {
				keyValue.Lease = 0
			}
		}
	case *pb.TxnRequest:
		txn, branch := result.(*pb.TxnResponse), request.GetFailure()
		if txn.GetSucceeded() {
			branch = request.GetSuccess()
		}
		for index, operation := range txn.GetResponses() {
			clearKeysOnlyLeases(branch[index].GetRequestRange(), operation.GetResponseRange())
			clearKeysOnlyLeases(branch[index].GetRequestTxn(), operation.GetResponseTxn())
		}
	}
}

// normalizeResponse sorts lists that have no specified order, and rounds a remaining TTL up to the granted one.
func normalizeResponse(result response) {
	switch result := result.(type) {
	case *pb.LeaseTimeToLiveResponse:
		slices.SortFunc(result.Keys, bytes.Compare)
		if result.TTL > 0 && result.TTL <= result.GrantedTTL {
			result.TTL = result.GrantedTTL
		}
	case *pb.LeaseLeasesResponse:
		slices.SortFunc(result.Leases, func(left, right *pb.LeaseStatus) int { return cmp.Compare(left.ID, right.ID) })
	}
}

func (c *comparison) comparePut(request *pb.PutRequest) error {
	return compareUnary(c, c.drawMember(), pb.NewKVClient, pb.KVClient.Put, request)
}

func (c *comparison) compareTxn(request *pb.TxnRequest) error {
	return compareUnary(c, c.drawCurrentMember(), pb.NewKVClient, pb.KVClient.Txn, request)
}

func (c *comparison) compareRange(request *pb.RangeRequest) error {
	member := c.drawMember()
	if request.Serializable {
		member = c.drawCurrentMember()
	}
	return compareUnary(c, member, pb.NewKVClient, pb.KVClient.Range, request)
}

// compareRangeStream merges the chunks, whose boundaries are unspecified.
func (c *comparison) compareRangeStream(request *pb.RangeRequest) error {
	return c.compareCall(c.drawCurrentMember(), request, func(ctx context.Context, connection *grpc.ClientConn) (response, error) {
		merged := new(pb.RangeResponse)
		stream, err := pb.NewKVClient(connection).RangeStream(ctx, request)
		for err == nil {
			var chunk *pb.RangeStreamResponse
			if chunk, err = stream.Recv(); err == nil {
				proto.Merge(merged, chunk.RangeResponse)
			}
		}
		if errors.Is(err, io.EOF) {
			return merged, nil
		}
		return nil, err
	})
}

// compareKeepAlive accepts a slightly lower TTL, because Tailrace subtracts the time of a slow renewal.
func (c *comparison) compareKeepAlive(request *pb.LeaseKeepAliveRequest) error {
	return c.compareCall(c.drawMember(), request, func(ctx context.Context, connection *grpc.ClientConn) (response, error) {
		stream, err := pb.NewLeaseClient(connection).LeaseKeepAlive(ctx)
		if err != nil {
			return nil, err
		}
		if err := stream.Send(request); err != nil {
			return nil, err
		}
		result, err := stream.Recv()
		if err == nil {
			result.TTL = (result.TTL + 99) / 100 * 100
		}
		return result, err
	})
}

func (c *comparison) compareCompact(request *pb.CompactionRequest) error {
	c.compareWatchEvents() // Otherwise timing would decide which watches the compaction cancels.
	err := compareUnary(c, c.drawMember(), pb.NewKVClient, pb.KVClient.Compact, request)
	if err == nil {
		c.compactedRevision = request.Revision
	}
	return err
}

// compareRandomRequest returns the error of both servers.
func (c *comparison) compareRandomRequest() error {
	switch choice := c.IntN(100); {
	case choice < 20:
		return c.comparePut(c.drawPut())
	case choice < 42:
		return c.compareRange(c.drawRange())
	case choice < 47:
		return c.compareRangeStream(c.drawRange())
	case choice < 52:
		return compareUnary(c, c.drawMember(), pb.NewKVClient, pb.KVClient.DeleteRange, c.drawDeleteRange())
	case choice < 82:
		return c.compareTxn(c.drawTopLevelTxn())
	case choice < 84:
		return c.compareCompact(&pb.CompactionRequest{Revision: c.drawRevision(), Physical: c.drawBool(30)})
	case choice < 88:
		request := &pb.LeaseGrantRequest{ID: c.drawLeaseID(), TTL: drawElement[int64](&c.generator, 3600, 7200, 9e9, 9e9+1)}
		return compareUnary(c, c.drawMember(), pb.NewLeaseClient, pb.LeaseClient.LeaseGrant, request)
	case choice < 90:
		return compareUnary(c, c.drawMember(), pb.NewLeaseClient, pb.LeaseClient.LeaseRevoke, &pb.LeaseRevokeRequest{ID: c.drawLeaseID()})
	case choice < 93:
		request := &pb.LeaseTimeToLiveRequest{ID: c.drawLeaseID(), Keys: c.drawBool(70)}
		return compareUnary(c, c.drawMember(), pb.NewLeaseClient, pb.LeaseClient.LeaseTimeToLive, request)
	case choice < 94:
		return compareUnary(c, c.drawMember(), pb.NewLeaseClient, pb.LeaseClient.LeaseLeases, new(pb.LeaseLeasesRequest))
	case choice < 95:
		return c.compareKeepAlive(&pb.LeaseKeepAliveRequest{ID: c.drawLeaseID()})
	}
	c.openWatch(c.drawWatch())
	return nil
}

// restartMembers makes later answers come from storage on one member and from a replay on another.
func (c *comparison) restartMembers() {
	c.compareWatchEvents()
	for _, pair := range c.watches {
		pair.close()
	}
	c.watches = nil
	c.cluster.Members[0].Stop()
	c.cluster.Members[1].Wipe()
	for index, member := range c.cluster.Members[:2] {
		member.Restart()
		c.members[index] = dial(c.t, member.Endpoint())
	}
}

func TestRandomRequestsMatchEtcd(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(c *comparison) {
		errorCount := 0
		for step := range *stepCount {
			if step == *stepCount/2 {
				c.restartMembers()
			}
			if c.compareRandomRequest() != nil {
				errorCount++
			}
		}
		c.compareWatchEvents()
		c.t.Logf("%d requests, %d equal errors, final revision %d", *stepCount, errorCount, c.revision)
		require.Less(c.t, errorCount, *stepCount/2, "the generator should draw mostly valid requests")
	})
}

func TestLimitsMatchEtcd(t *testing.T) {
	t.Parallel()
	c := newComparison(t, *firstSeed)
	newPut := func(size int) *pb.PutRequest { return &pb.PutRequest{Key: []byte("a"), Value: make([]byte, size)} }
	require.NoError(t, c.comparePut(newPut(3<<19-1024)))
	require.Error(t, c.comparePut(newPut(3<<19)))
	require.Error(t, c.comparePut(newPut(3<<20)))

	read := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("b")}}}
	newTxn := func(operationCount int) *pb.TxnRequest {
		return &pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{read}, operationCount)}
	}
	nest := func(outer, inner *pb.TxnRequest) *pb.TxnRequest {
		outer.Success = append(outer.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: inner}})
		return outer
	}
	require.NoError(t, c.compareTxn(newTxn(128)))
	require.Error(t, c.compareTxn(newTxn(129)))
	require.NoError(t, c.compareTxn(nest(newTxn(63), newTxn(64))))
	require.Error(t, c.compareTxn(nest(newTxn(64), newTxn(64))))
	require.Error(t, c.compareTxn(&pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{{Key: []byte("a")}}, 129)}))
	deep := newTxn(0)
	for range 128 {
		deep = nest(newTxn(0), deep)
	}
	require.NoError(t, c.compareTxn(deep))
	require.Error(t, c.compareTxn(nest(newTxn(0), deep)))

	for index, ttl := range []int64{-5, 0, 1} {
		request := &pb.LeaseGrantRequest{ID: int64(index + 1), TTL: ttl}
		require.NoError(t, compareUnary(c, c.drawMember(), pb.NewLeaseClient, pb.LeaseClient.LeaseGrant, request))
	}
}
