package budget

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// allowanceBytes is what an account may hold however full its pool is. ClientLimits.ConnectionBytes pays for it.
	allowanceBytes = 16 << 10

	// The accounts of one host may grow while they hold at most hostShareFactor times what is free, so
	// that many connections leave memory to other hosts. One that holds nothing may go to twice that.
	hostShareFactor = 7

	// maxSmallChargeBytes covers the overhead of a call, and a request without a value.
	maxSmallChargeBytes = 1 << 10

	// contendedStallTimeout applies while other connections may need the memory,
	// and ownStallTimeout while only the connection's own calls wait for it.
	contendedStallTimeout = 2 * time.Second
	ownStallTimeout       = 30 * time.Second
)

// pool is memory that the accounts of all connections share.
type pool struct {
	// capacityBytes is nominalBytes, unless Clients.FitPools has lowered it.
	capacityBytes atomic.Int64
	nominalBytes  int64
	usedBytes     atomic.Int64
	// excessWriteBytes is the sum of Client.ExcessWriteBytes, in the pool for responses.
	excessWriteBytes atomic.Int64
	// prefersSmallCharges gives them a quarter more of a share, so that a connection's large requests do not cause the refusal of its small ones.
	prefersSmallCharges bool
	// waiterCount counts the accounts with a waiting Reserve, and starvedCount
	// those of them that are within their share.
	waiterCount, starvedCount atomic.Int64
	sharedBuffers             sharedBuffers

	mutex sync.Mutex
	// released is closed and replaced after usedBytes falls.
	released chan struct{}
}

func newPool(capacityBytes int64) *pool {
	p := &pool{nominalBytes: capacityBytes, released: make(chan struct{}), sharedBuffers: sharedBuffers{referenceCounts: map[bufferKey]int{}}}
	p.capacityBytes.Store(capacityBytes)
	return p
}

func (p *pool) limitReservation(byteCount int64) int64 {
	if capacityBytes := p.capacityBytes.Load(); capacityBytes < p.nominalBytes {
		return min(byteCount, capacityBytes/4*3)
	}
	return byteCount
}

func (p *pool) getFreeBytes() int64 { return p.capacityBytes.Load() - p.usedBytes.Load() }

func (p *pool) getReleaseSignal() <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.released
}

func (p *pool) wakeWaiters() {
	if p.waiterCount.Load() > 0 {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		close(p.released)
		p.released = make(chan struct{})
	}
}

// Account is one connection's use of a pool. It may grow while it holds at most
// half as much as is free. One connection thus gets a third of an idle pool, the
// share of each falls as more compete, and a newcomer finds memory left.
// It is safe for concurrent use.
type Account struct {
	pool      *pool
	heldBytes atomic.Int64
	// hostBytes is what all accounts of the connection's host hold of the pool.
	hostBytes *atomic.Int64
	// turn lets one Reserve at a time wait on the pool.
	turn chan struct{}
	// part, unless nil, limits some of the calls that hold this account's memory.
	part *Account
}

func (a *Account) initialize(source *pool, hostBytes *atomic.Int64) {
	a.pool, a.hostBytes, a.turn = source, hostBytes, make(chan struct{}, 1)
}

func getPooledBytes(heldBytes int64) int64 { return max(heldBytes-allowanceBytes, 0) }

func isWithinShare(heldBytes, freeBytes int64) bool {
	return getPooledBytes(heldBytes) <= max(freeBytes, 0)/2
}

// limitFreeBytes keeps a share at a third of the pool, although the pool counts a shared buffer only once.
func (a *Account) limitFreeBytes(heldBytes, freeBytes int64) int64 {
	return min(freeBytes, a.pool.capacityBytes.Load()-getPooledBytes(heldBytes))
}

func (a *Account) isHostWithinShare(heldBytes, freeBytes int64) bool {
	if heldBytes <= allowanceBytes {
		freeBytes *= 2
	}
	return a.hostBytes.Load()/hostShareFactor <= freeBytes
}

// Charge accounts for memory that already exists, whether or not it fits.
func (a *Account) Charge(byteCount int64) {
	heldBytes := a.heldBytes.Add(byteCount)
	if change := getPooledBytes(heldBytes) - getPooledBytes(heldBytes-byteCount); change != 0 {
		a.hostBytes.Add(change)
		a.pool.usedBytes.Add(change)
		if change < 0 {
			a.pool.wakeWaiters()
		}
	}
}

// Release undoes a Charge, a TryCharge or a Reserve.
func (a *Account) Release(byteCount int64) { a.Charge(-byteCount) }

