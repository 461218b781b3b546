package seeds

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/nodeenv"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

const acknowledgedValue = "acknowledged"

// requireValueOrLoss asserts the invariant of these scenarios: a partition either has its
// acknowledged commit, or refuses reads and reports a loss.
func requireValueOrLoss(s *sim.Script, key []byte) (isServing bool) {
	s.SleepFor(sim.SettleDuration)
	value, _, err := s.Control.ConnectClient(s.GetClientConfig()).Get(s.Control.NewTimeoutContext(3*time.Second), key)
	s.Require(err == nil && string(value) == acknowledgedValue || err != nil && strings.Contains(err.Error(), sim.LossReason),
		"get returned %q, %v, expected %q or a reported loss", value, err, acknowledgedValue)
	if err != nil {
		s.Counters["losses_reported"]++
	}
	return err == nil
}

func crashAllNodes(s *sim.Script) {
	for _, m := range s.Machines {
		m.CrashProcess(sim.CrashPowerLoss)
	}
}

// startAfterInterruptedStarts first crashes each node during a start, which must keep its evidence.
func startAfterInterruptedStarts(s *sim.Script) {
	for _, m := range s.Machines {
		if m.Process == nil && s.DrawBool(0.5) {
			m.StartProcess()
			s.SleepFor(s.DrawDuration(0, 6*time.Millisecond))
			m.CrashProcess(sim.CrashPowerLoss)
		}
	}
	for _, m := range s.Machines {
		m.StartProcess()
	}
}

// runCopiedDiskSeed commits on nodes 1 and 2 only, and then gives each node its original disk or a
// current copy, and those two also an outdated copy or an empty disk. No peer has evidence against any of them.
func runCopiedDiskSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScriptSeed(seed, trace, sim.NewScriptConfig(), func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "old")
		s.SleepFor(2 * time.Second)
		s.GetMachine(3).CrashProcess(sim.CrashKill)
		outdated := map[uint64]*sim.DiskImage{1: s.CopyDisk(1), 2: s.CopyDisk(2)}
		s.PutValue(sim.FirstKey, acknowledgedValue)
		crashAllNodes(s)

		var moved []*sim.Machine
		lostCount := 0
		for _, m := range s.Machines {
			switch {
			case outdated[m.ID] != nil && s.DrawBool(0.6):
				m.Image = sim.DrawElement(s.Scheduler, outdated[m.ID], outdated[m.ID], sim.NewDiskImage())
				m.Image.Evidence.IsCopy = m.Image == outdated[m.ID]
				lostCount++
			case s.DrawBool(0.6):
				m.Image.Evidence.IsCopy = true
				moved = append(moved, m)
			}
		}
		startAfterInterruptedStarts(s)
		isServing := requireValueOrLoss(s, sim.FirstKey)
		s.Require(isServing == (lostCount+len(moved) <= 1), "serving is %t with %d lost and %d moved disks", isServing, lostCount, len(moved))

		for _, m := range moved {
			m.CrashProcess(sim.CrashKill)
			m.Image.Evidence = nodeenv.DiskEvidence{IsConfirmed: true}
			s.Counters["copies_confirmed"]++
		}
		startAfterInterruptedStarts(s)
		isServing = requireValueOrLoss(s, sim.FirstKey)
		s.Require(isServing == (lostCount <= 1), "serving is %t with %d lost disks after the confirmations", isServing, lostCount)
		if !isServing {
			s.AcceptReportedLoss()
		}
	})
}

// runDroppedTailSeed commits on nodes 1 and 2 only, and damages the last write of one of them in a
// power loss. The other may lose its disk or its machine, and any other write may be torn.
func runDroppedTailSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScriptSeed(seed, trace, sim.NewScriptConfig(), func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "old")
		s.SleepFor(2 * time.Second)
		s.GetMachine(3).CrashProcess(sim.CrashKill)
		s.PutValue(sim.FirstKey, acknowledgedValue)
		index := s.DrawInt(0, 1)
		damaged, other := s.Machines[index], s.Machines[1-index]
		damaged.CrashWithDamagedTail()
		crashAllNodes(s)
		other.Image.Evidence.HasDroppedTail, s.GetMachine(3).Image.Evidence.HasDroppedTail = s.DrawBool(0.5), s.DrawBool(0.5)

		switch s.DrawInt(0, 2) {
		case 0:
			startAfterInterruptedStarts(s)
			s.Require(requireValueOrLoss(s, sim.FirstKey), "the partition reports a loss, expected a restart without an operator")
			s.WipeDisks(other.ID)
			s.Require(requireValueOrLoss(s, sim.FirstKey), "the partition reports a loss, expected the catch-up to have cleared the dropped tails")
			s.Counters["unattended_restarts"]++
		case 1:
			other.Image = sim.NewDiskImage()
			startAfterInterruptedStarts(s)
			if !requireValueOrLoss(s, sim.FirstKey) {
				s.AcceptReportedLoss()
			}
		case 2:
			damaged.StartProcess()
			s.GetMachine(3).StartProcess()
			s.SleepFor(sim.SettleDuration)
			s.Require(s.RecoverPartitions(other.ID).HasLoss(), "the plan has no loss, expected one")
			other.RestartFrom(sim.NewDiskImage())
		}
	})
}

