package seeds

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// reelectionRun sheds one-shot payments while leaders are elected for a second term with
// unapplied commits. The network duplicates every kind of request.
type reelectionRun struct {
	*sim.Injector
	payments []*uniquePayment
}

func runReelectionSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		r, config := &reelectionRun{Injector: &sim.Injector{Cluster: c}}, sim.NewScriptConfig()
		config.Settings.MinPermitCount = c.DrawInt(1, 2)
		config.NetworkLatency = sim.DrawElement(c.Scheduler, time.Millisecond, 5*time.Millisecond)
		config.DiskLatency = sim.DrawElement(c.Scheduler, time.Millisecond, 5*time.Millisecond)
		c.StartNodes(config)
		r.Operator = sim.Operator{Host: c.Control, Admin: c.Control.ConnectAdmin(), SplitKeys: [][]byte{sim.FirstKey, sim.SecondKey}}
		h, clients := connectHostClients(r.Injector, c.DrawInt(10, 40))
		c.Network.Faults = sim.NetworkFaults{
			Duplication: sim.DrawElement(c.Scheduler, 0, 0.1, 0.5), Reordering: sim.DrawElement(c.Scheduler, 0, 0, 0.05),
			MaxDelay: sim.DrawElement(c.Scheduler, 20*time.Millisecond, 300*time.Millisecond),
		}
		for range c.DrawInt(1, 3) {
			burstDuration := 10 * (config.NetworkLatency + config.DiskLatency)
			loss := r.failSwitches()
			r.SwitchLeader(r.DrawMachine())
			for range c.DrawInt(40, 120) {
				r.SchedulePending(c.DrawDuration(0, burstDuration), func() { r.startPayment(h, sim.DrawElement(c.Scheduler, clients...)) })
			}
			if c.DrawBool(0.3) {
				inject := sim.DrawElement(c.Scheduler, r.SplitPartition, r.KillNode, r.PauseNode)
				r.SchedulePending(c.DrawDuration(0, 500*time.Millisecond), func() { inject(r.DrawMachine()) })
			}
			waitForPendingTasks(r.Injector)
			c.Network.RemoveFilter(loss)
		}
		c.SleepFor(c.Network.Faults.MaxDelay)
		checkUniquePayments(r.Injector, r.payments)
	})
}

// failSwitches makes each partition's next switch time out. It loses the request to
// take over, and from then on the acknowledgements of that term, so the leader is elected
// again with unapplied entries.
func (r *reelectionRun) failSwitches() *sim.Filter {
	sealedTerms := map[uint64]uint64{}
	return r.Network.AddFilter(false, func(p *sim.Packet) bool {
		message, _ := p.Message.(*peerpb.PeerMessage)
		if takeOver := message.GetTakeOver(); takeOver != nil {
			sealedTerms[message.PartitionId] = cmp.Or(sealedTerms[message.PartitionId], takeOver.Term)
			return takeOver.Term == sealedTerms[message.PartitionId]
		}
		decoded := sim.DecodeRaftMessage(message)
		return decoded.GetType() == raftpb.MsgAppResp && decoded.GetTerm() == sealedTerms[message.PartitionId]
	})
}

func (r *reelectionRun) startPayment(h *sim.Host, store *client.Client) {
	p := &uniquePayment{
		payer: fmt.Appendf(nil, "%s/payer/%d", sim.DrawElement(r.Scheduler, sim.FirstKey, sim.SecondKey), len(r.payments)),
		payee: fmt.Appendf(nil, "%s/payee/%d", sim.DrawElement(r.Scheduler, sim.FirstKey, sim.SecondKey), len(r.payments)),
	}
	r.payments = append(r.payments, p)
	startPendingTask(r.Injector, h, func() {
		txn := store.Begin()
		r.RequireSuccess("apply", txn.Apply(h.Ctx, p.listOperations()...))
		p.id = txn.ID()
		if r.DrawBool(0.1) {
			r.SchedulePending(r.DrawDuration(0, 10*r.Network.Latency), func() { r.reportAbort(p.id) })
		}
		p.results = append(p.results, txn.Commit(r.drawCommitContext(h)))
	})
}

// drawCommitContext may return a context that ends long after its deadline, as it does in a paused process.
func (r *reelectionRun) drawCommitContext(h *sim.Host) context.Context {
	ctx := h.NewTimeoutContext(3 * time.Second)
	if r.DrawBool(0.3) {
		return sim.DeadlineContext{Context: ctx, ExpiryTime: r.Now + r.DrawDuration(50*time.Millisecond, 400*time.Millisecond)}
	}
	return ctx
}

// reportAbort sends the aborted Finish of a client that may be wrong.
func (r *reelectionRun) reportAbort(id client.TransactionID) {
	r.RecordFault("abort_report", "%s", id)
	finish := &api.Finish{TransactionId: id[:], Outcome: api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_ROLLBACK)}
	r.ControlNetwork.SendOneWay(sim.FormatAddress(r.DrawMachine().ID), &api.Request{PartitionId: uint64(r.DrawInt(1, 2)), Body: &api.Request_Finish{Finish: finish}})
}

func TestReelectionSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runReelectionSeed, *sim.SeedCount, []string{
		"switches_timed_out", "requests_shed", "requests_late", "duplicate_commits", "replayed_commits_dropped",
		"fault_abort_report", "resolved_aborts", "resolved_commits", "payments_committed", "payments_aborted",
	})
}
