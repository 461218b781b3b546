package liveness

import (
	"testing"
	"time"
)

// restartIsolated restarts node 1, which then exchanges no ping with node 2.
func (p *pair) restartIsolated() {
	p.isCut = [3]bool{1: true, 2: true}
	p.startNode(1, 101)
	p.detectors[1].tickTime = p.now
}

func TestConnectTimeoutFollowsRoundTripOfHandshake(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 200 * time.Millisecond} {
		p := newPair(t)
		p.restartIsolated()
		p.detectors[1].GetHandshakeRoundTrip = func(uint64) time.Duration { return roundTrip }
		p.advanceTime(minConnectTimeout + connectRoundTripCount*roundTrip - PingInterval)
		p.requirePeer(1, Peer{IsConnecting: true})
		p.advanceTime(PingInterval)
		p.requirePeer(1, Peer{})
	}
}

func TestRefusalEndsConnectingUntilNewProcessPings(t *testing.T) {
	p := newPair(t)
	p.restartIsolated()
	p.detectors[1].HandleDisconnect(2, p.now)
	p.requirePeer(1, Peer{IsConnecting: true})
	p.advanceTime(refusedConnectTimeout)
	p.requirePeer(1, Peer{})
	p.isCut[1] = false
	p.advanceTime(minConnectTimeout)
	p.requirePeer(1, Peer{Incarnation: 200, IsConnecting: true})
	// Further pings without an echo show a one-way cut, and do not extend the timeout.
	p.advanceTime(PingInterval)
	p.requirePeer(1, Peer{Incarnation: 200})
}

func TestOwnPauseIsNotCountedInConnectTimeout(t *testing.T) {
	p := newPair(t)
	p.restartIsolated()
	p.now += 2 * minConnectTimeout
	p.detectors[1].Tick(Progress{}, p.now)
	p.requirePeer(1, Peer{IsConnecting: true})
}
