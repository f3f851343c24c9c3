package transport

import (
	"encoding/base64"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	maxHeaderListBytes = 64 << 10
	// maxMetadataValues limits the values that a call retains.
	maxMetadataValues = 16
	grpcContentType   = "application/grpc"
	encodingGzip      = "gzip"
	binarySuffix      = "-bin"
)

// Responses never use HPACK's dynamic table, so a block is the same on every
// connection and may wait behind flow control. The first bytes of
// responseHeaders are ":status: 200" and the name "content-type" from the static table.
var (
	responseHeaders = appendString([]byte{0x88, 0x0f, 0x10}, grpcContentType)
	successTrailers = appendField(nil, "grpc-status", "0")
)

// emptyTableUpdate sets the size of the dynamic table to 0.
const emptyTableUpdate = 0x20

// These are the bits of requestHeaders.pseudoHeaders.
const (
	methodBit = 1 << iota
	schemeBit
	pathBit
	authorityBit
	requiredPseudoHeaders = methodBit | schemeBit | pathBit
)

type metadataField struct{ key, value string }

// requestHeaders collects one header block.
type requestHeaders struct {
	// metadataKeys is Config.MetadataKeys.
	metadataKeys []string

	streamID                uint32
	endsStream              bool
	encodedBytes, listBytes int
	pseudoHeaders           uint8
	hasRegularField         bool
	isMalformed             bool
	// invalidField names a field that is valid in HTTP/2 but not in gRPC.
	invalidField string

	method, path, authority, contentType, encoding string
	deadline                                       time.Time
	metadata                                       []metadataField
	metadataBytes                                  int
	hasExcessMetadata                              bool
}

func (h *requestHeaders) reset(frame *http2.HeadersFrame) {
	*h = requestHeaders{
		metadataKeys: h.metadataKeys, streamID: frame.StreamID, endsStream: frame.StreamEnded(), isMalformed: frame.Priority.StreamDep == frame.StreamID,
	}
}

func (h *requestHeaders) addField(field hpack.HeaderField) {
	if h.listBytes += int(field.Size()); h.listBytes > maxHeaderListBytes {
		return
	}
	if field.IsPseudo() {
		h.addPseudoHeader(field)
		return
	}
	switch h.hasRegularField = true; field.Name {
	case "content-type":
		h.contentType = field.Value
	case "grpc-encoding":
		h.encoding = field.Value
	case "grpc-timeout":
		timeout, isValid := parseTimeout(field.Value)
		if h.deadline = time.Now().Add(timeout); !isValid {
			h.invalidField = field.Name
		}
	case "te":
		h.isMalformed = h.isMalformed || field.Value != "trailers"
	case "connection", "proxy-connection", "keep-alive", "transfer-encoding", "upgrade":
		h.isMalformed = true
	case "user-agent", "grpc-accept-encoding":
	default:
		h.addMetadata(field.Name, field.Value)
	}
}

func (h *requestHeaders) addPseudoHeader(field hpack.HeaderField) {
	var bit uint8
	switch field.Name {
	case ":method":
		bit, h.method = methodBit, field.Value
	case ":scheme":
		bit = schemeBit
	case ":path":
		bit, h.path = pathBit, field.Value
	case ":authority":
		bit, h.authority = authorityBit, field.Value
	}
	h.isMalformed = h.isMalformed || bit == 0 || h.pseudoHeaders&bit != 0 || h.hasRegularField
	h.pseudoHeaders |= bit
}

func (h *requestHeaders) addMetadata(key, value string) {
	if !httpguts.ValidHeaderFieldName(key) || key != strings.ToLower(key) || !httpguts.ValidHeaderFieldValue(value) {
		h.isMalformed = true
		return
	}
	if !slices.Contains(h.metadataKeys, key) && !h.isHTTPField(key) {
		return
	}
	if !strings.HasSuffix(key, binarySuffix) {
		h.retainMetadata(key, value)
		return
	}
	// A proxy may join values with commas, and padding is optional.
	for encoded := range strings.SplitSeq(value, ",") {
		decoded, err := base64.RawStdEncoding.DecodeString(strings.Trim(encoded, "= "))
		if err != nil {
			h.invalidField = key
		}
		if h.retainMetadata(key, string(decoded)); h.hasExcessMetadata {
			return
		}
	}
}

func (h *requestHeaders) retainMetadata(key, value string) {
	if len(h.metadata) == maxMetadataValues {
		h.hasExcessMetadata = true
		return
	}
	h.metadata = append(h.metadata, metadataField{key, value})
	h.metadataBytes += int(hpack.HeaderField{Name: key, Value: value}.Size())
}

func (h *requestHeaders) isWellFormed() bool {
	return !h.isMalformed && h.pseudoHeaders&requiredPseudoHeaders == requiredPseudoHeaders && h.path != ""
}

