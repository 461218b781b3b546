package seeds

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// splitOffRun stops node 1, moves its replica of partition 1 away, splits that partition, and loses all
// disks of some of the parts. checkPayments has the invariants of the recovery that follows.
type splitOffRun struct {
	*sim.Script
	payments []trackedPayment
	// abortedKey is written only by an entry in the log of node 1.
	abortedKey []byte
	lostRanges []*api.Descriptor
}

type trackedPayment struct {
	id   client.TransactionID
	keys [2][]byte
	// isOnNode1 is set if node 1 has applied the commit.
	isOnNode1 bool
}

// failingNodeIDs hold no user partition at first.
var failingNodeIDs = []uint64{7, 8, 9}

func runSplitOffRowsSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		config := sim.NewScriptConfig()
		config.NodeCount, config.LoopCount = 9, c.DrawInt(1, 2)
		if c.DrawBool(0.3) {
			config.Settings.Retention = 15 * time.Second
		}
		if c.DrawBool(0.5) {
			// A replica that moves back then needs a snapshot.
			config.Settings.ReplicaLogBytes, config.Settings.RetainedLogBytes = 200, 0
		}
		c.StartNodes(config)
		r := &splitOffRun{Script: &sim.Script{Cluster: c, Store: c.Control.ConnectClient(c.GetClientConfig()), Admin: c.Control.ConnectAdmin()}}
		restartNode := r.stopNode1()
		r.splitAndMove()
		var lostNodeIDs []uint64
		if r.WipeDisks(failingNodeIDs...); c.DrawBool(0.5) {
			lostNodeIDs = failingNodeIDs
		}
		for _, nodeID := range lostNodeIDs {
			c.GetMachine(nodeID).CrashProcess(sim.CrashKill)
		}
		restartNode()
		c.SleepFor(c.DrawDuration(0, 3*time.Second))
		if c.DrawBool(0.4) {
			_, err := r.Admin.MoveReplica(r.NewContext(), 1, 4, 1)
			c.RequireSuccess("move back", err)
			c.Counters["moved_back"]++
		}
		c.SleepFor(sim.SettleDuration)
		plan := r.runRecovery(lostNodeIDs)
		r.WipeDisks(lostNodeIDs...)
		c.WaitUntilHealthy()
		r.checkPayments(plan)
		c.WaitUntilConverged()
	})
}

func (r *splitOffRun) drawKey(lastLetter int) []byte {
	return fmt.Appendf(nil, "%c/%d", r.DrawInt('a', lastLetter), r.Random.Uint64())
}

func (r *splitOffRun) commitPayments(count int, isOnNode1 bool) {
	for range count {
		keys := [2][]byte{r.drawKey('z'), r.drawKey('l')}
		r.payments = append(r.payments, trackedPayment{r.CommitPair(keys[0], keys[1], "paid"), keys, isOnNode1})
	}
}

// stopNode1 leaves it with applied and prepared payments, and with a commit that a later leader aborts.
func (r *splitOffRun) stopNode1() (restart func()) {
	r.TransferLeader(1, 1)
	r.commitPayments(6, true)
	r.SleepFor(3 * time.Second)
	finishes := r.DropFinishes()
	r.commitPayments(r.DrawInt(0, 3), false)
	cut := r.DropPeerMessages(func(p *sim.Packet, _ *peerpb.PeerMessage) bool { return p.InvolvesEndpoint(1) })
	r.abortedKey = r.drawKey('l')
	err := r.Store.Put(r.Control.NewTimeoutContext(50*time.Millisecond), r.abortedKey, []byte("aborted"))
	r.Require(err != nil, "a put on the isolated leader succeeded, expected a timeout")
	m := r.GetMachine(1)
	if m.Process.IsPaused, restart = true, m.Process.ResumeExecution; r.DrawBool(0.7) {
		m.CrashProcess(sim.CrashKill)
		restart = m.StartProcess
	}
	r.SleepFor(2 * time.Second)
	r.Network.RemoveFilter(cut)
	r.Network.RemoveFilter(finishes)
	return restart
}

// splitAndMove puts at least one child on failingNodeIDs. The others may have a replica on node 1.
func (r *splitOffRun) splitAndMove() {
	movesFirst := r.DrawBool(0.5)
	if movesFirst {
		r.CompleteMove(1, 1, 4)
	}
	var childIDs []uint64
	for _, index := range r.Random.Perm(3)[:r.DrawInt(1, 3)] {
		r.commitPayments(2, false)
		childIDs = append(childIDs, r.CreateChild([]byte{"dgj"[index]}))
	}
	if !movesFirst {
		r.CompleteMove(1, 1, 4)
	}
	for index, childID := range childIDs {
		if index > 0 && r.DrawBool(0.5) {
			continue
		}
		child := r.LocatePartition(childID).Partition
		for position, nodeID := range slices.Sorted(slices.Values(child.ListReplicas())) {
			r.WaitUntil("a move completes", func() error {
				return sim.CompleteMove(r.NewContext(), r.Admin, childID, nodeID, failingNodeIDs[position])
			})
		}
		r.lostRanges = append(r.lostRanges, child)
	}
	r.commitPayments(4, false)
	r.SleepFor(2 * time.Second)
}

