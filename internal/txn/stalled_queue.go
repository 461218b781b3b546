package txn

// updateStalledWait excludes the wait of c from GetWaiterCount while one holder has blocked
// it or others for outageDelay. That holder waits for its client or for an unavailable
// partition, so its queue says nothing about the load, and must not cause shedding.
func (m *Manager) updateStalledWait(c *context) {
	isStalled := false
	for blocker := range m.locks.ListBlockers(&c.Owner) {
		if blocker.Value.blockingTime == 0 {
			blocker.Value.blockingTime = m.Loop.Now()
		}
		isStalled = m.Loop.Now()-blocker.Value.blockingTime >= outageDelay
		break
	}
	m.setWaitStalled(c, isStalled)
}

func (m *Manager) setWaitStalled(c *context, isStalled bool) {
	if c.isWaitStalled == isStalled {
		return
	}
	if c.isWaitStalled = isStalled; isStalled {
		m.addWaiters(-1)
	} else {
		m.addWaiters(1)
	}
}
