package txn

import "time"

const (
	// fenceInterval limits one event loop to 1,000 refusals per second for unknown
	// transactions, which take less than a tenth of a core on each replica.
	fenceInterval = time.Millisecond
	// fenceBurst admits at once the queries that follow a failover, one for each commit
	// whose context was lost and is not rebuilt. It equals a loop's limit of unapplied proposals.
	fenceBurst = 4096 * fenceInterval
	// maxFenceRetryDelay bounds the wait of a refused query.
	maxFenceRetryDelay = time.Second
)

// fencePacer limits the log entries that status queries cause, and spreads the
// retries of refused queries, since refusing them also takes CPU from payments.
type fencePacer struct {
	// The admitted queries have used the rate up to spentTime, and the refused
	// ones return until retryTime.
	spentTime, retryTime time.Duration
}

// admit reports whether a query may log a refusal now, and charges for it.
func (p *fencePacer) admit(now time.Duration) bool {
	if p.spentTime-now >= fenceBurst {
		return false
	}
	p.spentTime = max(p.spentTime, now) + fenceInterval
	return true
}

// reserveRetry returns how long a refused query should wait.
func (p *fencePacer) reserveRetry(now time.Duration) time.Duration {
	p.retryTime = min(max(p.retryTime+fenceInterval, now+minRetryDelay), now+maxFenceRetryDelay)
	return p.retryTime - now
}
