package bounds_test

import (
	"bytes"
	"context"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/nilvane/tailrace/internal/api/schema"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// drawExtremeMessage sets about half of the fields of a message to values at the ends of their ranges.
func drawExtremeMessage(g *commandtest.Generator, descriptor protoreflect.MessageDescriptor, depth int) protoreflect.Message {
	message := dynamicpb.NewMessage(descriptor)
	for index := range descriptor.Fields().Len() {
		field := descriptor.Fields().Get(index)
		switch {
		case g.IntN(2) == 0 && field.Name() != "key", depth == 0 && field.Message() != nil:
		case field.IsList():
			for range 1 + g.IntN(3) {
				message.Mutable(field).List().Append(drawExtremeValue(g, field, depth))
			}
		default:
			message.Set(field, drawExtremeValue(g, field, depth))
		}
	}
	return message
}

func drawExtremeValue(g *commandtest.Generator, field protoreflect.FieldDescriptor, depth int) protoreflect.Value {
	number := []int64{math.MinInt64, math.MinInt32, -2, -1, 1, 1, 2, 2, 3, 5, math.MaxInt32, math.MaxInt64}[g.IntN(12)]
	text := []string{"\x00", "\x00\x01", keyPrefix, formatKey(keyPrefix, 1), "key0", strings.Repeat("\x00", 4000), strings.Repeat("k", 100_000)}[g.IntN(7)]
	switch field.Kind() {
	case protoreflect.MessageKind:
		return protoreflect.ValueOfMessage(drawExtremeMessage(g, field.Message(), depth-1))
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(true)
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(number))
	case protoreflect.Uint64Kind:
		return protoreflect.ValueOfUint64(uint64(number))
	case protoreflect.BytesKind:
		return protoreflect.ValueOfBytes([]byte(text))
	case protoreflect.StringKind:
		return protoreflect.ValueOfString(text)
	default:
		return protoreflect.ValueOfInt64(number)
	}
}

// callOnce sends request on any kind of method, and waits briefly for one response.
func (f *fixture) callOnce(method string, request proto.Message) error {
	ctx, cancel := context.WithTimeout(f.ctx, 200*time.Millisecond)
	defer cancel()
	stream, err := f.client.ActiveConnection().NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		return err
	}
	_, _ = stream.SendMsg(request), stream.CloseSend() // RecvMsg reports their errors.
	return stream.RecvMsg(&emptypb.Empty{})
}

func TestExtremeFieldsOfEveryRPCHarmNoMember(t *testing.T) {
	const callsPerMethod = 24
	f, g := startFixture(t), commandtest.NewGenerator(1)
	f.putKeys(keyPrefix, 1000, "value")
	for _, name := range []protoreflect.FullName{
		"etcdserverpb.KV", "etcdserverpb.Watch", "etcdserverpb.Lease", "v3lockpb.Lock", "v3electionpb.Election",
		"etcdserverpb.Cluster", "etcdserverpb.Auth", "etcdserverpb.Maintenance",
	} {
		methods := testassert.RequireOK(schema.Files.FindDescriptorByName(name))(t).(protoreflect.ServiceDescriptor).Methods()
		for index := range methods.Len() {
			method, errs := methods.Get(index), make(chan error)
			for range callsPerMethod {
				request := drawExtremeMessage(g, method.Input(), 4).Interface()
				go func() { errs <- f.callOnce("/"+string(name)+"/"+string(method.Name()), request) }()
			}
			for range callsPerMethod {
				err := <-errs
				require.False(t, status.Code(err) == codes.Internal && !strings.Contains(err.Error(), "RST_STREAM"), "%s: %v", method.FullName(), err)
			}
		}
	}
	// The calls have activated alarms.
	testassert.RequireOK(f.client.AlarmDisarm(f.ctx, &clientv3.AlarmMember{}))(t)
	f.requireSameAfterReplay()
}

func TestDeeplyNestedTransactionIsRefused(t *testing.T) {
	const depth, successField, txnField = 150_000, 2, 4
	f := startFixture(t)
	var headers [][]byte
	for level, size := 0, 0; level < 2*depth; level++ {
		header := protowire.AppendTag(nil, []protowire.Number{txnField, successField}[level%2], protowire.BytesType)
		header = protowire.AppendVarint(header, uint64(size))
		headers, size = append(headers, header), size+len(header)
	}
	slices.Reverse(headers)
	request := &emptypb.Empty{}
	request.ProtoReflect().SetUnknown(bytes.Join(headers, nil))
	require.Error(t, f.client.ActiveConnection().Invoke(f.ctx, pb.KV_Txn_FullMethodName, request, &emptypb.Empty{}))

	body := strings.Repeat(`{"success":[{"request_txn":`, depth/4) + "{}" + strings.Repeat("}]}", depth/4)
	response, err := http.Post(f.Members[0].Endpoint()+"/v3/kv/txn", "application/json", strings.NewReader(body))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.GreaterOrEqual(t, response.StatusCode, http.StatusBadRequest)
	f.requireSameAfterReplay()
}
