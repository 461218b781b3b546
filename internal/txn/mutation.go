package txn

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
	"github.com/handoffdb/handoffdb/internal/txn/writeset"
)

// lockCommit acquires the locks of commit's conditions and mutations. adds is the result
// of combineAdds.
func (m *Manager) lockCommit(c *transaction, commit *api.Commit, adds writeset.Set) bool {
	for index := range countOperations(commit) {
		if !m.lockOperation(c, commit, adds, index) {
			return false
		}
	}
	return true
}

// lockOperation is lockCommit for one operation. index counts the mutations, and then the conditions.
func (m *Manager) lockOperation(c *transaction, commit *api.Commit, adds writeset.Set, index int) bool {
	if index >= len(commit.Mutations) {
		return m.acquireLock(c, lock.Lock{Key: commit.Conditions[index-len(commit.Mutations)].Key, Mode: lock.Shared})
	}
	mutation, mode := commit.Mutations[index], lock.Exclusive
	if isAdd(mutation) && isAdd(adds.Get(mutation.Key)) && !m.hasIntent(c, mutation.Key) {
		mode = lock.Increment
	}
	return m.acquireLock(c, lock.Lock{Key: mutation.Key, Mode: mode})
}

func parseBalance(value *api.Value) (balance int64, suffix []byte, ok bool) {
	if !value.Found {
		return 0, nil, true
	}
	return api.ParseInteger(value.Value)
}

// evaluateCommit adds the results of commit's mutations to the writes of c, which holds their locks.
// It returns nil, or the reason to abort.
func (m *Manager) evaluateCommit(c *transaction, commit *api.Commit, skipsAdds bool) *api.Outcome {
	addedBytes := 0
	for _, mutation := range commit.Mutations {
		if skipsAdds && isAdd(mutation) {
			continue
		}
		if failure := m.evaluateMutation(c, &c.writes, mutation, &addedBytes); failure != nil {
			return failure
		}
	}
	return nil
}

// evaluateMutation is evaluateCommit for one mutation, with writes in place of those of c. addedBytes
// sums the values that the mutations have read.
func (m *Manager) evaluateMutation(c *transaction, writes *writeset.Set, mutation *api.Mutation, addedBytes *int) *api.Outcome {
	if condition := mutation.GetCondition(); condition != nil {
		// Validation does not ensure that a write precedes the condition.
		value := m.readKeyWithWrites(c, writes, condition.Key)
		if writes.Get(condition.Key) == nil {
			*addedBytes += len(value.Value)
		}
		if *addedBytes > api.MaxAddedBytes {
			return newKeyAbort(api.AbortCause_ABORT_CAUSE_INVALID_ADD, condition.Key)
		}
		if !isSatisfied(condition, value) {
			return newKeyAbort(api.AbortCause_ABORT_CAUSE_CONDITION_FAILED, condition.Key)
		}
		return nil
	}
	if !isAdd(mutation) {
		writes.Put(mutation)
		return nil
	}
	value := m.readKeyWithWrites(c, writes, mutation.Key)
	balance, suffix, ok := parseBalance(value)
	sum := balance + mutation.Delta
	if *addedBytes += len(value.Value); !ok || (sum < balance) != (mutation.Delta < 0) || *addedBytes > api.MaxAddedBytes {
		return newKeyAbort(api.AbortCause_ABORT_CAUSE_INVALID_ADD, mutation.Key)
	}
	if mutation.Floor != nil && sum < *mutation.Floor || mutation.Ceiling != nil && sum > *mutation.Ceiling {
		return newKeyAbort(api.AbortCause_ABORT_CAUSE_CONDITION_FAILED, mutation.Key)
	}
	writes.Put(&api.Mutation{Key: mutation.Key, Value: api.FormatInteger(sum, suffix)})
	return nil
}

func newKeyAbort(cause api.AbortCause, key []byte) *api.Outcome {
	outcome := api.NewAbortedOutcome(cause)
	outcome.Key = key
	return outcome
}
