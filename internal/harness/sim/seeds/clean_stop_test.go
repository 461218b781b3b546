package seeds

import (
	"io"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// runCleanStopSeed mixes clean stops with crashes, old disks, clones and keepers that are cut off.
func runCleanStopSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		r := &sim.RandomRun{Injector: &sim.Injector{Cluster: c}, StressesMembership: c.DrawBool(0.3)}
		r.DrawWorkload()
		config := r.DrawClusterConfig()
		config.NodeCount, config.KeepsReceipts, config.HasClones = c.DrawInt(5, 6), true, c.DrawBool(0.3)
		if r.Faults = []sim.Fault{(*sim.Injector).TerminateNode, (*sim.Injector).KillNode, (*sim.Injector).CutPower, (*sim.Injector).RollBackDisk}; config.HasClones {
			r.Faults = append(r.Faults, (*sim.Injector).CloneNode)
		}
		for range c.DrawInt(1, 6) {
			r.Faults = append(r.Faults, (*sim.Injector).TerminateNode)
		}
		r.Faults = append(r.Faults, sim.DrawElement(c.Scheduler, (*sim.Injector).CutRandomLinks, (*sim.Injector).WipeDisk, (*sim.Injector).IsolateKeeper, (*sim.Injector).PauseNode))
		r.Faults = append(r.Faults, sim.DrawElement(c.Scheduler, sim.PlacementChanges...))
		r.StartNodes(config)
		r.ConnectClients()
		r.RunWorkloadUnderFaults()
		r.CheckResults()
	})
}

func TestCleanStopSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runCleanStopSeed, max(*sim.SeedCount/10, 1), []string{"stop_receipts", "receipt_recoveries"})
}

// receiptScript has partition 1 on the nodes a, b and c, which can be cut off from each other without
// stopping the metadata partition.
type receiptScript struct {
	*sim.Script
	a, b, c *sim.Machine
}

var receiptScenarios = []func(receiptScript){
	receiptScript.crashDuringUpgrade, receiptScript.restartBesideStoppedVoter, receiptScript.rollBackStoppedDisk,
	receiptScript.rollBackToUnconsumedReceipt, receiptScript.rollBackBesideUnconsumedReceipt, receiptScript.rollBackToConsumedReceipt,
	receiptScript.rollBackBesideReceipt, receiptScript.commitWhileReceiptIsStored, receiptScript.rollBackStoppedDiskWithoutEvidence,
}

func runReceiptSeed(seed uint64, trace io.Writer) sim.Result {
	config := sim.NewScriptConfig()
	config.NodeCount, config.KeepsReceipts = api.MaxVoterCount, true
	return sim.RunScriptSeed(seed, trace, config, func(s *sim.Script) {
		ids := s.LocatePartition(1).Partition.Voters
		s.Random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		s.PutValue(sim.FirstKey, "old")
		s.SleepFor(time.Second)
		receiptScenarios[seed%uint64(len(receiptScenarios))](receiptScript{s, s.GetMachine(ids[0]), s.GetMachine(ids[1]), s.GetMachine(ids[2])})
		for _, m := range s.Machines {
			m.StartProcess()
		}
		s.RequireValue(s.Store, sim.FirstKey, "new")
	})
}

func TestReceiptSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runReceiptSeed, max(*sim.SeedCount/20, uint64(len(receiptScenarios))), nil)
}

func (s receiptScript) terminate(m *sim.Machine) {
	count := s.Counters["stop_receipts"]
	m.TerminateProcess(func() {})
	s.SleepFor(2 * time.Second)
	s.Require(m.Process == nil && s.Counters["stop_receipts"] == count+1, "node %d has not stopped with a receipt", m.ID)
}

// cutPartition drops the messages of partition 1 to and from m.
func (s receiptScript) cutPartition(m *sim.Machine) *sim.Filter {
	return s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
		return message.PartitionId == 1 && p.InvolvesEndpoint(m.ID)
	})
}

