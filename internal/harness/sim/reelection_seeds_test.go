package sim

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
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// reelectionRun sheds one-shot payments while leaders are elected for a second term with
// unapplied commits. The network duplicates every kind of request.
type reelectionRun struct {
	*injector
	payments []*uniquePayment
}

func runReelectionSeed(seed uint64, trace io.Writer) result {
	return runScenario(seed, trace, func(c *cluster) {
		r, config := &reelectionRun{injector: &injector{cluster: c}}, newScriptConfig()
		config.settings.MinPermitCount = c.drawInt(1, 2)
		config.networkLatency = drawElement(c.scheduler, time.Millisecond, 5*time.Millisecond)
		config.diskLatency = drawElement(c.scheduler, time.Millisecond, 5*time.Millisecond)
		c.startNodes(config)
		r.operator = operator{c.control, c.control.connectAdmin(), [][]byte{firstKey, secondKey}}
		h, clients := r.connectHostClients(c.drawInt(10, 40))
		c.network.faults = networkFaults{
			duplication: drawElement(c.scheduler, 0, 0.1, 0.5), reordering: drawElement(c.scheduler, 0, 0, 0.05),
			maxDelay: drawElement(c.scheduler, 20*time.Millisecond, 300*time.Millisecond),
		}
		for range c.drawInt(1, 3) {
			burstDuration := 10 * (config.networkLatency + config.diskLatency)
			loss := r.failSwitches()
			r.switchLeader(r.drawMachine())
			for range c.drawInt(40, 120) {
				r.schedulePending(c.drawDuration(0, burstDuration), func() { r.startPayment(h, drawElement(c.scheduler, clients...)) })
			}
			if c.drawBool(0.3) {
				inject := drawElement(c.scheduler, r.splitPartition, r.killNode, r.pauseNode)
				r.schedulePending(c.drawDuration(0, 500*time.Millisecond), func() { inject(r.drawMachine()) })
			}
			r.waitForPendingTasks()
			c.network.removeFilter(loss)
		}
		c.sleepFor(c.network.faults.maxDelay)
		r.checkUniquePayments(r.payments)
	})
}

// failSwitches makes each partition's next switch time out. It loses the request to
// take over, and from then on the acknowledgements of that term, so the leader is elected
// again with unapplied entries.
func (r *reelectionRun) failSwitches() *filter {
	sealedTerms := map[uint64]uint64{}
	return r.network.addFilter(false, func(p *packet) bool {
		message, _ := p.message.(*peerpb.PeerMessage)
		if takeOver := message.GetTakeOver(); takeOver != nil {
			sealedTerms[message.PartitionId] = cmp.Or(sealedTerms[message.PartitionId], takeOver.Term)
			return takeOver.Term == sealedTerms[message.PartitionId]
		}
		decoded := decodeRaftMessage(message)
		return decoded.GetType() == raftpb.MsgAppResp && decoded.GetTerm() == sealedTerms[message.PartitionId]
	})
}

func (r *reelectionRun) startPayment(h *host, store *client.Client) {
	p := &uniquePayment{
		payer: fmt.Appendf(nil, "%s/payer/%d", drawElement(r.scheduler, firstKey, secondKey), len(r.payments)),
		payee: fmt.Appendf(nil, "%s/payee/%d", drawElement(r.scheduler, firstKey, secondKey), len(r.payments)),
	}
	r.payments = append(r.payments, p)
	r.startPendingTask(h, func() {
		txn := store.Begin()
		r.requireSuccess("apply", txn.Apply(h.ctx, p.listOperations()...))
		p.id = txn.ID()
		if r.drawBool(0.1) {
			r.schedulePending(r.drawDuration(0, 10*r.network.latency), func() { r.reportAbort(p.id) })
		}
		p.results = append(p.results, txn.Commit(r.drawCommitContext(h)))
	})
}

// drawCommitContext may return a context that ends long after its deadline, as it does in a paused process.
func (r *reelectionRun) drawCommitContext(h *host) context.Context {
	ctx := h.newTimeoutContext(3 * time.Second)
	if r.drawBool(0.3) {
		return deadlineContext{ctx, r.now + r.drawDuration(50*time.Millisecond, 400*time.Millisecond)}
	}
	return ctx
}

// reportAbort sends the aborted Finish of a client that may be wrong.
func (r *reelectionRun) reportAbort(id client.TransactionID) {
	r.recordFault("abort_report", "%s", id)
	finish := &api.Finish{TransactionId: id[:], Outcome: api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_ROLLBACK)}
	r.controlNetwork.SendOneWay(formatAddress(r.drawMachine().id), &api.Request{PartitionId: uint64(r.drawInt(1, 2)), Body: &api.Request_Finish{Finish: finish}})
}

func TestReelectionSeeds(t *testing.T) {
	runSeeds(t, runReelectionSeed, *seedCount, []string{
		"switches_timed_out", "requests_shed", "requests_late", "duplicate_commits", "replayed_commits_dropped",
		"fault_abort_report", "resolved_aborts", "resolved_commits", "payments_committed", "payments_aborted",
	})
}
