package txn

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// A refusal is final only with an abort record, so a partition with a full disk logs those as fast as
// transactions arrive. It stores them only briefly. Its abort fence, a start time that follows the clock
// at a distance, then stands for the records of all earlier transactions.
//
// Invariant: no context opens for an ID that precedes the applied fence. A context that is already
// open has never had an abort record, so it may still commit.

const (
	// fullDelayFactor lengthens Settings.AbortFenceDelay while no disk is exhausted.
	fullDelayFactor = 6
	// The fence rises by at least this fraction of its delay, since each step is a range deletion.
	fenceStepDivisor = 10
)

// newFinishCommand returns the entry that stores outcome for id.
func (m *Manager) newFinishCommand(id []byte, outcome *api.Outcome) *logpb.Command {
	command := &logpb.Command{Body: &logpb.Command_Finish{Finish: &api.Finish{TransactionId: id, Outcome: outcome}}}
	if outcome.State == api.TransactionState_TRANSACTION_STATE_ABORTED && m.disk.hasLastingShortage() && m.cluster.IsActive(format.TemporaryAborts) {
		command.TemporaryAbort = &logpb.TemporaryAbort{AbortFence: m.planAbortFence()}
	}
	return command
}

// planAbortFence returns the fence for the next proposal, or 0 if it stays.
func (m *Manager) planAbortFence() int64 {
	delay, state := m.Settings.AbortFenceDelay, m.partition.State
	if m.disk.getDiskShortage().State != api.DiskState_DISK_STATE_EXHAUSTED {
		delay *= fullDelayFactor
	}
	fence := m.GetClampedTime() - int64(delay)
	if state.TemporaryAbortCount < m.Settings.FencedAbortCount || fence < max(state.AbortFence, m.proposedAbortFence)+int64(delay/fenceStepDivisor) {
		return 0
	}
	m.proposedAbortFence = fence
	return fence
}

// answerFromAbortFence answers a status query for a transaction without a context or record, if the fence
// proves its abort. The cause never names a failover, after which a client would replay the transaction.
func (m *Manager) answerFromAbortFence(call Call, status *api.Status) (isAnswered bool) {
	id := api.TransactionID(status.TransactionId)
	if !m.partition.Outcomes.PrecedesAbortFence(id) || m.records.MayLackForeignRecord(status) || m.records.MayHaveLostRecord(status) {
		return false
	}
	outcome := api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_SETTLED)
	m.leader.RespondAsLeader(call, &api.Response{Outcome: m.resolver.AddAbortReceipt(call, id, outcome)})
	return true
}