// encodeRefusal returns the whole response to a request that no handler can
// serve, and otherwise nil.
func (h *requestHeaders) encodeRefusal(isKnownMethod bool) []byte {
	encode := func(httpStatus int, code codes.Code, format string, arguments ...any) []byte {
		if httpStatus == http.StatusOK && !h.isGRPC() {
			return encodeHTTPRefusal(status.Errorf(code, format, arguments...))
		}
		block := appendField(appendField(nil, ":status", strconv.Itoa(httpStatus)), "content-type", grpcContentType)
		return appendStatus(appendField(block, "grpc-accept-encoding", encodingGzip), status.Errorf(code, format, arguments...))
	}
	subtype, isGRPC := strings.CutPrefix(h.contentType, grpcContentType)
	switch {
	case h.listBytes > maxHeaderListBytes:
		return encode(http.StatusOK, codes.ResourceExhausted, "grpc: the request headers exceed %d bytes", maxHeaderListBytes)
	case h.hasExcessMetadata:
		return encode(http.StatusOK, codes.ResourceExhausted, "grpc: the request has more than %d values for the metadata keys %q", maxMetadataValues, h.metadataKeys)
	case !isGRPC || subtype != "" && subtype[0] != '+' && subtype[0] != ';':
		return encode(http.StatusUnsupportedMediaType, codes.InvalidArgument, "grpc: content-type is %.100q, expected %q", h.contentType, grpcContentType)
	case h.method != http.MethodPost:
		return encode(http.StatusMethodNotAllowed, codes.Internal, "grpc: :method is %.100q, expected POST", h.method)
	case h.invalidField != "":
		return encode(http.StatusBadRequest, codes.Internal, "grpc: header %.100q has a malformed value", h.invalidField)
	case !isKnownMethod:
		return encode(http.StatusOK, codes.Unimplemented, "unknown method %.200q", h.path)
	case h.encoding != "" && h.encoding != "identity" && h.encoding != encodingGzip:
		return encode(http.StatusOK, codes.Unimplemented, "grpc: grpc-encoding is %.100q, expected gzip or identity", h.encoding)
	}
	return nil
}

var timeoutUnits = [256]time.Duration{
	'H': time.Hour, 'M': time.Minute, 'S': time.Second, 'm': time.Millisecond, 'u': time.Microsecond, 'n': time.Nanosecond,
}

// parseTimeout parses up to eight digits and a unit. It saturates on overflow.
func parseTimeout(text string) (timeout time.Duration, isValid bool) {
	if len(text) < 2 || len(text) > 9 {
		return 0, false
	}
	unit := timeoutUnits[text[len(text)-1]]
	count, err := strconv.ParseUint(text[:len(text)-1], 10, 32)
	if err != nil || unit == 0 {
		return 0, false
	}
	return min(time.Duration(count), math.MaxInt64/unit) * unit, true
}

// appendField appends an HPACK literal without indexing.
func appendField(block []byte, name, value string) []byte {
	return appendString(appendString(append(block, 0), name), value)
}

// appendString appends an HPACK string: its length as an integer with a 7-bit prefix, and its bytes.
func appendString(block []byte, text string) []byte {
	const prefixLimit = 0x7f
	length := len(text)
	if length >= prefixLimit {
		block = append(block, prefixLimit)
		for length -= prefixLimit; length > 0x7f; length >>= 7 {
			block = append(block, byte(length)|0x80)
		}
	}
	return append(append(block, byte(length)), text...)
}

func appendMetadata(block []byte, fields metadata.MD) []byte {
	for key, values := range fields {
		for _, value := range values {
			if strings.HasSuffix(key, binarySuffix) {
				value = base64.RawStdEncoding.EncodeToString([]byte(value))
			}
			block = appendField(block, key, value)
		}
	}
	return block
}

// appendStatus appends the trailers for the result of a handler.
func appendStatus(block []byte, err error) []byte {
	if err == nil {
		return append(block, successTrailers...)
	}
	result, hasStatus := status.FromError(err)
	if !hasStatus {
		result = status.FromContextError(err)
	}
	block = appendField(block, "grpc-status", strconv.Itoa(int(result.Code())))
	block = appendField(block, "grpc-message", encodeStatusMessage(result.Message()))
	if len(result.Details()) > 0 {
		if details, err := proto.Marshal(result.Proto()); err == nil {
			block = appendMetadata(block, metadata.MD{"grpc-status-details-bin": {string(details)}})
		}
	}
	return block
}

// encodeStatusMessage applies gRPC's percent-encoding. It also encodes a space
// at either end, which HTTP/2 forbids in a value.
func encodeStatusMessage(message string) string {
	message = strings.ToValidUTF8(message, "\ufffd")
	encoded := make([]byte, 0, len(message))
	for index := range len(message) {
		character := message[index]
		if character < ' ' || character > '~' || character == '%' || character == ' ' && (index == 0 || index == len(message)-1) {
			encoded = fmt.Appendf(encoded, "%%%02X", character)
		} else {
			encoded = append(encoded, character)
		}
	}
	return string(encoded)
}
