package sim

import (
	"errors"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/cluster/processepoch"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// cloneState is the part of a machine that only runs with cluster.HasClones use.
type cloneState struct {
	// Clone is the second machine with this ID, or nil. It is not in cluster.machines,
	// and clients do not reach it.
	Clone *Machine
	// ClonePeerIDs holds the nodes for which this ID's address leads to clone.
	ClonePeerIDs map[uint64]bool
	// CutPeerIDs holds the nodes that receive nothing from this machine.
	CutPeerIDs map[uint64]bool
	// minEpoch is passed from a superseded process to its successor.
	minEpoch uint64
	// isRetired is set on a clone that stays down.
	isRetired bool
}

// admission takes the place of the transport's handshakes in one process.
type admission struct {
	table   *processepoch.Table
	self    processepoch.Process
	history processepoch.History
	// admitted holds the peers' processes that have completed a handshake.
	admitted map[*Process]bool
}

func (p *Process) startAdmission() {
	m, image := p.machine, p.machine.Image
	table, err := processepoch.Load(image.processes, func(content []byte) error {
		image.processes = content
		return nil
	})
	p.RequireSuccess("load the process epochs", err)
	self, err := table.StartProcess(m.ID, max(m.minEpoch, uint64(p.GetWallTime())), p.GetRandom())
	p.RequireSuccess("start a process", err)
	p.admission = &admission{table, self, processepoch.History{WasSuperseded: m.minEpoch != 0}, map[*Process]bool{}}
	m.minEpoch = 0
}

// getDestination returns the machine that receives what senderID sends to m's ID.
func (m *Machine) getDestination(senderID uint64) *Machine {
	if m.ClonePeerIDs[senderID] {
		return m.Clone
	}
	return m
}

// admitMessage reports whether p may receive message from source.
func (p *Process) admitMessage(source *Process, message *peerpb.PeerMessage) bool {
	local, remote, sourceID := p.admission, source.admission, source.machine.ID
	if source.machine.CutPeerIDs[p.machine.ID] || remote.table.IsSuperseded(p.machine.ID, local.self) {
		return false
	}
	if !local.admitted[source] || local.table.IsSuperseded(sourceID, remote.self) {
		if source.HasExited {
			return false
		}
		err := local.table.Admit(sourceID, remote.self, func() string { return p.findRival(sourceID, remote.self) })
		if conflict, isRefused := errors.AsType[*processepoch.Conflict](err); isRefused {
			source.scheduleCallback(p.Network.Latency, func() { source.handleConflict(conflict) })
			return false
		}
		local.admitted[source], remote.history.WasAdmitted = true, true
	}
	if reply := message.GetRecoveryReply(); reply != nil {
		local.table.ImportProcesses(reply)
	}
	return true
}

func (p *Process) findRival(nodeID uint64, source processepoch.Process) (address string) {
	m := p.GetMachine(nodeID).getDestination(p.machine.ID)
	if m.Process == nil || m.Process.admission.self == source || m.Process.IsPaused || m.CutPeerIDs[p.machine.ID] {
		return ""
	}
	return m.Config.Node.Address
}

func (p *Process) handleConflict(conflict *processepoch.Conflict) {
	// supervisorDelay is the time after which a process that has exited is started again.
	const supervisorDelay = time.Second
	m, history := p.machine, p.admission.history
	history.HasRecovered = p.Node.GetMetrics().Get(metrics.Recoveries) > 0
	switch conflict.SelectAction(history) {
	case processepoch.ActionRestart:
		p.RecordFault("superseded_process", "n%d", m.ID)
		m.endProcess(CrashKill)
		m.minEpoch = conflict.NewerEpoch + 1
		m.StartProcess()
	case processepoch.ActionExit:
		p.RecordFault("refused_process", "n%d", m.ID)
		m.endProcess(CrashKill)
		p.Schedule(supervisorDelay, func() {
			if !m.isRetired {
				m.StartProcess()
			}
		})
	case processepoch.ActionContinue, processepoch.ActionWait:
	}
}

// StartClone starts a second machine with m's ID on image.
func (m *Machine) StartClone(image *DiskImage) {
	m.RecordFault("clone", "n%d", m.ID)
	m.Clone = &Machine{Cluster: m.Cluster, ID: m.ID, Config: m.Config, Image: image, Disk: DiskState{latency: m.Disk.latency}, syncedIndexes: m.syncedIndexes}
	m.Clone.ClockOffset = m.DrawDuration(-time.Hour, time.Hour)
	m.Clone.StartProcess()
}

func (m *Machine) StopClone() {
	m.Clone.isRetired = true
	m.Clone.CrashProcess(CrashKill)
	m.Clone, m.ClonePeerIDs, m.CutPeerIDs = nil, nil, nil
}

// CloneNode runs a copy of target, or an empty node with its ID, and changes a few times
// which of the two each peer reaches. One of the two has an old disk, so it counts as damage.
func (i *Injector) CloneNode(target *Machine) {
	if i.IsDiskDamaged || i.hasSoleVoters {
		return
	}
	i.IsDiskDamaged = true
	target.StartClone(DrawElement(i.Scheduler, NewDiskImage(), target.Image.DrawCrashImage(i.Scheduler)))
	var elapsed time.Duration
	for range i.DrawInt(1, 5) {
		i.SchedulePending(elapsed, func() { i.drawClonePeers(target) })
		elapsed += i.DrawFaultDuration() + time.Microsecond
	}
	i.SchedulePending(elapsed, func() {
		target.StopClone()
		i.Control.Go(i.watchDiskRepair)
	})
}

func (i *Injector) drawClonePeers(original *Machine) {
	original.ClonePeerIDs, original.CutPeerIDs, original.Clone.CutPeerIDs = map[uint64]bool{}, map[uint64]bool{}, map[uint64]bool{}
	probability := DrawElement(i.Scheduler, 0, 0.5, 0.5, 1)
	for _, id := range i.ListOtherNodes(original.ID) {
		other := original.Clone
		if original.ClonePeerIDs[id] = i.DrawBool(probability); original.ClonePeerIDs[id] {
			other = original
		}
		other.CutPeerIDs[id] = i.DrawBool(0.8)
	}
}
