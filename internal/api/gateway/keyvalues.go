package gateway

import (
	"encoding/base64"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// keyValueTextBytes is the usual size of the names and numbers of one encoded KeyValue.
const keyValueTextBytes = 128

// encodeMessage returns the JSON text of message, which has byteCount bytes as protobuf. It encodes ranges and events
// itself, with protojson's result, because that reflects on each field and searches each base64 text for characters to escape.
func encodeMessage(message proto.Message, byteCount int) ([]byte, error) {
	newText := func(pairCount int) jsonText {
		return append(make(jsonText, 0, base64.StdEncoding.EncodedLen(byteCount)+(1+pairCount)*keyValueTextBytes), '{')
	}
	switch response := message.(type) {
	case *pb.RangeResponse:
		text := appendList(newText(len(response.Kvs)).appendHeader(response.Header), "kvs", response.Kvs, jsonText.appendKeyValue)
		return append(text.appendBool("more", response.More).appendInt("count", response.Count), '}'), nil
	case *pb.WatchResponse:
		if response.CancelReason == "" {
			text := newText(2*len(response.Events)).appendHeader(response.Header).appendInt("watch_id", response.WatchId).
				appendBool("created", response.Created).appendBool("canceled", response.Canceled).
				appendInt("compact_revision", response.CompactRevision).appendBool("fragment", response.Fragment)
			return append(appendList(text, "events", response.Events, jsonText.appendEvent), '}'), nil
		}
	}
	text, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(message)
	return removeSpaces(text), err
}

// jsonText is an incomplete JSON text. Its methods for a field omit a zero value.
type jsonText []byte

func (t jsonText) appendName(name string) jsonText {
	if t[len(t)-1] != '{' {
		t = append(t, ',')
	}
	return append(append(append(t, '"'), name...), '"', ':')
}

func (t jsonText) appendBool(name string, value bool) jsonText {
	if !value {
		return t
	}
	return append(t.appendName(name), "true"...)
}

func (t jsonText) appendInt(name string, value int64) jsonText {
	if value == 0 {
		return t
	}
	return append(strconv.AppendInt(append(t.appendName(name), '"'), value, 10), '"')
}

func (t jsonText) appendUint(name string, value uint64) jsonText {
	if value == 0 {
		return t
	}
	return append(strconv.AppendUint(append(t.appendName(name), '"'), value, 10), '"')
}

func (t jsonText) appendBytes(name string, value []byte) jsonText {
	if len(value) == 0 {
		return t
	}
	return append(base64.StdEncoding.AppendEncode(append(t.appendName(name), '"'), value), '"')
}

func appendList[Element any](t jsonText, name string, elements []Element, appendElement func(jsonText, Element) jsonText) jsonText {
	if len(elements) == 0 {
		return t
	}
	t = append(t.appendName(name), '[')
	for _, element := range elements {
		t = append(appendElement(t, element), ',')
	}
	t[len(t)-1] = ']'
	return t
}

func (t jsonText) appendHeader(header *pb.ResponseHeader) jsonText {
	if header == nil {
		return t
	}
	t = append(t.appendName("header"), '{')
	t = t.appendUint("cluster_id", header.ClusterId).appendUint("member_id", header.MemberId)
	return append(t.appendInt("revision", header.Revision).appendUint("raft_term", header.RaftTerm), '}')
}

func (t jsonText) appendKeyValue(pair *mvccpb.KeyValue) jsonText {
	t = append(t, '{')
	t = t.appendBytes("key", pair.Key).appendInt("create_revision", pair.CreateRevision).appendInt("mod_revision", pair.ModRevision)
	return append(t.appendInt("version", pair.Version).appendBytes("value", pair.Value).appendInt("lease", pair.Lease), '}')
}

func (t jsonText) appendEvent(event *mvccpb.Event) jsonText {
	if t = append(t, '{'); event.Type != mvccpb.Event_PUT {
		t = strconv.AppendQuote(t.appendName("type"), event.Type.String())
	}
	if event.Kv != nil {
		t = t.appendName("kv").appendKeyValue(event.Kv)
	}
	if event.PrevKv != nil {
		t = t.appendName("prev_kv").appendKeyValue(event.PrevKv)
	}
	return append(t, '}')
}
