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

// updateTarget sets the next target once the log, which ends at lastIndex, has reached the previous one.
func (l *receiveLag) updateTarget(lastIndex, leaderIndex uint64, now time.Duration) {
	if lastIndex >= leaderIndex {
		*l = receiveLag{}
	} else if lastIndex >= l.targetIndex {
		*l = receiveLag{targetIndex: leaderIndex, targetTime: now, wasLate: l.targetIndex != 0 && now-l.targetTime > lagGracePeriod}
	}
}

// isLate reports whether the log trails the leader's by more than lagGracePeriod.
func (l *receiveLag) isLate(lastIndex, leaderIndex uint64, now time.Duration) bool {
	return l.targetIndex != 0 && lastIndex < leaderIndex && (l.wasLate || now-l.targetTime > lagGracePeriod)
}

func (r *replica) getLeaderAppliedIndex() uint64 {
	return r.log.Progress.FindEntry(r.group.GetLeaderID()).GetHeldIndex()
}

func (r *replica) isReceivingLate() bool {
	return r.receiveLag.isLate(r.log.GetLastIndex(), r.getLeaderAppliedIndex(), r.worker.loop.Now()) && r.hasHealthyLeader()
}
