package peer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
)

const (
	// maxProvenCount bounds the remembered processes, and with it the size of an introduction.
	maxProvenCount      = 256
	maxProofMessageSize = 16 << 10
	// A challenge serves all handshakes that begin within challengeReusePeriod, and is deleted after challengeLifetime.
	challengeReusePeriod = 5 * time.Second
	challengeLifetime    = 3 * challengeReusePeriod
	// refusalPeriod is how long a process on another prefix is refused without a store request.
	refusalPeriod = 10 * time.Minute
)

var (
	errOtherPrefix      = errors.New("peer does not use the same live bucket prefix")
	errOtherIncarnation = errors.New("peer has opened the cluster before or after another move")
	errStillRefused     = errors.New("peer was found on another bucket prefix")
)

// prover lets the two ends of a connection prove that they use the same live prefix.
// A copy of the prefix has the cluster ID and the CA, so TLS cannot tell.
//
// Each end creates an object with a random key, its challenge, and the other must
// find it. A copy lacks what is written after it was taken, and a one-way replica
// passes in one direction only. Using the same prefix is transitive, so two processes
// that have proved it to a common process, or to each other, need no store request.
// That lets a member reconnect during a store outage, even to a restarted peer.
//
// Both ends must also have opened the same incarnation of the prefix. A member that has
// missed a move and the move back finds every challenge, but follows another log.
type prover struct {
	store       objectstore.Store
	incarnation cluster.Incarnation
	// requestTimeout is below the idle timeout of the end that waits for the result.
	requestTimeout time.Duration
	processID      uint64
	ctx            context.Context
	goroutines     *sync.WaitGroup

	mutex sync.Mutex
	// provenIDs are process IDs, the most recently connected last.
	provenIDs    []uint64
	refusalTimes map[uint64]time.Time
	challenge    *challenge
}

// The messages of a proof, in order. Both ends send each before they read it.
type (
	introduction struct {
		ProcessID uint64   `json:"process_id"`
		ProvenIDs []uint64 `json:"proven_ids"`
		// MoveID is that of the cluster.Incarnation. Releases up to 0.4 omit it.
		MoveID *uint64 `json:"move_id"`
	}
	challengeMessage struct {
		ID uint64 `json:"challenge_id"`
	}
	verdict struct {
		IsFound bool `json:"found"`
	}
	// confirmation follows a negative verdict. It rules out that a slow handshake outlived the challenge.
	confirmation struct {
		IsChallengeIntact bool `json:"challenge_intact"`
	}
)

func (i introduction) listIDs() []uint64 { return append(slices.Clone(i.ProvenIDs), i.ProcessID) }

// challenge is an object that this process created. err is valid once created is closed.
type challenge struct {
	id        uint64
	startedAt time.Time
	created   chan struct{}
	err       error
	isDeleted atomic.Bool
}

// newProver runs its background requests in goroutines, and deletes its challenges when ctx ends.
func newProver(ctx context.Context, goroutines *sync.WaitGroup, store objectstore.Store, incarnation cluster.Incarnation, idleTimeout time.Duration) *prover {
	return &prover{
		store: store, incarnation: incarnation, requestTimeout: min(idleTimeout, defaultIdleTimeout) * 5 / 6, processID: rand.Uint64(),
		ctx: ctx, goroutines: goroutines, refusalTimes: map[uint64]time.Time{},
	}
}

// exchangeMessages sends own and returns the other end's message of the same type.
func exchangeMessages[Message any](s stream, own Message) (other Message, err error) {
	body, err := json.Marshal(own)
	if err != nil {
		return other, err
	}
	writeMessage(s.writer, body)
	if err := s.flush(); err != nil {
		return other, err
	}
	if body, err = readMessage(s.reader, maxProofMessageSize); err != nil {
		return other, err
	}
	return other, json.Unmarshal(body, &other)
}