// startUnregistered starts m with a keeper that cannot reach the metadata partition.
func (s receiptScript) startUnregistered(m *sim.Machine) {
	m.StartProcess()
	hostID := m.Process.KeeperHost.ID
	s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.InvolvesEndpoint(hostID) })
}

func (s receiptScript) restoreDisk(m *sim.Machine, image *sim.DiskImage) {
	m.CrashProcess(sim.CrashKill)
	m.Image = image
	m.StartProcess()
}

// requireNoStaleRead accepts a partition that does not serve.
func (s receiptScript) requireNoStaleRead() {
	value, _, err := s.Control.ConnectClient(s.GetClientConfig()).Get(s.Control.NewTimeoutContext(10*time.Second), sim.FirstKey)
	s.Require(err != nil || string(value) == "new", "the partition serves %q, expected \"new\" or no answer", value)
}

func (s receiptScript) crashDuringUpgrade() {
	s.terminate(s.a)
	s.SleepFor(s.DrawDuration(0, 2*sim.SettleDuration))
	s.PutValue(sim.FirstKey, "new")
	s.b.CrashProcess(sim.CrashPowerLoss)
	s.SleepFor(s.DrawDuration(0, sim.SettleDuration))
	s.a.StartProcess()
	s.RequireValue(s.Store, sim.FirstKey, "new")
	s.RequireSuccess("commit without the dead node", s.Store.Apply(s.NewContext(), client.Put(sim.FirstKey, []byte("new"))))
}

func (s receiptScript) restartBesideStoppedVoter() {
	s.terminate(s.a)
	s.SleepFor(sim.SettleDuration)
	image := sim.DrawElement(s.Scheduler, s.b.Image.DrawCrashImage(s.Scheduler), sim.NewDiskImage(), nil)
	s.PutValue(sim.FirstKey, "new")
	if s.b.CrashProcess(sim.CrashPowerLoss); image == nil {
		s.c.CrashProcess(sim.CrashPowerLoss)
		s.c.StartProcess()
		image = s.b.Image
	}
	s.restoreDisk(s.b, image)
	s.RequireValue(s.Store, sim.FirstKey, "new")
}

// rollBackStoppedDisk gives a the disk from before a commit that c lacks.
func (s receiptScript) rollBackStoppedDisk() {
	image := s.a.Image.DrawCrashImage(s.Scheduler)
	s.TransferLeader(1, s.b.ID)
	cut := s.cutPartition(s.c)
	s.PutValue(sim.FirstKey, "new")
	s.terminate(s.a)
	s.b.CrashProcess(sim.CrashKill)
	s.Network.RemoveFilter(cut)
	s.restoreDisk(s.a, image)
	s.requireNoStaleRead()
}

// rollBackStoppedDiskWithoutEvidence keeps the other partitions from proving that the disk is old, so that only the receipt can.
func (s receiptScript) rollBackStoppedDiskWithoutEvidence() {
	previous := s.a.Process
	cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
		return p.To == s.a.ID && s.a.Process != previous && message.PartitionId > 1
	})
	s.rollBackStoppedDisk()
	s.Network.RemoveFilter(cut)
}

// rollBackBesideReceipt gives b the disk from before a commit that c lacks.
func (s receiptScript) rollBackBesideReceipt() {
	image := s.b.Image.DrawCrashImage(s.Scheduler)
	s.TransferLeader(1, s.b.ID)
	cut := s.cutPartition(s.c)
	s.PutValue(sim.FirstKey, "new")
	s.terminate(s.a)
	s.restoreDisk(s.b, image)
	s.Network.RemoveFilter(cut)
	s.requireNoStaleRead()
}

