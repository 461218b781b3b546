package partition

import "time"

// receiveLag measures how long a follower takes to receive the entries that its leader has
// applied. Unlike the list of lagging voters, it covers a voter that was never demoted.
type receiveLag struct {
	// targetIndex is the leader's applied index as of targetTime.
	targetIndex uint64
	targetTime  time.Duration
	// wasLate is set if the previous target took longer than lagGracePeriod.
	wasLate bool
}

func (r *replica) getLeaderAppliedIndex() uint64 {
	return r.log.Progress.FindEntry(r.group.GetLeaderID()).GetHeldIndex()
}

// updateReceiveLag sets the next target once the log has reached the previous one.
func (r *replica) updateReceiveLag() {
	lag, lastIndex, now := &r.receiveLag, r.log.GetLastIndex(), r.worker.loop.Now()
	if leaderIndex := r.getLeaderAppliedIndex(); lastIndex >= leaderIndex {
		*lag = receiveLag{}
	} else if lastIndex >= lag.targetIndex {
		*lag = receiveLag{targetIndex: leaderIndex, targetTime: now, wasLate: lag.targetIndex != 0 && now-lag.targetTime > lagGracePeriod}
	}
}

// isReceivingLate reports whether the log trails the leader's by more than lagGracePeriod.
func (r *replica) isReceivingLate() bool {
	lag := r.receiveLag
	return lag.targetIndex != 0 && r.hasHealthyLeader() && r.log.GetLastIndex() < r.getLeaderAppliedIndex() &&
		(lag.wasLate || r.worker.loop.Now()-lag.targetTime > lagGracePeriod)
}