// commitAfterSplit commits in a new partition on nodes 1 and 2 only. The disk of node 2 is stalled,
// so one write of its log gets both the commit index of the split and that entry.
func commitAfterSplit(s *sim.Script) (childID uint64) {
	s.TransferLeader(1, 1)
	s.TransferLeader(2, 1)
	s.PutValue(sim.SplitKey, "old")
	s.SleepFor(2 * time.Second)
	delayToNode2 := func(isSelected func(*peerpb.PeerMessage) bool) *sim.Filter {
		return s.Network.AddFilter(true, func(p *sim.Packet) bool {
			message, _ := p.Message.(*peerpb.PeerMessage)
			return p.To == 2 && isSelected(message)
		})
	}
	hasSplitEntry := false
	parentDelay := delayToNode2(func(message *peerpb.PeerMessage) (isDelayed bool) {
		if message.GetPartitionId() == 1 {
			isDelayed, hasSplitEntry = hasSplitEntry, hasSplitEntry || len(message.GetRaft().GetEntries()) > 0
		}
		return isDelayed
	})
	const expectedChildID = 3
	childDelay := delayToNode2(func(message *peerpb.PeerMessage) bool { return message.GetPartitionId() == expectedChildID })
	childID = s.SplitPartition(sim.SplitKey)
	s.RequireValue(s.Store, sim.SplitKey, "old")
	s.SleepFor(s.DrawDuration(20*time.Millisecond, 200*time.Millisecond))

	s.GetMachine(2).Disk.StallEnd = s.Now + 100*time.Millisecond
	s.PutValue(sim.SecondKey, "starts the preceding write")
	s.SleepFor(10 * time.Millisecond)
	s.GetMachine(3).CrashProcess(sim.CrashKill)
	s.Network.RemoveFilter(parentDelay)
	s.SleepFor(10 * time.Millisecond)
	s.Network.RemoveFilter(childDelay)
	s.PutValue(sim.SplitKey, acknowledgedValue)
	return childID
}

// runDroppedSplitSeed drops the write of commitAfterSplit in a power loss. The other nodes may have
// torn writes, or node 1 loses its disk: at once, or after the parent alone has recovered.
func runDroppedSplitSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScriptSeed(seed, trace, sim.NewScriptConfig(), func(s *sim.Script) {
		childID := commitAfterSplit(s)
		s.GetMachine(2).CrashWithDamagedTail()
		crashAllNodes(s)

		switch s.DrawInt(0, 2) {
		case 0:
			s.GetMachine(1).Image.Evidence.HasDroppedTail, s.GetMachine(3).Image.Evidence.HasDroppedTail = s.DrawBool(0.5), s.DrawBool(0.5)
			startAfterInterruptedStarts(s)
			s.Require(requireValueOrLoss(s, sim.SplitKey), "the child reports a loss, expected a restart without an operator")
			s.WipeDisks(1)
			s.Require(requireValueOrLoss(s, sim.SplitKey), "the child reports a loss, expected the catch-up to have cleared the dropped tails")
			s.Counters["unattended_restarts"]++
			return
		case 1:
			s.GetMachine(1).Image = sim.NewDiskImage()
			startAfterInterruptedStarts(s)
		case 2:
			cut := s.DropPeerMessages(func(_ *sim.Packet, message *peerpb.PeerMessage) bool { return message.PartitionId == childID })
			startAfterInterruptedStarts(s)
			s.SleepFor(sim.SettleDuration)
			s.WipeDisks(1)
			s.Network.RemoveFilter(cut)
		}
		if !requireValueOrLoss(s, sim.SplitKey) {
			s.Require(s.RecoverPartitions().HasLoss(), "the plan has no loss, expected one")
			s.RequireSuccess("put after the recovery", s.Control.ConnectClient(s.GetClientConfig()).Put(s.NewContext(), sim.SplitKey, nil))
		}
	})
}

func TestDroppedSplitSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runDroppedSplitSeed, max(*sim.SeedCount/4, 1), []string{"losses_reported", "unattended_restarts"})
}

func TestCopiedDiskSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runCopiedDiskSeed, max(*sim.SeedCount/4, 1), []string{"losses_reported", "copies_confirmed"})
}

func TestDroppedTailSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runDroppedTailSeed, max(*sim.SeedCount/4, 1), []string{"losses_reported", "unattended_restarts"})
}

var plantedCopyBugs = []plantedBug{
	{"a copy without a mark", "partition/rejoin/lost_data.go", []replacement{{"case evidence.IsCopy &&", "case false &&"}}},
	{"clearing the evidence before the marks are durable", "partition/disk_evidence.go", []replacement{{
		"	if evidence.IsCopy {",
		"	if s.ClearDiskEvidence(); evidence.IsCopy {",
	}}},
}

var plantedTailBugs = []plantedBug{
	{"dropping a tail without telling the voters", "partition/rejoin/lost_data.go", []replacement{{"|| evidence.HasDroppedTail", "|| false"}}},
}

var plantedDroppedSplitBugs = []plantedBug{
	{"an empty replica without its ancestor's dropped tail", "partition/rejoin/intact_ranges.go", []replacement{{"hasAncestorIn(i.droppedTailIDs, i.droppedTailAncestors)", "false"}}},
	{"a repeated split without the dropped tail", "partition/split.go", []replacement{{"= r.log.HasLostData, r.log.HasDroppedTail", "= r.log.HasLostData, false"}}},
}
