package txn

import (
	"encoding/binary"
	"hash/fnv"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// A receipt lets a client carry one partition's abort record to a participant that cannot reach
// that partition. Only leaders compute one, and only from an applied record, so no wrong conclusion
// of a client yields it. It is no signature: a role that may send it may also write any row.

// computeAbortReceipt never returns 0.
func computeAbortReceipt(id api.TransactionID, partitionID uint64) uint64 {
	digest := fnv.New64a()
	digest.Write(binary.BigEndian.AppendUint64(nil, partitionID))
	digest.Write(id[:])
	return digest.Sum64() | 1
}

// addAbortReceipt returns the answer to call, given the applied outcome of id. Another
// participant gets no receipt, since it would log it.
func (m *Manager) addAbortReceipt(call Call, id api.TransactionID, outcome *api.Outcome) *api.Outcome {
	status := call.GetRequest().GetStatus()
	if outcome.State != api.TransactionState_TRANSACTION_STATE_ABORTED || status.GetPrepared() || status.GetOwnRecord() {
		return outcome
	}
	outcome = proto.CloneOf(outcome)
	outcome.AbortReceipt = computeAbortReceipt(id, m.id)
	return outcome
}

// hasAbortReceipt reports whether reported has the receipt of another participant of c.
func (m *Manager) hasAbortReceipt(c *transaction, reported *api.Outcome) bool {
	return reported.AbortReceipt != 0 && slices.ContainsFunc(c.participants, func(partitionID uint64) bool {
		return partitionID != m.id && computeAbortReceipt(c.ID, partitionID) == reported.AbortReceipt
	})
}

// abortOnReceipt logs reported once the prepare record of c is applied.
func (m *Manager) abortOnReceipt(c *transaction, reported *api.Outcome) {
	switch {
	case m.leader.IsFrozen():
	case c.state == stateCommitting:
		// An empty entry is applied after the record.
		m.leader.Propose(&logpb.Command{}, func(storage.Effects) { m.abortOnReceipt(c, reported) })
	case c.state == statePrepared:
		outcome := proto.CloneOf(reported)
		outcome.AbortReceipt = 0
		m.logOutcome(c, outcome)
	}
}
