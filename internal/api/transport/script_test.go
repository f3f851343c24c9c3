package transport

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// scriptMessageBytes is the message limit of both servers. Three messages fit in a stream's window.
const scriptMessageBytes = 40_000

// scriptedCall is one generated request.
type scriptedCall struct {
	id     uint32
	fields []hpack.HeaderField
	body   []byte
	// fault is a key of callFaults, or empty.
	fault string
	// isCanceled replaces the end of the request with RST_STREAM.
	isCanceled bool
	isOpen     bool
}

func (c *scriptedCall) setField(name, value string) {
	if index := slices.IndexFunc(c.fields, func(f hpack.HeaderField) bool { return f.Name == name }); index >= 0 {
		c.fields[index].Value = value
	} else {
		c.fields = append(c.fields, hpack.HeaderField{Name: name, Value: value})
	}
}

func (c *scriptedCall) isUnary() bool { return c.fields[2].Value != streamPath }

// callFaults turn a valid call into one that may fail, but that must not affect the connection.
var callFaults = map[string]func(*scriptedCall){
	"unknown method":      func(c *scriptedCall) { c.setField(":path", "/test/Unknown") },
	"unknown service":     func(c *scriptedCall) { c.setField(":path", "/unknown/Unary") },
	"malformed path":      func(c *scriptedCall) { c.setField(":path", "/") },
	"GET":                 func(c *scriptedCall) { c.setField(":method", "GET") },
	"content type":        func(c *scriptedCall) { c.setField("content-type", "application/grpcx") },
	"timeout unit":        func(c *scriptedCall) { c.setField("grpc-timeout", "10x") },
	"timeout length":      func(c *scriptedCall) { c.setField("grpc-timeout", "123456789S") },
	"binary metadata":     func(c *scriptedCall) { c.setField("echo-bin", "!") },
	"encoding":            func(c *scriptedCall) { c.setField("grpc-encoding", "snappy") },
	"uppercase name":      func(c *scriptedCall) { c.setField("Key", "value") },
	"control character":   func(c *scriptedCall) { c.setField("token", "a\nb") },
	"connection header":   func(c *scriptedCall) { c.setField("connection", "close") },
	"unknown pseudo":      func(c *scriptedCall) { c.fields = slices.Insert(c.fields, 3, hpack.HeaderField{Name: ":key"}) },
	"repeated pseudo":     func(c *scriptedCall) { c.fields = slices.Insert(c.fields, 3, c.fields[0]) },
	"no message":          func(c *scriptedCall) { c.body = nil },
	"two messages":        func(c *scriptedCall) { c.body = slices.Concat(addPrefix(nil), addPrefix(nil)) },
	"truncated prefix":    func(c *scriptedCall) { c.body = []byte{0, 0} },
	"truncated message":   func(c *scriptedCall) { c.body = addPrefix([]byte("abc"))[:6] },
	"large message":       func(c *scriptedCall) { c.body = addPrefix(make([]byte, scriptMessageBytes+1)) },
	"flag without coding": func(c *scriptedCall) { c.setField("grpc-encoding", "identity"); c.body = []byte{1, 0, 0, 0, 0} },
	"corrupt gzip":        func(c *scriptedCall) { c.setField("grpc-encoding", "gzip"); c.body = []byte{1, 0, 0, 0, 1, 0} },
	"large after gzip": func(c *scriptedCall) {
		c.setField("grpc-encoding", "gzip")
		c.body = compressMessage(make([]byte, scriptMessageBytes+1))
	},
}

func compressMessage(payload []byte) []byte {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(payload) // A bytes.Buffer does not fail.
	_ = writer.Close()
	message := addPrefix(compressed.Bytes())
	message[0] = 1
	return message
}

// script is the whole input of one connection: interleaved calls in a random but valid framing.
type script struct {
	t      testing.TB
	random *rand.Rand
	calls  []*scriptedCall
	input  bytes.Buffer
	framer *http2.Framer
	// block receives the output of encoder.
	block   bytes.Buffer
	encoder *hpack.Encoder
	// initialWindow only grows, so that with windowUpdates it bounds what the server may have sent.
	initialWindow int
	windowUpdates map[uint32]int
	pingCount     int
}

