package restore

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// Transactions are those of the applications on the partition.
type Transactions interface {
	// AbortOpen aborts those without a record, and answers their requests with NewLockedResponse.
	AbortOpen()
	// DiscardForeign forgets the aborted ones whose effects may be in the restored rows.
	DiscardForeign()
}

// Service executes the steps of a restore on one leader.
type Service struct {
	service.Passive
	leader         *service.Leadership
	transactions   Transactions
	checkDiskSpace func(writes []*api.Mutation) *api.Response
	// proposed is the latest state that this leader has proposed, or nil.
	proposed *api.RestoreState
}

// NewService returns the Service of leader. checkDiskSpace returns the refusal of writes, or nil.
func NewService(leader *service.Leadership, transactions Transactions, checkDiskSpace func(writes []*api.Mutation) *api.Response) *Service {
	return &Service{leader: leader, transactions: transactions, checkDiskSpace: checkDiskSpace}
}

// getRestoreState returns the state after all proposals, or nil if no restore has
// ever reached the partition.
func (s *Service) getRestoreState() *api.RestoreState {
	return cmp.Or(s.proposed, s.leader.Partition.State.Restore)
}

// IsLocked holds from the proposal of the restore lock until its release is applied.
func (s *Service) IsLocked() bool {
	return s.proposed.GetIsFenced() || s.leader.Partition.State.Restore.GetIsFenced()
}

// NewLockedResponse returns the refusal of an application's request during a restore.
func NewLockedResponse() *api.Response {
	return api.NewErrorResponse(api.ErrorCode_ERROR_CODE_REFUSED,
		`the cluster refuses applications until its restore is complete; see "handoffdb backup status"`)
}

// RejectIfLocked answers an application's call during a restore. It confirms
// leadership first, because a deposed leader may have missed the release of the lock.
func (s *Service) RejectIfLocked(call service.Call) (isRejected bool) {
	if isRejected = s.IsLocked(); isRejected {
		s.leader.RespondAsLeader(call, NewLockedResponse())
	}
	return isRejected
}

// HandleCall executes an api.Restore.
func (s *Service) HandleCall(call service.Call) {
	restore := call.GetRequest().GetRestore()
	if s.leader.RejectIfSplit(call) {
		return
	}
	current := s.getRestoreState()
	isCurrent := restore.Generation == current.GetGeneration()
	isLater, ownsLock := restore.Generation > current.GetGeneration(), s.IsLockedBy(restore.Generation)
	switch {
	case restore.GetFence().GetBoundary().GetStartTime() > 0 && isLater && !current.GetIsFenced():
		// That run relies on an earlier restore lock to have kept all applications out.
		s.leader.RespondAsLeader(call, api.NewErrorResponse(api.ErrorCode_ERROR_CODE_REFUSED,
			"run %d cannot continue the restore: partition %d has no fence, and may hold rows of applications", restore.Generation, s.leader.PartitionID))
	case restore.GetFence() != nil && (isLater || ownsLock):
		s.proposeRestoreState(call, restore.Generation, true, restore.GetFence().Boundary)
		s.transactions.AbortOpen()
	case (isLater || isCurrent) && s.hasUncheckedLoss(restore.GetLift()):
		s.leader.RespondAsLeader(call, api.NewErrorResponse(api.ErrorCode_ERROR_CODE_REFUSED,
			"partition %d has lost data since its rows were checked", s.leader.PartitionID))
	case restore.GetLift() != nil && (isLater || isCurrent):
		s.proposeRestoreState(call, restore.Generation, false, restore.GetLift().Boundary)
	case restore.GetWrites() != nil && ownsLock:
		s.proposeRestoreWrites(call, restore.GetWrites())
	case restore.GetRead() != nil && ownsLock:
		if !s.shedIfUnresolved(call) {
			s.readForRestore(call, restore.GetRead())
		}
	case restore.GetRead() != nil && restore.Generation == 0:
		if !s.RejectIfLocked(call) {
			s.readForRestore(call, restore.GetRead())
		}
	default:
		s.leader.RespondAsLeader(call, api.NewErrorResponse(api.ErrorCode_ERROR_CODE_REFUSED,
			"run %d of the restore has ended, or another has taken over: partition %d is at run %d", restore.Generation, s.leader.PartitionID, current.GetGeneration()))
	}
}

// hasUncheckedLoss reports whether a loss may have undone the pass over the rows that precedes lift,
// which may be nil.
func (s *Service) hasUncheckedLoss(lift *api.RestoreFence) bool {
	switch lostBefore := s.leader.Partition.State.LostBefore; {
	case lostBefore == 0:
		return false
	case lift.GetKnownLosses() != nil:
		return !slices.Contains(lift.KnownLosses.Times, lostBefore)
	default:
		// A stored restore of format version 2 has no known losses, but has locked before each pass.
		// A run without a start time has had none.
		return lift.GetBoundary().GetStartTime() > 0 && s.getRestoreState().GetLostBeforeAtFence() != lostBefore
	}
}