// commitWhileReceiptIsStored offers a an entry that c lacks, after a has read its state for the receipt.
func (s receiptScript) commitWhileReceiptIsStored() {
	image := s.b.Image.DrawCrashImage(s.Scheduler)
	s.TransferLeader(1, s.b.ID)
	s.PutValue(sim.FirstKey, "old")
	hostID := s.a.Process.KeeperHost.ID
	delay := s.Network.AddFilter(true, func(p *sim.Packet) bool { return p.InvolvesEndpoint(hostID) })
	s.a.TerminateProcess(func() {})
	s.SleepFor(time.Second)
	cut := s.cutPartition(s.c)
	put := s.Control.StartTask(func() error { return s.Store.Put(s.NewContext(), sim.FirstKey, []byte("new")) })
	s.SleepFor(200 * time.Millisecond)
	s.Require(!put.IsDone, "the put has ended, expected no acknowledgement of node %d after its state was read", s.a.ID)
	s.Network.RemoveFilter(delay)
	s.SleepFor(time.Second)
	s.restoreDisk(s.b, image)
	s.Network.RemoveFilter(cut)
	s.RequireSuccess("put", s.WaitForTask("the put", put))
	s.requireNoStaleRead()
}

func (s receiptScript) rollBackToUnconsumedReceipt() { s.rollBackToReceipt(s.startUnregistered) }

func (s receiptScript) rollBackToConsumedReceipt() { s.rollBackToReceipt((*sim.Machine).StartProcess) }

// rollBackToReceipt gives a the disk of its clean stop, after a later process has committed with b.
func (s receiptScript) rollBackToReceipt(start func(*sim.Machine)) {
	s.terminate(s.a)
	image := s.a.Image.DrawCrashImage(s.Scheduler)
	start(s.a)
	s.WaitUntilHealthy()
	s.TransferLeader(1, s.b.ID)
	cut := s.cutPartition(s.c)
	s.PutValue(sim.FirstKey, "new")
	s.b.CrashProcess(sim.CrashKill)
	s.restoreDisk(s.a, image)
	s.Network.RemoveFilter(cut)
	s.requireNoStaleRead()
}

// rollBackBesideUnconsumedReceipt gives b an old disk, after a later process of a has committed with b.
func (s receiptScript) rollBackBesideUnconsumedReceipt() {
	s.terminate(s.a)
	image := s.b.Image.DrawCrashImage(s.Scheduler)
	s.startUnregistered(s.a)
	s.WaitUntilHealthy()
	s.TransferLeader(1, s.b.ID)
	cut := s.cutPartition(s.c)
	s.PutValue(sim.FirstKey, "new")
	s.a.CrashProcess(sim.CrashKill)
	s.restoreDisk(s.b, image)
	s.Network.RemoveFilter(cut)
	s.requireNoStaleRead()
}

var plantedReceiptBugs = []plantedBug{
	{"a receipt that vouches for an older disk", "partition/rejoin/receipts.go", []replacement{{
		"hasVote && !initial.Last.IsOlderThan(receipt.Last) &&",
		"(hasVote || true) &&",
	}}},
	{"a receipt that outlives a later recovery of its node", "partition/rejoin/progress.go", []replacement{{
		"|| !m.log.IsOlderThan(expected) {",
		"|| true {",
	}}},
	{"a peer that ignores a recovery after the receipt", "partition/rejoin/receipts.go", []replacement{{
		" && m.log.Progress.FindEntry(absentID).GetRecoveryCount() <= peer.RecoveryCount",
		"",
	}}},
	{"a receipt that is no floor", "partition/rejoin/receipts.go", []replacement{{
		"Term: peer.Term, Last: peer.Last,",
		"Term: peer.Term, Last: other.Last,",
	}}},
	{"an acknowledgement after the receipt", "partition/stop_receipts.go", []replacement{{
		"w.outbox.isSilenced = true",
		"",
	}}},
	{"a stopped voter that is demoted", "partition/membership/demotion.go", []replacement{{
		" voterID == p.progress.StoppedID ||",
		"",
	}}},
}
