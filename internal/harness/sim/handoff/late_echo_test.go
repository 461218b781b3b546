package handoff

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// setRoundTrip delays all packets between nodeID and its peers.
func setRoundTrip(s *sim.Script, nodeID uint64, roundTrip time.Duration) {
	s.Network.GetDelay = func(route sim.Link) time.Duration {
		if route.InvolvesEndpoint(nodeID) && max(route.From, route.To) < sim.FirstHostID {
			return roundTrip / 2
		}
		return 0
	}
}

// raiseRoundTrips slows the links between all nodes in steps, which leave no gap between two pings.
func raiseRoundTrips(s *sim.Script, finalRoundTrip time.Duration) {
	const step = 100 * time.Millisecond
	for roundTrip := step; roundTrip <= finalRoundTrip; roundTrip += step {
		s.Network.GetDelay = func(route sim.Link) time.Duration {
			if max(route.From, route.To) < sim.FirstHostID {
				return roundTrip / 2
			}
			return 0
		}
		s.SleepFor(2 * time.Second)
	}
}

func TestVoterWithLongRoundTripCompletesMajority(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{600 * time.Millisecond, 800 * time.Millisecond, 2 * time.Second} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				s.GetMachine(3).CrashProcess(sim.CrashKill)
				s.SleepFor(12 * time.Second)
				setRoundTrip(s, 1, roundTrip)
				s.SleepFor(3 * time.Second)
				s.GetMachine(3).StartProcess()
				s.RequireMaxDuration("the first writes", 15*roundTrip, func() {
					s.PutValue(sim.FirstKey, "written")
					s.PutValue(sim.SecondKey, "written")
				})
				s.SleepFor(15 * roundTrip)
				maxLatency := s.RunWrites(3 * time.Second)
				s.Require(maxLatency < 100*time.Millisecond, "the slowest write took %v, expected no wait for the distant voter", maxLatency)
				setRoundTrip(s, 1, 0)
			})
		})
	}
}

func TestLeaderWithLongRoundTripHandsOff(t *testing.T) {
	t.Parallel()
	const roundTrip = 1200 * time.Millisecond
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		txn := s.Store.Begin(client.WithoutRebuild(), client.WithTimeout(time.Minute))
		s.RequireSuccess("put", txn.Put(s.NewContext(), sim.FirstKey, []byte("handed off")))
		s.RequireSuccess("flush", txn.Flush(s.NewContext()))
		// No node is slower than its peers until the round trip is long.
		raiseRoundTrips(s, roundTrip)
		setRoundTrip(s, 1, roundTrip)
		s.SleepFor(6 * time.Second)
		requireNoLeaders(s, 1)
		s.RequireSuccess("commit", txn.Commit(s.NewContext()))
		setRoundTrip(s, 1, 0)
	})
}

// With its smallest congestion window, TCP delivers the pings in one batch per round trip.
func TestPeerWithRoundTripOfSecondsIsNotSuspected(t *testing.T) {
	t.Parallel()
	const roundTrip = 3 * time.Second
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		setRoundTrip(s, 1, roundTrip)
		getDelay := s.Network.GetDelay
		s.Network.GetDelay = func(route sim.Link) time.Duration {
			if delay := getDelay(route); delay > 0 {
				return delay + roundTrip - s.Now%roundTrip
			}
			return 0
		}
		s.SleepFor(10 * roundTrip)
		suspicionCount := 0
		for endTime := s.Now + 2*roundTrip; s.Now < endTime; s.SleepFor(100 * time.Millisecond) {
			status, err := s.Admin.GetNodeStatus(s.NewContext(), 2)
			s.RequireSuccess("get a node's status", err)
			suspicionCount += len(status.UnreachableIds)
		}
		s.Require(suspicionCount == 0, "node 2 has suspected a peer in %d polls, expected 0", suspicionCount)
		s.GetMachine(3).CrashProcess(sim.CrashKill)
		s.PutValue(sim.SecondKey, "written")
		setRoundTrip(s, 1, 0)
	})
}
