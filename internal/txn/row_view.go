package txn

import (
	"cmp"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/service"
	"github.com/handoffdb/handoffdb/internal/txn/writeset"
)

// rowView is the rows as a transaction sees them, in order of precedence: its buffered writes,
// the commits that are certain but not applied, its intents and the applied rows.
type rowView struct {
	leader *service.Leadership
	// released holds the committed transactions that gave up their locks early.
	released []*transaction
}

// readKey returns the value of key as transaction c sees it.
func (v *rowView) readKey(c *transaction, key []byte) *api.Value {
	return v.readKeyWithWrites(c, &c.writes, key)
}

// readKeyWithWrites is readKey with writes in place of those of c.
func (v *rowView) readKeyWithWrites(c *transaction, writes *writeset.Set, key []byte) *api.Value {
	if write := cmp.Or(writes.Get(key), v.findReleasedWrite(key)); write != nil {
		return storage.GetWrittenValue(write)
	}
	return v.leader.Partition.Rows.Get(storage.View{TransactionID: c.ID[:]}, key)
}

// findReleasedWrite returns the committed, unapplied write of key, or nil.
func (v *rowView) findReleasedWrite(key []byte) *api.Mutation {
	for _, c := range v.released {
		if write := c.writes.Get(key); write != nil {
			return write
		}
	}
	return nil
}

// hasIntent reports whether an Add of c to key would follow a write that is not
// in the rows. Applying it would resolve all such writes at once, however many there are.
func (v *rowView) hasIntent(c *transaction, key []byte) bool {
	return v.leader.Partition.Intents.HasUnresolvedKey(key) || c.spilledBytes > 0 && v.leader.Partition.Intents.HasKey(v.leader.Partition.Intents.GetOwner(c.ID[:]), key)
}

// evaluateCommit adds the results of commit's mutations to the writes of c, which holds their locks.
// It returns nil, or the reason to abort.
func (v *rowView) evaluateCommit(c *transaction, commit *api.Commit, skipsAdds bool) *api.Outcome {
	var added addedValues
	for _, mutation := range commit.Mutations {
		if skipsAdds && isAdd(mutation) {
			continue
		}
		if failure := v.evaluateMutation(c, &c.writes, mutation, &added); failure != nil {
			return failure
		}
	}
	return c.commit.report.Finish(commit.Conditions)
}

// evaluateMutation is evaluateCommit for one mutation, with writes in place of those of c. A mutation
// that fails its condition or bound only adds to the report of c.
func (v *rowView) evaluateMutation(c *transaction, writes *writeset.Set, mutation *api.Mutation, added *addedValues) *api.Outcome {
	if condition := mutation.GetCondition(); condition != nil {
		// Validation does not ensure that a write precedes the condition.
		value := v.readKeyWithWrites(c, writes, condition.Key)
		if writes.Get(condition.Key) == nil {
			added.byteCount += len(value.Value)
		}
		if added.byteCount > api.MaxAddedBytes {
			return c.newInvalidAddOutcome(condition.Key)
		}
		if !isSatisfied(condition, value) {
			c.commit.report.AddFailure(condition.Key)
		}
		return nil
	}
	if !isAdd(mutation) {
		writes.Put(mutation)
		return nil
	}
	value, previous := v.readKeyWithWrites(c, writes, mutation.Key), writes.Get(mutation.Key)
	if previous == nil {
		added.byteCount += len(value.Value)
	}
	balance, suffix, ok := parseBalance(value)
	sum := balance + mutation.Delta
	if !ok || (sum < balance) != (mutation.Delta < 0) || added.byteCount > api.MaxAddedBytes {
		return c.newInvalidAddOutcome(mutation.Key)
	}
	if mutation.Floor != nil && sum < *mutation.Floor || mutation.Ceiling != nil && sum > *mutation.Ceiling {
		// The next Add parses the same value again, whose digits may be padded.
		added.byteCount += len(previous.GetValue())
		c.commit.report.AddFailure(mutation.Key)
		return nil
	}
	writes.Put(added.newWrite(mutation.Key, previous, sum, suffix))
	return nil
}

func parseBalance(value *api.Value) (balance int64, suffix []byte, ok bool) {
	if !value.Found {
		return 0, nil, true
	}
	return api.ParseInteger(value.Value)
}

// newInvalidAddOutcome reports the earlier failures of the commit instead, if it has any.
func (c *transaction) newInvalidAddOutcome(key []byte) *api.Outcome {
	if c.commit.report.HasFailure() {
		return c.commit.report.Finish(nil)
	}
	outcome := api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_INVALID_ADD)
	outcome.Key = key
	return outcome
}
