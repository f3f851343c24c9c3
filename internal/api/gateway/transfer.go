package gateway

import (
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/base/budget"
)

const (
	// requestCopyCount is the number of copies of a request: the text, the buffer's
	// spare capacity, the decoded message and its encoding for the log.
	requestCopyCount = 3
	// minWatchedBytes is the size from which a transfer is checked for a stall.
	minWatchedBytes    = 4 << 10
	maxPieceBytes      = 64 << 10
	stallCheckInterval = 250 * time.Millisecond
)

var (
	errNoMemory = rpctypes.ErrGRPCRequestTooManyRequests
	// errResponseDropped is Internal, so that clients do not repeat a write.
	errResponseDropped = status.Error(codes.Internal, "tailrace: the member has no memory for the response; if the call is a write, it has taken effect")
)

// transfer charges the messages of one HTTP exchange to its connection, and
// interrupts one that stalls while others need the memory. One goroutine may
// read while another writes.
type transfer struct {
	client     *budget.Client
	priority   budget.Priority
	writer     http.ResponseWriter
	controller *http.ResponseController
	source     io.Reader
	pacer      pacer
	// keepsMessagesWhole makes each write one HTTP chunk, which some watch clients parse as one message.
	keepsMessagesWhole bool

	// input is the charge for requests, and messageBytes what has arrived of the current one.
	input        budget.Allocation
	messageBytes int64
	inputStall   *stallTimer
}

func newTransfer(client *budget.Client, writer http.ResponseWriter, body io.Reader) *transfer {
	return &transfer{client: client, writer: writer, controller: http.NewResponseController(writer), source: body}
}

// Read reads the request body.
func (t *transfer) Read(buffer []byte) (int, error) {
	count, err := t.source.Read(buffer)
	if !t.chargeInput(requestCopyCount * int64(count)) {
		return 0, errNoMemory
	}
	if t.messageBytes += int64(count); t.inputStall != nil {
		t.inputStall.addBytes(count)
	} else if t.messageBytes >= minWatchedBytes {
		t.inputStall = t.startStallTimer(&t.client.Requests, t.controller.SetReadDeadline)
	}
	return count, err
}

// chargeInput reports whether byteCount fits. The charge lasts until releaseInput.
func (t *transfer) chargeInput(byteCount int64) bool {
	return t.client.Resize(&t.input, &t.client.Requests, t.priority, t.input.GetSize()+byteCount)
}

// checkOverdraft ends a call whose response would add to a pool that is far past its capacity, as the gRPC transport does.
func (t *transfer) checkOverdraft() error {
	if t.client.Responses.IsOverdrawn() {
		t.client.CountReset()
		return errResponseDropped
	}
	return nil
}

// endMessage follows the last Read of a request message.
func (t *transfer) endMessage() {
	if t.inputStall != nil {
		t.inputStall.stop()
	}
	t.inputStall, t.messageBytes = nil, 0
}

func (t *transfer) releaseInput() {
	t.client.Resize(&t.input, &t.client.Requests, t.priority, 0)
}

func (t *transfer) close() {
	t.endMessage()
	t.releaseInput()
}

// write sends text in pieces, each of which shows the client's progress, unless keepsMessagesWhole is set.
func (t *transfer) write(text []byte) error {
	if len(text) < minWatchedBytes {
		_, err := t.writer.Write(text)
		return err
	}
	t.client.Responses.Charge(int64(len(text)))
	defer t.client.Responses.Release(int64(len(text)))
	timer := t.startStallTimer(&t.client.Responses, t.controller.SetWriteDeadline)
	defer timer.stop()
	pieceBytes := maxPieceBytes
	if t.keepsMessagesWhole {
		// One write shows no progress, so it gets the time that a fast client needs.
		const assumedRate = 64 * budget.MinTransferRate
		pieceBytes = len(text)
		timer.addBytes(len(text) / (assumedRate / budget.MinTransferRate))
	}
	for piece := range slices.Chunk(text, pieceBytes) {
		if _, err := t.writer.Write(piece); err != nil {
			return err
		}
		timer.addBytes(len(piece))
	}
	return nil
}

// stallTimer interrupts a transfer that falls behind budget.MinTransferRate.
type stallTimer struct {
	mutex sync.Mutex
	// timer is nil after stop.
	timer *time.Timer
	// coveredUntil is the time up to which the bytes so far meet the rate.
	coveredUntil time.Time
}

func (t *transfer) startStallTimer(account *budget.Account, setDeadline func(time.Time) error) *stallTimer {
	s := &stallTimer{coveredUntil: time.Now()}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.timer = time.AfterFunc(stallCheckInterval, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		switch timeout := account.GetStallTimeout(); {
		case s.timer == nil:
		case timeout > 0 && time.Since(s.coveredUntil) >= timeout:
			t.client.CountReset()
			_ = setDeadline(time.Now()) // It fails only on a closed connection.
		default:
			s.timer.Reset(stallCheckInterval)
		}
	})
	return s
}

// addBytes gives no credit for a fast start, which would let a partial request stall for long.
func (s *stallTimer) addBytes(byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now := time.Now(); s.coveredUntil.After(now) {
		s.coveredUntil = now
	}
	s.coveredUntil = s.coveredUntil.Add(time.Duration(byteCount) * (time.Second / budget.MinTransferRate))
}

func (s *stallTimer) stop() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.timer.Stop()
	s.timer = nil
}