// runRecovery may crash node 1 during a first run. It returns that run's report.
func (r *splitOffRun) runRecovery(lostNodeIDs []uint64) *unsaferecovery.Plan {
	if r.DrawBool(0.6) {
		return r.RecoverPartitions(lostNodeIDs...)
	}
	plan, err := unsaferecovery.NewRunner(r.Admin).PlanRecovery(r.Control.NewTimeoutContext(sim.LivenessTimeout), lostNodeIDs)
	r.RequireSuccess("plan the recovery", err)
	r.RequireSuccess("list the incomplete transactions", unsaferecovery.NewRunner(r.Admin).ListIncompleteTransactions(r.NewContext(), plan))
	requests, m := r.BlockUnsafeRecoveries(true, func(*api.Descriptor) bool { return true }), r.GetMachine(1)
	recovery := r.StartRecovery(30*time.Second, lostNodeIDs...)
	for len(requests.Blocked) == 0 && !recovery.IsDone {
		r.SleepFor(sim.PollInterval)
	}
	r.Network.RemoveFilter(requests)
	r.SleepFor(r.DrawDuration(0, 10*time.Millisecond))
	m.CrashProcess(sim.DrawElement(r.Scheduler, sim.CrashKill, sim.CrashPowerLoss))
	m.StartProcess()
	if r.WaitForTask("the recovery", recovery) != nil {
		r.Counters["recovery_runs_interrupted"]++
	}
	r.SleepFor(sim.SettleDuration)
	r.RecoverPartitions(lostNodeIDs...)
	return plan
}

func (r *splitOffRun) checkPayments(plan *unsaferecovery.Plan) {
	r.RequireValue(r.Store, r.abortedKey, "")
	for _, payment := range r.payments {
		var missingKeys [][]byte
		for _, key := range payment.keys {
			_, isFound, err := r.Store.Get(r.NewContext(), key)
			r.RequireSuccess("read a row", err)
			isInLostRange := slices.ContainsFunc(r.lostRanges, func(lost *api.Descriptor) bool { return lost.ContainsKey(key) })
			r.Require(isFound || isInLostRange && !payment.isOnNode1, "row %q is missing, although a disk had it", key)
			if !isFound {
				missingKeys = append(missingKeys, key)
			}
		}
		for _, key := range missingKeys {
			r.Require(slices.ContainsFunc(plan.Partitions, func(p *unsaferecovery.PartitionRecovery) bool {
				return p.Partition.Id != api.MetadataPartitionID && p.HasLoss() && p.Partition.ContainsKey(key) && payment.mayCommitAfter(p.GetLossStartTime())
			}), "row %q of %s is missing, expected a reported loss with its range and time", key, payment.id)
		}
		if len(missingKeys) == 1 {
			r.checkHalfPayment(plan, payment, missingKeys[0])
		}
	}
}

func (p trackedPayment) mayCommitAfter(bound time.Time) bool {
	const maxCommitDuration = 100 * time.Millisecond
	return time.Unix(0, p.id.StartTime()).Add(maxCommitDuration).After(bound)
}

// checkHalfPayment requires that the report lists payment as incomplete, or names its range and period.
func (r *splitOffRun) checkHalfPayment(plan *unsaferecovery.Plan, payment trackedPayment, missingKey []byte) {
	isListed := slices.ContainsFunc(plan.ListTransactions(), func(listed *unsaferecovery.IncompleteTransaction) bool {
		return listed.ID == payment.id && slices.ContainsFunc(listed.Participants, func(id uint64) bool { return listed.States[id] != api.CommittedState })
	})
	if isListed {
		r.Counters["half_payments_listed"]++
		return
	}
	r.Counters["half_payments_in_unlisted_span"]++
	r.Require(slices.ContainsFunc(plan.ListUnlistedSpans(), func(span unsaferecovery.UnlistedSpan) bool {
		return span.Partition.ContainsKey(missingKey) && payment.mayCommitAfter(span.CommittedAfter) &&
			(span.StartedBefore.IsZero() || payment.id.StartTime() < span.StartedBefore.UnixNano())
	}), "%s lacks row %q, but has the states %v, and is outside the spans %v", payment.id, missingKey, sim.GetReportedStates(plan, payment.id), plan.ListUnlistedSpans())
}

func TestSplitOffRowsSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runSplitOffRowsSeed, max(*sim.SeedCount/8, 1), strings.Fields("moved_back recovery_runs_interrupted half_payments_listed half_payments_in_unlisted_span"))
}
