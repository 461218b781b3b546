package txn

import (
	"bytes"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/lock"
)

// A credit takes the commuting lock only within these bounds. Fewer than 2^24
// transactions fit in a leader's memory, so concurrent credits cannot overflow.
const (
	maxCreditDelta   = 1 << 38
	maxCreditBalance = 1 << 62
)

// maxAddedBytes bounds the values that one commit's additions rewrite. With its
// other writes and locks, its log entry then fits in api.MaxPeerMessageBytes.
const maxAddedBytes = 16 << 20

// lockCommit acquires the locks of commit's conditions and mutations.
func (m *Manager) lockCommit(c *context, commit *api.Commit) bool {
	var written writeSet
	for _, mutation := range commit.Mutations {
		// A second mutation of a key needs the value that the first one left.
		isCredit := mutation.Kind == api.MutationKind_MUTATION_KIND_ADD && mutation.Floor == nil &&
			mutation.Delta >= 0 && mutation.Delta <= maxCreditDelta && c.spilledBytes == 0 && written.get(mutation.Key) == nil
		if isCredit {
			if !m.locks.Acquire(&c.Owner, lock.Lock{Key: mutation.Key, Mode: lock.Credit}) {
				return false
			}
			written.put(mutation)
			balance, _, ok := parseBalance(m.readKey(c, mutation.Key))
			isCredit = ok && balance < maxCreditBalance
		}
		if !isCredit && !m.locks.Acquire(&c.Owner, lock.Lock{Key: mutation.Key, Mode: lock.Exclusive}) {
			return false
		}
	}
	for _, condition := range commit.Conditions {
		if !m.locks.Acquire(&c.Owner, lock.Lock{Key: condition.Key, Mode: lock.Shared}) {
			return false
		}
	}
	return true
}

func parseBalance(value *api.Value) (balance int64, suffix []byte, ok bool) {
	if !value.Found {
		return 0, nil, true
	}
	return api.ParseInteger(value.Value)
}

// evaluateCommit checks commit's conditions and adds its mutations to the writes
// of c, which holds their locks. It returns nil, or the reason to abort.
func (m *Manager) evaluateCommit(c *context, commit *api.Commit) *api.Outcome {
	for _, condition := range commit.Conditions {
		if !isSatisfied(condition, m.readKey(c, condition.Key)) {
			return newKeyAbort(api.AbortCause_ABORT_CAUSE_CONDITION_FAILED, condition.Key)
		}
	}
	addedBytes := 0
	for _, mutation := range commit.Mutations {
		if condition := mutation.GetCondition(); condition != nil {
			if !isSatisfied(condition, m.readKey(c, condition.Key)) {
				return newKeyAbort(api.AbortCause_ABORT_CAUSE_CONDITION_FAILED, condition.Key)
			}
			continue
		}
		if mutation.Kind != api.MutationKind_MUTATION_KIND_ADD {
			c.writes.put(mutation)
			continue
		}
		if m.locks.GetMode(&c.Owner, mutation.Key) == lock.Credit {
			c.writes.put(mutation)
			continue
		}
		balance, suffix, ok := parseBalance(m.readKey(c, mutation.Key))
		sum := balance + mutation.Delta
		if addedBytes += len(suffix); !ok || (sum < balance) != (mutation.Delta < 0) || addedBytes > maxAddedBytes {
			return newKeyAbort(api.AbortCause_ABORT_CAUSE_INVALID_ADD, mutation.Key)
		}
		if mutation.Floor != nil && sum < *mutation.Floor {
			return newKeyAbort(api.AbortCause_ABORT_CAUSE_CONDITION_FAILED, mutation.Key)
		}
		c.writes.put(&api.Mutation{Key: mutation.Key, Value: api.FormatInteger(sum, suffix)})
	}
	return nil
}

func isSatisfied(condition *api.Condition, value *api.Value) bool {
	switch condition.Kind {
	case api.ConditionKind_CONDITION_KIND_ABSENT:
		return !value.Found
	case api.ConditionKind_CONDITION_KIND_PRESENT:
		return value.Found
	default:
		return value.Found && bytes.Equal(value.Value, condition.Value)
	}
}

func newKeyAbort(cause api.AbortCause, key []byte) *api.Outcome {
	outcome := api.NewAbortedOutcome(cause)
	outcome.Key = key
	return outcome
}