// proposeRestoreState never lowers the boundary, on which earlier answers rely. One without
// a start time ends with the restore lock, since that restore has written nothing.
func (s *Service) proposeRestoreState(call service.Call, generation uint64, isLocked bool, boundary *api.RestoreBoundary) {
	state := &api.RestoreState{Generation: generation, IsFenced: isLocked, LostBeforeAtFence: s.getRestoreState().GetLostBeforeAtFence()}
	if isLocked {
		state.LostBeforeAtFence = s.leader.Partition.State.LostBefore
	}
	sourceTags := slices.Concat(s.getRestoreState().GetBoundary().GetSourceTags(), boundary.GetSourceTags())
	replacedTimestamp := s.getRestoreState().GetBoundary().GetReplacedTimestamp()
	if isLocked && boundary.GetStartTime() > 0 {
		// The restore has found the cluster empty, and all earlier transactions have ended.
		replacedTimestamp = s.leader.Partition.State.Clock
	}
	if current := s.getRestoreState().GetBoundary(); current.GetStartTime() > boundary.GetStartTime() {
		boundary = current
	}
	if boundary.GetStartTime() > 0 || isLocked {
		state.Boundary = &api.RestoreBoundary{TransactionTag: boundary.GetTransactionTag(), StartTime: boundary.GetStartTime()}
	}
	if boundary.GetStartTime() > 0 {
		slices.Sort(sourceTags)
		state.Boundary.SourceTags, state.Boundary.ReplacedTimestamp = slices.Compact(sourceTags), replacedTimestamp
	}
	s.proposed = state
	s.leader.Propose(&logpb.Command{Body: &logpb.Command_RestoreState{RestoreState: state}}, func(storage.Effects) {
		s.leader.SkipIfFrozen(s.transactions.DiscardForeign)()
		call.Respond(&api.Response{Timestamp: s.leader.Partition.State.LostBefore})
	})
}

// shedIfUnresolved makes the restore wait for the transactions that precede its restore lock.
func (s *Service) shedIfUnresolved(call service.Call) (isShed bool) {
	if s.leader.Partition.State.Restore.GetIsFenced() && s.leader.Partition.Prepared.Len()+len(s.leader.Partition.State.Owners) == 0 {
		return false
	}
	s.leader.ShedCall(call, "transactions from before the restore have not ended")
	return true
}

func (s *Service) readForRestore(call service.Call, read *api.RestoreRead) {
	result := s.leader.Partition.Rows.Read(storage.View{}, &api.Read{Range: &api.RangeRead{Start: read.Start, End: read.End}}, s.leader.Settings.StepBytes)
	if s.hasPreparedDelete(result.Rows) {
		s.leader.ShedCall(call, "a prepared transaction may have deleted a row")
		return
	}
	s.leader.ConfirmLeadership(func() { call.Respond(&api.Response{Result: result}) })
}

// hasPreparedDelete reports whether a prepared transaction, whose commit may already be acknowledged,
// can delete one of rows. Its puts need no wait, since the restore reads again under its lock.
func (s *Service) hasPreparedDelete(rows []*api.Row) bool {
	partition := s.leader.Partition
	for prepared := range partition.Prepared.All() {
		owner := partition.Intents.GetOwner(prepared.Record.Id)
		if owner != nil && slices.ContainsFunc(rows, func(row *api.Row) bool { return partition.Intents.HasKey(owner, row.Key) }) {
			return true
		}
		for _, write := range prepared.Record.Writes {
			_, isRead := slices.BinarySearchFunc(rows, write.Key, func(row *api.Row, key []byte) int { return bytes.Compare(row.Key, key) })
			if isRead && write.Kind == api.MutationKind_MUTATION_KIND_DELETE {
				return true
			}
		}
	}
	return false
}

// proposeRestoreWrites takes no locks and records no outcome: the restore lock excludes all
// transactions, and a repeated request writes the same rows.
func (s *Service) proposeRestoreWrites(call service.Call, batch *api.RestoreWrites) {
	if s.shedIfUnresolved(call) {
		return
	}
	record := &logpb.TransactionRecord{Timestamp: s.leader.GetClampedTime()}
	for _, write := range batch.Writes {
		mutation := &api.Mutation{Key: write.Key, Value: write.Value}
		if write.IsDelete {
			mutation.Kind = api.MutationKind_MUTATION_KIND_DELETE
		}
		record.Writes = append(record.Writes, mutation)
	}
	if refusal := s.checkDiskSpace(record.Writes); refusal != nil {
		call.Respond(refusal)
		return
	}
	s.leader.Propose(&logpb.Command{Body: &logpb.Command_RestoreRows{RestoreRows: record}}, func(storage.Effects) { call.Respond(&api.Response{}) })
}

// IsLockedBy reports whether the run with generation owns the restore lock after all proposals so far.
func (s *Service) IsLockedBy(generation uint64) bool {
	current := s.getRestoreState()
	return current.GetIsFenced() && current.GetGeneration() == generation
}
