package txn

import (
	"bytes"
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// A partition promotes one entry at a time, whereas any number of transactions spill at once.
// While promotions are behind, they therefore pace the spills.

const (
	// maxAddLookupCount bounds the reads of unpromoted writes for the additions of one
	// commit, which cannot be divided into steps.
	maxAddLookupCount = 1 << 17
	// rangeTestsPerLookup is how many tests of an owner's key range cost as much as one such read.
	rangeTestsPerLookup = 32
	// minBacklogOwnerCount is the number of unpromoted transactions from which spills are paced.
	minBacklogOwnerCount = 16
)

// spillPacer holds the spill entries that wait for promotions, in order.
type spillPacer struct {
	waiting []pacedSpill
	// creditBytes is what promotions have granted to waiting.
	creditBytes int
	// waitEndTime is later than now while a commit waits in checkIntentBacklog.
	waitEndTime time.Duration
}

type pacedSpill struct {
	context   *transaction
	costBytes int
	schedule  func()
}

// paceSpill calls schedule once the promotions have room for an entry of c with byteCount
// bytes. One promotion moves at least a row, and at most a transaction.
func (m *Manager) paceSpill(c *transaction, byteCount int, isFirst bool, schedule func()) {
	costBytes := min(byteCount, m.Settings.BulkBytes)
	if isFirst {
		costBytes = m.Settings.BulkBytes
	}
	m.cleanup.spills.waiting = append(m.cleanup.spills.waiting, pacedSpill{c, costBytes, schedule})
	m.releaseSpills(0)
}

// releaseSpills adds creditBytes, and schedules the spills that the credit covers, or all
// without a backlog.
func (m *Manager) releaseSpills(creditBytes int) {
	pacer := &m.cleanup.spills
	if len(pacer.waiting) == 0 {
		return
	}
	ownerCount := m.partition.Intents.CountUnresolvedOwners()
	hasBacklog := ownerCount >= minBacklogOwnerCount || ownerCount > 0 && m.Loop.Now() < pacer.waitEndTime
	for pacer.creditBytes += creditBytes; len(pacer.waiting) > 0; {
		if spill := pacer.waiting[0]; spill.context.state == stateOpen {
			if hasBacklog && pacer.creditBytes < spill.costBytes {
				return
			}
			pacer.creditBytes -= spill.costBytes
			spill.schedule()
		}
		pacer.waiting[0], pacer.waiting = pacedSpill{}, pacer.waiting[1:]
	}
	pacer.creditBytes = 0
}

// countAddLookups bounds the reads of unpromoted writes for the additions of commit.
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
// Otherwise it repeats the call of c until promotions have caught up, or aborts c at its lock deadline.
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
	m.cleanup.spills.waitEndTime = now + 2*service.RetryInterval
	m.locks.CancelWait(&c.Owner)
	m.repeatCall(c, min(service.RetryInterval, deadline-now))
	return false
}
