package sim

import (
	"time"
)

// fault disturbs the cluster at or around the node target, and schedules its
// own recovery. It may be called inside a turn, so it must not block.
type fault func(i *injector, target *machine)

// unplannedFaults are the faults from which a seed draws its subset.
var unplannedFaults = []fault{
	(*injector).killNode,
	(*injector).cutPower,
	(*injector).crashAllNodes,
	(*injector).pauseNode,
	(*injector).isolateNode,
	(*injector).cutRandomLinks,
	(*injector).cutClientLinks,
	(*injector).resetConnection,
	(*injector).stallDisk,
	(*injector).addDiskLatency,
	(*injector).fillDisk,
	(*injector).wipeDisk,
	(*injector).rollBackDisk,
	(*injector).jumpNodeClock,
	(*injector).jumpClientClock,
	(*injector).removeClient,
}

// injector injects the random faults of one seed.
type injector struct {
	*cluster
	faults []fault
	// endTime is when the last fault may start.
	endTime time.Duration
	// pendingCount is the number of faults and operations that have not ended.
	pendingCount int
	// workloadHosts holds the hosts of the clients that have not vanished.
	workloadHosts []*host
	// isDiskDamaged is set from the damage of a disk until its node has caught up.
	isDiskDamaged bool
	// hasLongClockJumps lets a wrong clock outlast the retention.
	hasLongClockJumps bool
	// hasSoleVoters is set while a partition may have one voter, whose disk is the only copy.
	hasSoleVoters bool
	operator      operator
}

// startInjection starts a fault about every meanInterval until endTime. Each
// starts at once or, with triggerProbability, at one of steps.
func (i *injector) startInjection(meanInterval time.Duration, triggerProbability float64, steps []step) {
	i.schedule(i.drawDuration(0, 2*meanInterval), func() {
		if i.now >= i.endTime {
			return
		}
		inject := drawElement(i.scheduler, i.faults...)
		if i.drawBool(triggerProbability) {
			i.injectAtStep(inject, drawElement(i.scheduler, steps...))
		} else {
			inject(i, i.drawMachine())
		}
		i.startInjection(meanInterval, triggerProbability, steps)
	})
}

// injectAtStep starts a fault on a node that takes part in a later occurrence
// of observed: inside that turn, or within about one replication round.
func (i *injector) injectAtStep(inject fault, observed step) {
	i.addTrigger(observed, func(route link) bool {
		if i.now >= i.endTime {
			return true
		}
		if i.drawBool(0.5) {
			return false
		}
		targetID := drawElement(i.scheduler, route.from, route.to)
		if targetID >= firstHostID {
			targetID = min(route.from, route.to)
		}
		target := i.getMachine(targetID)
		i.recordFault("at_"+string(observed), "n%d", targetID)
		if i.drawBool(0.3) {
			inject(i, target)
		} else {
			roundDuration := 3*i.network.latency + 2*target.disk.latency
			i.schedulePending(i.drawDuration(0, roundDuration>>i.drawInt(0, 3)), func() { inject(i, target) })
		}
		return true
	})
}

// schedulePending schedules a callback that precedes the check for liveness.
func (i *injector) schedulePending(delay time.Duration, callback func()) {
	i.pendingCount++
	i.schedule(delay, func() {
		callback()
		i.pendingCount--
	})
}

func (i *injector) drawMachine() *machine { return drawElement(i.scheduler, i.machines...) }

// drawFaultDuration returns a duration that failure detection misses, that
// causes a failover, or that also causes the demotion of a voter.
func (i *injector) drawFaultDuration() time.Duration {
	return i.drawDuration(0, drawElement(i.scheduler,
		20*time.Millisecond, 300*time.Millisecond, 1500*time.Millisecond, 1500*time.Millisecond, 8*time.Second))
}

func (i *injector) crashNode(target *machine, kind crashKind, duration time.Duration) {
	target.crashProcess(kind)
	i.schedulePending(duration, target.startProcess)
}

func (i *injector) drawCrashKind() crashKind {
	return drawElement(i.scheduler, crashKill, crashPowerLoss)
}

