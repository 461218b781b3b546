package seeds

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// resentCommitRun sends each payment's commit through several gateways, with different routes
// and latencies, while the payee's key moves to new partitions.
type resentCommitRun struct {
	*sim.Injector
	gateways []*client.Client
	// linkDelays is drawn again for each payment.
	linkDelays map[sim.Link]time.Duration
	current    *resentPayment
}

type resentPayment struct {
	uniquePayment
	token          client.Token
	isAcknowledged bool
	// recipientIDs holds the partitions to which a gateway has sent the credit.
	recipientIDs []uint64
	// laterChildID is the partition that has received the payee after the acknowledgement, or 0.
	laterChildID uint64
}

func runResentCommitSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		r := &resentCommitRun{Injector: &sim.Injector{Cluster: c}}
		c.StartNodes(sim.NewScriptConfig())
		r.Operator = sim.Operator{Host: c.Control, Admin: c.Control.ConnectAdmin(), SplitKeys: [][]byte{sim.FirstKey, []byte("z")}}
		for range 4 {
			_, clients := connectHostClients(r.Injector, 1)
			r.gateways = append(r.gateways, clients...)
		}
		c.Network.Faults = sim.NetworkFaults{
			Duplication: sim.DrawElement(c.Scheduler, 0, 0.1), Reordering: sim.DrawElement(c.Scheduler, 0, 0.1), MaxDelay: 300 * time.Millisecond,
		}
		c.Network.GetDelay = r.getLinkDelay
		finishLoss := sim.DrawElement(c.Scheduler, 0, 0.5, 1)
		observer := c.Network.AddFilter(false, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			if p.From != sim.ControlHostID {
				r.recordRecipient(request)
			}
			return request.GetFinish() != nil && c.DrawBool(finishLoss)
		})
		var payments []*uniquePayment
		for index := range c.DrawInt(2, 6) {
			payments = append(payments, r.runPayment(index))
		}
		c.Network.RemoveFilter(observer)
		checkUniquePayments(r.Injector, payments)
	})
}

func (r *resentCommitRun) getLinkDelay(route sim.Link) time.Duration {
	if _, isDrawn := r.linkDelays[route]; !isDrawn {
		maxDelay := 60 * time.Millisecond
		if max(route.From, route.To) > sim.ControlHostID {
			maxDelay = 400 * time.Millisecond
		}
		r.linkDelays[route] = r.DrawDuration(0, sim.DrawElement(r.Scheduler, 0, 0, maxDelay/8, maxDelay))
	}
	return r.linkDelays[route]
}

func (r *resentCommitRun) recordRecipient(request *api.Request) {
	for _, mutation := range request.GetCommit().GetMutations() {
		if bytes.Equal(mutation.Key, r.current.payee) {
			r.current.recipientIDs = append(r.current.recipientIDs, request.PartitionId)
		}
	}
}

func (r *resentCommitRun) runPayment(index int) *uniquePayment {
	p := &resentPayment{uniquePayment: uniquePayment{
		payer: fmt.Appendf(nil, "%s/%d/0", sim.DrawElement(r.Scheduler, sim.FirstKey, sim.FirstKey, sim.SecondKey), index),
		payee: fmt.Appendf(nil, "%s/%d/9", sim.SecondKey, index),
	}}
	r.current, r.linkDelays = p, map[sim.Link]time.Duration{}
	h := r.WorkloadHosts[0]
	r.RequireSuccess("begin", r.WaitForTask("the begin", h.StartTask(func() (err error) {
		p.id, p.token, err = r.gateways[0].BeginDetached(h.Ctx, p.payer, nil)
		return err
	})))
	if r.DrawBool(0.7) {
		r.movePayee(p, '1')
	}
	maxStartDelay := sim.DrawElement(r.Scheduler, 10*time.Millisecond, 100*time.Millisecond, time.Second)
	startLater := func(h *sim.Host, body func()) {
		r.SchedulePending(r.DrawDuration(0, maxStartDelay), func() { startPendingTask(r.Injector, h, body) })
	}
	for range r.DrawInt(2, 4) {
		gatewayIndex := r.Random.IntN(len(r.gateways))
		startLater(r.WorkloadHosts[gatewayIndex], func() { r.commitThroughGateway(p, gatewayIndex) })
	}
	if r.DrawBool(0.3) {
		startLater(r.Control, func() { r.movePayee(p, '2') })
	}
	if r.DrawBool(0.2) {
		startLater(r.Control, func() { sim.DrawElement(r.Scheduler, r.SwitchLeader, r.KillNode)(r.DrawMachine()) })
	}
	r.AddTrigger(sim.StepPreparedResponse, func(sim.Link) bool {
		r.startInspections(p)
		return true
	})
	waitForPendingTasks(r.Injector)
	r.Require(!slices.Contains(p.recipientIDs, p.laterChildID),
		"a gateway sent the credit of payment %s to partition %d, which was created after its commit", p.id, p.laterChildID)
	return &p.uniquePayment
}

