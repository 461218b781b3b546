package txn

import (
	"iter"
	"time"

	"github.com/handoffdb/handoffdb/internal/util/indexset"
)

// transactionSet holds the transactions of a Manager. What periodic work needs of each is in a dense
// array, since reading a context misses the cache and takes a hundred times as long.
type transactionSet struct {
	members indexset.Set[*transaction]
	// summaries has the order of members.
	summaries    []transactionSummary
	abortedCount int
}

type transactionSummary struct {
	// sweepTime is the earliest time at which a sweep has work for the transaction. It is 0 unless that is open.
	sweepTime time.Duration
	isAborted bool
}

// Len returns the number of transactions.
func (s *transactionSet) Len() int { return s.members.Len() }

// Members returns the transactions. The slice is valid until the set changes.
func (s *transactionSet) Members() []*transaction { return s.members.Members() }

// addTransaction requires that c is in no set.
func (s *transactionSet) addTransaction(c *transaction) {
	s.members.Add(c)
	s.summaries = append(s.summaries, transactionSummary{})
}

func (s *transactionSet) removeTransaction(c *transaction) {
	if !c.IsLinked() {
		return
	}
	index, lastIndex := c.GetIndex(), len(s.summaries)-1
	if s.summaries[index].isAborted {
		s.abortedCount--
	}
	s.summaries[index], s.summaries = s.summaries[lastIndex], s.summaries[:lastIndex]
	s.members.Remove(c)
}

// recordState follows a change of the state of c, which need not be a member.
func (s *transactionSet) recordState(c *transaction) {
	if c.isOpen() || !c.IsLinked() {
		return
	}
	summary := &s.summaries[c.GetIndex()]
	if summary.sweepTime = 0; c.state == stateAborted && !summary.isAborted {
		summary.isAborted = true
		s.abortedCount++
	}
}

// deferSweep makes listDue omit open transaction c before sweepTime.
func (s *transactionSet) deferSweep(c *transaction, sweepTime time.Duration) {
	s.summaries[c.GetIndex()].sweepTime = sweepTime
}

// listDue yields the transactions that a sweep at now must visit. The set must not change meanwhile.
func (s *transactionSet) listDue(now time.Duration) iter.Seq[*transaction] {
	return func(yield func(*transaction) bool) {
		for index := range s.summaries {
			if s.summaries[index].sweepTime <= now && !yield(s.Members()[index]) {
				return
			}
		}
	}
}
