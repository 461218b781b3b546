package records

import (
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// View answers for the applied state of one leader. It changes nothing.
type View struct {
	leader *service.Leadership
}

// NewView returns the View of leader.
func NewView(leader *service.Leadership) *View {
	return &View{leader}
}

// GetRecordedOutcome returns the answer for a transaction without a context, or nil if
// it can still commit. An abort from before the restore says nothing about the original.
func (v *View) GetRecordedOutcome(id api.TransactionID) *api.Outcome {
	outcome := v.leader.Partition.Outcomes.Get(id)
	if outcome == nil && v.PrecedesLoss(id) {
		return api.NewLostOutcome(nil)
	}
	// Without a record, PrecedesRestore is final only at the coordinator.
	cannotCommit := outcome != nil && !outcome.IsCommitted() || outcome == nil && id.HomePartitionID() == v.leader.PartitionID
	if outcome == nil && id.StartTime() < v.leader.Partition.State.ExpiryTimestamp || cannotCommit && v.PrecedesRestore(id) || v.isReplacedByRestore(outcome) {
		return &api.Outcome{State: api.TransactionState_TRANSACTION_STATE_EXPIRED}
	}
	return outcome
}

// GetPreparedOutcome describes the applied prepare record of id.
func (v *View) GetPreparedOutcome(id api.TransactionID) *api.Outcome {
	record := v.leader.Partition.Prepared.Get(id).Record
	return &api.Outcome{
		State:     api.TransactionState_TRANSACTION_STATE_PREPARED,
		Timestamp: record.Timestamp, Participants: record.Participants, CommitDigest: record.CommitDigest, LossCounts: record.LossCounts,
	}
}

// GetVote returns the answer of prepared transaction id to call. A detached client decides only
// on votes that list its participants, so omitting them also stops one that knows no digests.
func (v *View) GetVote(id api.TransactionID, call service.Call) *api.Outcome {
	vote := v.GetPreparedOutcome(id)
	commit := call.GetRequest().GetCommit()
	if commit != nil && (vote.CommitDigest != 0 && vote.CommitDigest != commit.Digest || v.hasOtherLossCounts(id, commit)) {
		vote.Participants = nil
	}
	return vote
}

// AddCommitDigest returns the committed outcome of id with the digest of its prepare record.
func (v *View) AddCommitDigest(id api.TransactionID, outcome *api.Outcome) *api.Outcome {
	if digest := v.leader.Partition.Prepared.Get(id).Record.CommitDigest; digest != 0 {
		outcome = proto.CloneOf(outcome)
		outcome.CommitDigest = digest
	}
	return outcome
}
