package seeds

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// lossRun loses the log of one partition during payments, while the clocks of clients and nodes
// may be an hour ahead. Partition 1 is on the nodes 1 to 3, and partition 2 on the nodes 4 to 6.
// These IDs also stand for the partitions that are split from them.
type lossRun struct {
	*sim.Script
	lostPartitionID uint64
}

// lossPayment increments one new key on each partition, from a host of its own.
type lossPayment struct {
	id                client.TransactionID
	homeID            uint64
	keysByPartitionID map[uint64][]byte
	operations        []client.Operation
	// token is nil unless the transaction is detached.
	token client.Token
	// commits holds one task for each Commit call.
	commits []*sim.Future
	// filter withholds some requests or responses until after the recovery.
	filter *sim.Filter
	// hasVoted holds the partitions that have answered the first Commit call as prepared, while filter was in effect.
	hasVoted [3]bool
}

func runLossCountSeed(seed uint64, trace io.Writer) sim.Result {
	return runLossCountScenario(seed, trace, sim.NewScriptConfig())
}

func runLossCountScenario(seed uint64, trace io.Writer, config sim.ClusterConfig) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		config.NodeCount = 6
		s := startScript(c, config)
		for range c.DrawInt(1, 2) {
			(&lossRun{s, uint64(c.DrawInt(1, 2))}).runPaymentsAcrossLoss()
		}
		foreignID := api.NewTransactionID(c.Control.GetWallTime(), c.Random.Uint64(), uint64(c.DrawInt(1, 2)))
		s.RequireStatus(api.NewTransactionTag("another cluster").Mark(foreignID), client.StatusExpired)
	})
}

func (r *lossRun) drawClockOffset() time.Duration {
	return sim.DrawElement(r.Scheduler, 0, time.Hour, time.Hour)
}

func (r *lossRun) setNodeClockOffsets(offset time.Duration) {
	for _, m := range r.Machines {
		m.ClockOffset = offset
	}
}

func (r *lossRun) runPaymentsAcrossLoss() {
	survivorID := 3*r.lostPartitionID - 2
	r.GetMachine(survivorID).CrashProcess(sim.CrashKill)
	r.TransferLeader(r.lostPartitionID, survivorID+1)
	idleClient := r.Control.ConnectClient(r.GetClientConfig())
	keys := [][]byte{sim.FirstKey, sim.SecondKey}
	r.RequireSuccess("commit before the loss", idleClient.Apply(r.NewContext(), sim.NewIncrements(keys)...))
	resolutions := r.DropPeerMessages(func(_ *sim.Packet, message *peerpb.PeerMessage) bool {
		return message.GetCall().GetRequest().GetStatus().GetSettle()
	})
	r.setNodeClockOffsets(r.drawClockOffset())
	var payments []*lossPayment
	for range r.DrawInt(2, 8) {
		payments = append(payments, r.startPayment())
	}
	r.SleepFor(time.Second)
	r.drawSplit(payments)

	// The command refuses clocks that differ from its own.
	r.setNodeClockOffsets(0)
	r.WipeDisks(survivorID+1, survivorID+2)
	r.GetMachine(survivorID).StartProcess()
	r.RequireLossReported(keys[r.lostPartitionID-1])
	plan := r.RecoverPartitions()
	r.setNodeClockOffsets(r.drawClockOffset())
	r.drawSplit(payments)

	gateways := []*client.Client{r.Store, r.Control.ConnectClient(r.GetClientConfig())}
	for _, p := range payments {
		if p.token != nil {
			gateway := sim.DrawElement(r.Scheduler, gateways...)
			p.commits = append(p.commits, r.Control.StartTask(func() error { return gateway.CommitDetached(r.NewContext(), p.token, p.operations...) }))
			r.SleepFor(r.DrawDuration(0, 100*time.Millisecond))
		}
		r.Network.RemoveFilter(p.filter)
	}
	r.SleepFor(r.DrawDuration(0, 8*time.Second))
	r.Network.RemoveFilter(resolutions)
	for _, p := range payments {
		r.checkPayment(p, sim.GetReportedStates(plan, p.id) != nil)
	}
	r.WaitUntilConverged()
	r.RequireSuccess("commit with routes from before the loss", idleClient.Begin().Commit(r.NewContext(), sim.NewIncrements(keys)...))
}

// drawSplit may move the key of one of payments to a new partition.
func (r *lossRun) drawSplit(payments []*lossPayment) {
	if !r.DrawBool(0.3) {
		return
	}
	key := sim.DrawElement(r.Scheduler, payments...).keysByPartitionID[uint64(r.DrawInt(1, 2))]
	// Prepared transactions may prevent the split.
	if _, err := r.Admin.SplitPartition(r.Control.NewTimeoutContext(time.Second), key); err == nil {
		r.Counters["loss_splits"]++
	}
}

