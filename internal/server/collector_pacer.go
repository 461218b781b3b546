package server

// preemptionGCPercent lets the heap take the chunks of all handoffs, which are smaller than their contexts,
// on top of its usual garbage.
const preemptionGCPercent = 200

// collectorPacer postpones garbage collection while a node's handoffs preempt its requests. A collection
// would cost as much as the handoffs, and would mark contexts that are about to become garbage.
type collectorPacer struct {
	isPreempting func() bool
	setGCPercent func(percent int) (previous int)
	isPostponing bool
	// usualPercent is the setting that isPostponing has replaced.
	usualPercent int
}

// updateTarget must be called periodically.
func (p *collectorPacer) updateTarget() {
	if p.isPreempting() == p.isPostponing {
		return
	}
	if p.isPostponing = !p.isPostponing; p.isPostponing {
		p.usualPercent = p.setGCPercent(preemptionGCPercent)
	}
	if !p.isPostponing || p.usualPercent < 0 || p.usualPercent > preemptionGCPercent {
		p.setGCPercent(p.usualPercent)
	}
}
