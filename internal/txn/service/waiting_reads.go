package service

import "fmt"

// MaxWaitingReadCount bounds the reads and pins that wait on one partition. They
// are resent for as long as another participant is unavailable.
const MaxWaitingReadCount = 4096

// WaitingReads counts a leader's pins, and its reads outside a transaction, that wait for
// prepared transactions.
type WaitingReads struct {
	leader *Leadership
	count  int
}

// NewWaitingReads returns a count of 0.
func NewWaitingReads(leader *Leadership) *WaitingReads { return &WaitingReads{leader: leader} }

// Len returns the number of waiting reads.
func (w *WaitingReads) Len() int { return w.count }

// AddRead counts a read until RemoveRead.
func (w *WaitingReads) AddRead() { w.count++ }

// RemoveRead ends an AddRead.
func (w *WaitingReads) RemoveRead() { w.count-- }

// IsFull reports whether no further read may wait.
func (w *WaitingReads) IsFull() bool {
	return w.count >= MaxWaitingReadCount || w.leader.IsMemoryFull()
}

// ShedCall refuses a read that would wait although IsFull holds.
func (w *WaitingReads) ShedCall(call Call) {
	reason := fmt.Sprintf("partition %d has reached its limit of %d reads that wait for prepared transactions", w.leader.PartitionID, MaxWaitingReadCount)
	if w.leader.IsMemoryFull() {
		reason = w.leader.DescribeMemoryLimit()
	}
	w.leader.ShedCall(call, reason)
}
