package client

import "sync"

const (
	// retryCost is the number of commits that pay for one retry after an overload,
	// so retries add at most a tenth to the load of an overloaded cluster.
	retryCost = 10
	// maxRetryDebt permits a burst of 100 retries.
	maxRetryDebt = 100 * retryCost
)

// retryBudget is a token bucket that commits refill. Its zero value is full.
type retryBudget struct {
	mutex sync.Mutex
	debt  int
}

func (b *retryBudget) recordCommit() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.debt = max(b.debt-1, 0)
}

// reserveRetry reports whether a retry is permitted, and charges for it.
func (b *retryBudget) reserveRetry() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.debt+retryCost > maxRetryDebt {
		return false
	}
	b.debt += retryCost
	return true
}
