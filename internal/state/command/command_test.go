package command_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/testing/protocmp"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
)

var (
	newPut    = commandtest.NewPut
	newDelete = commandtest.NewDelete
	newTxn    = commandtest.NewTxn
)

func TestEncodingRoundTrips(t *testing.T) {
	generator := commandtest.NewGenerator(1)
	generator.HasClocks = true
	kinds := map[command.Kind]bool{}
	addresses := []netip.AddrPort{{}, netip.MustParseAddrPort("192.0.2.1:65535"), netip.MustParseAddrPort("[2001:db8::1]:1")}
	for range 500 {
		original := generator.DrawCommand()
		original.ClientAddress = addresses[generator.IntN(len(addresses))]
		original.Identity.Conditions = auth.Conditions{TokenKeyID: generator.Uint32N(2) * generator.Uint32(), RequiresAuth: generator.IntN(2) == 0}
		original.DelayMillis = generator.Int64N(2) * generator.Int64N(30_000)
		if generator.IntN(2) == 0 {
			original.Annotations = command.Annotations{Refusal: "no memory", ProxiedCaller: generator.Uint64(), HostDate: generator.Int64()}
		}
		kinds[original.Kind()] = true
		encoded := command.Encode(original)
		decoded, err := command.Decode(encoded)
		require.NoError(t, err)
		require.Empty(t, cmp.Diff(original, decoded, protocmp.Transform(), cmpopts.EquateComparable(netip.AddrPort{}, command.LimitTable{})))

		_, err = command.Decode(encoded[:generator.IntN(len(encoded))])
		require.Error(t, err, "truncated")
		_, err = command.Decode(append(encoded, 0))
		require.Error(t, err, "trailing byte")
	}
	assert.Len(t, kinds, int(command.KindWithdrawal))
}

func TestDecodeRefusesUnknownVersions(t *testing.T) {
	encoded := command.Encode(command.Command{Put: newPut("k", "v", 0)})
	encoded[0] = 65
	_, err := command.Decode(encoded)
	require.ErrorContains(t, err, "unknown format version 65")

	var stored codec.Writer
	(&command.Settings{FeatureVersion: command.FeatureVersion + 1}).Encode(&stored)
	reader := codec.NewReader(stored)
	command.DecodeSettings(reader)
	require.ErrorContains(t, reader.Finish(), "feature version")
}

func newNestedTxn(depth int) *pb.TxnRequest {
	request := &pb.TxnRequest{}
	for range depth {
		request = newTxn(request)
	}
	return request
}

func TestDecoderAcceptsTheDepthThatValidationAccepts(t *testing.T) {
	for _, depth := range []int{command.MaxTxnOperations, command.MaxTxnOperations + 1} {
		request := newNestedTxn(depth)
		_, err := command.Decode(command.Encode(command.Command{Txn: request}))
		assert.Equal(t, depth <= command.MaxTxnOperations, err == nil)
		assert.Equal(t, depth <= command.MaxTxnOperations, command.WorkLimits{}.ValidateTxn(request) == nil)
	}
}

