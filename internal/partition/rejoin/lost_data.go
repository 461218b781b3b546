package rejoin

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/nodeenv"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
)

// Invariant: HasLostData and HasDroppedTail are part of each record of the node's log. They are durable
// before the first snapshot is, and in a child's record before the parent's are cleared.

// reportTimeout is how long a probe's report of lost voters holds. It spans several
// rounds of probes.
const reportTimeout = 2 * time.Second

// lossState is what a replica knows of lost data beyond its log.
type lossState struct {
	// isClearing is set until the record that clears HasLostData is durable.
	isClearing bool
	// childCount is the number of children with inherited flags whose records are not durable yet.
	childCount int
	// reportedVoters are the lost voters that another replica's recovery has reported.
	reportedVoters      []uint64
	reportedDescription string
	reportDeadline      time.Duration
}

// HasLostData reports whether the replica may lack entries that it has acknowledged.
func (m *Machine) HasLostData() bool {
	return m.log.HasLostData || m.loss.isClearing || m.diskCheck.isMarkDeferred
}

// setLostData sets the flag so that no confirmation of a copy clears it, or clears it for any cause.
func (m *Machine) setLostData(hasLostData bool) {
	m.log.HasLostData, m.log.IsUnconfirmedCopy, m.log.CopyID = hasLostData, false, 0
	m.publishFlags()
}

// RecordLostData sets HasLostData, and logs that.
func (m *Machine) RecordLostData() {
	m.setLostData(true)
	m.log.WriteRecord(nil)
}

// InheritFlags sets and logs the HasLostData and HasDroppedTail of parent, if it has either.
func (m *Machine) InheritFlags(parent *raftlog.Log) {
	if parent.HasLostData || parent.HasDroppedTail {
		m.log.HasDroppedTail = parent.HasDroppedTail
		m.setLostData(parent.HasLostData)
		m.log.WriteRecord(nil)
	}
}

// ClearLostDataIfCurrent compares the applied position with the floor, and not the log's end,
// so that every child of an earlier run has inherited the flag by then. It also clears HasDroppedTail.
func (m *Machine) ClearLostDataIfCurrent() {
	if !m.log.HasLostData && !m.log.HasDroppedTail || !m.hasState() || m.loss.childCount > 0 {
		return
	}
	if m.IsBelowFloor(&api.LogPosition{Term: m.target.GetAppliedState().AppliedTerm, Index: m.getAppliedIndex()}) {
		return
	}
	m.loss.isClearing, m.log.HasDroppedTail = m.log.HasLostData, false
	m.setLostData(false)
	m.log.WriteRecord(nil)
	m.log.CallAfterSync(func() { m.loss.isClearing = false })
}

// RetainLostDataForChild keeps HasLostData and HasDroppedTail until the child's loop calls the result.
// wake then schedules a call of ClearLostDataIfCurrent.
func (m *Machine) RetainLostDataForChild(wake func()) (release func()) {
	m.loss.childCount++
	return func() {
		m.service.Loop.Post(func() {
			m.loss.childCount--
			wake()
		})
	}
}

func (m *Machine) recordLostVoters(voterIDs []uint64, description string) {
	m.loss.reportedDescription = description
	m.loss.reportedVoters, m.loss.reportDeadline = voterIDs, m.service.Loop.Now()+reportTimeout
}

// ObserveSender withdraws a report of lost voters once one of them sends a message without hasLostData.
func (m *Machine) ObserveSender(nodeID uint64, hasLostData bool) {
	if !hasLostData && slices.Contains(m.loss.reportedVoters, nodeID) {
		m.loss.reportedVoters = nil
	}
}

// ListLostVoters returns the voters with lost data that keep the partition from serving, or nil.
func (m *Machine) ListLostVoters() []uint64 {
	switch {
	case !m.group.IsStarted():
		return m.recovery.lostVoters
	case m.loss.reportedVoters != nil && m.service.Loop.Now() < m.loss.reportDeadline:
		return m.loss.reportedVoters
	}
	return nil
}

// ApplyDiskEvidence turns what the node's start has found into flags of the log, which last until
// the replica has caught up. A dropped tail counts only in api.FindLostVoters.
//
// Invariant: an operator's confirmation clears HasLostData only if its sole cause is the latest copy.
func (m *Machine) ApplyDiskEvidence(evidence nodeenv.DiskEvidence) {
	m.log.HasDroppedTail = m.log.HasDroppedTail || evidence.HasDroppedTail
	m.publishFlags()
	switch {
	case evidence.IsCopy && !m.log.HasLostData:
		m.setLostData(true)
		m.log.IsUnconfirmedCopy, m.log.CopyID = true, evidence.CopyID
	case m.log.IsUnconfirmedCopy && m.log.CopyID != evidence.CopyID:
		// The source of this copy may have been outdated itself.
		m.setLostData(true)
	case evidence.IsConfirmed && m.log.IsUnconfirmedCopy:
		m.setLostData(false)
	}
	m.log.WriteRecord(nil)
}