func (i *injector) killNode(target *machine) { i.crashNode(target, crashKill, i.drawFaultDuration()) }

func (i *injector) cutPower(target *machine) {
	i.crashNode(target, crashPowerLoss, i.drawFaultDuration())
}

func (i *injector) crashAllNodes(*machine) {
	i.recordFault("loss_of_all_nodes", "")
	kind, maxDuration := i.drawCrashKind(), i.drawFaultDuration()
	for _, m := range i.machines {
		i.crashNode(m, kind, i.drawDuration(0, maxDuration))
	}
}

func (i *injector) pauseNode(target *machine) {
	if p := target.process; p != nil && !p.isPaused {
		duration := i.drawFaultDuration()
		i.recordFault("pause", "n%d for %v", target.id, duration)
		p.isPaused = true
		i.schedulePending(duration, p.resumeExecution)
	}
}

// cutLinks blocks the links from the endpoints in sources to those in targets
// and, in a two-way cut, the opposite ones.
func (i *injector) cutLinks(sources, targets []uint64, duration time.Duration) {
	isTwoWay, retransmits := i.drawBool(0.5), i.drawBool(0.5)
	if i.drawBool(0.5) {
		sources, targets = targets, sources
	}
	name := "one_way_cut"
	if isTwoWay {
		name = "two_way_cut"
	}
	i.recordFault(name, "%v to %v for %v, retransmits %t", sources, targets, duration, retransmits)
	cut := i.network.addFilter(retransmits, func(p *packet) bool {
		return p.connects(sources, targets) || isTwoWay && p.connects(targets, sources)
	})
	i.schedulePending(duration, func() {
		i.writeTrace("the cut of %v to %v ends", sources, targets)
		i.network.removeFilter(cut)
	})
}

func (c *cluster) listOtherNodes(nodeID uint64) []uint64 {
	var ids []uint64
	for _, m := range c.machines {
		if m.id != nodeID && !m.isDecommissioned {
			ids = append(ids, m.id)
		}
	}
	return ids
}

func (i *injector) isolateNode(target *machine) {
	i.cutLinks([]uint64{target.id}, i.listOtherNodes(target.id), i.drawFaultDuration())
}

// cutRandomLinks separates two groups of nodes. The remaining nodes reach both.
func (i *injector) cutRandomLinks(target *machine) {
	others := i.listOtherNodes(target.id)
	i.random.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
	targetCount := i.drawInt(1, len(others))
	sourceEnd := i.drawInt(targetCount, len(others))
	i.cutLinks(append([]uint64{target.id}, others[targetCount:sourceEnd]...), others[:targetCount], i.drawFaultDuration())
}

// cutClientLinks separates target from all clients, or one client from all nodes.
func (i *injector) cutClientLinks(target *machine) {
	i.counters["fault_client_cut"]++
	var hostIDs []uint64
	for _, h := range i.workloadHosts {
		hostIDs = append(hostIDs, h.id)
	}
	if i.drawBool(0.5) {
		i.cutLinks([]uint64{target.id}, hostIDs, i.drawFaultDuration())
	} else {
		i.cutLinks([]uint64{drawElement(i.scheduler, hostIDs...)}, i.listOtherNodes(0), i.drawFaultDuration())
	}
}

// resetConnection makes a peer and the clients see a disconnect of a live node.
func (i *injector) resetConnection(target *machine) {
	peer := i.getMachine(drawElement(i.scheduler, i.listOtherNodes(target.id)...))
	i.recordFault("connection_reset", "n%d to n%d and the clients", target.id, peer.id)
	if peer.process != nil {
		target.resetPeerConnection(peer.process)
	}
	target.resetClientConnections()
}

func (i *injector) stallDisk(target *machine) {
	duration := i.drawFaultDuration()
	i.recordFault("stalled_disk", "n%d for %v", target.id, duration)
	target.disk.stallEnd = max(target.disk.stallEnd, i.now+duration)
	i.schedulePending(duration, func() {})
}