func TestValidateTxn(t *testing.T) {
	put := newPut("b", "", 0)
	repeat := func(count int, request any) *pb.TxnRequest { return newTxn(slices.Repeat([]any{request}, count)...) }
	halfLimit := strings.Repeat("x", command.MaxRequestBytes/2)
	eitherBranch := &pb.TxnRequest{Success: commandtest.NewOperations(put), Failure: commandtest.NewOperations(put)}
	for name, test := range map[string]struct {
		request  *pb.TxnRequest
		expected error
	}{
		"empty":                    {newTxn(), nil},
		"empty operation":          {newTxn(nil), rpctypes.ErrGRPCKeyNotFound},
		"empty compare key":        {&pb.TxnRequest{Compare: []*pb.Compare{{}}}, rpctypes.ErrGRPCEmptyKey},
		"empty nested key":         {newTxn(newTxn(newDelete("", ""))), rpctypes.ErrGRPCEmptyKey},
		"ignored value":            {newTxn(&pb.PutRequest{Key: put.Key, Value: put.Key, IgnoreValue: true}), rpctypes.ErrGRPCValueProvided},
		"ignored lease":            {newTxn(&pb.PutRequest{Key: put.Key, Lease: 1, IgnoreLease: true}), rpctypes.ErrGRPCLeaseProvided},
		"sort target":              {newTxn(&pb.RangeRequest{Key: put.Key, SortTarget: 5}), rpctypes.ErrGRPCInvalidSortOption},
		"128 operations":           {repeat(128, newDelete("a", "")), nil},
		"129 operations":           {repeat(129, newDelete("a", "")), rpctypes.ErrGRPCTooManyOps},
		"nested operations add up": {newTxn(repeat(128, newDelete("a", ""))), rpctypes.ErrGRPCTooManyOps},
		"too large":                {newTxn(newPut("a", halfLimit, 0), newPut("b", halfLimit, 0)), rpctypes.ErrGRPCRequestTooLarge},
		"two puts":                 {newTxn(put, put), rpctypes.ErrGRPCDuplicateKey},
		"two puts on failure":      {&pb.TxnRequest{Failure: commandtest.NewOperations(put, put)}, rpctypes.ErrGRPCDuplicateKey},
		"put and nested put":       {newTxn(put, newTxn(put)), rpctypes.ErrGRPCDuplicateKey},
		"put in either branch":     {newTxn(eitherBranch), nil},
		"put in deleted range":     {newTxn(put, newDelete("a", "c")), rpctypes.ErrGRPCDuplicateKey},
		"put at range end":         {newTxn(put, newDelete("a", "b")), nil},
		"put in unbounded delete":  {newTxn(put, newDelete("a", "\x00")), nil},
		"put and nested delete":    {newTxn(put, newTxn(newDelete("b", ""))), rpctypes.ErrGRPCDuplicateKey},
		"nested delete, then put":  {newTxn(newTxn(newDelete("b", "")), newTxn(put)), rpctypes.ErrGRPCDuplicateKey},
		"nested put, then delete":  {newTxn(newTxn(put), newTxn(newDelete("b", ""))), nil},
	} {
		assert.Equal(t, test.expected, command.WorkLimits{}.ValidateTxn(test.request), name)
	}
}

func TestTxnClassification(t *testing.T) {
	stale := &pb.RangeRequest{Key: []byte("k"), Serializable: true}
	assert.True(t, command.IsSerializableTxn(newTxn(stale)))
	assert.False(t, command.IsSerializableTxn(newTxn(stale, commandtest.NewRange("k", ""))))
	assert.False(t, command.IsSerializableTxn(newTxn()))
	assert.True(t, command.IsReadOnlyTxn(newTxn(stale)))
	assert.False(t, command.IsReadOnlyTxn(newTxn(stale, newDelete("k", ""))))
}

func FuzzDecode(f *testing.F) {
	generator := commandtest.NewGenerator(2)
	generator.HasClocks = true
	for range 100 {
		f.Add(command.Encode(generator.DrawCommand()))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := command.Decode(data)
		if err != nil {
			return
		}
		encoded := command.Encode(decoded)
		decoded, err = command.Decode(encoded)
		require.NoError(t, err)
		require.Equal(t, encoded, command.Encode(decoded))
	})
}

func BenchmarkDecode(b *testing.B) {
	put := newPut("/registry/pods/default/example", strings.Repeat("x", 1024), 0)
	swap := newTxn(put)
	swap.Compare = []*pb.Compare{commandtest.NewModCompare(string(put.Key), 1)}
	for _, c := range []command.Command{{Put: put}, {Txn: swap}} {
		encoded := command.Encode(c)
		b.Run(fmt.Sprint(c.Kind()), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := command.Decode(encoded); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