// movePayee splits at the payee's key with its last byte lowered to suffix. It returns the
// child, or nil after a failure.
func (r *resentCommitRun) movePayee(p *resentPayment, suffix byte) *api.Descriptor {
	key := bytes.Clone(p.payee)
	key[len(key)-1] = suffix
	child, err := r.Operator.Admin.SplitPartition(r.Control.NewTimeoutContext(sim.OperationTimeout), key)
	if err != nil {
		return nil
	}
	return child.Partition
}

func (r *resentCommitRun) commitThroughGateway(p *resentPayment, gatewayIndex int) {
	err := r.gateways[gatewayIndex].CommitDetached(r.WorkloadHosts[gatewayIndex].NewTimeoutContext(10*time.Second), p.token, p.listOperations()...)
	if p.results = append(p.results, err); err != nil || p.isAcknowledged {
		return
	}
	p.isAcknowledged = true
	r.startInspections(p)
	startPendingTask(r.Injector, r.Control, func() {
		child := r.movePayee(p, '3')
		if p.laterChildID = child.GetId(); child != nil && r.DrawBool(0.3) {
			r.sendUncheckedCopy(p, child)
		}
	})
}

// startInspections requires that no gateway reports an acknowledged commit as undecided.
func (r *resentCommitRun) startInspections(p *resentPayment) {
	wasAcknowledged := p.isAcknowledged
	for index, h := range r.WorkloadHosts {
		startPendingTask(r.Injector, h, func() {
			status, err := r.gateways[index].Inspect(h.NewTimeoutContext(sim.OperationTimeout), p.id)
			r.Require(err != nil || !wasAcknowledged || status == client.StatusCommitted, "acknowledged payment %s is inspected as %s", p.id, status)
		})
	}
}

// sendUncheckedCopy sends the credit to child without a status query, as a gateway of format
// version 2 does after a stale route.
func (r *resentCommitRun) sendUncheckedCopy(p *resentPayment, child *api.Descriptor) {
	r.RecordFault("unchecked_copy", "%s to partition %d", p.id, child.Id)
	commit := &api.Commit{
		Header:       &api.TransactionHeader{Id: p.id[:], Sequence: 1, TimeoutMs: 10_000, Started: true},
		Participants: []uint64{p.id.HomePartitionID(), child.Id},
		Mutations:    []*api.Mutation{{Kind: api.MutationKind_MUTATION_KIND_ADD, Key: p.payee, Delta: 1}},
	}
	for _, nodeID := range child.Voters {
		r.ControlNetwork.SendOneWay(sim.FormatAddress(nodeID), &api.Request{PartitionId: child.Id, RangeGeneration: child.RangeGeneration, Body: &api.Request_Commit{Commit: commit}})
	}
}

func TestResentCommitSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runResentCommitSeed, *sim.SeedCount, []string{
		"splits", "duplicate_commits", "fault_unchecked_copy", "resolved_aborts", "resolved_commits", "payments_committed", "payments_aborted",
	})
}