func (i *injector) addDiskLatency(target *machine) {
	duration, slowdown := i.drawFaultDuration(), i.drawDuration(0, 400*time.Millisecond>>i.drawInt(0, 4))
	i.recordFault("slow_disk", "n%d by %v for %v", target.id, slowdown, duration)
	target.disk.slowdown += slowdown
	i.schedulePending(duration, func() { target.disk.slowdown -= slowdown })
}

func (i *injector) fillDisk(target *machine) {
	duration := i.drawFaultDuration()
	i.recordFault("full_disk", "n%d for %v", target.id, duration)
	target.disk.isFull, target.disk.hasReserve = true, duration%2 == 0
	i.schedulePending(duration, func() { target.disk.isFull = false })
}

func (i *injector) wipeDisk(target *machine) { i.damageDisk("wiped_disk", target, newDiskImage()) }

func (i *injector) rollBackDisk(target *machine) {
	i.writeTrace("the disk of n%d is copied", target.id)
	i.damageDisk("rolled_back_disk", target, target.image.drawCrashImage(i.scheduler))
}

// damageDisk later restarts target from image, unless another disk is damaged
// at that time.
//
// Damage endangers a write only if target was needed for its majority and the
// other holder is away. So half of the time one node is isolated before the
// damage, and another one after it.
func (i *injector) damageDisk(name string, target *machine, image *diskImage) {
	delay := i.drawDuration(0, drawElement(i.scheduler, 2*i.network.latency, 1500*time.Millisecond, 1500*time.Millisecond))
	others := i.listOtherNodes(target.id)
	i.random.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
	splitsMajority := i.drawBool(0.5)
	if splitsMajority {
		i.cutLinks(others[:1], i.listOtherNodes(others[0]), delay)
	}
	i.schedulePending(delay, func() {
		if i.isDiskDamaged || i.hasSoleVoters {
			return
		}
		i.isDiskDamaged = true
		i.recordFault(name, "n%d", target.id)
		i.crashNode(target, i.drawCrashKind(), i.drawFaultDuration()>>i.drawInt(0, 4))
		target.image = image
		if splitsMajority {
			i.isolateNode(i.getMachine(others[1]))
		}
		i.control.Go(i.watchDiskRepair)
	})
}

// watchDiskRepair permits the next damage once all replicas have caught up.
func (i *injector) watchDiskRepair() {
	const repairPollInterval = 250 * time.Millisecond
	for i.now < i.endTime && i.isDiskDamaged {
		i.sleepFor(repairPollInterval)
		i.isDiskDamaged = i.checkHealth() != nil
	}
}

func (i *injector) jumpClock(name string, offset *time.Duration) {
	limit := drawElement(i.scheduler, 100*time.Millisecond, 10*time.Second, time.Hour, 1000*time.Hour)
	jump, duration := i.drawDuration(-limit, limit), i.drawFaultDuration()
	if !i.hasLongClockJumps {
		duration = min(duration, i.getMachine(1).config.Settings.Retention/4)
	}
	i.recordFault("clock_jump", "%s by %v for %v", name, jump, duration)
	*offset += jump
	i.schedulePending(duration, func() { *offset -= jump })
}

func (i *injector) jumpNodeClock(target *machine) {
	i.jumpClock(formatEndpoint(target.id), &target.clockOffset)
}

func (i *injector) jumpClientClock(*machine) {
	h := drawElement(i.scheduler, i.workloadHosts...)
	i.jumpClock(formatEndpoint(h.id), &h.clockOffset)
}

// removeClient makes a client vanish, unless it is the last one. Its calls
// still return, so that the history records them.
func (i *injector) removeClient(*machine) {
	if len(i.workloadHosts) == 1 {
		return
	}
	h := i.workloadHosts[0]
	i.workloadHosts = i.workloadHosts[1:]
	i.recordFault("vanished_client", "%s", formatEndpoint(h.id))
	i.network.addFilter(false, func(p *packet) bool { return p.involvesEndpoint(h.id) })
	h.cancel()
	h.wakeCancelledTasks()
}