func (r *lossRun) startPayment() *lossPayment {
	host := r.AddHost()
	host.ClockOffset = r.drawClockOffset()
	p := &lossPayment{keysByPartitionID: map[uint64][]byte{1: fmt.Appendf(nil, "b%d", host.ID), 2: fmt.Appendf(nil, "y%d", host.ID)}}
	p.homeID = uint64(r.DrawInt(1, 2))
	keys := [][]byte{p.keysByPartitionID[p.homeID], p.keysByPartitionID[3-p.homeID]}
	p.operations = sim.NewIncrements(keys)
	unreachedID, unansweringID, dropsFinish := uint64(r.DrawInt(0, 3)), uint64(r.DrawInt(0, 3)), r.DrawBool(0.7)
	p.filter = r.Network.AddFilter(false, func(packet *sim.Packet) bool {
		switch message := packet.Message.(type) {
		case *api.Request:
			return packet.From == host.ID && (message.GetCommit() != nil && message.PartitionId == unreachedID || message.GetFinish() != nil && dropsFinish)
		case *api.Response:
			partitionID := (packet.From + 2) / 3
			isVote := packet.To == host.ID && message.Outcome.GetState() == api.TransactionState_TRANSACTION_STATE_PREPARED
			p.hasVoted[partitionID] = p.hasVoted[partitionID] || isVote
			return isVote && partitionID == unansweringID
		}
		return false
	})
	isDetached, readKeys := r.DrawBool(0.5), keys[:r.DrawInt(0, 2)]
	p.commits = append(p.commits, host.StartTask(func() (err error) {
		store, ctx := host.ConnectClient(r.GetClientConfig()), host.NewTimeoutContext(time.Minute)
		if !isDetached {
			txn := store.Begin()
			if _, err := txn.GetManyForUpdate(ctx, readKeys...); err != nil {
				return err
			}
			if err := txn.Apply(ctx, p.operations...); err != nil {
				return err
			}
			p.id = txn.ID()
			return txn.Commit(ctx)
		}
		if p.id, p.token, err = store.BeginDetached(ctx, keys[0], nil); err != nil {
			return err
		}
		for _, key := range readKeys {
			if _, p.token, err = store.ExecuteDetached(ctx, p.token, &api.Statement{Keys: []*api.KeyRead{{Key: key, ForUpdate: true}}}); err != nil {
				return err
			}
		}
		return store.CommitDetached(ctx, p.token, p.operations...)
	}))
	return p
}

func (r *lossRun) checkPayment(p *lossPayment, isReported bool) {
	var isCommitted, isAborted bool
	for _, commit := range p.commits {
		err := r.WaitForTask("a commit", commit)
		isCommitted, isAborted = isCommitted || err == nil, isAborted || err != nil && !errors.As(err, new(*client.OutcomeUnknownError))
	}
	status, err := r.Store.GetStatus(r.NewContext(), p.id)
	r.RequireSuccess("get the status", err)
	if p.token != nil {
		rollbackStatus, err := r.Store.RollbackDetached(r.NewContext(), p.token)
		r.Require(rollbackStatus == status, "the rollback of transaction %s returned %q, %v, expected %q", p.id, rollbackStatus, err, status)
	}
	r.Counters["loss_status_"+string(status)]++
	isCommitted, isAborted = isCommitted || status == client.StatusCommitted, isAborted || status == client.StatusAborted
	r.Require(!isCommitted || !isAborted, "transaction %s was reported as committed and as aborted", p.id)

	hasRow := func(partitionID uint64) bool {
		value, isFound, err := r.Store.Get(r.NewContext(), p.keysByPartitionID[partitionID])
		r.Require(err == nil && (!isFound || string(value) == "1"), "the row of transaction %s on partition %d is %q, %v, expected 1 or none", p.id, partitionID, value, err)
		return isFound
	}
	hasResumedRow, hasIntactRow := hasRow(r.lostPartitionID), hasRow(3-r.lostPartitionID)
	r.Require(!isAborted || !hasResumedRow && !hasIntactRow, "aborted transaction %s has effects", p.id)
	// Before the home has a record, another copy of a detached commit may take effect as a whole.
	hasLostRecord := p.hasVoted[r.lostPartitionID] && (p.token == nil || p.hasVoted[p.homeID])
	r.Require(!hasLostRecord || !hasResumedRow, "the lost commit of transaction %s was executed again", p.id)
	if hasResumedRow != hasIntactRow {
		r.Require(isReported, "transaction %s is applied by half, and is missing from the loss report", p.id)
		r.Counters["loss_half_payments_reported"]++
	}
}

func TestLossCountSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runLossCountSeed, *sim.SeedCount, strings.Fields("loss_status_committed loss_status_aborted loss_status_expired loss_half_payments_reported"))
}

func TestFormatVersion3LossCountSeeds(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.FormatVersion = 3
	runSeeds(t, func(seed uint64, trace io.Writer) sim.Result { return runLossCountScenario(seed, trace, config) }, max(*sim.SeedCount/8, 1), nil)
}
