package resolver

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/lease"
	"github.com/handoffdb/handoffdb/internal/txn/records"
	"github.com/handoffdb/handoffdb/internal/txn/service"
	"github.com/handoffdb/handoffdb/internal/util/pacing"
)

// Owner is the transaction that a Record belongs to.
type Owner interface {
	GetLeaseKey() lease.Key
	// IsRecordProposed reports whether its commit or prepare record is proposed and not yet applied.
	IsRecordProposed() bool
	// IsPrepared reports whether its prepare record is applied, and no outcome is proposed.
	IsPrepared() bool
	// IsAwaited reports whether a request waits for its locks or its outcome.
	IsAwaited() bool
	// ResumeSnapshotWaiters lets the reads and pins that await its outcome find that an outage blocks it.
	ResumeSnapshotWaiters()
}

// Record is the state of a transaction from the proposal of its record until its outcome. The
// transaction embeds it, so that a commit that needs no resolution allocates nothing here.
type Record struct {
	ID    api.TransactionID
	Owner Owner
	// Participants is the logged list.
	Participants []uint64
	// Observers await the next record of the transaction.
	Observers []service.Call

	// lastRound is nil before the first.
	lastRound *queryRound
	// peerVote is the other participant's prepare record, if RequestPeerVote got it.
	peerVote *api.Outcome
	// undecidedTime is the start of the latest round that found a participant without a prepare record.
	undecidedTime time.Duration
	// recordQueryCount counts the calls of queryAbortRecord.
	recordQueryCount uint16
	// hasForcedOutcome is set once this leader has started a forcing round.
	hasForcedOutcome bool
	// mustAbortPendingCommit makes all further forcing rounds report a conflict. It is set by a wound,
	// whose own round may be skipped, and once a client's forcing query waits for a pending commit.
	mustAbortPendingCommit bool
	// hasAbortReport is set once a Finish or Release has reported an abort after the record was proposed.
	hasAbortReport bool
}

// WasUndecidedAfter reports whether a round has proven that the transaction had not committed by instant.
func (r *Record) WasUndecidedAfter(instant time.Duration) bool { return r.undecidedTime > instant }

// Transactions are those of the leader.
type Transactions interface {
	// ListPrepared returns the records whose Owner is prepared.
	ListPrepared() []*Record
	// FindPrepared returns the one of them with id, or nil.
	FindPrepared(id api.TransactionID) *Record
	// HasLostLease reports whether the session of record has been silent about it for api.LeaseTimeout.
	HasLostLease(record *Record) bool
	// LogOutcome ends a prepared transaction.
	LogOutcome(record *Record, outcome *api.Outcome)
	// ForceOutcomeOnLoop starts a forcing round for each prepared participant of id on this event loop, outside
	// the budget. It follows a budgeted round that has found the outcome, which the coordinator has therefore not
	// announced. A coordinator without a prepare record never does, since it does not know the participants.
	ForceOutcomeOnLoop(id api.TransactionID)
}

// Limits bounds the messages of all Services on one event loop. The zero value is ready for use.
type Limits struct {
	// sweepRounds is nil before its first use.
	sweepRounds *rate.Limiter
	// roundPacer and probePacer space the repetitions of unanswered rounds and probes.
	roundPacer, probePacer pacing.Pacer
}

// Service finds the outcomes of one leader's prepared transactions.
type Service struct {
	leader       *service.Leadership
	peers        service.PartitionCaller
	cluster      service.ClusterView
	records      *records.View
	transactions Transactions
	limits       *Limits

	outages       outageMonitor
	subscriptions map[api.TransactionID]subscription
	// absentIDs holds the partitions of the latest api.ResolveAbsent.
	absentIDs []uint64
}

// NewService returns the Service of leader, whose owner must call SweepPrepared in each sweep.
func NewService(leader *service.Leadership, peers service.PartitionCaller, cluster service.ClusterView, transactions Transactions, limits *Limits) *Service {
	return &Service{leader: leader, peers: peers, cluster: cluster, records: records.NewView(leader), transactions: transactions, limits: limits}
}

// ContinueAfterPrepare uses the vote or the report of an abort that has arrived before the
// prepare record of r was applied.
func (s *Service) ContinueAfterPrepare(r *Record) {
	s.commitIfBothPrepared(r)
	s.verifyAbortReport(r)
}

// HandleCall executes an api.RecordNotice or an api.ResolveAbsent.
func (s *Service) HandleCall(call service.Call) {
	if notice := call.GetRequest().GetRecordNotice(); notice != nil {
		s.handleNotice(notice)
		call.Respond(&api.Response{})
	} else {
		s.handleResolveAbsent(call)
	}
}

// WoundPrepared forces the outcome of r, for which an older transaction waits.
func (s *Service) WoundPrepared(r *Record) { s.startResolution(r, true, true) }
