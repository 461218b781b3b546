package sim

import (
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/node"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// maxTurnDelay bounds the time between the wakeup of a loop and its turn.
// Callbacks posted meanwhile share the turn.
const maxTurnDelay = 100 * time.Microsecond

// Process is one run of a node. It implements env.Runtime and env.Network.
//
// A crash can occur in the middle of a turn. The turn then runs to its end, but
// its messages are dropped and its writes go to an image that is no longer used.
type Process struct {
	// EstimateCount counts the calls of Engine.EstimateSize.
	EstimateCount int

	*Cluster
	machine *Machine
	Node    *node.Node
	// incarnation counts the starts of the machine.
	incarnation int
	startTime   time.Duration
	HasExited   bool
	IsPaused    bool
	// isInTurn is set while one of the process's loops runs.
	isInTurn bool
	// callbackCost is the CPU time of the running callback at a CPUSlowdown of 1.
	callbackCost time.Duration
	// suspendJob is set while a job runs that can wait for a cold row.
	suspendJob func(time.Duration) bool
	// Deferred holds the callbacks that became due during a pause.
	Deferred []func()
	drivers  []*loopDriver

	peerSenders   map[Link]*sender
	clientSenders map[*ClientNetwork]*sender
	// ViewCount is the number of open engine snapshots.
	ViewCount int
	// admission is nil without HasClones.
	admission *admission
	// KeeperHost is nil without KeepsReceipts.
	KeeperHost    *Host
	isTerminating bool
}

// runCallback runs callback now, after the current pause or, once the process
// has exited, never.
func (p *Process) runCallback(callback func()) {
	switch {
	case p.HasExited:
	case p.IsPaused:
		p.Deferred = append(p.Deferred, callback)
	default:
		callback()
	}
}

func (p *Process) scheduleCallback(delay time.Duration, callback func()) {
	p.Schedule(delay, func() { p.runCallback(callback) })
}

func (p *Process) ResumeExecution() {
	deferred := p.Deferred
	p.IsPaused, p.Deferred = false, nil
	// The deferred input is spread over a few turns, so that expired timers run
	// before some of it and after the rest.
	var delay time.Duration
	for _, callback := range deferred {
		delay += p.DrawDuration(0, 4*maxTurnDelay/time.Duration(len(deferred)))
		p.scheduleCallback(delay, callback)
	}
}

// DiscardDeferredInput drops the messages and alarms of a pause. It keeps a turn that the pause has
// delayed, since its loop would never schedule another.
func (p *Process) DiscardDeferredInput() {
	p.Deferred = nil
	for _, driver := range p.drivers {
		if driver.isTurnScheduled {
			p.Deferred = append(p.Deferred, driver.runTurn)
		}
	}
}

func (p *Process) getMonotonicTime() time.Duration { return p.Now - p.startTime }

func (p *Process) NewLoop() *eventloop.Loop {
	driver := &loopDriver{process: p, alarmTime: eventloop.NoDeadline}
	driver.loop = eventloop.New(p.getMonotonicTime, driver.scheduleTurn)
	driver.loop.SetCallbackObserver(p.startCallback)
	driver.scheduleTurn()
	p.drivers = append(p.drivers, driver)
	return driver.loop
}

func (p *Process) Go(job func()) { p.scheduleDiskOperation(func() { p.runJob(job) }) }

func (p *Process) GetWallTime() int64 { return p.GetWallTimeAt(p.machine.ClockOffset) }

func (p *Process) GetRandom() uint64 { return p.Random.Uint64() }

func (p *Process) GetDiskState() api.DiskState { return p.machine.Disk.getState() }

// GetFreeDiskBytes implements env.Runtime. A simulated disk has a state, but no size.
func (p *Process) GetFreeDiskBytes() uint64 { return math.MaxUint64 }

func (p *Process) SetAddress(nodeID uint64, address string) {
	if address != FormatAddress(nodeID) {
		p.ReportFailure("node %d set the address of node %d to %q", p.machine.ID, nodeID, address)
	}
}

// GetRoundTrip implements env.Network. A simulated connection has no handshake.
func (p *Process) GetRoundTrip(uint64) time.Duration { return 0 }

func (p *Process) GetSender(nodeID uint64, class env.Class) env.Sender {
	route := Link{p.machine.ID, nodeID, class}
	if p.peerSenders[route] == nil {
		peer := p.GetMachine(nodeID)
		p.peerSenders[route] = &sender{process: p, link: route, receive: func(message proto.Message) {
			peer.getDestination(p.machine.ID).receivePeerMessage(p, class, message.(*peerpb.PeerMessage))
		}}
	}
	return p.peerSenders[route]
}

func (p *Process) getClientSender(client *ClientNetwork) *sender {
	if p.clientSenders[client] == nil {
		route := Link{From: p.machine.ID, To: client.Host.ID}
		p.clientSenders[client] = &sender{process: p, link: route, maxRouteCount: client.Host.MaxRouteCount, receive: func(message proto.Message) {
			client.receiveResponse(message.(*api.Response))
		}, awaitedRecords: map[uint64]recordKey{}}
	}
	return p.clientSenders[client]
}

// sender implements env.Sender.
type sender struct {
	process *Process
	link    Link
	receive func(proto.Message)
	buffer  []*Packet
	// maxRouteCount is the Host.MaxRouteCount of a client.
	maxRouteCount int
	// awaitedRecords holds the unanswered commits and status queries of a client, by request ID.
	awaitedRecords map[uint64]recordKey
}

func (s *sender) Send(message proto.Message) {
	if s.process.HasExited {
		return
	}
	if response, isResponse := message.(*api.Response); isResponse {
		s.checkCopyCount(response)
	}
	// The simulator reads metrics directly, and their map is slow to encode.
	if response, _ := message.(*api.Response); response.GetNodeStatus() != nil {
		response.NodeStatus.Counters = nil
	}
	if response, _ := message.(*api.Response); s.maxRouteCount != 0 && len(response.GetRoutes().GetRoutes()) > s.maxRouteCount {
		response.Routes.Routes = response.Routes.Routes[:s.maxRouteCount]
	}
	if peerMessage, _ := message.(*peerpb.PeerMessage); s.process.hasClones && peerMessage.GetOwnRecoveryReply() != nil {
		s.process.admission.table.ExportProcesses(peerMessage.GetOwnRecoveryReply())
	}
	if peerMessage, _ := message.(*peerpb.PeerMessage); peerMessage.GetRaftFrame() != nil {
		s.sendFrame(peerMessage)
		return
	}
	encoded := s.process.Network.encodePacket(s.link, message, s.receive)
	s.buffer = append(s.buffer, encoded)
	s.process.chargeCPU(messageCost, encoded.byteCount)
	s.process.observeMessage(s.link, message)
}

func (s *sender) Flush() {
	if !s.process.HasExited {
		s.process.chargeCPU(flushCost, 0)
		for _, p := range s.buffer {
			s.process.Network.transmitPacket(p)
		}
	}
	s.buffer = s.buffer[:0]
}

// loopDriver runs the turns of one loop.
type loopDriver struct {
	process         *Process
	loop            *eventloop.Loop
	isTurnScheduled bool
	// alarmTime is the earliest pending wakeup for a timer, on the loop's clock.
	alarmTime time.Duration
	// turnEndTime is the simulated time until which the last turn occupies the loop.
	turnEndTime time.Duration
}

func (d *loopDriver) scheduleTurn() {
	if !d.isTurnScheduled {
		d.isTurnScheduled = true
		d.process.scheduleCallback(d.process.DrawDuration(time.Microsecond, maxTurnDelay), d.runTurn)
	}
}

func (d *loopDriver) runTurn() {
	if busyDuration := d.turnEndTime - d.process.Now; busyDuration > 0 {
		d.process.scheduleCallback(busyDuration, d.runTurn)
		return
	}
	d.isTurnScheduled = false
	deadline := d.runChargedTurn()
	if deadline >= d.alarmTime {
		return
	}
	d.alarmTime = deadline
	d.process.scheduleCallback(deadline-d.process.getMonotonicTime(), func() {
		if d.alarmTime == deadline {
			d.alarmTime = eventloop.NoDeadline
			d.scheduleTurn()
		}
	})
}
