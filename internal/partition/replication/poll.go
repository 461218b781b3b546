package replication

import (
	"time"

	"github.com/handoffdb/handoffdb/internal/util/pacing"
)

// maxUnpacedPollCount is how often a follower that answers without progress is polled before
// that counts as a retry. It takes two polls to convey a commit index and to learn of its apply.
const maxUnpacedPollCount = 2

// followerPoll describes the last heartbeat and probe that a tick or a changed view caused.
type followerPoll struct {
	sendTime time.Duration
	// These are the follower's at sendTime.
	responseCount            int
	matchIndex, appliedIndex uint64
	// repeatCount counts the polls since the follower's last progress.
	repeatCount int
}

// AllowPoll reports whether a tick may poll the follower. pacer decides if the previous poll
// is unanswered, or several have been answered without progress.
func (f *Follower) AllowPoll(pacer *pacing.Pacer, now time.Duration) bool {
	if f.matchIndex != f.poll.matchIndex || f.appliedIndex != f.poll.appliedIndex {
		f.poll.repeatCount = 0
	}
	isRetry := f.responseCount == f.poll.responseCount || f.poll.repeatCount >= maxUnpacedPollCount
	if isRetry && !pacer.AllowRetry(now, f.poll.sendTime) {
		return false
	}
	f.recordPoll(now)
	return true
}

func (f *Follower) recordPoll(now time.Duration) {
	f.poll = followerPoll{now, f.responseCount, f.matchIndex, f.appliedIndex, f.poll.repeatCount + 1}
}
