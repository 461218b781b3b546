package unsaferecovery

import (
	"context"
	"fmt"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router"
)

// A commit whose start time follows a loss may still precede it, if its client's clock is fast.
// Each participant of a commit that does follow the loss has a record.

// maxParallelVoteQueries bounds the Status calls in progress, which share the nodes with the clients' calls.
const maxParallelVoteQueries = 256

// participantVote identifies the vote of a resumed partition on a transaction.
type participantVote struct {
	transactionID api.TransactionID
	partitionID   uint64
}

// lateRecord is a committed or prepared record on the partition holderID.
type lateRecord struct {
	holderID uint64
	record   *api.IncompleteTransaction
}

// lateCommits holds the commits whose start time follows the losses of their participants.
type lateCommits struct {
	// votes holds the keys of records in insertion order, which keeps the calls deterministic.
	votes   []participantVote
	records map[participantVote][]lateRecord
	// partitions holds the descriptors from after the unsafe recoveries.
	partitions map[uint64]*api.Descriptor
}

// addRecord stores record under the vote of each participant that is in lossTimes.
func (c *lateCommits) addRecord(holderID uint64, record *api.IncompleteTransaction, lossTimes map[uint64]int64) {
	for index, partitionID := range record.Participants {
		// The vote on a commit that follows the loss may still be pending.
		mayBePending := record.State != api.CommittedState && api.GetLossCountAt(record, index) >= c.partitions[partitionID].GetLossCount()
		if lossTimes[partitionID] == 0 || mayBePending {
			continue
		}
		vote := participantVote{api.TransactionID(record.Id), partitionID}
		if c.records[vote] == nil {
			c.votes = append(c.votes, vote)
		}
		c.records[vote] = append(c.records[vote], lateRecord{holderID, record})
	}
}

// reportLostVotes adds those of commits to the report of which a resumed participant has no record.
func (r *Runner) reportLostVotes(ctx context.Context, plan *Plan, commits *lateCommits) error {
	batch := r.router.NewBatch()
	defer batch.Close()
	batch.SetCallerDeadline(ctx)
	startedCount := 0
	for completedCount := range commits.votes {
		for ; startedCount < min(len(commits.votes), completedCount+maxParallelVoteQueries); startedCount++ {
			vote := commits.votes[startedCount]
			request := &api.Request{PartitionId: vote.partitionID, Body: &api.Request_Status{Status: &api.Status{TransactionId: vote.transactionID[:], OwnRecord: true}}}
			batch.Start(&router.Call{Request: request, Deadline: r.platform.GetMonotonicTime() + resumeTimeout, Owner: vote})
		}
		call, err := batch.Wait(ctx)
		if err != nil {
			return err
		}
		vote := call.Owner.(participantVote)
		if call.Err != nil {
			return fmt.Errorf("get the record of transaction %s on partition %d: %w", vote.transactionID, vote.partitionID, call.Err)
		}
		if outcome := call.Response.GetOutcome(); !outcome.IsCommitted() && outcome.GetState() != api.TransactionState_TRANSACTION_STATE_PREPARED {
			for _, late := range commits.records[vote] {
				plan.ensureTransaction(late.record).States[late.holderID] = late.record.State
			}
		}
	}
	return nil
}
