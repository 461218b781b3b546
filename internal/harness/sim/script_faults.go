package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

const (
	SlowSyncLatency = 450 * time.Millisecond
	slowLinkDelay   = 50 * time.Millisecond
	// degradedWriteInterval spaces the writes of RunWrites.
	degradedWriteInterval = 20 * time.Millisecond
)

// Slowdown makes a node slow, or with a factor of 0 ends that.
type Slowdown struct {
	Name  string
	Apply func(s *Script, factor time.Duration, nodeIDs ...uint64)
}

var Slowdowns = []Slowdown{
	{"disk", func(s *Script, factor time.Duration, nodeIDs ...uint64) {
		for _, id := range nodeIDs {
			s.GetMachine(id).Disk.Slowdown = factor * SlowSyncLatency
		}
	}},
	{"network", func(s *Script, factor time.Duration, nodeIDs ...uint64) {
		s.Network.GetDelay = func(route Link) (delay time.Duration) {
			for _, id := range nodeIDs {
				if route.From == id {
					delay = factor * slowLinkDelay
				}
			}
			return delay
		}
	}},
}

func RunSlowdownScripts(t *testing.T, config ClusterConfig, body func(s *Script, fault Slowdown)) {
	for _, fault := range Slowdowns {
		t.Run(fault.Name, func(t *testing.T) {
			RunScript(t, config, func(s *Script) {
				s.RunWrites(time.Second)
				body(s, fault)
			})
		})
	}
}

// ResumeDeposedLeader resumes node 1 as a leader that has not heard of its successor,
// until the returned filter is removed.
func (s *Script) ResumeDeposedLeader() *Filter {
	peerMessages := s.Network.AddFilter(true, func(p *Packet) bool { return p.To == 1 && p.From < FirstHostID })
	deposed := s.GetMachine(1).Process
	deposed.DiscardDeferredInput()
	deposed.ResumeExecution()
	return peerMessages
}

func (s *Script) SetDisksFull(isFull, hasReserve bool, nodeIDs ...uint64) {
	for _, id := range nodeIDs {
		s.GetMachine(id).Disk.IsFull, s.GetMachine(id).Disk.HasReserve = isFull, hasReserve
	}
}

// WipeDisks restarts the nodes with empty disks, and returns their former ones.
func (s *Script) WipeDisks(nodeIDs ...uint64) (originals []*DiskImage) {
	for _, id := range nodeIDs {
		s.GetMachine(id).CrashProcess(CrashKill)
	}
	for _, id := range nodeIDs {
		originals = append(originals, s.GetMachine(id).RestartFrom(NewDiskImage()))
	}
	return originals
}

// DropPeerMessages loses the selected messages between nodes.
func (s *Script) DropPeerMessages(isSelected func(p *Packet, message *peerpb.PeerMessage) bool) *Filter {
	return s.Network.AddFilter(false, func(p *Packet) bool {
		message, _ := p.Message.(*peerpb.PeerMessage)
		return message != nil && isSelected(p, message)
	})
}

// FailoverTimeout covers the detection of a failure and a few elections, but no demotion.
const FailoverTimeout = 4 * time.Second

// CutLink loses all packets between two nodes.
func (s *Script) CutLink(firstID, secondID uint64) *Filter {
	return s.Network.AddFilter(false, func(p *Packet) bool { return p.InvolvesEndpoint(firstID) && p.InvolvesEndpoint(secondID) })
}

// LimitPeerMessages ends the run at once, before a storm exhausts the memory, if the nodes send
// more than maxCount messages other than pings during run.
func (s *Script) LimitPeerMessages(maxCount int, run func()) (count int) {
	counter := s.Network.AddFilter(false, func(p *Packet) bool {
		if message, isPeer := p.Message.(*peerpb.PeerMessage); isPeer && message.GetPing() == nil {
			if count++; count == maxCount+1 {
				s.ReportFailure("the nodes sent more than %d messages", maxCount)
			}
		}
		return false
	})
	run()
	s.Network.RemoveFilter(counter)
	return count
}

// RestartFrom starts the node from another disk, and returns the one that it had.
func (m *Machine) RestartFrom(image *DiskImage) (previous *DiskImage) {
	m.CrashProcess(CrashKill)
	previous, m.Image = m.Image, image
	m.StartProcess()
	return previous
}

// RestartIsolated restarts m after change has modified its disk, and returns the status of a
// replica before any peer can have repaired it.
func (s *Script) RestartIsolated(m *Machine, partitionID uint64, change func(*DiskImage)) *api.ReplicaStatus {
	cut := s.DropPeerMessages(func(p *Packet, _ *peerpb.PeerMessage) bool { return p.InvolvesEndpoint(m.ID) })
	defer s.Network.RemoveFilter(cut)
	m.CrashProcess(CrashKill)
	change(m.Image)
	m.StartProcess()
	s.SleepFor(100 * time.Millisecond)
	return s.GetReplicaStatus(partitionID, m.ID)
}

func (s *Script) CopyDisk(nodeID uint64) *DiskImage {
	return s.GetMachine(nodeID).Image.DrawCrashImage(s.Scheduler)
}

// WithholdOutcomes drops the messages through which a partition learns outcomes, so that
// its transactions stay prepared while the other participants finish.
func (c *Cluster) WithholdOutcomes(partitionID uint64) *Filter {
	return c.Network.AddFilter(false, func(p *Packet) bool {
		switch message := p.Message.(type) {
		case *api.Request:
			return message.PartitionId == partitionID && message.GetFinish() != nil
		case *peerpb.PeerMessage:
			call := message.GetCall()
			return message.PartitionId == partitionID && call != nil || call.GetCallerPartitionId() == partitionID
		}
		return false
	})
}

// MaxRollbackDelay is the documented time from a reachable leader to the release of
// an aborted transaction's locks.
const MaxRollbackDelay = 2 * time.Second

// DropFinishes loses the one-way rollbacks of all clients.
func (s *Script) DropFinishes() *Filter {
	return s.Network.AddFilter(false, func(p *Packet) bool {
		request, _ := p.Message.(*api.Request)
		return request.GetFinish() != nil
	})
}
