package resolver

import (
	"encoding/binary"
	"hash/fnv"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// A receipt lets a client carry one partition's abort record to a participant that cannot reach
// that partition. Only leaders compute one, and only from an applied record, so no wrong conclusion
// of a client yields it. It is no signature: a role that may send it may also write any row.

// ComputeAbortReceipt never returns 0.
func ComputeAbortReceipt(id api.TransactionID, partitionID uint64) uint64 {
	digest := fnv.New64a()
	digest.Write(binary.BigEndian.AppendUint64(nil, partitionID))
	digest.Write(id[:])
	return digest.Sum64() | 1
}

// AddAbortReceipt returns the answer to call, given the applied outcome of id. Another
// participant gets no receipt, since it would log it.
func (s *Service) AddAbortReceipt(call service.Call, id api.TransactionID, outcome *api.Outcome) *api.Outcome {
	status := call.GetRequest().GetStatus()
	if outcome.State != api.TransactionState_TRANSACTION_STATE_ABORTED || status.GetPrepared() || status.GetOwnRecord() {
		return outcome
	}
	outcome = proto.CloneOf(outcome)
	outcome.AbortReceipt = ComputeAbortReceipt(id, s.leader.PartitionID)
	return outcome
}

// hasAbortReceipt reports whether reported has the receipt of another participant of r.
func (s *Service) hasAbortReceipt(r *Record, reported *api.Outcome) bool {
	return reported.AbortReceipt != 0 && slices.ContainsFunc(r.Participants, func(partitionID uint64) bool {
		return partitionID != s.leader.PartitionID && ComputeAbortReceipt(r.ID, partitionID) == reported.AbortReceipt
	})
}

// abortOnReceipt logs reported once the prepare record of r is applied.
func (s *Service) abortOnReceipt(r *Record, reported *api.Outcome) {
	switch {
	case s.leader.IsFrozen():
	case r.Owner.IsRecordProposed():
		// An empty entry is applied after the record.
		s.leader.Propose(&logpb.Command{}, func(storage.Effects) { s.abortOnReceipt(r, reported) })
	case r.Owner.IsPrepared():
		outcome := proto.CloneOf(reported)
		outcome.AbortReceipt = 0
		s.transactions.LogOutcome(r, outcome)
	}
}
