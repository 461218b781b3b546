package sim

import (
	"time"
)

// Fault disturbs the cluster at or around the node target, and schedules its
// own recovery. It may be called inside a turn, so it must not block.
type Fault func(i *Injector, target *Machine)

// unplannedFaults are the faults from which a seed draws its subset.
var unplannedFaults = []Fault{
	(*Injector).KillNode,
	(*Injector).CutPower,
	(*Injector).CrashAllNodes,
	(*Injector).PauseNode,
	(*Injector).IsolateNode,
	(*Injector).CutRandomLinks,
	(*Injector).cutClientLinks,
	(*Injector).resetConnection,
	(*Injector).stallDisk,
	(*Injector).AddDiskLatency,
	(*Injector).fillDisk,
	(*Injector).WipeDisk,
	(*Injector).RollBackDisk,
	(*Injector).JumpNodeClock,
	(*Injector).jumpClientClock,
	(*Injector).removeClient,
}

// Injector injects the random faults of one seed.
type Injector struct {
	*Cluster
	Faults []Fault
	// EndTime is when the last fault may start.
	EndTime time.Duration
	// PendingCount is the number of faults and operations that have not ended.
	PendingCount int
	// WorkloadHosts holds the hosts of the clients that have not vanished.
	WorkloadHosts []*Host
	// IsDiskDamaged is set from the damage of a disk until its node has caught up.
	IsDiskDamaged bool
	// HasLongClockJumps lets a wrong clock outlast the retention.
	HasLongClockJumps bool
	// hasSoleVoters is set while a partition may have one voter, whose disk is the only copy.
	hasSoleVoters bool
	Operator      Operator
}

// startInjection starts a fault about every meanInterval until EndTime. Each
// starts at once or, with triggerProbability, at one of steps.
func (i *Injector) startInjection(meanInterval time.Duration, triggerProbability float64, steps []Step) {
	i.Schedule(i.DrawDuration(0, 2*meanInterval), func() {
		if i.Now >= i.EndTime {
			return
		}
		inject := DrawElement(i.Scheduler, i.Faults...)
		if i.DrawBool(triggerProbability) {
			i.injectAtStep(inject, DrawElement(i.Scheduler, steps...))
		} else {
			inject(i, i.DrawMachine())
		}
		i.startInjection(meanInterval, triggerProbability, steps)
	})
}

// injectAtStep starts a fault on a node that takes part in a later occurrence
// of observed: inside that turn, or within about one replication round.
func (i *Injector) injectAtStep(inject Fault, observed Step) {
	i.AddTrigger(observed, func(route Link) bool {
		if i.Now >= i.EndTime {
			return true
		}
		if i.DrawBool(0.5) {
			return false
		}
		targetID := DrawElement(i.Scheduler, route.From, route.To)
		if targetID >= FirstHostID {
			targetID = min(route.From, route.To)
		}
		target := i.GetMachine(targetID)
		i.RecordFault("at_"+string(observed), "n%d", targetID)
		if i.DrawBool(0.3) {
			inject(i, target)
		} else {
			roundDuration := 3*i.Network.Latency + 2*target.Disk.latency
			i.SchedulePending(i.DrawDuration(0, roundDuration>>i.DrawInt(0, 3)), func() { inject(i, target) })
		}
		return true
	})
}

// SchedulePending schedules a callback that precedes the check for liveness.
func (i *Injector) SchedulePending(delay time.Duration, callback func()) {
	i.PendingCount++
	i.Schedule(delay, func() {
		callback()
		i.PendingCount--
	})
}

func (i *Injector) DrawMachine() *Machine { return DrawElement(i.Scheduler, i.Machines...) }

// DrawFaultDuration returns a duration that failure detection misses, that
// causes a failover, or that also causes the demotion of a voter.
func (i *Injector) DrawFaultDuration() time.Duration {
	return i.DrawDuration(0, DrawElement(i.Scheduler,
		20*time.Millisecond, 300*time.Millisecond, 1500*time.Millisecond, 1500*time.Millisecond, 8*time.Second))
}

func (i *Injector) CrashNode(target *Machine, kind CrashKind, duration time.Duration) {
	target.CrashProcess(kind)
	i.SchedulePending(duration, target.StartProcess)
}

