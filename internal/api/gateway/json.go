package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"regexp"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const contentType = "application/json"

// protojsonPrefix matches the start of protojson's errors, which varies by build.
var protojsonPrefix = regexp.MustCompile(`^proto:[\s\x{a0}]`)

func decodeRequest(text []byte, message any) error {
	text = bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\ufeff")))
	if len(text) == 0 {
		return nil
	}
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(text, message.(proto.Message)); err != nil {
		return status.Error(codes.InvalidArgument, "invalid JSON request: "+protojsonPrefix.ReplaceAllString(err.Error(), ""))
	}
	return nil
}

// encodeResponse returns the JSON text of response.
func (g *Gateway) encodeResponse(ctx context.Context, t *transfer, response any, responseType protoreflect.MessageType) (text []byte, err error) {
	var encoded mem.BufferSlice
	var byteCount int
	message, isMessage := response.(proto.Message)
	if isMessage {
		// The response to a write exists before its size is known, so nothing has reserved its memory.
		byteCount = proto.Size(message)
		t.client.Responses.Charge(int64(byteCount))
		defer t.client.Responses.Release(int64(byteCount))
	} else {
		if encoded, err = g.codec.Marshal(response); err != nil {
			return nil, err
		}
		defer encoded.Free()
		message, byteCount = responseType.New().Interface(), encoded.Len()
	}
	if err := t.checkOverdraft(); err != nil {
		return nil, err
	}
	err = g.runConversion(ctx, &t.pacer, byteCount, func() (err error) {
		if err := t.checkOverdraft(); err != nil { // Others may have charged the pool during the wait.
			return err
		}
		if !isMessage {
			if err := proto.Unmarshal(encoded.Materialize(), message); err != nil {
				return err
			}
		}
		text, err = encodeMessage(message, byteCount)
		return err
	})
	return text, err
}

// removeSpaces removes in place the spaces that protojson inserts between the tokens of text, which vary by build.
// json.Compact would take longer than the encoding, because it parses each byte of a value.
func removeSpaces(text []byte) []byte {
	compact := text[:0]
	for len(text) > 0 {
		length := 1
		if text[0] == '"' {
			length = measureString(text)
		}
		if text[0] != ' ' {
			compact = append(compact, text[:length]...)
		}
		text = text[length:]
	}
	return compact
}

// measureString returns the length, quotes included, of the JSON string at the start of text.
func measureString(text []byte) int {
	for end := 1; ; {
		index := bytes.IndexByte(text[end:], '"')
		if index < 0 {
			return len(text)
		}
		content := text[:end+index]
		end += index + 1
		if backslashCount := len(content) - len(bytes.TrimRight(content, `\`)); backslashCount%2 == 0 {
			return end
		}
	}
}

// errorBody repeats the message as "error", the only field that Patroni 3.0 reads.
type errorBody struct {
	Error   string     `json:"error"`
	Code    codes.Code `json:"code"`
	Message string     `json:"message"`
}

func newErrorBody(failure *status.Status) errorBody {
	return errorBody{Error: failure.Message(), Code: failure.Code(), Message: failure.Message()}
}

// streamErrorBody has the fields of both etcd 3.5 and later versions.
type streamErrorBody struct {
	Error struct {
		Code       codes.Code `json:"code"`
		GRPCCode   codes.Code `json:"grpc_code"`
		HTTPCode   int        `json:"http_code"`
		Message    string     `json:"message"`
		HTTPStatus string     `json:"http_status"`
	} `json:"error"`
}

func newStreamErrorBody(failure *status.Status) (body streamErrorBody) {
	body.Error.Code, body.Error.GRPCCode = failure.Code(), failure.Code()
	body.Error.HTTPCode, body.Error.Message = runtime.HTTPStatusFromCode(failure.Code()), failure.Message()
	body.Error.HTTPStatus = http.StatusText(body.Error.HTTPCode)
	return body
}

// WriteError writes a gRPC error as the gateway's HTTP response.
func WriteError(writer http.ResponseWriter, err error) {
	failure := status.Convert(err)
	WriteJSON(writer, runtime.HTTPStatusFromCode(failure.Code()), newErrorBody(failure))
}

// WriteJSON writes body as a whole HTTP response.
func WriteJSON(writer http.ResponseWriter, statusCode int, body any) {
	writer.Header().Set("Content-Type", contentType)
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(body) // An error cannot reach a client that is gone.
}
