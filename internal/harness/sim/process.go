package sim

import (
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

// process is one run of a node. It implements env.Runtime and env.Network.
//
// A crash can occur in the middle of a turn. The turn then runs to its end, but
// its messages are dropped and its writes go to an image that is no longer used.
type process struct {
	// estimateCount counts the calls of Engine.EstimateSize.
	estimateCount int

	*cluster
	machine *machine
	node    *node.Node
	// incarnation counts the starts of the machine.
	incarnation int
	startTime   time.Duration
	hasExited   bool
	isPaused    bool
	// isInTurn is set while one of the process's loops runs.
	isInTurn bool
	// suspendJob is set while a job runs that can wait for a cold row.
	suspendJob func(time.Duration) bool
	// deferred holds the callbacks that became due during a pause.
	deferred []func()

	peerSenders   map[link]*sender
	clientSenders map[*clientNetwork]*sender
	// viewCount is the number of open engine snapshots.
	viewCount int
	// admission is nil without hasClones.
	admission *admission
}

// runCallback runs callback now, after the current pause or, once the process
// has exited, never.
func (p *process) runCallback(callback func()) {
	switch {
	case p.hasExited:
	case p.isPaused:
		p.deferred = append(p.deferred, callback)
	default:
		callback()
	}
}

func (p *process) scheduleCallback(delay time.Duration, callback func()) {
	p.schedule(delay, func() { p.runCallback(callback) })
}

func (p *process) resumeExecution() {
	deferred := p.deferred
	p.isPaused, p.deferred = false, nil
	// The deferred input is spread over a few turns, so that expired timers run
	// before some of it and after the rest.
	var delay time.Duration
	for _, callback := range deferred {
		delay += p.drawDuration(0, 4*maxTurnDelay/time.Duration(len(deferred)))
		p.scheduleCallback(delay, callback)
	}
}

func (p *process) getMonotonicTime() time.Duration { return p.now - p.startTime }

func (p *process) NewLoop() *eventloop.Loop {
	driver := &loopDriver{process: p, alarmTime: eventloop.NoDeadline}
	driver.loop = eventloop.New(p.getMonotonicTime, driver.scheduleTurn)
	driver.loop.SetCallbackObserver(func() { p.chargeCPU(callbackCost, 0) })
	driver.scheduleTurn()
	return driver.loop
}

func (p *process) Go(job func())               { p.scheduleDiskOperation(func() { p.runJob(job) }) }
func (p *process) GetWallTime() int64          { return p.getWallTime(p.machine.clockOffset) }
func (p *process) GetRandom() uint64           { return p.random.Uint64() }
func (p *process) GetDiskState() api.DiskState { return p.machine.disk.getState() }

func (p *process) SetAddress(nodeID uint64, address string) {
	if address != formatAddress(nodeID) {
		p.reportFailure("node %d set the address of node %d to %q", p.machine.id, nodeID, address)
	}
}

func (p *process) GetSender(nodeID uint64, class env.Class) env.Sender {
	route := link{p.machine.id, nodeID, class}
	if p.peerSenders[route] == nil {
		peer := p.getMachine(nodeID)
		p.peerSenders[route] = &sender{process: p, link: route, receive: func(message proto.Message) {
			peer.getDestination(p.machine.id).receivePeerMessage(p, class, message.(*peerpb.PeerMessage))
		}}
	}
	return p.peerSenders[route]
}

func (p *process) getClientSender(client *clientNetwork) *sender {
	if p.clientSenders[client] == nil {
		route := link{from: p.machine.id, to: client.host.id}
		p.clientSenders[client] = &sender{process: p, link: route, receive: func(message proto.Message) {
			client.receiveResponse(message.(*api.Response))
		}}
	}
	return p.clientSenders[client]
}

// sender implements env.Sender.
type sender struct {
	process *process
	link    link
	receive func(proto.Message)
	buffer  []*packet
}

func (s *sender) Send(message proto.Message) {
	if s.process.hasExited {
		return
	}
	// The simulator reads metrics directly, and their map is slow to encode.
	if response, _ := message.(*api.Response); response.GetNodeStatus() != nil {
		response.NodeStatus.Counters = nil
	}
	if peerMessage, _ := message.(*peerpb.PeerMessage); s.process.hasClones && peerMessage.GetOwnRecoveryReply() != nil {
		s.process.admission.table.ExportProcesses(peerMessage.GetOwnRecoveryReply())
	}
	encoded := s.process.network.encodePacket(s.link, message, s.receive)
	s.buffer = append(s.buffer, encoded)
	s.process.chargeCPU(messageCost, encoded.byteCount)
	s.process.observeMessage(s.link, message)
}

func (s *sender) Flush() {
	if !s.process.hasExited {
		s.process.chargeCPU(flushCost, 0)
		for _, p := range s.buffer {
			s.process.network.transmitPacket(p)
		}
	}
	s.buffer = s.buffer[:0]
}

// loopDriver runs the turns of one loop.
type loopDriver struct {
	process         *process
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
		d.process.scheduleCallback(d.process.drawDuration(time.Microsecond, maxTurnDelay), d.runTurn)
	}
}

func (d *loopDriver) runTurn() {
	if busyDuration := d.turnEndTime - d.process.now; busyDuration > 0 {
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
