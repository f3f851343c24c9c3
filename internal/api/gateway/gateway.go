// Package gateway serves gRPC services as JSON over HTTP and WebSocket, in the format of
// etcd's gateway. It calls the method handlers directly, with the metadata and
// TLS state of the HTTP request, so they see the client's own identity.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/gorilla/websocket"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/semaphore"
	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/nilvane/tailrace/internal/api/schema"
	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/base/renewalpath"
)

const (
	metadataHeaderPrefix = "Grpc-Metadata-"
	// maxMetadataValues limits the values that a call retains.
	maxMetadataValues = 16
	bodyTimeout       = 30 * time.Second
)

// Gateway is a grpc.ServiceRegistrar and an http.Handler.
type Gateway struct {
	codec           Codec
	maxMessageBytes int64
	metadataKeys    []string
	routes          map[string]route
	conversionSlots *semaphore.Weighted
	pace            PaceFunc // nil without SetPaceFunc
	priorityByPath  map[string]budget.Priority
}

// SetPriorities names the paths whose calls may use the reserve of their connection's budget. It precedes all calls.
func (g *Gateway) SetPriorities(priorityByPath map[string]budget.Priority) {
	g.priorityByPath = priorityByPath
}

// route is one method. Either unary or stream is set.
type route struct {
	service      any
	unary        grpc.MethodHandler
	stream       grpc.StreamDesc
	responseType protoreflect.MessageType
}

// Codec encodes what a handler sends as protobuf.
type Codec interface {
	Marshal(message any) (mem.BufferSlice, error)
}

// New returns a Gateway without services. Responses pass through codec, so a
// handler may send whatever the gRPC server's codec accepts. maxMessageBytes
// limits the JSON text of one request message. Handlers see only the metadata
// with the lowercase metadataKeys.
func New(codec Codec, maxMessageBytes int64, metadataKeys []string) *Gateway {
	return &Gateway{
		codec: codec, maxMessageBytes: maxMessageBytes, metadataKeys: metadataKeys, routes: map[string]route{},
		conversionSlots: semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 1))),
	}
}

// RegisterService adds the paths in the google.api.http options of a service.
func (g *Gateway) RegisterService(description *grpc.ServiceDesc, service any) {
	for _, method := range description.Methods {
		g.addRoutes(schema.MustFindMethod(description.ServiceName, method.MethodName), route{service: service, unary: method.Handler})
	}
	for _, stream := range description.Streams {
		g.addRoutes(schema.MustFindMethod(description.ServiceName, stream.StreamName), route{service: service, stream: stream})
	}
}

func (g *Gateway) addRoutes(method schema.Method, target route) {
	target.responseType = method.ResponseType
	rule := proto.GetExtension(method.Options(), annotations.E_Http).(*annotations.HttpRule)
	for _, binding := range append([]*annotations.HttpRule{rule}, rule.GetAdditionalBindings()...) {
		if suffix, found := strings.CutPrefix(binding.GetPost(), "/v3/"); found {
			g.routes["/v3/"+suffix], g.routes["/v3beta/"+suffix] = target, target
		}
	}
}

func (g *Gateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	target, found := g.routes[request.URL.Path]
	switch {
	case !found && !strings.HasPrefix(request.URL.Path, "/v3/") && !strings.HasPrefix(request.URL.Path, "/v3beta/"):
		http.NotFound(writer, request)
	case !found:
		WriteError(writer, status.Error(codes.NotFound, "Not Found"))
	case websocket.IsWebSocketUpgrade(request):
		g.serveWebSocket(writer, request, target)
	case request.Method != http.MethodPost:
		WriteError(writer, status.Error(codes.Unimplemented, "Method Not Allowed"))
	default:
		g.serveCall(writer, request, target)
	}
}

var timeoutUnits = map[byte]string{'H': "h", 'M': "m", 'S': "s", 'm': "ms", 'u': "us", 'n': "ns"}

