package txn

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/lock"
)

// lockCommit acquires the locks of commit's conditions and mutations. adds is the result
// of combineAdds.
func (m *Manager) lockCommit(c *context, commit *api.Commit, adds writeSet) bool {
	for _, mutation := range commit.Mutations {
		mode := lock.Exclusive
		if isAdd(mutation) && isAdd(adds.get(mutation.Key)) && !m.hasProvisionalWrite(c, mutation.Key) {
			mode = lock.Credit
		}
		if !m.acquireLock(c, lock.Lock{Key: mutation.Key, Mode: mode}) {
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

// evaluateCommit adds the results of commit's mutations to the writes of c, which holds their locks.
// It returns nil, or the reason to abort.
func (m *Manager) evaluateCommit(c *context, commit *api.Commit, skipsAdds bool) *api.Outcome {
	addedBytes := 0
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
		if !isAdd(mutation) {
			c.writes.put(mutation)
			continue
		}
		if skipsAdds {
			continue
		}
		value := m.readKey(c, mutation.Key)
		balance, suffix, ok := parseBalance(value)
		sum := balance + mutation.Delta
		if addedBytes += len(value.Value); !ok || (sum < balance) != (mutation.Delta < 0) || addedBytes > api.MaxAddedBytes {
			return newKeyAbort(api.AbortCause_ABORT_CAUSE_INVALID_ADD, mutation.Key)
		}
		if mutation.Floor != nil && sum < *mutation.Floor || mutation.Ceiling != nil && sum > *mutation.Ceiling {
			return newKeyAbort(api.AbortCause_ABORT_CAUSE_CONDITION_FAILED, mutation.Key)
		}
		c.writes.put(&api.Mutation{Key: mutation.Key, Value: api.FormatInteger(sum, suffix)})
	}
	return nil
}

func newKeyAbort(cause api.AbortCause, key []byte) *api.Outcome {
	outcome := api.NewAbortedOutcome(cause)
	outcome.Key = key
	return outcome
}
