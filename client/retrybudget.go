package client

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
)

const (
	// idleRetryCredit is the number of bytes that a client can repeat without having earned them. It is small, because a fleet has thousands of clients.
	idleRetryCredit = 4 << 10
	// retryCreditLifetime is the time constant with which the credit returns to idleRetryCredit, so that it follows the client's present rate.
	retryCreditLifetime = 5 * time.Second
	// A write that succeeds at once earns this fraction of its size.
	firstAttemptEarning = 0.1
	// A repeated write that succeeds earns this multiple of its size, so the backlog drains exponentially after an overload.
	repetitionEarning = 2
	// Without credit, one write is repeated as a probe in each interval. The interval doubles while the overload lasts.
	minProbeInterval = 500 * time.Millisecond
	maxProbeInterval = 4 * time.Second
	// probeBytesPerSecond lengthens the first interval for a large write.
	probeBytesPerSecond = 8 << 10
)

// retryBudget bounds the bytes of writes that are sent again in an overload. Those copies would
// otherwise fill the members' links, which the log and lease renewals need (journal/retry-budget.md).
type retryBudget struct {
	mutex sync.Mutex
	// surplus is the credit above idleRetryCredit at updatedAt, in bytes. It can be negative.
	surplus   float64
	updatedAt time.Time
	// probeAt is when the next write without credit may be repeated, which is after about probeInterval.
	probeAt       time.Time
	probeInterval time.Duration
}

func getRequestBytes(request any) float64 {
	message, _ := request.(proto.Message)
	return float64(proto.Size(message))
}

func (b *retryBudget) decaySurplus(now time.Time) {
	b.surplus, b.updatedAt = b.surplus*math.Exp(-now.Sub(b.updatedAt).Seconds()/retryCreditLifetime.Seconds()), now
}

// takeCredit reports whether request may be repeated now.
func (b *retryBudget) takeCredit(request any) bool {
	cost := getRequestBytes(request)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	if b.decaySurplus(now); cost <= idleRetryCredit+b.surplus {
		b.surplus -= cost
		return true
	}
	if now.Before(b.probeAt) {
		return false
	}
	// A waiting write asks again within maxBackoff, so a probe that nobody took belongs to an earlier overload.
	isProbe := now.Sub(b.probeAt) <= maxBackoff
	if b.probeInterval = min(2*b.probeInterval, maxProbeInterval); !isProbe {
		b.probeInterval = min(max(time.Duration(cost)*time.Second/probeBytesPerSecond, minProbeInterval), maxProbeInterval)
	}
	b.probeAt = now.Add(b.probeInterval - rand.N(b.probeInterval/2))
	return isProbe
}

func (b *retryBudget) observeSuccess(request any, tookCredit bool) {
	earning := firstAttemptEarning * getRequestBytes(request)
	if tookCredit {
		earning *= repetitionEarning / firstAttemptEarning
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.decaySurplus(time.Now())
	b.surplus += earning
}
