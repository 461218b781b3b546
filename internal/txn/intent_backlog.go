package txn

import (
	"bytes"
	"fmt"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

const (
	// maxAddLookupCount bounds the reads of unresolved intents for the additions of one
	// commit, which cannot be divided into steps.
	maxAddLookupCount = 1 << 17
	// rangeTestsPerLookup is how many tests of an owner's key range cost as much as one such read.
	rangeTestsPerLookup = 32
)

// countAddLookups bounds the reads of unresolved intents for the additions of commit.
func (m *Manager) countAddLookups(commit *api.Commit) int {
	if !m.partition.Intents.HasUnresolved() {
		return 0
	}
	var firstKey, lastKey []byte
	addCount, rangeTestCount := 0, 0
	for _, mutation := range commit.Mutations {
		if !isAdd(mutation) {
			continue
		}
		if addCount++; firstKey == nil || bytes.Compare(mutation.Key, firstKey) < 0 {
			firstKey = mutation.Key
		}
		if bytes.Compare(mutation.Key, lastKey) > 0 {
			lastKey = mutation.Key
		}
	}
	for _, owner := range m.partition.State.Owners {
		switch {
		case owner.CommitTimestamp == 0:
		case bytes.Compare(owner.FirstKey, lastKey) <= 0 && bytes.Compare(firstKey, owner.LastKey) <= 0:
			rangeTestCount += rangeTestsPerLookup
		default:
			rangeTestCount++
		}
	}
	return addCount * rangeTestCount / rangeTestsPerLookup
}

// checkIntentBacklog reports whether the additions of commit stay within maxAddLookupCount.
// Otherwise it repeats the call of c until intent resolutions have caught up, or aborts c at its lock deadline.
func (m *Manager) checkIntentBacklog(c *transaction, commit *api.Commit) bool {
	if m.countAddLookups(commit) <= maxAddLookupCount {
		return true
	}
	now, deadline := m.Loop.Now(), getLockDeadline(c.call)
	if now >= deadline {
		m.abortAtLimit(c, fmt.Sprintf("partition %d is still moving the rows of %d large transactions, for which the Adds exceed the limit of %d reads",
			m.id, m.partition.Intents.CountUnresolvedOwners(), maxAddLookupCount))
		return false
	}
	m.cleanup.PaceSpillsUntil(now + 2*service.RetryInterval)
	m.locks.CancelWait(&c.Owner)
	m.repeatCall(c, min(service.RetryInterval, deadline-now))
	return false
}
