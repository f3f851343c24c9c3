package backfill

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/base/scheduler"
)

// A member proposes a write only once it has the values that apply will read. If the store fails just then, the other
// downloading members get those values from it. Each would otherwise wait for a value of another, and no lease could be renewed.
//
// A message is peerMessagePrefix, a file's name, a range and, in a response, its content. The receiver verifies that
// like a response of the store. A new format needs a new prefix, and a release without this one ignores the message.
const (
	peerMessagePrefix = "\x7fblob/1/"
	// The time between two requests to peers for one range doubles between these.
	minPeerDelay = 250 * time.Millisecond
	maxPeerDelay = 2 * time.Second
	// maxPeerResponseBytes bounds the responses to one request, by the number of peers that receive it.
	maxPeerResponseBytes = 8 << 20
	// For peerPreferenceTime after a peer has been faster than the store, a request goes to peers at once.
	peerPreferenceTime = 5 * time.Second
	maxPeerTaskCount   = 64
)

// Peers reaches the other members. A message may be lost.
type Peers interface {
	ListPeerIDs() []uint64
	// SendToPeer does not block.
	SendToPeer(memberID uint64, message []byte)
}

type peerMessage struct {
	senderID uint64
	rangeKey
	// content is empty in a request.
	content []byte
}

// peerExchange is the state of the ranges that come from peers or go to them.
type peerExchange struct {
	peers Peers
	// responses wait for runRequests, so that nothing writes after Close. taskCount includes them.
	responses      []peerMessage
	taskCount      int
	preferredUntil time.Duration
}

// SetPeers lets the download exchange ranges with peers.
func (d *Download) SetPeers(peers Peers) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.exchange.peers = peers
}

// IsPeerMessage reports whether message is for Download.ReceivePeerMessage.
func IsPeerMessage(message []byte) bool { return bytes.HasPrefix(message, []byte(peerMessagePrefix)) }

func encodePeerMessage(key rangeKey, content []byte) []byte {
	w := codec.Writer(peerMessagePrefix)
	w.WriteString(key.file.stored.Name)
	w.WriteInt(key.start)
	w.WriteInt(key.end)
	w.WriteBytes(content)
	return w
}

func (d *Download) decodePeerMessage(senderID uint64, data []byte) (message peerMessage, isValid bool) {
	r := codec.NewReader(bytes.TrimPrefix(data, []byte(peerMessagePrefix)))
	message = peerMessage{senderID, rangeKey{d.files[r.ReadString()], r.ReadInt(), r.ReadInt()}, r.ReadBytes()}
	if r.Finish() != nil || message.file == nil || message.start < 0 || message.end <= message.start || message.end > message.file.stored.Size {
		return message, false
	}
	return message, message.getSize() <= maxUnitsPerRange*message.file.table.UnitSize && (len(message.content) == 0 || int64(len(message.content)) == message.getSize())
}

// ReceivePeerMessage does not block. It also answers once the download is complete.
func (d *Download) ReceivePeerMessage(memberID uint64, data []byte) {
	message, isValid := d.decodePeerMessage(memberID, data)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch x := &d.exchange; {
	case !isValid || x.peers == nil || x.taskCount >= maxPeerTaskCount:
	case len(message.content) > 0 && d.ranges.requests[message.rangeKey] != nil && d.ctx.Err() == nil:
		message.content = bytes.Clone(message.content)
		x.responses, x.taskCount = append(x.responses, message), x.taskCount+1
		d.wakeup.Notify()
	case len(message.content) == 0 && message.file.isLocal(message.start, message.end):
		peers := x.peers
		x.taskCount++
		d.config.Scheduler.Go(func() { d.answerPeer(peers, message) })
	}
}

// answerPeer opens the file only for reading, because the database may have removed it.
func (d *Download) answerPeer(peers Peers, request peerMessage) {
	if file, err := d.config.FS.Open(request.file.path); err == nil {
		content := make([]byte, request.getSize())
		count, _ := file.ReadAt(content, request.start) // A short read counts as no answer.
		if _ = file.Close(); count == len(content) {
			peers.SendToPeer(request.senderID, encodePeerMessage(request.rangeKey, content))
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.exchange.taskCount--
}

// storePeerResponse returns only errors of the local disk. A peer with another checkpoint has other content.
func (d *Download) storePeerResponse(response peerMessage) error {
	isMatch := response.file.matchesUnits(response.content, response.start)
	if isMatch {
		if err := response.file.storeUnits(response.content, response.start); err != nil {
			return err
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.exchange.taskCount--
	if request := d.ranges.requests[response.rangeKey]; isMatch && request != nil {
		d.exchange.preferredUntil = d.config.Scheduler.Now() + peerPreferenceTime
		d.ranges.finishRequest(request, nil)
	}
	return nil
}

// waitForWriterRequest is request.finished.Wait, and asks the peers while the store does not deliver.
func (d *Download) waitForWriterRequest(ctx context.Context, request *rangeRequest) error {
	for delay := minPeerDelay; ; delay = min(2*delay, maxPeerDelay) {
		if !d.askPeers(request, delay > minPeerDelay) {
			return request.finished.Wait(ctx)
		}
		if err := waitForLatch(ctx, d.config.Scheduler, request.finished, delay); !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
}

func waitForLatch(ctx context.Context, tasks scheduler.Scheduler, latch scheduler.Latch, timeout time.Duration) error {
	ctx, cancel := tasks.WithTimeout(ctx, timeout)
	defer cancel()
	return latch.Wait(ctx)
}

// askPeers returns false if SetPeers was not called.
func (d *Download) askPeers(request *rangeRequest, isLate bool) (hasPeers bool) {
	d.mutex.Lock()
	peers, isPreferred := d.exchange.peers, d.config.Scheduler.Now() < d.exchange.preferredUntil
	needsPeers := !request.isFinished && (request.failureCount > 0 || (isLate || isPreferred) && request.getSize() <= maxSmallRangeBytes)
	d.mutex.Unlock()
	if peers == nil || !needsPeers {
		return peers != nil
	}
	ids, message, firstIndex := peers.ListPeerIDs(), encodePeerMessage(request.rangeKey, nil), d.config.Scheduler.Uint64()>>1
	for offset := range min(uint64(len(ids)), uint64(maxPeerResponseBytes/request.getSize())) {
		peers.SendToPeer(ids[(firstIndex+offset)%uint64(len(ids))], message)
	}
	return true
}
