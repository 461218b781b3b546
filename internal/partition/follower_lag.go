package partition

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// lagGracePeriod is how long a follower may lack committed entries without acknowledging
// any, and how long a new leader waits for its first acknowledgement, before it counts as lagging.
const lagGracePeriod = time.Second

func (l *leader) listFollowerLags() (lags []*api.FollowerLag) {
	if l.worker.loop.Now()-l.takeoverTime < lagGracePeriod {
		return nil
	}
	appliedIndex := l.replica.getAppliedIndex()
	l.visitFollowers(func(f *follower) {
		isUnreachable := !l.worker.view[f.nodeID].IsReachable
		isBehind := f.matchIndex < appliedIndex && (l.isFarBehind(f.nodeID) || f.quietTickCount > int(lagGracePeriod/tickInterval))
		if isUnreachable || isBehind {
			lags = append(lags, &api.FollowerLag{NodeId: f.nodeID, EntryCount: appliedIndex - min(f.matchIndex, appliedIndex), Unreachable: isUnreachable})
		}
	})
	return lags
}
