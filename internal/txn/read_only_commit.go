package txn

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

const (
	// readOnlyCommitLifetime exceeds the time in which a client resends an unanswered commit.
	readOnlyCommitLifetime = 5 * time.Second
	// maxReadOnlyCommitCount bounds their part of a seal to about 224 KiB.
	maxReadOnlyCommitCount = 1 << 14
)

// readOnlyCommit is what a leader remembers, until deadline, of a commit without a record.
type readOnlyCommit struct {
	epoch    uint64
	deadline time.Duration
}

// commitReadOnly keeps the context until the confirmation, so that a switch in
// between hands it off.
func (m *Manager) commitReadOnly(c *transaction) {
	if c.writes.GetBytes()+c.spilledBytes > 0 {
		m.respond(c, api.NewErrorResponse(api.ErrorCode_ERROR_CODE_INVALID, "read-only commit of transaction %s, which has writes", c.ID))
		return
	}
	if m.recordIfListed(c) {
		return
	}
	call := c.call
	confirm := m.leader.SkipIfFrozen(func() {
		if c.call == call && c.state == stateOpen && !m.recordIfListed(c) {
			m.Metrics.Increment(metrics.ReadOnlyCommits)
			m.phases.recordEnd(c, api.TransactionState_TRANSACTION_STATE_COMMITTED)
			m.respond(c, &api.Response{Outcome: &api.Outcome{State: api.TransactionState_TRANSACTION_STATE_COMMITTED}})
			m.discardTransaction(c)
			m.readOnly.addCommit(c.epoch, readOnlyCommitLifetime)
		}
	})
	if len(m.rows.released) == 0 {
		m.leader.ConfirmLeadership(confirm)
		return
	}
	// The transaction may have read an unapplied commit, whose timestamp must reach
	// the clock before a later writer gets its locks. An empty entry waits for that.
	m.leader.Propose(&logpb.Command{}, func(storage.Effects) { confirm() })
}

// recordIfListed gives the read-only commit of c a record if a listing has shown its ID, since a
// status query would take a missing one for an abort. The client must know of that record, or
// it would report an unanswered commit as aborted.
func (m *Manager) recordIfListed(c *transaction) (isListed bool) {
	switch {
	case !c.isIDListed || c.ID.HomePartitionID() != m.id:
		return false
	case c.call.GetRequest().GetCommit().AcceptsRecordRequest:
		m.respond(c, &api.Response{RecordRequired: true})
	default:
		c.setState(stateCommitting)
		c.addObserver(m.takeCall(c))
		m.proposeCommit(c, &logpb.TransactionRecord{Id: c.ID[:], Timestamp: m.GetClampedTime()})
	}
	return true
}

// readOnlyCommitLog answers resent read-only commits, which have no record.
type readOnlyCommitLog struct {
	leader *service.Leadership
	// commits holds the recent ones, oldest first.
	commits []readOnlyCommit
}

func (l *readOnlyCommitLog) addCommit(epoch uint64, lifetime time.Duration) {
	if len(l.commits) == maxReadOnlyCommitCount {
		l.commits = l.commits[1:]
	}
	l.commits = append(l.commits, readOnlyCommit{epoch, l.leader.Loop.Now() + lifetime})
}

// answerResentCommit is for a call whose transaction has no context.
func (l *readOnlyCommitLog) answerResentCommit(call Call) (isAnswered bool) {
	commit := call.GetRequest().GetCommit()
	isAnswered = commit.GetReadOnly() && slices.ContainsFunc(l.commits, func(known readOnlyCommit) bool { return known.epoch == commit.Header.Epoch })
	if isAnswered {
		call.Respond(&api.Response{Outcome: &api.Outcome{State: api.TransactionState_TRANSACTION_STATE_COMMITTED}})
	}
	return isAnswered
}

func (l *readOnlyCommitLog) sweepCommits() {
	now := l.leader.Loop.Now()
	if l.commits = slices.DeleteFunc(l.commits, func(known readOnlyCommit) bool { return now >= known.deadline }); len(l.commits) == 0 {
		l.commits = nil
	}
}

// exportCommits appends them to buffer, which is an encoded logpb.TransactionContexts.
func (l *readOnlyCommitLog) exportCommits(buffer []byte) []byte {
	exported, now := &logpb.ReadOnlyCommit{}, l.leader.Loop.Now()
	single := &logpb.TransactionContexts{ReadOnlyCommits: []*logpb.ReadOnlyCommit{exported}}
	for _, known := range l.commits {
		exported.Epoch, exported.TimeoutMs = known.epoch, uint32(max(known.deadline-now, 0).Milliseconds())
		buffer = api.MustAppend(buffer, single)
	}
	return buffer
}