// TryCharge charges byteCount if the share and the pool allow it.
func (a *Account) TryCharge(byteCount int64) bool {
	for {
		heldBytes := a.heldBytes.Load()
		change := getPooledBytes(heldBytes+byteCount) - getPooledBytes(heldBytes)
		if change > 0 {
			usedBytes := a.pool.usedBytes.Load()
			freeBytes := a.pool.capacityBytes.Load() - usedBytes
			sharedBytes := a.limitFreeBytes(heldBytes, freeBytes)
			if a.pool.prefersSmallCharges && byteCount <= maxSmallChargeBytes {
				sharedBytes += sharedBytes / 4
			}
			if change > freeBytes || !isWithinShare(heldBytes, sharedBytes) || !a.isHostWithinShare(heldBytes, sharedBytes) {
				return false
			}
			if !a.pool.usedBytes.CompareAndSwap(usedBytes, usedBytes+change) {
				continue
			}
		}
		if a.heldBytes.CompareAndSwap(heldBytes, heldBytes+byteCount) {
			if change != 0 {
				a.hostBytes.Add(change)
			}
			return true
		}
		a.pool.usedBytes.Add(-change)
		a.pool.wakeWaiters()
	}
}

// Reserve waits until TryCharge succeeds. byteCount must be below the pool's capacity.
func (a *Account) Reserve(ctx context.Context, byteCount int64) error {
	return a.reserveInTurn(ctx, byteCount, a.turn)
}

func (a *Account) reserveInTurn(ctx context.Context, byteCount int64, turn chan struct{}) error {
	if a.TryCharge(byteCount) {
		return nil
	}
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	a.pool.waiterCount.Add(1)
	defer a.pool.waiterCount.Add(-1)
	for ctx.Err() == nil {
		released := a.pool.getReleaseSignal()
		// The pool may have shrunk below byteCount since the caller chose it.
		if awaitedBytes := a.pool.limitReservation(byteCount); a.TryCharge(awaitedBytes) {
			a.Charge(byteCount - awaitedBytes)
			return nil
		}
		var starvedCount int64
		if a.IsWithinShare() {
			starvedCount = 1
		}
		a.pool.starvedCount.Add(starvedCount)
		select {
		case <-released:
		case <-ctx.Done():
		}
		a.pool.starvedCount.Add(-starvedCount)
	}
	return context.Cause(ctx)
}

// IsWithinShare reports whether the account may grow.
func (a *Account) IsWithinShare() bool {
	heldBytes := a.heldBytes.Load()
	return heldBytes <= allowanceBytes || isWithinShare(heldBytes, a.limitFreeBytes(heldBytes, a.pool.getFreeBytes()))
}

// IsFarBeyondShare reports whether the account, without the caller's ownBytes, holds clearly more than
// the largest share, which is a third of the pool. It implies that IsWithinShare is false.
func (a *Account) IsFarBeyondShare(ownBytes int64) bool {
	return getPooledBytes(a.heldBytes.Load()-ownBytes) > a.pool.capacityBytes.Load()/8*3
}

// IsOverdrawn reports whether Charge has taken the pool far past its capacity, and this account has a part in that.
func (a *Account) IsOverdrawn() bool {
	return a.heldBytes.Load() > allowanceBytes && a.pool.getFreeBytes() < -a.pool.capacityBytes.Load()/2
}

// IsPoolFull reports whether Charge has used up the pool.
func (a *Account) IsPoolFull() bool { return a.pool.getFreeBytes() <= 0 }

// IsPoolContended reports whether more than half of the pool is used.
func (a *Account) IsPoolContended() bool {
	return a.pool.getFreeBytes() < a.pool.capacityBytes.Load()/2
}

// GetStallTimeout returns how long a call may hold the account's memory while
// its client neither sends nor reads. Zero stands for no limit, because nobody needs the memory.
func (a *Account) GetStallTimeout() time.Duration {
	switch {
	case a.heldBytes.Load() <= allowanceBytes:
		return 0
	case a.IsPoolContended() || a.pool.starvedCount.Load() > 0:
		return contendedStallTimeout
	case a.part != nil && a.part.heldBytes.Load() > 0 && a.part.pool.starvedCount.Load() > 0:
		return contendedStallTimeout
	case !a.IsWithinShare(), a.part != nil && !a.part.IsWithinShare():
		return ownStallTimeout
	}
	return 0
}

// GetCapacity returns the size of the pool.
func (a *Account) GetCapacity() int64 { return a.pool.capacityBytes.Load() }