func choose[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

func generateScript(t testing.TB, random *rand.Rand, faultNames []string) *script {
	s := &script{t: t, random: random, initialWindow: choose(random, 0, 100, defaultWindowBytes), windowUpdates: map[uint32]int{}}
	s.framer, s.encoder = http2.NewFramer(&s.input, nil), hpack.NewEncoder(&s.block)
	s.input.WriteString(http2.ClientPreface)
	require.NoError(t, s.framer.WriteSettings(newWindowSetting(uint32(s.initialWindow))))
	var open []*scriptedCall
	for remainingCount, id := 1+random.IntN(8), uint32(1); remainingCount > 0 || len(open) > 0; {
		switch step := random.IntN(5); {
		case step == 0:
			s.writeControlFrame(open)
		case step == 1 && remainingCount > 0:
			call := s.generateCall(id, faultNames)
			s.writeHeaders(call)
			s.calls, open = append(s.calls, call), append(open, call)
			remainingCount, id = remainingCount-1, id+choose[uint32](random, 2, 2, 100)
		case len(open) > 0:
			s.writeData(choose(random, open...))
		}
		open = slices.DeleteFunc(open, func(call *scriptedCall) bool { return !call.isOpen })
	}
	return s
}

func (s *script) generateBytes(length int) []byte {
	data := make([]byte, length)
	for index := range data {
		data[index] = byte(s.random.IntN(16)) // It must shrink under gzip, whose output has the same limit.
	}
	return data
}

func (s *script) generateCall(id uint32, faultNames []string) *scriptedCall {
	random := s.random
	call := &scriptedCall{id: id, isCanceled: random.IntN(10) == 0, isOpen: true, fields: []hpack.HeaderField{
		{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: choose(random, asyncPath, unaryPath, streamPath)},
		{Name: ":authority", Value: "host"}, {Name: "content-type", Value: grpcContentType + choose(random, "", "+proto", ";a=b")},
	}}
	encoding := choose(random, "", "", "identity", encodingGzip)
	for _, field := range []hpack.HeaderField{
		{Name: "te", Value: choose(random, "", "trailers")},
		{Name: "grpc-encoding", Value: encoding},
		{Name: "grpc-timeout", Value: choose(random, "", "1H", "99999999H", "600000m")},
		{Name: "echo-bin", Value: choose(random, base64.StdEncoding, base64.RawStdEncoding).EncodeToString(s.generateBytes(random.IntN(6)))},
		{Name: "token", Value: base64.StdEncoding.EncodeToString(s.generateBytes(choose(random, 0, 100, 2000))), Sensitive: random.IntN(2) == 0},
	} {
		if field.Value != "" {
			call.fields = append(call.fields, field)
		}
	}
	messageCount := 1
	if !call.isUnary() {
		messageCount = random.IntN(4)
	}
	for range messageCount {
		payload := s.generateBytes(choose(random, 0, random.IntN(100), random.IntN(2000), maxFrameBytes-random.IntN(10), scriptMessageBytes))
		if encoding == encodingGzip && random.IntN(2) == 0 {
			call.body = append(call.body, compressMessage(payload)...)
		} else {
			call.body = append(call.body, addPrefix(payload)...)
		}
	}
	if random.IntN(3) == 0 {
		call.fault = choose(random, faultNames...)
		callFaults[call.fault](call)
	}
	return call
}

// takeFragment removes a random part from the start of data.
func (s *script) takeFragment(data *[]byte) (fragment []byte) {
	const maxPaddedBytes = maxFrameBytes - 256
	length := min(len(*data), choose(s.random, s.random.IntN(7), s.random.IntN(maxPaddedBytes), maxPaddedBytes))
	fragment, *data = (*data)[:length], (*data)[length:]
	return fragment
}

func (s *script) writeHeaders(call *scriptedCall) {
	s.block.Reset()
	if s.random.IntN(5) == 0 {
		s.encoder.SetMaxDynamicTableSize(uint32(s.random.IntN(headerTableBytes + 1)))
	}
	for _, field := range call.fields {
		require.NoError(s.t, s.encoder.WriteField(field))
	}
	block := s.block.Bytes()
	if call.fault != "" { // grpc-go closes the connection if CONTINUATION follows an invalid field.
		require.NoError(s.t, s.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: call.id, BlockFragment: block, EndHeaders: true}))
		return
	}
	first := s.takeFragment(&block)
	require.NoError(s.t, s.framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: call.id, BlockFragment: first, EndHeaders: len(block) == 0,
		PadLength: choose[uint8](s.random, 0, 0, 1, 200), Priority: http2.PriorityParam{Weight: choose[uint8](s.random, 0, 15)},
	}))
	for len(block) > 0 {
		fragment := s.takeFragment(&block)
		require.NoError(s.t, s.framer.WriteContinuation(call.id, len(block) == 0, fragment))
	}
}

func (s *script) writeData(call *scriptedCall) {
	fragment := s.takeFragment(&call.body)
	call.isOpen = len(call.body) > 0 || s.random.IntN(3) == 0
	if !call.isOpen && call.isCanceled {
		require.NoError(s.t, s.framer.WriteRSTStream(call.id, http2.ErrCodeCancel))
		return
	}
	require.NoError(s.t, s.framer.WriteDataPadded(call.id, !call.isOpen, fragment, choose(s.random, nil, nil, []byte{}, make([]byte, 255))))
}

func (s *script) writeControlFrame(open []*scriptedCall) {
	id, increment := uint32(0), 1+s.random.IntN(5000)
	if len(open) > 0 && s.random.IntN(2) == 0 {
		id = choose(s.random, open...).id
	}
	switch s.random.IntN(6) {
	case 0:
		s.windowUpdates[id] += increment
		require.NoError(s.t, s.framer.WriteWindowUpdate(id, uint32(increment)))
	case 1:
		s.initialWindow += increment
		require.NoError(s.t, s.framer.WriteSettings(newWindowSetting(uint32(s.initialWindow)), http2.Setting{ID: 0xf0f0}))
	case 2:
		require.NoError(s.t, s.framer.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize, Val: uint32(increment % headerTableBytes)}))
	case 3:
		s.pingCount++
		require.NoError(s.t, s.framer.WritePing(false, [8]byte{1}))
	case 4:
		require.NoError(s.t, s.framer.WritePriority(id+1, http2.PriorityParam{}))
	case 5:
		require.NoError(s.t, s.framer.WriteRawFrame(0xfe, 0xff, id, s.generateBytes(increment)))
	}
}
