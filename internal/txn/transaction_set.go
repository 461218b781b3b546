package txn

import (
	"iter"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/lease"
	"github.com/handoffdb/handoffdb/internal/util/indexset"
)

const (
	// maxSweptOpenCount bounds the open transactions that one sweep of a partition visits, and so its part of a turn.
	maxSweptOpenCount = 256
	// reservedVisitCount is the part of maxSweptOpenCount that live transactions cannot use.
	reservedVisitCount = maxSweptOpenCount / 2
)

// transactionSet holds the transactions of a Manager. What periodic work needs of each is in a dense
// array, since reading a context misses the cache and takes a hundred times as long.
type transactionSet struct {
	leases  *lease.Table
	members indexset.Set[*transaction]
	// summaries has the order of members.
	summaries    []transactionSummary
	abortedCount int
	// sweepIndex is where the next sweep begins.
	sweepIndex int
}

type transactionSummary struct {
	// sweepTime is the earliest time at which a sweep has work for the transaction, unless that isEnding: no longer open.
	sweepTime time.Duration
	// The timers and leaseKey are those of the transaction at the latest recordTimers.
	activityTime, deadline               time.Duration
	leaseKey                             lease.Key
	expiresWhenIdle, isEnding, isAborted bool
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
	if summary.isEnding = true; c.state == stateAborted && !summary.isAborted {
		summary.isAborted = true
		s.abortedCount++
	}
}

// recordTimers follows a change of the timers or the lease of c, which need not be a member.
func (s *transactionSet) recordTimers(c *transaction) {
	if c.IsLinked() {
		summary := &s.summaries[c.GetIndex()]
		summary.activityTime, summary.deadline, summary.leaseKey, summary.expiresWhenIdle = c.activityTime, c.deadline, c.leaseKey, c.expiresWhenIdle
	}
}

// deferSweep makes listDue omit open transaction c before sweepTime.
func (s *transactionSet) deferSweep(c *transaction, sweepTime time.Duration) {
	s.summaries[c.GetIndex()].sweepTime = sweepTime
}

// listDue yields the transactions of a sweep at now: all that are ending, and the next maxSweptOpenCount
// open ones that are due. The last reservedVisitCount of those may have expired. The set must not change meanwhile.
func (s *transactionSet) listDue(now time.Duration) iter.Seq[*transaction] {
	return func(yield func(*transaction) bool) {
		index, remainingCount := s.sweepIndex, maxSweptOpenCount
		s.sweepIndex = 0
		for range s.summaries {
			if index >= len(s.summaries) {
				index = 0
			}
			summary, c := &s.summaries[index], s.Members()[index]
			if index++; !summary.isEnding {
				if remainingCount == 0 || summary.sweepTime > now || remainingCount <= reservedVisitCount && s.deferIfLive(summary, now) {
					continue
				}
				if remainingCount--; remainingCount == reservedVisitCount || remainingCount == 0 {
					s.sweepIndex = index
				}
			}
			if !yield(c) {
				return
			}
		}
	}
}

// deferIfLive reports whether summary proves that its transaction has not expired at now. It defers the sweep only
// of a renewed one, since one with a recent request may have a sample for clientMonitor.recordPendingDelay.
func (s *transactionSet) deferIfLive(summary *transactionSummary, now time.Duration) (isLive bool) {
	if now >= summary.deadline {
		return false
	}
	if !summary.expiresWhenIdle || s.leases.GetTime(now)-summary.activityTime < api.IdleTimeout {
		return true
	}
	age, isNamed := s.leases.GetRenewalAge(summary.leaseKey, now)
	if isLive = isNamed && age < api.IdleTimeout; isLive {
		summary.sweepTime = min(summary.deadline, now+min(api.IdleTimeout-age, maxRenewedSweepDelay))
	}
	return isLive
}
