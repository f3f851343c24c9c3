// Package transport is a gRPC server transport for many connections with small
// calls. It serves generated service descriptions, as grpc.Server does, but an
// idle connection has no goroutine, and a call needs no goroutine, timer, channel or
// map unless its handler does. See journal/grpc-cost.md for what that gains.
package transport

import (
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/nilvane/tailrace/internal/api/transport/netpoll"
	"github.com/nilvane/tailrace/internal/base/budget"
)

// Codec converts messages. It is used concurrently.
type Codec interface {
	// Decode must not retain data.
	Decode(data []byte, message any) error
	// AppendSmall appends the encoding of message if it fits in the capacity of
	// buffer. Otherwise the server calls Marshal.
	AppendSmall(buffer []byte, message any) (extended []byte, fits bool)
	// Marshal returns buffers that the server frees once they are sent or dropped.
	Marshal(message any) (mem.BufferSlice, error)
}

// Config holds the settings of a Server. All are required, unless noted.
type Config struct {
	Codec Codec
	// EstimateDecodedBytes, if set, returns the memory that a unary request takes beyond len(data) once it is decoded.
	EstimateDecodedBytes func(data []byte, message any) int
	// TakeClient returns the budget of a connection from the listener. The server closes it.
	TakeClient func(net.Conn) *budget.Client
	// RequestRefusal and StreamRefusal end a call for which that budget has no memory.
	RequestRefusal, StreamRefusal error
	// PriorityByPath holds the gRPC and HTTP paths whose calls may use the reserve of that budget.
	PriorityByPath map[string]budget.Priority
	// UploadGate, unless nil, admits the large requests that UploadFilters selects. Its keys are paths with an AsyncHandler.
	UploadGate    UploadGate
	UploadFilters map[string]UploadFilter
	// MetadataKeys are the keys for GetMetadata. The server drops all others.
	MetadataKeys []string
	// MaxMessageBytes limits a request, both before and after decompression.
	MaxMessageBytes int
	// MaxRetryMessageBytes raises that limit for a unary call with the metadata RetryKey, which an earlier limit may have admitted.
	MaxRetryMessageBytes int
	RetryKey             string
	// MaxStreams limits the calls of one connection. A call that the client has
	// canceled counts until its handler has finished.
	MaxStreams int
	// IsStalled, unless nil, reports whether calls have stopped finishing. A connection that has used all its streams then gets an eighth more.
	IsStalled func() bool
	// HandshakeTimeout limits the wait for the client's preface and settings.
	HandshakeTimeout time.Duration
	// MinPingInterval is the shortest time between a client's pings while the
	// server sends no responses.
	MinPingInterval time.Duration
	// KeepaliveInterval is the idle time after which the server pings a client. If it or KeepaliveTimeout is zero, it sends none.
	KeepaliveInterval time.Duration
	// KeepaliveTimeout limits the wait for the answer, and for any TCP acknowledgement.
	KeepaliveTimeout time.Duration
	// HTTPHandler, unless nil, serves the requests that are not gRPC.
	HTTPHandler http.Handler
}

// AsyncHandler starts a unary call. It runs on a goroutine that may read many
// connections, so it must not wait. It arranges for one call of Finish.
type AsyncHandler func(*Call)

// method has exactly one handler.
type method struct {
	service  any
	async    AsyncHandler
	unary    grpc.MethodHandler
	stream   grpc.StreamHandler
	priority budget.Priority
	isUpload UploadFilter
}

// Server serves gRPC on TCP and TLS connections.
type Server struct {
	config Config
	// maxMessageBytes replaces that of config.
	maxMessageBytes atomic.Int64
	methods         map[string]*method
	poller          *netpoll.Poller
	flushes         flushQueue
	sweeps          sweepList
	bulk            bulkSlots
	readSlots       readSlots
	link            linkMonitor
	load            loadMonitor
	joining         joinController
	tasks           sync.WaitGroup
	// areUploadsLimited is UploadGate.IsLimited at the last sweep.
	areUploadsLimited atomic.Bool
	// acceptsAt is nil, or the end of the last delay of DivertClient.
	acceptsAt atomic.Pointer[time.Time]

	mutex       sync.Mutex
	listener    net.Listener
	connections map[*connection]struct{}
	isStopping  bool
}

// New returns a Server without services.
func New(config Config) *Server {
	s := &Server{
		config: config, methods: map[string]*method{}, connections: map[*connection]struct{}{},
		bulk: bulkSlots{held: make(chan struct{}, bulkSlotCount)}, readSlots: newReadSlots(),
	}
	s.SetMaxMessageBytes(config.MaxMessageBytes)
	return s
}

