package partition

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/replication"
)

// lagGracePeriod is how long a follower may lack committed entries without acknowledging
// any, and how long a new leader waits for its first acknowledgement, before it counts as lagging.
const lagGracePeriod = time.Second

func (l *leader) listFollowerLags() (lags []*api.FollowerLag) {
	if l.worker.loop.Now()-l.takeoverTime < lagGracePeriod {
		return nil
	}
	appliedIndex := l.replica.getAppliedIndex()
	l.visitFollowers(func(f *replication.Follower) {
		isUnreachable := !l.worker.view[f.NodeID].IsReachable
		isBehind := f.GetMatchIndex() < appliedIndex && (f.IsFarBehind(l.replica.log) || f.GetQuietTickCount() > int(lagGracePeriod/tickInterval))
		if isUnreachable || isBehind {
			lags = append(lags, &api.FollowerLag{NodeId: f.NodeID, EntryCount: appliedIndex - min(f.GetMatchIndex(), appliedIndex), Unreachable: isUnreachable})
		}
	})
	return lags
}
