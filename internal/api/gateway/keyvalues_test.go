package gateway

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"
)

// drawFields follows the descriptor of message, so that a field that etcd adds fails the test.
func drawFields(t *rapid.T, message protoreflect.Message) protoreflect.Value {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		name := string(field.Name())
		if !rapid.Bool().Draw(t, "has "+name) {
			continue
		}
		if field.IsList() {
			list := message.Mutable(field).List()
			for range rapid.IntRange(0, 3).Draw(t, "length") {
				list.Append(drawFields(t, list.NewElement().Message()))
			}
			continue
		}
		var value any
		switch field.Kind() { //nolint:exhaustive // Any other kind fails below.
		case protoreflect.MessageKind:
			value = drawFields(t, message.NewField(field).Message()).Message()
		case protoreflect.BoolKind:
			value = true
		case protoreflect.EnumKind:
			value = field.Enum().Values().Get(rapid.IntRange(0, field.Enum().Values().Len()-1).Draw(t, name)).Number()
		case protoreflect.Int64Kind:
			value = rapid.Int64().Draw(t, name)
		case protoreflect.Uint64Kind:
			value = rapid.Uint64().Draw(t, name)
		case protoreflect.BytesKind:
			value = rapid.SliceOf(rapid.Byte()).Draw(t, name)
		case protoreflect.StringKind:
			value = rapid.String().Draw(t, name)
		default:
			t.Fatalf("field %s has the unsupported kind %s", name, field.Kind())
		}
		message.Set(field, protoreflect.ValueOf(value))
	}
	return protoreflect.ValueOfMessage(message)
}

func TestEncodeMessageAgreesWithProtojson(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for _, message := range []proto.Message{new(pb.RangeResponse), new(pb.WatchResponse)} {
			drawFields(t, message.ProtoReflect())
			expected, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(message)
			require.NoError(t, err)
			actual, err := encodeMessage(message, proto.Size(message))
			require.NoError(t, err)
			require.Equal(t, string(removeSpaces(expected)), string(actual))
		}
	})
}

func BenchmarkEncodeMessage(b *testing.B) {
	for _, size := range []struct{ pairCount, valueBytes int }{{1, 100}, {1000, 100}, {1, 1_000_000}} {
		response := &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: 1000}}
		for range size.pairCount {
			response.Kvs = append(response.Kvs, &mvccpb.KeyValue{Key: []byte("key"), CreateRevision: 10, ModRevision: 100, Version: 2, Value: make([]byte, size.valueBytes)})
		}
		// A transaction takes protojson's path.
		txn := &pb.TxnResponse{Responses: []*pb.ResponseOp{{Response: &pb.ResponseOp_ResponseRange{ResponseRange: response}}}}
		for name, message := range map[string]proto.Message{"range": response, "txn": txn} {
			b.Run(fmt.Sprintf("%dx%d/%s", size.pairCount, size.valueBytes, name), func(b *testing.B) {
				for b.Loop() {
					_, err := encodeMessage(message, proto.Size(message))
					require.NoError(b, err)
				}
			})
		}
	}
}
