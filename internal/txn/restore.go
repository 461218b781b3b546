package txn

import (
	"cmp"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// getRestoreState returns the state after all proposals, or nil if no restore has
// ever reached the partition.
func (m *Manager) getRestoreState() *api.RestoreState {
	return cmp.Or(m.proposedRestore, m.partition.State.Restore)
}

// isRestoreLocked holds from the proposal of a restore's fence until its lift is applied.
func (m *Manager) isRestoreLocked() bool {
	return m.proposedRestore.GetIsFenced() || m.partition.State.Restore.GetIsFenced()
}

func newRestoreLockResponse() *api.Response {
	return api.NewErrorResponse(api.ErrorCode_ERROR_CODE_REFUSED,
		`the cluster refuses applications until its restore is complete; see "handoffdb backup status"`)
}

// rejectIfRestoreLocked answers an application's call during a restore. It confirms
// leadership first, because a deposed leader may have missed the lift.
func (m *Manager) rejectIfRestoreLocked(call Call) (isRejected bool) {
	if !m.isRestoreLocked() {
		return false
	}
	// The client's status query follows, and needs a context to report a definite abort.
	if header := call.GetRequest().GetCommit().GetHeader(); header != nil && !m.IsMemoryFull() {
		if id := api.TransactionID(header.Id); m.transactionsByID[id] == nil && m.mayBeForeign(id) {
			m.abort(m.addTransaction(id, 0), api.AbortCause_ABORT_CAUSE_SETTLED)
		}
	}
	m.leader.RespondAsLeader(call, newRestoreLockResponse())
	return true
}

func (m *Manager) handleRestore(call Call, restore *api.Restore) {
	if m.leader.RejectIfSplit(call) {
		return
	}
	current := m.getRestoreState()
	isCurrent := restore.Generation == current.GetGeneration()
	isLater, ownsRestoreLock := restore.Generation > current.GetGeneration(), m.IsRestoreLockedBy(restore.Generation)
	switch {
	case restore.GetFence().GetBoundary().GetStartTime() > 0 && isLater && !current.GetIsFenced():
		// That run relies on an earlier fence to have kept all applications out.
		m.leader.RespondAsLeader(call, api.NewErrorResponse(api.ErrorCode_ERROR_CODE_REFUSED,
			"run %d cannot continue the restore: partition %d has no fence, and may hold rows of applications", restore.Generation, m.id))
	case restore.GetFence() != nil && (isLater || ownsRestoreLock):
		m.proposeRestoreState(call, restore.Generation, true, restore.GetFence().Boundary)
		m.abortOpenTransactions()
	case (isLater || isCurrent) && m.hasUncheckedLoss(restore.GetLift()):
		m.leader.RespondAsLeader(call, api.NewErrorResponse(api.ErrorCode_ERROR_CODE_REFUSED,
			"partition %d has lost data since its rows were checked, which a command of format version 2 cannot repair", m.id))
	case restore.GetLift() != nil && (isLater || isCurrent):
		m.proposeRestoreState(call, restore.Generation, false, restore.GetLift().Boundary)
	case restore.GetWrites() != nil && ownsRestoreLock:
		m.proposeRestoreWrites(call, restore.GetWrites())
	case restore.GetRead() != nil && ownsRestoreLock:
		if !m.shedIfUnresolved(call) {
			m.readForRestore(call, restore.GetRead())
		}
	case restore.GetRead() != nil && restore.Generation == 0:
		if !m.rejectIfRestoreLocked(call) {
			m.readForRestore(call, restore.GetRead())
		}
	default:
		m.leader.RespondAsLeader(call, api.NewErrorResponse(api.ErrorCode_ERROR_CODE_REFUSED,
			"run %d of the restore has ended, or another has taken over: partition %d is at run %d", restore.Generation, m.id, current.GetGeneration()))
	}
}

// hasUncheckedLoss reports whether a loss may have undone the pass over the rows that precedes lift,
// which may be nil.
func (m *Manager) hasUncheckedLoss(lift *api.RestoreFence) bool {
	switch lostBefore := m.partition.State.LostBefore; {
	case lostBefore == 0:
		return false
	case lift.GetKnownLosses() != nil:
		return !slices.Contains(lift.KnownLosses.Times, lostBefore)
	default:
		// A command of format version 2 fences before each pass. A run without a start time has had none.
		return lift.GetBoundary().GetStartTime() > 0 && m.getRestoreState().GetLostBeforeAtFence() != lostBefore
	}
}

// proposeRestoreState never lowers the boundary, on which earlier answers rely. One without
// a start time ends with the fence, since that restore has written nothing.
func (m *Manager) proposeRestoreState(call Call, generation uint64, isRestoreLocked bool, boundary *api.RestoreBoundary) {
	state := &api.RestoreState{Generation: generation, IsFenced: isRestoreLocked, LostBeforeAtFence: m.getRestoreState().GetLostBeforeAtFence()}
	if isRestoreLocked {
		state.LostBeforeAtFence = m.partition.State.LostBefore
	}
	sourceTags := slices.Concat(m.getRestoreState().GetBoundary().GetSourceTags(), boundary.GetSourceTags())
	replacedTimestamp := m.getRestoreState().GetBoundary().GetReplacedTimestamp()
	if isRestoreLocked && boundary.GetStartTime() > 0 {
		// The restore has found the cluster empty, and all earlier transactions have ended.
		replacedTimestamp = m.partition.State.Clock
	}
	if current := m.getRestoreState().GetBoundary(); current.GetStartTime() > boundary.GetStartTime() {
		boundary = current
	}
	if boundary.GetStartTime() > 0 || isRestoreLocked {
		state.Boundary = &api.RestoreBoundary{TransactionTag: boundary.GetTransactionTag(), StartTime: boundary.GetStartTime()}
	}
	if boundary.GetStartTime() > 0 {
		slices.Sort(sourceTags)
		state.Boundary.SourceTags, state.Boundary.ReplacedTimestamp = slices.Compact(sourceTags), replacedTimestamp
	}
	m.proposedRestore = state
	m.leader.Propose(&logpb.Command{Body: &logpb.Command_RestoreState{RestoreState: state}}, func(storage.Effects) {
		m.leader.SkipIfFrozen(m.discardForeignTransactions)()
		call.Respond(&api.Response{Timestamp: m.partition.State.LostBefore})
	})
}

func (m *Manager) abortOpenTransactions() {
	for _, c := range slices.Clone(m.transactions.Members()) {
		if c.state == stateOpen {
			m.respond(c, newRestoreLockResponse())
			m.abort(c, api.AbortCause_ABORT_CAUSE_SETTLED)
		}
	}
}

// shedIfUnresolved makes the restore wait for the transactions that precede its fence.
func (m *Manager) shedIfUnresolved(call Call) (isShed bool) {
	if m.partition.State.Restore.GetIsFenced() && m.partition.Prepared.Len()+len(m.partition.State.Owners) == 0 {
		return false
	}
	m.leader.ShedCall(call, "transactions from before the restore have not ended")
	return true
}

func (m *Manager) readForRestore(call Call, read *api.RestoreRead) {
	result := m.partition.Rows.Read(storage.View{}, &api.Read{Range: &api.RangeRead{Start: read.Start, End: read.End}}, m.Settings.StepBytes)
	m.leader.ConfirmLeadership(func() { call.Respond(&api.Response{Result: result}) })
}

// proposeRestoreWrites takes no locks and records no outcome: the fence excludes all
// transactions, and a repeated request writes the same rows.
func (m *Manager) proposeRestoreWrites(call Call, batch *api.RestoreWrites) {
	if m.shedIfUnresolved(call) {
		return
	}
	record := &logpb.TransactionRecord{Timestamp: m.Runtime.GetWallTime()}
	for _, write := range batch.Writes {
		mutation := &api.Mutation{Key: write.Key, Value: write.Value}
		if write.IsDelete {
			mutation.Kind = api.MutationKind_MUTATION_KIND_DELETE
		}
		record.Writes = append(record.Writes, mutation)
	}
	if refusal := m.checkDiskSpace(nil, record.Writes); refusal != nil {
		call.Respond(refusal)
		return
	}
	m.leader.Propose(&logpb.Command{Body: &logpb.Command_RestoreRows{RestoreRows: record}}, func(storage.Effects) { call.Respond(&api.Response{}) })
}

// IsRestoreLockedBy reports whether the run with generation owns the fence after all proposals so far.
func (m *Manager) IsRestoreLockedBy(generation uint64) bool {
	current := m.getRestoreState()
	return current.GetIsFenced() && current.GetGeneration() == generation
}