func (i *Injector) DrawCrashKind() CrashKind {
	return DrawElement(i.Scheduler, CrashKill, CrashPowerLoss)
}

func (i *Injector) KillNode(target *Machine) { i.CrashNode(target, CrashKill, i.DrawFaultDuration()) }

func (i *Injector) CutPower(target *Machine) {
	i.CrashNode(target, CrashPowerLoss, i.DrawFaultDuration())
}

func (i *Injector) CrashAllNodes(*Machine) {
	i.RecordFault("loss_of_all_nodes", "")
	kind, maxDuration := i.DrawCrashKind(), i.DrawFaultDuration()
	for _, m := range i.Machines {
		i.CrashNode(m, kind, i.DrawDuration(0, maxDuration))
	}
}

func (i *Injector) PauseNode(target *Machine) {
	if p := target.Process; p != nil && !p.IsPaused {
		duration := i.DrawFaultDuration()
		i.RecordFault("pause", "n%d for %v", target.ID, duration)
		p.IsPaused = true
		i.SchedulePending(duration, p.ResumeExecution)
	}
}

// CutLinks blocks the links from the endpoints in sources to those in targets
// and, in a two-way cut, the opposite ones.
func (i *Injector) CutLinks(sources, targets []uint64, duration time.Duration) {
	isTwoWay, retransmits := i.DrawBool(0.5), i.DrawBool(0.5)
	if i.DrawBool(0.5) {
		sources, targets = targets, sources
	}
	name := "one_way_cut"
	if isTwoWay {
		name = "two_way_cut"
	}
	i.RecordFault(name, "%v to %v for %v, retransmits %t", sources, targets, duration, retransmits)
	cut := i.Network.AddFilter(retransmits, func(p *Packet) bool {
		return p.Connects(sources, targets) || isTwoWay && p.Connects(targets, sources)
	})
	i.SchedulePending(duration, func() {
		i.writeTrace("the cut of %v to %v ends", sources, targets)
		i.Network.RemoveFilter(cut)
	})
}

