package router

import (
	"sync"
	"time"
)

const (
	// maxResendCount bounds the resends to one silent node per minResendInterval.
	maxResendCount = 8
	// maxPromptDelay is the longest round trip of a resend that shows the loss of the previous copy.
	// That copy had been unanswered for at least four times as long.
	maxPromptDelay = minResendInterval / 4
	// lossDuration is how long a loss lifts the limit. Each waiting call is checked within it.
	lossDuration = 2 * minResendInterval
)

// resendLimiter keeps the resends of unanswered requests independent of their number, unless
// they are useful. Its zero value is ready for concurrent use.
type resendLimiter struct {
	mutex    sync.Mutex
	byNodeID map[uint64]nodeResends
}

type nodeResends struct {
	// count is the number of resends in the period that ends at periodEndTime.
	count                      int
	periodEndTime, lossEndTime time.Duration
}

// acquireResend reports whether an unanswered request may be repeated to nodeID.
func (l *resendLimiter) acquireResend(nodeID uint64, now time.Duration) (isAllowed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byNodeID == nil {
		l.byNodeID = map[uint64]nodeResends{}
	}
	node := l.byNodeID[nodeID]
	if now >= node.periodEndTime {
		node.count, node.periodEndTime = 0, now+minResendInterval
	}
	node.count++
	l.byNodeID[nodeID] = node
	return node.count <= maxResendCount || now < node.lossEndTime
}

// recordAnswer takes the answer to a copy that acquireResend allowed at sendTime.
func (l *resendLimiter) recordAnswer(nodeID uint64, sendTime, now time.Duration) {
	if now-sendTime > maxPromptDelay {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	node := l.byNodeID[nodeID]
	node.lossEndTime = now + lossDuration
	l.byNodeID[nodeID] = node
}
