package seeds

import (
	"io"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// startBesideDistantNode starts the crashed nodes. Their connections with distantID, which has
// kept running, have a round trip of 90 to 200 ms and take five of those to open.
func startBesideDistantNode(s *sim.Script, distantID uint64) {
	const connectRoundTripCount = 5
	roundTrip := s.DrawDuration(90*time.Millisecond, 200*time.Millisecond)
	s.Network.GetDelay = func(route sim.Link) time.Duration {
		if route.InvolvesEndpoint(distantID) {
			return roundTrip / 2
		}
		return 0
	}
	handshakes := s.Network.AddFilter(true, func(p *sim.Packet) bool { return p.InvolvesEndpoint(distantID) })
	for _, m := range s.Machines {
		m.StartProcess()
	}
	s.SleepFor(connectRoundTripCount * roundTrip)
	s.Network.RemoveFilter(handshakes)
}

// rollBackBesideDistantNode commits sim.SecondKey without laggingIDs, and rolls the disks of nodes 2 and 3 back to before
// that. If hasOtherEvidence is set, they also lose a commit of partition 1. The last node keeps running.
func rollBackBesideDistantNode(s *sim.Script, hasOtherEvidence bool, laggingIDs ...uint64) (originals map[uint64]*sim.DiskImage) {
	s.TransferLeader(2, 2)
	s.SleepFor(time.Second)
	images := map[uint64]*sim.DiskImage{2: s.CopyDisk(2), 3: s.CopyDisk(3)}
	if hasOtherEvidence {
		s.PutValue(sim.FirstKey, "replicated")
		s.SleepFor(2 * time.Second)
	}
	for _, id := range laggingIDs {
		s.GetMachine(id).CrashProcess(sim.CrashKill)
	}
	s.PutValue(sim.SecondKey, acknowledgedValue)
	s.SleepFor(1500 * time.Millisecond)
	originals = map[uint64]*sim.DiskImage{}
	for _, m := range s.Machines[1:3] {
		m.CrashProcess(sim.CrashKill)
		originals[m.ID], m.Image = m.Image, images[m.ID]
	}
	startBesideDistantNode(s, uint64(len(s.Machines)))
	return originals
}

// runConnectingPeerSeed rolls back two disks. The only evidence is on a running node that takes long to connect:
// the fifth voter in even seeds, and a voter of another partition in odd ones.
func runConnectingPeerSeed(seed uint64, trace io.Writer) sim.Result {
	if seed%2 == 0 {
		config := sim.NewFiveVoterConfig()
		config.Settings.DeadTimeout = time.Hour
		return sim.RunScriptSeed(seed, trace, config, func(s *sim.Script) {
			rollBackBesideDistantNode(s, false, 1, 4)
			s.RequireValue(s.Store, sim.SecondKey, acknowledgedValue)
		})
	}
	config := sim.NewScriptConfig()
	config.NodeCount, config.Settings.DeadTimeout = 4, time.Hour
	return sim.RunScriptSeed(seed, trace, config, func(s *sim.Script) {
		moveReplicas(s, 1, 2, 3, 4)
		moveReplicas(s, 2, 1, 2, 3)
		originals := rollBackBesideDistantNode(s, true, 1)
		s.RequireLossReported(sim.SecondKey)
		for _, m := range s.Machines[1:3] {
			m.RestartFrom(originals[m.ID])
		}
		s.RequireValue(s.Store, sim.SecondKey, acknowledgedValue)
	})
}

func TestConnectingPeerSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runConnectingPeerSeed, max(*sim.SeedCount/16, 2), nil)
}

var plantedConnectingPeerBugs = []plantedBug{
	{"a connecting peer that counts as absent", "partition/rejoin/quorum.go", []replacement{{"MayBeHealthy()", "IsHealthy()"}}},
}
