package client

import (
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
)

const (
	// maxRetryCredit is the number of bytes that can be repeated at once.
	maxRetryCredit = 256 << 10
	// retryCreditPerSecond keeps some repetitions going while no write succeeds.
	retryCreditPerSecond = 32 << 10
	// A write that succeeds at once earns this fraction of its size.
	firstAttemptEarning = 0.1
	// A repeated write that succeeds earns this multiple of its size, so the backlog drains exponentially after an overload.
	repetitionEarning = 2
)

// retryBudget bounds the bytes of writes that are sent again after a refusal for overload. Those
// copies would otherwise fill the members' links, which the log and lease renewals need (journal/retry-budget.md).
type retryBudget struct {
	mutex sync.Mutex
	// debt is the used part of maxRetryCredit at updatedAt. It exceeds that after a write larger than the credit.
	debt      float64
	updatedAt time.Time
}

// getRetryCost has a cap, so that the largest write is repeated within seconds.
func getRetryCost(request any) float64 {
	message, _ := request.(proto.Message)
	return min(float64(proto.Size(message)), maxRetryCredit/4)
}

// takeCredit reports whether request may be repeated now.
func (b *retryBudget) takeCredit(request any) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	b.debt, b.updatedAt = max(b.debt-now.Sub(b.updatedAt).Seconds()*retryCreditPerSecond, 0), now
	if b.debt >= maxRetryCredit {
		return false
	}
	b.debt += getRetryCost(request)
	return true
}

func (b *retryBudget) observeSuccess(request any, tookCredit bool) {
	earning := firstAttemptEarning
	if tookCredit {
		earning = repetitionEarning
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.debt > 0 {
		b.debt = max(b.debt-earning*getRetryCost(request), 0)
	}
}
