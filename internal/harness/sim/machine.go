package sim

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/nodeenv"
	"github.com/handoffdb/handoffdb/internal/node"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// CrashKind determines what the peers and clients of a crashed node observe.
type CrashKind string

const (
	// CrashKill closes the node's connections and refuses new ones.
	CrashKill CrashKind = "kill"
	// CrashPowerLoss is silent.
	CrashPowerLoss CrashKind = "power_loss"
)

// Machine is the part of a node that outlasts its process.
type Machine struct {
	*Cluster
	ID          uint64
	Config      node.Config
	Image       *DiskImage
	Disk        DiskState
	ClockOffset time.Duration
	ColdRows    ColdRows
	// CPUSlowdown multiplies the CPU costs, and busyTime is their sum on all loops.
	CPUSlowdown int
	busyTime    time.Duration
	// CompetitorCount busy threads share the core of each loop. waitTime is their part of busyTime.
	CompetitorCount int
	waitTime        time.Duration
	// IsDecommissioned exempts the node from health checks. MayBeRemoved is set
	// earlier, with the request, and lets the node refuse to start.
	IsDecommissioned, MayBeRemoved bool

	// Process is nil while the node is down or waiting.
	Process *Process
	Waiting *WaitingProcess
	// StartError is why the last waiting process was refused, if it was.
	StartError error
	startCount int
	lastCrash  CrashKind
	// peerIncarnations holds the newest process of each peer that was heard from.
	peerIncarnations map[uint64]int
	// syncedIndexes holds, by partition ID, the highest index that any disk of the node has synced.
	syncedIndexes map[uint64]uint64
	cloneState
}

// StartProcess starts the node, unless it is running. With an empty disk, it has no
// process until it is founded or has joined.
func (m *Machine) StartProcess() {
	if m.Process != nil || m.Waiting != nil {
		return
	}
	if isInitialized, _ := storage.IsInitialized(m.Image.Engine); !isInitialized {
		m.startWaiting()
		return
	}
	m.writeTrace("n%d starts", m.ID)
	m.startCount++
	p := &Process{
		Cluster:       m.Cluster,
		machine:       m,
		incarnation:   m.startCount,
		startTime:     m.Now,
		peerSenders:   map[Link]*sender{},
		clientSenders: map[*ClientNetwork]*sender{},
	}
	if m.hasClones {
		p.startAdmission()
	}
	evidence := &m.Image.Evidence
	started, err := node.New(m.Config, nodeenv.Environment{
		Runtime: p,
		Network: p,
		Log:     &simulatedLog{process: p, image: m.Image},
		Files:   simulatedFiles{p, m.Image},
		Engine:  simulatedEngine{m.Image.Engine, p},
		Logger:  m.newLogger(m.ID),

		DiskEvidence:      *evidence,
		ClearDiskEvidence: func() { *evidence = nodeenv.DiskEvidence{} },
	})
	if err != nil && m.MayBeRemoved {
		p.HasExited = true
		return
	}
	if err != nil {
		m.ReportFailure("start node %d: %w", m.ID, err)
		return
	}
	if p.Node, m.Process = started, p; m.keepsReceipts {
		p.startReceiptKeeper()
	}
}

// CrashProcess ends the node's process, if it is running.
func (m *Machine) CrashProcess(kind CrashKind) {
	m.stopWaiting(kind)
	if m.Process != nil {
		m.RecordFault(string(kind), "n%d", m.ID)
		m.endProcess(kind)
	}
}

// drawSurvivingImage returns a crash image of the disk. The unsynced records that it keeps count as synced.
func (m *Machine) drawSurvivingImage() *DiskImage {
	image := m.Image.DrawCrashImage(m.Scheduler)
	m.observeSyncedIndexes(decodeLogRecords(image.records[image.countRecordsBefore(m.Image.syncedPosition):]))
	return image
}

func (m *Machine) endProcess(kind CrashKind) {
	m.collectMetrics()
	m.Process.HasExited = true
	if h := m.Process.KeeperHost; h != nil {
		h.Cancel()
		h.WakeCancelledTasks()
	}
	m.Process, m.lastCrash = nil, kind
	image := m.drawSurvivingImage()
	m.Counters["fault_unsynced_record_loss"] += uint64(len(m.Image.records) - len(image.records))
	m.checkAcknowledgements(image)
	m.Image = image
	if kind != CrashKill {
		return
	}
	for _, peer := range m.Machines {
		if peer.Process != nil {
			m.resetPeerConnection(peer.Process)
		}
	}
	m.resetClientConnections()
}

func (m *Machine) resetClientConnections() {
	for _, client := range m.ClientNetworks {
		client.resetConnection(m.ID)
	}
}

func (m *Machine) collectMetrics() {
	for name, count := range m.Process.Node.GetMetrics().Snapshot() {
		m.Counters[name] += count
	}
}

// resetPeerConnection makes peer see the end of its control connection to m.
func (m *Machine) resetPeerConnection(peer *Process) {
	route := Link{m.ID, peer.machine.ID, env.ClassControl}
	m.Network.transmitPacket(m.Network.newPacket(route, nil, func() {
		peer.runCallback(func() {
			m.writeTrace("n%d sees a disconnect of n%d", route.To, m.ID)
			peer.Node.HandlePeerDisconnect(m.ID)
		})
	}))
}

func (m *Machine) receivePeerMessage(source *Process, class env.Class, message *peerpb.PeerMessage) {
	receiver, sourceID := m.Process, source.machine.ID
	if receiver == nil {
		if m.Waiting != nil {
			m.Waiting.ObserveDial(sourceID, source.Node.GetClusterRecord().GetAffiliation())
		}
		if (m.lastCrash == CrashKill || m.Waiting != nil) && class == env.ClassControl {
			m.resetPeerConnection(source)
		}
		return
	}
	receiver.runCallback(func() {
		if !receiver.admitPeer(source) || !m.acceptsMessage(source, message) {
			return
		}
		m.traceMessage("receive", Link{From: sourceID, To: m.ID}, message)
		if message.GetRecoveryRelay() != nil {
			receiver.receiveRecoveryRelay(source, message)
		} else {
			receiver.Node.HandlePeerMessage(sourceID, message)
		}
	})
}

func (m *Machine) acceptsMessage(source *Process, message *peerpb.PeerMessage) bool {
	if m.hasClones {
		return m.Process.admitMessage(source, message)
	}
	return m.admitIncarnation(source.machine.ID, source.incarnation)
}

func (m *Machine) admitIncarnation(nodeID uint64, incarnation int) bool {
	m.peerIncarnations[nodeID] = max(m.peerIncarnations[nodeID], incarnation)
	return incarnation == m.peerIncarnations[nodeID]
}

func (m *Machine) ReceiveRequest(client *ClientNetwork, request *api.Request) {
	receiver := m.Process
	if receiver == nil {
		if m.Waiting != nil {
			m.answerWhileWaiting(client, request)
		} else if m.lastCrash == CrashKill {
			client.resetConnection(m.ID)
		}
		return
	}
	receiver.runCallback(func() {
		if err := client.admitNode(receiver); err != nil {
			client.refuseRequest(m.ID, request, err)
			return
		}
		m.traceMessage("receive", Link{From: client.Host.ID, To: m.ID}, request)
		responseSender := receiver.getClientSender(client)
		responseSender.observeRequest(request)
		receiver.Node.HandleRequest(request, responseSender)
	})
}
