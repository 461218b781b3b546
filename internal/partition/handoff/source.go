package handoff

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/membership"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/partition/replication"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// Source is the leader whose term a Switcher ends.
type Source interface {
	GetLeaderStatus() LeaderStatus
	// ProposeHandoff does not retain chunk.
	ProposeHandoff(chunk *logpb.HandoffChunk)
	// SendHeartbeats reaches the followers that need one.
	SendHeartbeats()
	// SetCommitAnnouncements selects whether followers get the commit index at once.
	SetCommitAnnouncements(isEnabled bool)
	// CanCommitInTerm reports whether a majority is reachable and needs no new term.
	CanCommitInTerm() bool
	// CampaignFromTerm steps down to term, which exceeds the current one, and campaigns.
	CampaignFromTerm(term uint64)
	// CancelSplit refuses a split that is not proposed yet, and calls Switcher.CancelHandoff.
	CancelSplit()
}

// LeaderStatus is the current state of a Source.
type LeaderStatus struct {
	Partition *api.Descriptor
	// LastProposedIndex includes the proposals that are not in the log yet.
	LastProposedIndex               uint64
	IsServing, IsChangingMembership bool
	// FailoverAge is the time since the partition's last known failover, or 0.
	FailoverAge time.Duration
}

// Replica holds the parts of a replica that a Switcher observes or wakes.
type Replica struct {
	// Log and LaggingVoters are only read.
	Log           *raftlog.Log
	LaggingVoters *membership.LaggingVoters
	Followers     *replication.Replicator
	// Wake schedules a call of Switcher.AdvanceSwitch.
	Wake func()
	// DispatchParked passes the parked requests to Switcher.AdmitRequest again.
	DispatchParked func()
}

// Transactions is the export side of a txn.Manager, which documents the methods.
type Transactions interface {
	DelaysSwitch(startTime time.Duration) bool
	HasRecentContext(maxAge time.Duration) bool
	HasMemoryForCopies(copyCount int) bool
	HasManyChanges() bool
	GetUncopiedBytes() int
	StartPacing()
	CanStartStatement(statement *api.Statement) bool
	ExportChunk(buffer []byte) (chunk *logpb.HandoffChunk, isComplete bool)
	CancelExport() *logpb.HandoffChunk
	Freeze() []*logpb.HandoffChunk
}

// Call is an unanswered api.TransferLeader.
type Call interface {
	Respond(*api.Response)
}

func refuseCall(c Call, format string, arguments ...any) {
	c.Respond(api.NewErrorResponse(api.ErrorCode_ERROR_CODE_REFUSED, format, arguments...))
}
