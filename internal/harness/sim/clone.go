package sim

import (
	"errors"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/cluster/fence"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// cloneState is the part of a machine that only runs with cluster.hasClones use.
type cloneState struct {
	// clone is the second machine with this ID, or nil. It is not in cluster.machines,
	// and clients do not reach it.
	clone *machine
	// clonePeerIDs holds the nodes for which this ID's address leads to clone.
	clonePeerIDs map[uint64]bool
	// cutPeerIDs holds the nodes that receive nothing from this machine.
	cutPeerIDs map[uint64]bool
	// minEpoch is passed from a superseded process to its successor.
	minEpoch uint64
	// isRetired is set on a clone that stays down.
	isRetired bool
}

// admission takes the place of the transport's handshakes in one process.
type admission struct {
	table   *fence.Table
	self    fence.Process
	history fence.History
	// admitted holds the peers' processes that have completed a handshake.
	admitted map[*process]bool
}

func (p *process) startAdmission() {
	m, image := p.machine, p.machine.image
	table, err := fence.Load(image.processes, func(content []byte) error {
		image.processes = content
		return nil
	})
	p.requireSuccess("load the fence", err)
	self, err := table.StartProcess(m.id, max(m.minEpoch, uint64(p.GetWallTime())), p.GetRandom())
	p.requireSuccess("start a process", err)
	p.admission = &admission{table, self, fence.History{WasSuperseded: m.minEpoch != 0}, map[*process]bool{}}
	m.minEpoch = 0
}

// getDestination returns the machine that receives what senderID sends to m's ID.
func (m *machine) getDestination(senderID uint64) *machine {
	if m.clonePeerIDs[senderID] {
		return m.clone
	}
	return m
}

// admitMessage reports whether p may receive message from source.
func (p *process) admitMessage(source *process, message *peerpb.PeerMessage) bool {
	local, remote, sourceID := p.admission, source.admission, source.machine.id
	if source.machine.cutPeerIDs[p.machine.id] || remote.table.IsFenced(p.machine.id, local.self) {
		return false
	}
	if !local.admitted[source] || local.table.IsFenced(sourceID, remote.self) {
		if source.hasExited {
			return false
		}
		err := local.table.Admit(sourceID, remote.self, func() string { return p.findRival(sourceID, remote.self) })
		if conflict, isRefused := errors.AsType[*fence.Conflict](err); isRefused {
			source.scheduleCallback(p.network.latency, func() { source.handleConflict(conflict) })
			return false
		}
		local.admitted[source], remote.history.WasAdmitted = true, true
	}
	if reply := message.GetRecoveryReply(); reply != nil {
		local.table.ImportProcesses(reply)
	}
	return true
}

func (p *process) findRival(nodeID uint64, source fence.Process) (address string) {
	m := p.getMachine(nodeID).getDestination(p.machine.id)
	if m.process == nil || m.process.admission.self == source || m.process.isPaused || m.cutPeerIDs[p.machine.id] {
		return ""
	}
	return m.config.Node.Address
}

func (p *process) handleConflict(conflict *fence.Conflict) {
	// supervisorDelay is the time after which a process that has exited is started again.
	const supervisorDelay = time.Second
	m, history := p.machine, p.admission.history
	history.HasRecovered = p.node.GetMetrics().Get(metrics.Recoveries) > 0
	switch conflict.SelectAction(history) {
	case fence.ActionRestart:
		p.recordFault("superseded_process", "n%d", m.id)
		m.endProcess(crashKill)
		m.minEpoch = conflict.NewerEpoch + 1
		m.startProcess()
	case fence.ActionExit:
		p.recordFault("refused_process", "n%d", m.id)
		m.endProcess(crashKill)
		p.schedule(supervisorDelay, func() {
			if !m.isRetired {
				m.startProcess()
			}
		})
	case fence.ActionContinue, fence.ActionWait:
	}
}

// startClone starts a second machine with m's ID on image.
func (m *machine) startClone(image *diskImage) {
	m.recordFault("clone", "n%d", m.id)
	m.clone = &machine{cluster: m.cluster, id: m.id, config: m.config, image: image, disk: diskState{latency: m.disk.latency}}
	m.clone.clockOffset = m.drawDuration(-time.Hour, time.Hour)
	m.clone.startProcess()
}

func (m *machine) stopClone() {
	m.clone.isRetired = true
	m.clone.crashProcess(crashKill)
	m.clone, m.clonePeerIDs, m.cutPeerIDs = nil, nil, nil
}

// cloneNode runs a copy of target, or an empty node with its ID, and changes a few times
// which of the two each peer reaches. One of the two has an old disk, so it counts as damage.
func (i *injector) cloneNode(target *machine) {
	if i.isDiskDamaged || i.hasSoleVoters {
		return
	}
	i.isDiskDamaged = true
	target.startClone(drawElement(i.scheduler, newDiskImage(), target.image.drawCrashImage(i.scheduler)))
	var elapsed time.Duration
	for range i.drawInt(1, 5) {
		i.schedulePending(elapsed, func() { i.drawClonePeers(target) })
		elapsed += i.drawFaultDuration() + time.Microsecond
	}
	i.schedulePending(elapsed, func() {
		target.stopClone()
		i.control.Go(i.watchDiskRepair)
	})
}

func (i *injector) drawClonePeers(original *machine) {
	original.clonePeerIDs, original.cutPeerIDs, original.clone.cutPeerIDs = map[uint64]bool{}, map[uint64]bool{}, map[uint64]bool{}
	probability := drawElement(i.scheduler, 0, 0.5, 0.5, 1)
	for _, id := range i.listOtherNodes(original.id) {
		other := original.clone
		if original.clonePeerIDs[id] = i.drawBool(probability); original.clonePeerIDs[id] {
			other = original
		}
		other.cutPeerIDs[id] = i.drawBool(0.8)
	}
}