func (c *Cluster) ListOtherNodes(nodeID uint64) []uint64 {
	var ids []uint64
	for _, m := range c.Machines {
		if m.ID != nodeID && !m.IsDecommissioned {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

func (i *Injector) IsolateNode(target *Machine) {
	i.CutLinks([]uint64{target.ID}, i.ListOtherNodes(target.ID), i.DrawFaultDuration())
}

// CutRandomLinks separates two groups of nodes. The remaining nodes reach both.
func (i *Injector) CutRandomLinks(target *Machine) {
	others := i.ListOtherNodes(target.ID)
	i.Random.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
	targetCount := i.DrawInt(1, len(others))
	sourceEnd := i.DrawInt(targetCount, len(others))
	i.CutLinks(append([]uint64{target.ID}, others[targetCount:sourceEnd]...), others[:targetCount], i.DrawFaultDuration())
}

// cutClientLinks separates target from all clients, or one client from all nodes.
func (i *Injector) cutClientLinks(target *Machine) {
	i.Counters["fault_client_cut"]++
	var hostIDs []uint64
	for _, h := range i.WorkloadHosts {
		hostIDs = append(hostIDs, h.ID)
	}
	if i.DrawBool(0.5) {
		i.CutLinks([]uint64{target.ID}, hostIDs, i.DrawFaultDuration())
	} else {
		i.CutLinks([]uint64{DrawElement(i.Scheduler, hostIDs...)}, i.ListOtherNodes(0), i.DrawFaultDuration())
	}
}

// resetConnection makes a peer and the clients see a disconnect of a live node.
func (i *Injector) resetConnection(target *Machine) {
	peer := i.GetMachine(DrawElement(i.Scheduler, i.ListOtherNodes(target.ID)...))
	i.RecordFault("connection_reset", "n%d to n%d and the clients", target.ID, peer.ID)
	if peer.Process != nil {
		target.resetPeerConnection(peer.Process)
	}
	target.resetClientConnections()
}

func (i *Injector) stallDisk(target *Machine) {
	duration := i.DrawFaultDuration()
	i.RecordFault("stalled_disk", "n%d for %v", target.ID, duration)
	target.Disk.StallEnd = max(target.Disk.StallEnd, i.Now+duration)
	i.SchedulePending(duration, func() {})
}

func (i *Injector) AddDiskLatency(target *Machine) {
	duration, slowdown := i.DrawFaultDuration(), i.DrawDuration(0, 400*time.Millisecond>>i.DrawInt(0, 4))
	i.RecordFault("slow_disk", "n%d by %v for %v", target.ID, slowdown, duration)
	target.Disk.Slowdown += slowdown
	i.SchedulePending(duration, func() { target.Disk.Slowdown -= slowdown })
}

func (i *Injector) fillDisk(target *Machine) {
	duration := i.DrawFaultDuration()
	i.RecordFault("full_disk", "n%d for %v", target.ID, duration)
	target.Disk.IsFull, target.Disk.HasReserve = true, duration%2 == 0
	i.SchedulePending(duration, func() { target.Disk.IsFull = false })
}

func (i *Injector) WipeDisk(target *Machine) { i.damageDisk("wiped_disk", target, NewDiskImage()) }

func (i *Injector) RollBackDisk(target *Machine) {
	i.writeTrace("the disk of n%d is copied", target.ID)
	i.damageDisk("rolled_back_disk", target, target.drawSurvivingImage())
}

// damageDisk later restarts target from image, unless another disk is damaged
// at that time.
//
// Damage endangers a write only if target was needed for its majority and the
// other holder is away. So half of the time one node is isolated before the
// damage, and another one after it.
func (i *Injector) damageDisk(name string, target *Machine, image *DiskImage) {
	delay := i.DrawDuration(0, DrawElement(i.Scheduler, 2*i.Network.Latency, 1500*time.Millisecond, 1500*time.Millisecond))
	others := i.ListOtherNodes(target.ID)
	i.Random.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
	splitsMajority := i.DrawBool(0.5)
	if splitsMajority {
		i.CutLinks(others[:1], i.ListOtherNodes(others[0]), delay)
	}
	i.SchedulePending(delay, func() {
		if i.IsDiskDamaged || i.hasSoleVoters {
			return
		}
		i.IsDiskDamaged = true
		i.RecordFault(name, "n%d", target.ID)
		i.CrashNode(target, i.DrawCrashKind(), i.DrawFaultDuration()>>i.DrawInt(0, 4))
		target.Image = image
		if splitsMajority {
			i.IsolateNode(i.GetMachine(others[1]))
		}
		i.Control.Go(i.watchDiskRepair)
	})
}

// watchDiskRepair permits the next damage once all replicas have caught up.
func (i *Injector) watchDiskRepair() {
	const repairPollInterval = 250 * time.Millisecond
	for i.Now < i.EndTime && i.IsDiskDamaged {
		i.SleepFor(repairPollInterval)
		i.IsDiskDamaged = i.CheckHealth() != nil
	}
}

func (i *Injector) jumpClock(name string, offset *time.Duration) {
	limit := DrawElement(i.Scheduler, 100*time.Millisecond, 10*time.Second, time.Hour, 1000*time.Hour)
	jump, duration := i.DrawDuration(-limit, limit), i.DrawFaultDuration()
	if !i.HasLongClockJumps {
		duration = min(duration, i.GetMachine(1).Config.Settings.Retention/4)
	}
	i.RecordFault("clock_jump", "%s by %v for %v", name, jump, duration)
	*offset += jump
	i.SchedulePending(duration, func() { *offset -= jump })
}

func (i *Injector) JumpNodeClock(target *Machine) {
	i.jumpClock(formatEndpoint(target.ID), &target.ClockOffset)
}

func (i *Injector) jumpClientClock(*Machine) {
	h := DrawElement(i.Scheduler, i.WorkloadHosts...)
	i.jumpClock(formatEndpoint(h.ID), &h.ClockOffset)
}

// removeClient makes a client vanish, unless it is the last one. Its calls
// still return, so that the history records them.
func (i *Injector) removeClient(*Machine) {
	if len(i.WorkloadHosts) == 1 {
		return
	}
	h := i.WorkloadHosts[0]
	i.WorkloadHosts = i.WorkloadHosts[1:]
	i.RecordFault("vanished_client", "%s", formatEndpoint(h.ID))
	i.Network.AddFilter(false, func(p *Packet) bool { return p.InvolvesEndpoint(h.ID) })
	h.Cancel()
	h.WakeCancelledTasks()
}