// provePrefix returns nil if the other end of s, which calls it too, uses the same prefix.
func (p *prover) provePrefix(ctx context.Context, s stream) error {
	p.mutex.Lock()
	own := introduction{ProcessID: p.processID, ProvenIDs: slices.Clone(p.provenIDs), MoveID: &p.incarnation.MoveID}
	p.mutex.Unlock()
	other, err := exchangeMessages(s, own)
	if err != nil {
		return err
	}
	if other.MoveID != nil && *other.MoveID != p.incarnation.MoveID {
		return fmt.Errorf("%w: it has move %x, and this member %x", errOtherIncarnation, *other.MoveID, p.incarnation.MoveID)
	}
	ownIDs := own.listIDs()
	if !slices.ContainsFunc(other.listIDs(), func(id uint64) bool { return slices.Contains(ownIDs, id) }) {
		if p.isRefused(other.ProcessID) {
			return errStillRefused
		}
		if err = p.exchangeChallenges(ctx, s, other); errors.Is(err, errOtherPrefix) {
			p.recordRefusal(other.ProcessID)
		}
		if err != nil {
			return err
		}
	}
	p.recordProof(other.ProcessID)
	return nil
}

func (p *prover) exchangeChallenges(ctx context.Context, s stream, peer introduction) error {
	own := p.getChallenge()
	if <-own.created; own.err != nil {
		return own.err
	}
	other, err := exchangeMessages(s, challengeMessage{own.id})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, p.requestTimeout)
	defer cancel()
	var identityCheck errgroup.Group
	if peer.MoveID == nil {
		identityCheck.Go(func() error { return p.checkIncarnation(ctx) })
	}
	_, err = p.store.Get(ctx, cluster.FormatProofKey(other.ID))
	if identityErr := identityCheck.Wait(); identityErr != nil || err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return cmp.Or(identityErr, err)
	}
	ownVerdict := verdict{IsFound: err == nil}
	otherVerdict, err := exchangeMessages(s, ownVerdict)
	if err != nil || (ownVerdict.IsFound && otherVerdict.IsFound) {
		return err
	}
	isIntact := !own.isDeleted.Load()
	confirmed, err := exchangeMessages(s, confirmation{isIntact})
	switch {
	case err != nil:
		return err
	case !isIntact || !confirmed.IsChallengeIntact:
		return errors.New("challenge was deleted during the handshake")
	}
	return fmt.Errorf("%w (this member sees the peer's writes: %t, the peer sees this member's: %t)", errOtherPrefix, ownVerdict.IsFound, otherVerdict.IsFound)
}

// checkIncarnation keeps this member from a peer that cannot name its incarnation, and may have opened a later one.
func (p *prover) checkIncarnation(ctx context.Context) error {
	body, err := p.store.Get(ctx, cluster.IdentityKey)
	if err == nil {
		err = p.incarnation.CheckObject(body)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", cluster.IdentityKey, err)
	}
	return nil
}

// getChallenge shares one object between handshakes, so that joining many members takes one PUT.
func (p *prover) getChallenge() *challenge {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.challenge == nil || time.Since(p.challenge.startedAt) > challengeReusePeriod {
		started := &challenge{id: rand.Uint64(), startedAt: time.Now(), created: make(chan struct{})}
		p.challenge = started
		p.goroutines.Go(func() { p.runChallenge(started) })
	}
	return p.challenge
}

func (p *prover) runChallenge(c *challenge) {
	key := cluster.FormatProofKey(c.id)
	ctx, cancel := context.WithTimeout(p.ctx, p.requestTimeout)
	c.err = p.store.Put(ctx, key, nil)
	cancel()
	if c.err != nil {
		p.mutex.Lock()
		if p.challenge == c {
			p.challenge = nil
		}
		p.mutex.Unlock()
	}
	close(c.created)
	select {
	case <-time.After(challengeLifetime):
	case <-p.ctx.Done():
	}
	c.isDeleted.Store(true)
	ctx, cancel = context.WithTimeout(context.WithoutCancel(p.ctx), p.requestTimeout)
	defer cancel()
	_ = p.store.Delete(ctx, key) // The collector deletes what remains.
}

func (p *prover) recordProof(processID uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.provenIDs = append(slices.DeleteFunc(p.provenIDs, func(id uint64) bool { return id == processID }), processID)
	p.provenIDs = p.provenIDs[max(0, len(p.provenIDs)-maxProvenCount):]
}

func (p *prover) recordRefusal(processID uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.refusalTimes[processID] = time.Now()
}

func (p *prover) isRefused(processID uint64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.refusalTimes, func(_ uint64, refusedAt time.Time) bool { return time.Since(refusedAt) > refusalPeriod })
	_, isRefused := p.refusalTimes[processID]
	return isRefused
}