// applyTimeout implements the header Grpc-Timeout, in which zero means none.
func applyTimeout(request *http.Request) (context.Context, context.CancelFunc, error) {
	text := cmp.Or(request.Header.Get("Grpc-Timeout"), "0S")
	unit := timeoutUnits[text[len(text)-1]]
	timeout, err := time.ParseDuration(text[:len(text)-1] + unit)
	if err != nil || unit == "" {
		return nil, nil, status.Errorf(codes.InvalidArgument, "invalid grpc-timeout: %.40s", text)
	}
	if timeout == 0 {
		return request.Context(), func() {}, nil
	}
	ctx, cancel := context.WithTimeout(request.Context(), timeout)
	return ctx, cancel, nil
}

func (g *Gateway) serveCall(writer http.ResponseWriter, request *http.Request, target route) {
	ctx, cancel, err := applyTimeout(request)
	if err == nil {
		defer cancel()
		ctx, err = g.newCallContext(ctx, request)
	}
	if err != nil {
		if request.Context().Err() == nil {
			renewalpath.GetSpan(request.Context()).SetOutcome(renewalpath.Rejected)
		}
		WriteError(writer, err)
		return
	}
	transfer := newTransfer(budget.GetClient(ctx), writer, request.Body)
	transfer.priority = g.priorityByPath[request.URL.Path]
	defer transfer.close()
	if target.unary == nil {
		g.serveStream(ctx, transfer, target)
		return
	}
	var text []byte
	response, err := target.unary(target.service, ctx, func(message any) error { return g.readBody(ctx, transfer, message) }, nil)
	if err == nil {
		text, err = g.encodeResponse(ctx, transfer, response, target.responseType)
	}
	if err != nil {
		WriteError(writer, err)
		return
	}
	writer.Header().Set("Content-Type", contentType)
	_ = transfer.write(text) // An error cannot reach a client that is gone.
}

// readBody decodes a body that holds at most one message.
func (g *Gateway) readBody(ctx context.Context, transfer *transfer, message any) error {
	controller := transfer.controller
	_ = controller.SetReadDeadline(time.Now().Add(bodyTimeout))
	span := renewalpath.GetSpan(ctx)
	span.Release(1) // The body waits only for the client.
	text, err := io.ReadAll(http.MaxBytesReader(transfer.writer, io.NopCloser(transfer), g.maxMessageBytes))
	span.Hold()
	transfer.endMessage()
	if errors.Is(err, errNoMemory) {
		return errNoMemory
	}
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return rpctypes.ErrGRPCRequestTooLarge
	}
	if err != nil {
		return status.Errorf(codes.InvalidArgument, "read the request body: %v", err)
	}
	_ = controller.SetReadDeadline(time.Time{}) // The call itself may wait, as Lock does.
	return g.decodeWithinBudget(ctx, transfer, text, message)
}

// newCallContext empties request.Header, which a stream would otherwise retain.
func (g *Gateway) newCallContext(ctx context.Context, request *http.Request) (context.Context, error) {
	if err := ctx.Err(); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	incoming, valueCount := metadata.MD{}, 0
	for name, values := range request.Header {
		key, found := strings.CutPrefix(name, metadataHeaderPrefix)
		if key = strings.ToLower(key); (found || name == "Authorization") && slices.Contains(g.metadataKeys, key) {
			if valueCount += len(values); valueCount > maxMetadataValues {
				return nil, status.Errorf(codes.ResourceExhausted, "the request has more than %d values for the metadata keys %q", maxMetadataValues, g.metadataKeys)
			}
			incoming.Append(key, values...)
		}
	}
	clear(request.Header)
	remoteAddress, _ := netip.ParseAddrPort(request.RemoteAddr) // Logins take turns by it, and share one turn without it.
	client := &peer.Peer{Addr: net.TCPAddrFromAddrPort(remoteAddress)}
	client.LocalAddr, _ = request.Context().Value(http.LocalAddrContextKey).(net.Addr)
	if request.TLS != nil {
		client.AuthInfo = credentials.TLSInfo{State: *request.TLS}
	}
	return peer.NewContext(metadata.NewIncomingContext(ctx, incoming), client), nil
}
