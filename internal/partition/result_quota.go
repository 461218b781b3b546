package partition

import "github.com/handoffdb/handoffdb/internal/base/env"

// resultQuota is the state of a call whose result is large.
type resultQuota struct {
	client env.MeteredSender
	// reservedBytes are granted, and cover a result unless retry is running.
	reservedBytes int
	// retry is set while the call waits for a grant, and isRetrying while it runs.
	retry      func()
	isRetrying bool
}

// ReserveResult implements txn.Call.
func (c *call) ReserveResult(byteCount int, retry func()) (isGranted bool) {
	client, isMetered := c.client.(env.MeteredSender)
	if !isMetered || c.isAnswered {
		return true
	}
	if c.quota == nil {
		c.quota = &resultQuota{client: client}
	}
	q := c.quota
	switch {
	case q.isRetrying:
		q.isRetrying = false
		return true
	case q.retry != nil:
		// A new manager has taken over the call, which keeps its turn.
		q.retry = retry
		return false
	case q.reservedBytes >= byteCount:
		return true
	}
	q.release()
	if client.ReserveResponse(byteCount, c.GetRequest().SizeVT(), func() { c.worker.postBulk(func() { c.retryWithGrant(byteCount) }) }) {
		q.reservedBytes = byteCount
		return true
	}
	q.retry = retry
	return false
}

// WaitForResultMemory implements txn.Call.
func (c *call) WaitForResultMemory(byteCount int, read func()) {
	switch {
	case !c.ReserveResult(byteCount, read):
	case c.quota == nil || c.isAnswered:
		read()
	default:
		c.quota.retry = read
		c.retryWithGrant(byteCount)
	}
}

// retryWithGrant returns a grant that the retry does not use, since the call may now
// wait for a lock.
func (c *call) retryWithGrant(byteCount int) {
	q := c.quota
	retry := q.retry
	q.reservedBytes, q.retry, q.isRetrying = byteCount, nil, true
	if !c.isAnswered {
		retry()
	}
	if q.isRetrying {
		q.isRetrying = false
		q.release()
	}
}

// release may be called on nil.
func (q *resultQuota) release() {
	if q != nil && q.reservedBytes > 0 {
		q.client.Release(q.reservedBytes)
		q.reservedBytes = 0
	}
}
