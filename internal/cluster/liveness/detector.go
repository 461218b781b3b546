package liveness

import (
	"maps"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

const (
	// PingInterval is how often the caller calls Tick.
	PingInterval = 100 * time.Millisecond
	// maxTickAdvance bounds how much PlanNextTick shortens an interval, whatever the wall clock does.
	maxTickAdvance = 5 * time.Millisecond
	// minSilenceTimeout is the time since a peer's last ping that makes it unreachable,
	// 350 to 450 ms after its failure. It allows for one retransmission timeout of TCP.
	minSilenceTimeout = 450 * time.Millisecond
	// silenceDelayFactor extends that timeout by a multiple of the recent delays, so
	// that a lack of processor time causes no elections.
	silenceDelayFactor = 8
	// echoTimeout is the age at which a peer's last echo makes it unreachable. It finds
	// one-way cuts, and limits the silence to between 500 and 700 ms.
	echoTimeout = 650 * time.Millisecond
	// maxUsualRoundTrip is the part of echoTimeout that the round trip may take. The rest of a longer
	// one, up to maxRoundTrip, does not count towards an echo's age once it has lasted.
	maxUsualRoundTrip, maxRoundTrip = echoTimeout - minSilenceTimeout, 10 * time.Second
	// minConnectTimeout is the time for a first dial and its handshake, which take three round trips with TLS.
	minConnectTimeout = 1200 * time.Millisecond
	// connectRoundTripCount extends that timeout once a handshake has measured the round trip. It covers
	// both nodes' dials and handshakes, one after the other, and the exchange of echoes.
	connectRoundTripCount = 8
	// refusedConnectTimeout replaces that timeout after a refusal. Nodes that start together refuse each
	// other's first dials, and each change of the view makes all recovering replicas repeat their probes.
	refusedConnectTimeout = 150 * time.Millisecond
	// lateTickDelay is the gap between ticks that shows that this process was
	// paused or starved. Silence during such a gap is not held against peers.
	lateTickDelay = 250 * time.Millisecond
	// replyDuration is how long pings go to a peer after it asked for them.
	replyDuration = 2 * time.Second
	// deadPingTicks spaces the pings to a dead peer.
	deadPingTicks = 3
)

type peerState struct {
	// last is the newest ping from the peer, or nil. It arrived at receiveTime.
	last        *peerpb.Ping
	receiveTime time.Duration
	// silenceTime is receiveTime, plus any later pause of this process.
	silenceTime time.Duration
	// roundTrip is the latest measurement and minRoundTrip the lowest, or 0.
	roundTrip, minRoundTrip time.Duration
	// roundTrips holds spaced measurements, also of echoes that were too old. Pings that arrive
	// together after an outage therefore show no lasting delay.
	roundTrips latencyWindow
	// echoTime is the send time of the newest of our pings that the peer echoed, plus any allowance.
	echoTime time.Duration
	// disconnectTime makes echoes of earlier pings count for nothing.
	disconnectTime time.Duration
	// isConnectionClosed is set from a disconnect until the next ping.
	isConnectionClosed bool
	// isConnecting is Peer.IsConnecting. It has been set at connectTime, plus any later pause of this process.
	isConnecting  bool
	connectTime   time.Duration
	isReachable   bool
	healthyTime   time.Duration
	isMonitored   bool
	replyDeadline time.Duration
}

// Detector tracks the peers of one node.
type Detector struct {
	// tickAdvance is how much less than PingInterval the next Tick is due after the last.
	tickAdvance time.Duration

	// Self is this node's own state. The caller keeps IsDraining, IsStopping and DiskState current.
	Self Peer
	// GetHandshakeRoundTrip is env.Network.GetRoundTrip. By default, no round trip is known before the first echo.
	GetHandshakeRoundTrip func(nodeID uint64) time.Duration

	nodeID      uint64
	deadTimeout time.Duration
	send        func(nodeID uint64, ping *peerpb.Ping)
	peers       map[uint64]*peerState
	tickTime    time.Duration
	tickCount   int
	view        View
	monitor     selfMonitor
}

// NewDetector returns a detector that sends pings through send, which may fill
// in further fields.
func NewDetector(nodeID, incarnation uint64, deadTimeout time.Duration, send func(uint64, *peerpb.Ping)) *Detector {
	return &Detector{
		Self:   Peer{Incarnation: incarnation, IsReachable: true, Timings: &Timings{}},
		nodeID: nodeID, deadTimeout: deadTimeout, send: send, peers: make(map[uint64]*peerState),
		GetHandshakeRoundTrip: func(uint64) time.Duration { return 0 },
	}
}

func (d *Detector) getPeer(nodeID uint64, now time.Duration) *peerState {
	if d.peers[nodeID] == nil {
		d.peers[nodeID] = &peerState{healthyTime: now, echoTime: -1, disconnectTime: -1, isConnecting: true, connectTime: now}
	}
	return d.peers[nodeID]
}

// SetMonitored sets the peers whose state this node needs.
func (d *Detector) SetMonitored(nodeIDs []uint64, now time.Duration) {
	for _, peer := range d.peers {
		peer.isMonitored = false
	}
	for _, id := range nodeIDs {
		if id != d.nodeID {
			d.getPeer(id, now).isMonitored = true
		}
	}
}

// Tick expires silent peers, judges this node and pings all peers.
func (d *Detector) Tick(progress Progress, now time.Duration) {
	gap := now - d.tickTime
	d.tickTime = now
	d.tickCount++
	d.monitor.cpu.isIdle = d.monitor.cpu.isIdle && progress.LogLatency == 0
	d.monitor.scheduling.addSample(max(gap-PingInterval+d.tickAdvance, 1), now)
	for id, peer := range d.peers {
		if gap > lateTickDelay {
			peer.echoTime = min(peer.echoTime+gap, now)
			peer.silenceTime = min(peer.silenceTime+gap, now)
			peer.healthyTime = min(peer.healthyTime+gap, now)
			peer.connectTime = min(peer.connectTime+gap, now)
		}
		if peer.isConnecting && now-peer.connectTime >= d.getConnectTimeout(id) {
			peer.isConnecting = false
		}
		if now-peer.echoTime >= echoTimeout+peer.getBatchDelay() || now >= d.getSilenceDeadline(peer) {
			peer.isReachable = false
		}
		if !peer.isMonitored && now >= peer.replyDeadline {
			delete(d.peers, id)
		}
	}
	d.judgeSelf(progress, now)
	d.publishTimings()
	d.PingPeers(now)
}

// PlanNextTick returns the delay from the last Tick to the next, which it moves towards a multiple of
// PingInterval on the wall clock. If the nodes' clocks agree, a node then wakes once for all its pings,
// and not once for each. Only its CPU time depends on that (journal/steady-state.md).
func (d *Detector) PlanNextTick(wallTime int64) time.Duration {
	d.tickAdvance = min(time.Duration(uint64(wallTime)%uint64(PingInterval)), maxTickAdvance)
	return PingInterval - d.tickAdvance
}

func (d *Detector) getConnectTimeout(nodeID uint64) time.Duration {
	if d.peers[nodeID].isConnectionClosed {
		return refusedConnectTimeout
	}
	return minConnectTimeout + connectRoundTripCount*d.GetHandshakeRoundTrip(nodeID)
}

func (d *Detector) getSilenceDeadline(peer *peerState) time.Duration {
	delay := max(d.monitor.scheduling.getHighest(), peer.roundTrip, time.Duration(peer.last.GetLinkLatency()))
	return peer.silenceTime + minSilenceTimeout + silenceDelayFactor*min(delay, echoTimeout) + peer.getBatchDelay()
}

// getBatchDelay returns the gap between two pings that the lasting round trip explains. Once that exceeds echoTimeout,
// TCP has taken it for losses, and its smallest congestion window delivers one batch per round trip.
func (p *peerState) getBatchDelay() time.Duration {
	if roundTrip := p.roundTrips.getLowest(); roundTrip > echoTimeout {
		return roundTrip
	}
	return 0
}

// ListSilenceDeadlines returns the times before the next tick at which to call
// ExpireSilentPeers. All peers of a failed node then suspect it at about the same time,
// which an election needs.
func (d *Detector) ListSilenceDeadlines() (deadlines []time.Duration) {
	for _, peer := range d.peers {
		if deadline := d.getSilenceDeadline(peer); peer.isReachable && deadline < d.tickTime+PingInterval {
			deadlines = append(deadlines, deadline)
		}
	}
	slices.Sort(deadlines)
	return deadlines
}

// ExpireSilentPeers leaves the peers to an overdue tick, which accounts for the delay.
func (d *Detector) ExpireSilentPeers(now time.Duration) {
	for _, peer := range d.peers {
		if now < d.tickTime+PingInterval && now >= d.getSilenceDeadline(peer) {
			peer.isReachable = false
		}
	}
}

// PingPeers sends this node's state to all peers.
func (d *Detector) PingPeers(now time.Duration) {
	for _, id := range slices.Sorted(maps.Keys(d.peers)) {
		if d.view[id].IsReachable || !d.view[id].IsDead || d.tickCount%deadPingTicks == 0 {
			d.sendPing(id, now)
		}
	}
}

func (d *Detector) sendPing(nodeID uint64, now time.Duration) {
	peer := d.peers[nodeID]
	ping := &peerpb.Ping{
		Incarnation: d.Self.Incarnation, SendTime: int64(now), Monitoring: peer.isMonitored,
		EchoIncarnation: peer.last.GetIncarnation(), EchoTime: peer.last.GetSendTime(),
		Stalled: d.Self.IsStalled || d.Self.IsDiskFull(), Draining: d.Self.IsDraining, Stopping: d.Self.IsStopping, Degraded: d.Self.IsDegraded,
		EchoDelay: int64(max(now-peer.receiveTime, 1)), MinRoundTrip: int64(peer.minRoundTrip),
		LogLatency: int64(d.monitor.log.getHighest()), LinkLatency: int64(d.monitor.link.getHighest()),
		CpuDelay: int64(d.monitor.cpu.delays.getHighest()), CommitDelay: int64(d.monitor.commits.delays.getHighest()), Congested: d.Self.IsCongested,
	}
	if !d.Self.IsStalled {
		ping.DiskState = d.Self.DiskState
	}
	d.send(nodeID, ping)
}

// HandlePing processes a ping, and reports whether the view may have changed.
func (d *Detector) HandlePing(nodeID uint64, ping *peerpb.Ping, now time.Duration) (isChanged bool) {
	peer := d.getPeer(nodeID, now)
	isNewProcess := ping.Incarnation != peer.last.GetIncarnation()
	if !isNewProcess && ping.SendTime < peer.last.GetSendTime() {
		return false
	}
	isAfterSilence := isNewProcess || max(time.Duration(ping.SendTime-peer.last.GetSendTime()), now-peer.receiveTime) > lateTickDelay
	wasReachable := peer.isReachable && !isNewProcess
	peer.last, peer.receiveTime, peer.silenceTime, peer.isReachable = ping, now, now, wasReachable
	peer.isConnectionClosed = false
	if isNewProcess {
		peer.isConnecting, peer.connectTime = true, now
	}
	if ping.Monitoring {
		peer.replyDeadline = now + replyDuration
	}
	if ping.EchoIncarnation == d.Self.Incarnation && time.Duration(ping.EchoTime) > peer.disconnectTime && peer.recordEcho(ping, now) {
		// The echo of a returning peer is as old as its absence. It gets a whole timeout
		// for a newer one, or it would be suspected just after it has accepted leaders.
		if peer.isReachable, peer.isConnecting = true, false; isAfterSilence || !wasReachable {
			peer.echoTime = now
		}
	}
	// An early reply completes the exchange of echoes with a returning peer in two
	// round trips instead of two intervals.
	if isAfterSilence || peer.isReachable && !wasReachable {
		d.sendPing(nodeID, now)
	}
	return d.evaluatePeer(peer, now) != d.view[nodeID]
}

// recordEcho reports whether the echo in ping proves that the link works both ways.
func (p *peerState) recordEcho(ping *peerpb.Ping, now time.Duration) (isRecent bool) {
	echoTime := time.Duration(ping.EchoTime)
	roundTrip := max(now-echoTime-time.Duration(ping.EchoDelay), 1)
	if ping.EchoDelay > 0 && roundTrip <= maxRoundTrip && now-p.roundTrips.lastTime >= PingInterval/2 {
		p.roundTrips.addSample(roundTrip, now)
	}
	echoTime += max(min(roundTrip, p.roundTrips.getLowest())-maxUsualRoundTrip, 0)
	if now-echoTime >= echoTimeout {
		return false
	}
	if p.echoTime = max(p.echoTime, echoTime); ping.EchoDelay > 0 {
		p.recordRoundTrip(roundTrip)
	}
	return true
}

// HavePeersEchoed reports whether every reachable peer has received a ping that was
// sent at sendTime or later.
func (d *Detector) HavePeersEchoed(sendTime time.Duration) bool {
	for _, peer := range d.peers {
		if peer.isReachable && time.Duration(peer.last.GetEchoTime()) < sendTime {
			return false
		}
	}
	return true
}

// HandleDisconnect makes a peer unreachable until it echoes a later ping.
func (d *Detector) HandleDisconnect(nodeID uint64, now time.Duration) {
	if peer := d.peers[nodeID]; peer != nil {
		peer.isReachable, peer.isConnectionClosed, peer.disconnectTime = false, true, now
	}
}

func (d *Detector) evaluatePeer(peer *peerState, now time.Duration) Peer {
	result := Peer{
		Incarnation: peer.last.GetIncarnation(), IsReachable: peer.isReachable, IsConnecting: peer.isConnecting,
		DiskState: peer.last.GetDiskState(), IsDraining: peer.last.GetDraining(), IsStopping: peer.last.GetStopping(), IsDegraded: peer.last.GetDegraded(),
		IsCongested: peer.last.GetCongested(),
	}
	result.IsStalled = peer.last.GetStalled() && !result.IsDiskFull()
	if result.IsHealthy() {
		peer.healthyTime = now
	}
	result.IsDead = now-peer.healthyTime >= d.deadTimeout
	// IsDead makes both fields change in one view after a failure.
	isSilent := result.IsDead && now-peer.silenceTime >= d.deadTimeout
	result.IsDisconnected = peer.last != nil && (isSilent || peer.isConnectionClosed)
	return result
}

// UpdateView returns the current view, and whether it differs from the previous one.
func (d *Detector) UpdateView(now time.Duration) (view View, isChanged bool) {
	view = make(View, len(d.peers)+1)
	view[d.nodeID] = d.Self
	for id, peer := range d.peers {
		view[id] = d.evaluatePeer(peer, now)
	}
	isChanged = !maps.Equal(view, d.view)
	d.view = view
	return view, isChanged
}