// SetMaxMessageBytes replaces Config.MaxMessageBytes.
func (s *Server) SetMaxMessageBytes(byteCount int) { s.maxMessageBytes.Store(int64(byteCount)) }

// CheckMessageSize returns the error for a message of byteCount bytes in a call without Config.RetryKey.
func (s *Server) CheckMessageSize(byteCount int) error {
	return checkMessageSize(int64(byteCount), s.maxMessageBytes.Load())
}

func (c *Call) getMaxMessageBytes() int {
	s := c.conn.server
	limit := int(s.maxMessageBytes.Load())
	if c.stream == nil && slices.ContainsFunc(c.metadata, func(field metadataField) bool { return field.key == s.config.RetryKey && field.value != "" }) {
		return max(limit, s.config.MaxRetryMessageBytes)
	}
	return limit
}

// RegisterService implements grpc.ServiceRegistrar. It must precede Start. Each
// call of these methods runs on its own goroutine.
func (s *Server) RegisterService(description *grpc.ServiceDesc, service any) {
	prefix := "/" + description.ServiceName + "/"
	for _, unary := range description.Methods {
		s.methods[prefix+unary.MethodName] = &method{service: service, unary: unary.Handler, priority: s.config.PriorityByPath[prefix+unary.MethodName]}
	}
	for _, stream := range description.Streams {
		s.methods[prefix+stream.StreamName] = &method{service: service, stream: stream.Handler, priority: s.config.PriorityByPath[prefix+stream.StreamName]}
	}
}

// RegisterAsync sets or replaces the handler of a unary method, such as
// "/package.Service/Method". It must precede Start.
func (s *Server) RegisterAsync(path string, handler AsyncHandler) {
	s.methods[path] = &method{async: handler, priority: s.config.PriorityByPath[path], isUpload: s.config.UploadFilters[path]}
}

// Start serves the connections of listener until Accept fails. They must suit
// netpoll.Poller.Add. Start is called once, and must succeed before Drain or Abort.
func (s *Server) Start(listener net.Listener) (err error) {
	if s.poller, err = netpoll.NewPoller(s.load.getBatchInterval); err != nil {
		listener.Close()
		return err
	}
	s.listener = listener
	s.tasks.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			s.addConnectionAfterDelay(conn)
		}
	})
	go s.runSweeps()
	return nil
}

// Drain closes the listener and tells clients to move. Each connection closes
// once its calls have ended.
func (s *Server) Drain() { s.stop((*connection).startDrain) }

// Abort closes the listener and the connections, which cancels all calls.
func (s *Server) Abort() { s.stop((*connection).close) }

// Wait returns after Drain or Abort, once all connections have closed and all
// calls have finished.
func (s *Server) Wait() { s.tasks.Wait() }

// MeasureLinkDelay returns how long output waits in a queue that most clients
// share. One goroutine calls it at intervals, which are its precision.
func (s *Server) MeasureLinkDelay() time.Duration { return s.link.measureDelay(time.Now()) }

// HasRecentLinkQueue reports whether output has arrived late at its clients within period.
// MeasureLinkDelay also counts output that never arrives, because the clients' hosts have just died.
func (s *Server) HasRecentLinkQueue(period time.Duration) bool {
	at := s.link.lateAcknowledgedAt.Load()
	return at != nil && time.Since(*at) < period
}

func (s *Server) stop(action func(*connection)) {
	s.mutex.Lock()
	s.isStopping = true
	s.mutex.Unlock()
	s.listener.Close()
	s.visitConnections(action)
}

func (s *Server) addConnection(conn net.Conn) {
	client := s.config.TakeClient(conn)
	var c *connection
	s.mutex.Lock()
	if !s.isStopping {
		c, _ = newConnection(s, conn, client) // The client connects again.
	}
	if c != nil {
		s.connections[c] = struct{}{}
		s.tasks.Add(1)
	}
	s.mutex.Unlock()
	if c == nil {
		client.Span.End()
		conn.Close()
		client.Close()
		return
	}
	c.removeFromLink = s.link.addSocket(conn.RemoteAddr(), c)
	c.start()
}

// removeConnection runs once c has closed and its calls have finished.
func (s *Server) removeConnection(c *connection) {
	defer s.tasks.Done()
	c.removeFromLink()
	c.client.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, c)
}

// visitConnections calls action on each connection, under its lock.
func (s *Server) visitConnections(action func(*connection)) {
	s.mutex.Lock()
	connections := slices.AppendSeq(make([]*connection, 0, len(s.connections)), maps.Keys(s.connections))
	s.mutex.Unlock()
	for _, c := range connections {
		c.mutex.Lock()
		action(c)
		c.unlockAndScheduleFlush()
	}
}

func (s *Server) hasStopped() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isStopping && len(s.connections) == 0
}
