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

// crashKind determines what the peers and clients of a crashed node observe.
type crashKind string

const (
	// crashKill closes the node's connections and refuses new ones.
	crashKill crashKind = "kill"
	// crashPowerLoss is silent.
	crashPowerLoss crashKind = "power_loss"
)

// machine is the part of a node that outlasts its process.
type machine struct {
	*cluster
	id          uint64
	config      node.Config
	image       *diskImage
	disk        diskState
	clockOffset time.Duration
	coldRows    coldRows
	// cpuSlowdown multiplies the CPU costs, and busyTime is their sum on all loops.
	cpuSlowdown int
	busyTime    time.Duration
	// isDecommissioned exempts the node from health checks. mayBeRemoved is set
	// earlier, with the request, and lets the node refuse to start.
	isDecommissioned, mayBeRemoved bool

	// process is nil while the node is down or waiting.
	process *process
	waiting *waitingProcess
	// startError is why the last waiting process was refused, if it was.
	startError error
	startCount int
	lastCrash  crashKind
	// peerIncarnations holds the newest process of each peer that was heard from.
	peerIncarnations map[uint64]int
	cloneState
}

// startProcess starts the node, unless it is running. With an empty disk, it has no
// process until it is founded or has joined.
func (m *machine) startProcess() {
	if m.process != nil || m.waiting != nil {
		return
	}
	if isInitialized, _ := storage.IsInitialized(m.image.engine); !isInitialized {
		m.startWaiting()
		return
	}
	m.writeTrace("n%d starts", m.id)
	m.startCount++
	p := &process{
		cluster:       m.cluster,
		machine:       m,
		incarnation:   m.startCount,
		startTime:     m.now,
		peerSenders:   map[link]*sender{},
		clientSenders: map[*clientNetwork]*sender{},
	}
	if m.hasClones {
		p.startAdmission()
	}
	started, err := node.New(m.config, nodeenv.Environment{
		Runtime: p,
		Network: p,
		Log:     &simulatedLog{process: p, image: m.image},
		Files:   simulatedFiles{p, m.image},
		Engine:  simulatedEngine{m.image.engine, p},
		Logger:  m.newLogger(m.id),
	})
	if err != nil && m.mayBeRemoved {
		p.hasExited = true
		return
	}
	if err != nil {
		m.reportFailure("start node %d: %w", m.id, err)
		return
	}
	p.node, m.process = started, p
}

// crashProcess ends the node's process, if it is running.
func (m *machine) crashProcess(kind crashKind) {
	m.stopWaiting(kind)
	if m.process != nil {
		m.recordFault(string(kind), "n%d", m.id)
		m.endProcess(kind)
	}
}

func (m *machine) endProcess(kind crashKind) {
	m.collectMetrics()
	m.process.hasExited = true
	m.process, m.lastCrash = nil, kind
	image := m.image.drawCrashImage(m.scheduler)
	m.counters["fault_unsynced_record_loss"] += uint64(len(m.image.records) - len(image.records))
	m.checkAcknowledgements(image)
	m.image = image
	if kind != crashKill {
		return
	}
	for _, peer := range m.machines {
		if peer.process != nil {
			m.resetPeerConnection(peer.process)
		}
	}
	m.resetClientConnections()
}

func (m *machine) resetClientConnections() {
	for _, client := range m.clientNetworks {
		client.resetConnection(m.id)
	}
}

func (m *machine) collectMetrics() {
	for name, count := range m.process.node.GetMetrics().Snapshot() {
		m.counters[name] += count
	}
}

// resetPeerConnection makes peer see the end of its control connection to m.
func (m *machine) resetPeerConnection(peer *process) {
	route := link{m.id, peer.machine.id, env.ClassControl}
	m.network.transmitPacket(m.network.newPacket(route, nil, func() {
		peer.runCallback(func() {
			m.writeTrace("n%d sees a disconnect of n%d", route.to, m.id)
			peer.node.HandlePeerDisconnect(m.id)
		})
	}))
}

func (m *machine) receivePeerMessage(source *process, class env.Class, message *peerpb.PeerMessage) {
	receiver, sourceID := m.process, source.machine.id
	if receiver == nil {
		if m.waiting != nil {
			m.waiting.ObserveDial(sourceID, source.node.GetClusterRecord().GetAffiliation())
		}
		if (m.lastCrash == crashKill || m.waiting != nil) && class == env.ClassControl {
			m.resetPeerConnection(source)
		}
		return
	}
	receiver.runCallback(func() {
		if !receiver.admitPeer(source) || !m.acceptsMessage(source, message) {
			return
		}
		m.traceMessage("receive", link{from: sourceID, to: m.id}, message)
		if message.GetRecoveryRelay() != nil {
			receiver.receiveRecoveryRelay(source, message)
		} else {
			receiver.node.HandlePeerMessage(sourceID, message)
		}
	})
}

func (m *machine) acceptsMessage(source *process, message *peerpb.PeerMessage) bool {
	if m.hasClones {
		return m.process.admitMessage(source, message)
	}
	return m.admitIncarnation(source.machine.id, source.incarnation)
}

func (m *machine) admitIncarnation(nodeID uint64, incarnation int) bool {
	m.peerIncarnations[nodeID] = max(m.peerIncarnations[nodeID], incarnation)
	return incarnation == m.peerIncarnations[nodeID]
}

func (m *machine) receiveRequest(client *clientNetwork, request *api.Request) {
	receiver := m.process
	if receiver == nil {
		if m.waiting != nil {
			m.answerWhileWaiting(client, request)
		} else if m.lastCrash == crashKill {
			client.resetConnection(m.id)
		}
		return
	}
	receiver.runCallback(func() {
		if err := client.admitNode(receiver); err != nil {
			client.refuseRequest(m.id, request, err)
			return
		}
		m.traceMessage("receive", link{from: client.host.id, to: m.id}, request)
		receiver.node.HandleRequest(request, receiver.getClientSender(client))
	})
}
