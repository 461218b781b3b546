package liveness

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

const testDeadTimeout = 3 * time.Second

// pair is nodes 1 and 2, which monitor each other over a link without latency.
type pair struct {
	*testing.T
	now       time.Duration
	detectors [3]*Detector
	// isCut drops the pings to a node.
	isCut    [3]bool
	progress [3]Progress
	inFlight []func()
}

func newPair(t *testing.T) *pair {
	p := &pair{T: t}
	p.startNode(1, 100)
	p.startNode(2, 200)
	p.advanceTime(PingInterval)
	p.requirePeer(1, Peer{Incarnation: 200, IsReachable: true})
	return p
}

func (p *pair) startNode(nodeID, incarnation uint64) {
	p.detectors[nodeID] = NewDetector(nodeID, incarnation, testDeadTimeout, func(receiverID uint64, ping *peerpb.Ping) {
		if !p.isCut[receiverID] {
			p.inFlight = append(p.inFlight, func() { p.detectors[receiverID].HandlePing(nodeID, ping, p.now) })
		}
	})
	p.detectors[nodeID].SetMonitored([]uint64{1, 2}, p.now)
}

func (p *pair) advanceTime(duration time.Duration) {
	for end := p.now + duration; p.now < end; {
		p.now += PingInterval
		for index, detector := range p.detectors[1:] {
			detector.Tick(p.progress[index+1], p.now)
			detector.UpdateView(p.now)
		}
		for ; len(p.inFlight) > 0; p.inFlight = p.inFlight[1:] {
			p.inFlight[0]()
		}
	}
}

// requirePeer checks what nodeID believes about the other node.
func (p *pair) requirePeer(nodeID uint64, expected Peer) {
	p.Helper()
	if view, _ := p.detectors[nodeID].UpdateView(p.now); view[3-nodeID] != expected {
		p.Fatalf("at %v node %d sees %+v, expected %+v", p.now, nodeID, view[3-nodeID], expected)
	}
}

func TestOneWayCutMakesBothNodesUnreachableAndThenDead(t *testing.T) {
	p := newPair(t)
	p.isCut[2] = true
	p.advanceTime(3 * PingInterval)
	p.requirePeer(1, Peer{Incarnation: 200, IsReachable: true})
	p.advanceTime(echoTimeout)
	p.requirePeer(1, Peer{Incarnation: 200})
	p.requirePeer(2, Peer{Incarnation: 100})
	p.advanceTime(testDeadTimeout)
	p.requirePeer(1, Peer{Incarnation: 200, IsDead: true})
	p.isCut[2] = false
	p.advanceTime(deadPingTicks * PingInterval)
	p.requirePeer(1, Peer{Incarnation: 200, IsReachable: true})
}

func TestSilenceTimeoutGrowsWithSchedulingDelay(t *testing.T) {
	for tickDelay, isReachable := range map[time.Duration]bool{0: false, 20 * time.Millisecond: true} {
		p := newPair(t)
		p.advanceTime(time.Second)
		detector, deadline := p.detectors[1], p.now+minSilenceTimeout+PingInterval/4
		for p.now+PingInterval+tickDelay < deadline {
			p.now += PingInterval + tickDelay
			detector.Tick(Progress{}, p.now)
		}
		p.now = deadline
		detector.ExpireSilentPeers(p.now)
		p.requirePeer(1, Peer{Incarnation: 200, IsReachable: isReachable})
	}
}

func TestOwnPauseIsNotCountedAsPeerSilence(t *testing.T) {
	p := newPair(t)
	p.now += 2 * testDeadTimeout
	p.detectors[1].Tick(Progress{}, p.now)
	p.requirePeer(1, Peer{Incarnation: 200, IsReachable: true})
}

func TestDisconnectIgnoresEchoesOfEarlierPings(t *testing.T) {
	p := newPair(t)
	p.detectors[1].HandleDisconnect(2, p.now)
	p.detectors[1].HandlePing(2, p.detectors[1].peers[2].last, p.now)
	p.requirePeer(1, Peer{Incarnation: 200})
	p.startNode(2, 201)
	p.advanceTime(PingInterval)
	p.requirePeer(1, Peer{Incarnation: 201, IsReachable: true})
}

func TestStalledPeerBecomesDead(t *testing.T) {
	p := newPair(t)
	p.progress[2].StallDuration, p.detectors[2].Self.IsDraining = minStallDuration, true
	p.advanceTime(testDeadTimeout + PingInterval)
	p.requirePeer(1, Peer{Incarnation: 200, IsReachable: true, IsStalled: true, IsDraining: true, IsDead: true})
}

func TestPingsEndOnceNeitherNodeMonitors(t *testing.T) {
	p := newPair(t)
	p.detectors[2].SetMonitored(nil, p.now)
	p.advanceTime(2 * replyDuration)
	p.requirePeer(1, Peer{Incarnation: 200, IsReachable: true})
	p.detectors[1].SetMonitored(nil, p.now)
	p.advanceTime(2 * replyDuration)
	p.requirePeer(1, Peer{})
	p.requirePeer(2, Peer{})
}

func TestReturnedPeerGetsWholeTimeoutForNewerEcho(t *testing.T) {
	p := newPair(t)
	p.isCut = [3]bool{1: true, 2: true}
	p.advanceTime(4 * PingInterval)
	p.isCut[1] = false
	for range 5 {
		p.advanceTime(PingInterval)
		p.requirePeer(1, Peer{Incarnation: 200, IsReachable: true})
	}
	p.advanceTime(echoTimeout)
	p.requirePeer(1, Peer{Incarnation: 200})
}
