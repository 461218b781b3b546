package txn

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// Clients and nodes of format version 3 send no loss counts. For their requests, clocks approximate
// the checks of loss_counts.go, and miss a loss if they are ahead by more than its outage lasted.

// refuseIfCommitMayBeLost ends c if an earlier copy of its commit may precede the loss. A detached
// commit has no age, so its home judges it by the tag. Its other participants get it only with
// an epoch, or after the home has reported it as undecided.
func (m *Manager) refuseIfCommitMayBeLost(c *transaction) (isRefused bool) {
	request, lostBefore := c.call.GetRequest(), m.partition.State.LostBefore
	if request.FirstCopyAgeMs == 0 || lostBefore == 0 || getHeader(request).HasLossCounts {
		return false
	}
	isRefused = m.ClusterTag != 0 && m.lacksResumptionTag(c.ID)
	if request.FirstCopyAgeMs != api.UnknownCopyAgeMs {
		age := m.getFirstCopyAge(c.call)
		// This node's wall clock may be ahead. Without the tag, only LoadTime then proves that the first copy follows the loss.
		isRefused = m.Loop.Now()-age < m.partition.LoadTime && (isRefused || m.Runtime.GetWallTime()-int64(age) < lostBefore)
	}
	if isRefused {
		m.logOutcome(c, api.NewLostOutcome(nil))
	}
	return isRefused
}

// isFirstCopyBefore reports whether the first copy of the commit of call was sent before lossTime.
// This node's clock tells nothing while it is behind lossTime.
func (m *Manager) isFirstCopyBefore(call Call, lossTime int64) bool {
	sinceLoss := time.Duration(m.Runtime.GetWallTime() - lossTime)
	return sinceLoss >= 0 && sinceLoss < m.getFirstCopyAge(call)
}

// getFirstCopyAge returns the least time that has passed since the first copy of a commit was sent.
func (m *Manager) getFirstCopyAge(call Call) time.Duration {
	age := m.Loop.Now() - call.GetArrivalTime()
	if ageMs := call.GetRequest().FirstCopyAgeMs; ageMs != api.UnknownCopyAgeMs {
		age += time.Duration(ageMs) * time.Millisecond
	}
	return age
}

func (m *Manager) isPreparedBeforeLoss(status *api.Status) bool {
	return status.PrepareTimestamp < m.partition.State.LostBefore
}
