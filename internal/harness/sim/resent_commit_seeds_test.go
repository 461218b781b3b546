package sim

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

// resentCommitRun sends each payment's commit through several gateways, with different routes
// and latencies, while the payee's key moves to new partitions.
type resentCommitRun struct {
	*injector
	gateways []*client.Client
	// linkDelays is drawn again for each payment.
	linkDelays map[link]time.Duration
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

func runResentCommitSeed(seed uint64, trace io.Writer) result {
	return runScenario(seed, trace, func(c *cluster) {
		r := &resentCommitRun{injector: &injector{cluster: c}}
		c.startNodes(newScriptConfig())
		r.operator = operator{c.control, c.control.connectAdmin(), [][]byte{firstKey, []byte("z")}}
		for range 4 {
			_, clients := r.connectHostClients(1)
			r.gateways = append(r.gateways, clients...)
		}
		c.network.faults = networkFaults{
			duplication: drawElement(c.scheduler, 0, 0.1), reordering: drawElement(c.scheduler, 0, 0.1), maxDelay: 300 * time.Millisecond,
		}
		c.network.getDelay = r.getLinkDelay
		finishLoss := drawElement(c.scheduler, 0, 0.5, 1)
		observer := c.network.addFilter(false, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			if p.from != controlHostID {
				r.recordRecipient(request)
			}
			return request.GetFinish() != nil && c.drawBool(finishLoss)
		})
		var payments []*uniquePayment
		for index := range c.drawInt(2, 6) {
			payments = append(payments, r.runPayment(index))
		}
		c.network.removeFilter(observer)
		r.checkUniquePayments(payments)
	})
}

func (r *resentCommitRun) getLinkDelay(route link) time.Duration {
	if _, isDrawn := r.linkDelays[route]; !isDrawn {
		maxDelay := 60 * time.Millisecond
		if max(route.from, route.to) > controlHostID {
			maxDelay = 400 * time.Millisecond
		}
		r.linkDelays[route] = r.drawDuration(0, drawElement(r.scheduler, 0, 0, maxDelay/8, maxDelay))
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
		payer: fmt.Appendf(nil, "%s/%d/0", drawElement(r.scheduler, firstKey, firstKey, secondKey), index),
		payee: fmt.Appendf(nil, "%s/%d/9", secondKey, index),
	}}
	r.current, r.linkDelays = p, map[link]time.Duration{}
	h := r.workloadHosts[0]
	r.requireSuccess("begin", r.waitForTask("the begin", h.startTask(func() (err error) {
		p.id, p.token, err = r.gateways[0].BeginDetached(h.ctx, p.payer, nil)
		return err
	})))
	if r.drawBool(0.7) {
		r.movePayee(p, '1')
	}
	maxStartDelay := drawElement(r.scheduler, 10*time.Millisecond, 100*time.Millisecond, time.Second)
	startLater := func(h *host, body func()) {
		r.schedulePending(r.drawDuration(0, maxStartDelay), func() { r.startPendingTask(h, body) })
	}
	for range r.drawInt(2, 4) {
		gatewayIndex := r.random.IntN(len(r.gateways))
		startLater(r.workloadHosts[gatewayIndex], func() { r.commitThroughGateway(p, gatewayIndex) })
	}
	if r.drawBool(0.3) {
		startLater(r.control, func() { r.movePayee(p, '2') })
	}
	if r.drawBool(0.2) {
		startLater(r.control, func() { drawElement(r.scheduler, r.switchLeader, r.killNode)(r.drawMachine()) })
	}
	r.addTrigger(stepPreparedResponse, func(link) bool {
		r.startInspections(p)
		return true
	})
	r.waitForPendingTasks()
	r.require(!slices.Contains(p.recipientIDs, p.laterChildID),
		"a gateway sent the credit of payment %s to partition %d, which was created after its commit", p.id, p.laterChildID)
	return &p.uniquePayment
}

// movePayee splits at the payee's key with its last byte lowered to suffix. It returns the
// child, or nil after a failure.
func (r *resentCommitRun) movePayee(p *resentPayment, suffix byte) *api.Descriptor {
	key := bytes.Clone(p.payee)
	key[len(key)-1] = suffix
	child, err := r.operator.admin.SplitPartition(r.control.newTimeoutContext(operationTimeout), key)
	if err != nil {
		return nil
	}
	return child.Partition
}

func (r *resentCommitRun) commitThroughGateway(p *resentPayment, gatewayIndex int) {
	err := r.gateways[gatewayIndex].CommitDetached(r.workloadHosts[gatewayIndex].newTimeoutContext(10*time.Second), p.token, p.listOperations()...)
	if p.results = append(p.results, err); err != nil || p.isAcknowledged {
		return
	}
	p.isAcknowledged = true
	r.startInspections(p)
	r.startPendingTask(r.control, func() {
		child := r.movePayee(p, '3')
		if p.laterChildID = child.GetId(); child != nil && r.drawBool(0.3) {
			r.sendUncheckedCopy(p, child)
		}
	})
}

// startInspections requires that no gateway reports an acknowledged commit as undecided.
func (r *resentCommitRun) startInspections(p *resentPayment) {
	wasAcknowledged := p.isAcknowledged
	for index, h := range r.workloadHosts {
		r.startPendingTask(h, func() {
			status, err := r.gateways[index].Inspect(h.newTimeoutContext(operationTimeout), p.id)
			r.require(err != nil || !wasAcknowledged || status == client.StatusCommitted, "acknowledged payment %s is inspected as %s", p.id, status)
		})
	}
}

// sendUncheckedCopy sends the credit to child without a status query, as a gateway of format
// version 2 does after a stale route.
func (r *resentCommitRun) sendUncheckedCopy(p *resentPayment, child *api.Descriptor) {
	r.recordFault("unchecked_copy", "%s to partition %d", p.id, child.Id)
	commit := &api.Commit{
		Header:       &api.TransactionHeader{Id: p.id[:], Sequence: 1, TimeoutMs: 10_000, Started: true},
		Participants: []uint64{p.id.HomePartitionID(), child.Id},
		Mutations:    []*api.Mutation{{Kind: api.MutationKind_MUTATION_KIND_ADD, Key: p.payee, Delta: 1}},
	}
	for _, nodeID := range child.Voters {
		r.controlNetwork.SendOneWay(formatAddress(nodeID), &api.Request{PartitionId: child.Id, RangeGeneration: child.RangeGeneration, Body: &api.Request_Commit{Commit: commit}})
	}
}

func TestResentCommitSeeds(t *testing.T) {
	runSeeds(t, runResentCommitSeed, *seedCount, []string{
		"splits", "duplicate_commits", "fault_unchecked_copy", "resolved_aborts", "resolved_commits", "payments_committed", "payments_aborted",
	})
}
