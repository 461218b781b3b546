package txn

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/lock"
)

// A credit takes the commuting lock only within these bounds. Fewer than 2^24
// transactions fit in a leader's memory, so concurrent credits cannot overflow.
const (
	maxCreditDelta   = 1 << 38
	maxCreditBalance = 1 << 62
)

// lockCommit acquires the locks of commit's conditions and mutations.
func (m *Manager) lockCommit(c *context, commit *api.Commit) bool {
	var written writeSet
	creditedBytes := 0
	for _, mutation := range commit.Mutations {
		// A second mutation of a key needs the value that the first one left.
		isCredit := mutation.Kind == api.MutationKind_MUTATION_KIND_ADD && mutation.Floor == nil &&
			mutation.Delta >= 0 && mutation.Delta <= maxCreditDelta && c.spilledBytes == 0 && written.get(mutation.Key) == nil &&
			creditedBytes <= api.MaxAddedBytes
		if isCredit {
			if !m.acquireLock(c, lock.Lock{Key: mutation.Key, Mode: lock.Credit}) {
				return false
			}
			written.put(mutation)
			value := m.readKey(c, mutation.Key)
			creditedBytes += len(value.Value)
			balance, _, ok := parseBalance(value)
			// Applying a credit would promote the key's writes at once, however many there are.
			isCredit = ok && balance < maxCreditBalance && !m.partition.HasUnpromotedKey(mutation.Key)
		}
		if !isCredit && !m.acquireLock(c, lock.Lock{Key: mutation.Key, Mode: lock.Exclusive}) {
			return false
		}
	}
	for _, condition := range commit.Conditions {
		if !m.acquireLock(c, lock.Lock{Key: condition.Key, Mode: lock.Shared}) {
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

// evaluateCommit adds commit's mutations to the writes of c, which holds their locks.
// It returns nil, or the reason to abort.
func (m *Manager) evaluateCommit(c *context, commit *api.Commit) *api.Outcome {
	addedBytes, isWithinLimit := 0, len(commit.Mutations) <= api.MaxAddedBytes/api.MaxValueBytes
	for _, mutation := range commit.Mutations {
		if condition := mutation.GetCondition(); condition != nil {
			// Validation does not ensure that a write precedes the condition.
			value := m.readKey(c, condition.Key)
			if c.writes.get(condition.Key) == nil {
				addedBytes += len(value.Value)
			}
			if addedBytes > api.MaxAddedBytes {
				return newKeyAbort(api.AbortCause_ABORT_CAUSE_INVALID_ADD, condition.Key)
			}
			if !isSatisfied(condition, value) {
				return newKeyAbort(api.AbortCause_ABORT_CAUSE_CONDITION_FAILED, condition.Key)
			}
			continue
		}
		isAdd := mutation.Kind == api.MutationKind_MUTATION_KIND_ADD
		isCredit := isAdd && m.locks.GetMode(&c.Owner, mutation.Key) == lock.Credit
		if !isAdd || isCredit && isWithinLimit {
			c.writes.put(mutation)
			continue
		}
		value := m.readKey(c, mutation.Key)
		balance, suffix, ok := parseBalance(value)
		sum := balance + mutation.Delta
		if addedBytes += len(value.Value); !ok || (sum < balance) != (mutation.Delta < 0) || addedBytes > api.MaxAddedBytes {
			return newKeyAbort(api.AbortCause_ABORT_CAUSE_INVALID_ADD, mutation.Key)
		}
		if mutation.Floor != nil && sum < *mutation.Floor {
			return newKeyAbort(api.AbortCause_ABORT_CAUSE_CONDITION_FAILED, mutation.Key)
		}
		if !isCredit {
			mutation = &api.Mutation{Key: mutation.Key, Value: api.FormatInteger(sum, suffix)}
		}
		c.writes.put(mutation)
	}
	return nil
}

func newKeyAbort(cause api.AbortCause, key []byte) *api.Outcome {
	outcome := api.NewAbortedOutcome(cause)
	outcome.Key = key
	return outcome
}
