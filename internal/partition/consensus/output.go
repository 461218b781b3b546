package consensus

import (
	"sync"

	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
)

const (
	// maxApplyBytes bounds Output.CommittedEntries.
	maxApplyBytes = 4 << 20
	// maxFollowerApplyCount bounds them on a follower too. Their size does not bound what they read.
	maxFollowerApplyCount = 32
)

// Output is the result of a Group's latest inputs. The caller handles its fields in their order,
// and then calls Release.
type Output struct {
	// IsLeadershipChanged is set if the role, the leader or the term has changed.
	IsLeadershipChanged, IsNewTerm bool
	// Messages may be sent at once.
	Messages []Message
	// HasSnapshot asks to replace the state and the log by the snapshot of the last such message.
	// Until the log is replaced, the Group must get no message of a leader and start no campaign.
	HasSnapshot bool
	// NeedsRecord asks to append NewEntries to the log, and to write them with the hard state. It
	// is not set if only the commit index has changed. The next record carries that.
	NeedsRecord bool
	NewEntries  []raftlog.Entry
	// CommittedEntries are to be applied before the next input. They are durable.
	CommittedEntries []raftlog.Entry
	// ConfirmedRound is the highest round of Group.ConfirmLeadership that a quorum has answered, or 0.
	ConfirmedRound uint64
	// Responses are delivered once the snapshot and all of the replica's records are durable, and
	// no earlier. Those for its own node go to Group.StepMessage. Group.RecordSync follows them.
	Responses []Message

	// term is the group's, and the others are the end of its log.
	term, lastIndex, lastTerm uint64
}

// outputPool lets all groups share a few outputs, which therefore stay in the CPU's cache.
var outputPool = sync.Pool{New: func() any { return &Output{} }}

// NeedsSync reports whether anything waits for the disk.
func (o *Output) NeedsSync() bool { return o.NeedsRecord || len(o.Responses) > 0 }

// Release ends the use of the output and of its slices.
func (o *Output) Release() {
	clear(o.NewEntries)
	*o = Output{Messages: o.Messages[:0], NewEntries: o.NewEntries[:0], Responses: o.Responses[:0]}
	outputPool.Put(o)
}

// getOutput returns the output that the next TakeOutput completes, and so makes HasOutput hold.
func (g *Group) getOutput() *Output {
	if g.output == nil {
		g.output = outputPool.Get().(*Output)
	}
	return g.output
}

func (g *Group) queueMessage(message Message) {
	output := g.getOutput()
	output.Messages = append(output.Messages, message)
}

func (g *Group) queueResponse(response Message) {
	output := g.getOutput()
	output.Responses = append(output.Responses, response)
}

// SetApplyLimit keeps the entries above index out of Output.CommittedEntries, unless index is 0.
func (g *Group) SetApplyLimit(index uint64) { g.applyLimit = index }

// GetApplyLimit returns the argument of SetApplyLimit.
func (g *Group) GetApplyLimit() uint64 { return g.applyLimit }

// getApplicableIndex returns the last entry that may be applied.
func (g *Group) getApplicableIndex() uint64 {
	switch {
	case g.snapshotIndex != 0:
		return 0
	case g.applyLimit != 0:
		return min(g.current.commitIndex, g.durableIndex, g.applyLimit)
	}
	return min(g.current.commitIndex, g.durableIndex)
}

// HasOutput reports whether TakeOutput may have anything to return.
func (g *Group) HasOutput() bool { return g.output != nil || g.takenIndex < g.getApplicableIndex() }

// HasLeadershipChange reports whether the next TakeOutput changes the role, the leader or the term.
func (g *Group) HasLeadershipChange() bool {
	return g.current.term != g.log.Term || g.current.role != g.role || g.current.leaderID != g.leaderID
}

// TakeOutput updates the role, the leader and the log's hard state, and returns what remains to be done.
func (g *Group) TakeOutput() *Output {
	output, current := g.getOutput(), &g.current
	output.IsNewTerm = current.term != g.log.Term
	output.IsLeadershipChanged = g.HasLeadershipChange()
	output.NeedsRecord = output.IsNewTerm || current.vote != g.log.Vote || len(output.NewEntries) > 0
	if output.NeedsRecord && !output.HasSnapshot {
		output.term, output.lastIndex = current.term, g.getLastIndex()
		output.lastTerm = g.getEntryTerm(output.lastIndex)
	}
	if limit := g.getApplicableIndex(); g.takenIndex < limit {
		if current.role != RoleLeader {
			limit = min(limit, g.takenIndex+maxFollowerApplyCount)
		}
		output.CommittedEntries = raftlog.LimitEntries(g.log.ListAfter(g.takenIndex)[:limit-g.takenIndex], maxApplyBytes)
		g.takenIndex += uint64(len(output.CommittedEntries))
	}
	g.log.Term, g.log.Vote, g.log.Commit = current.term, current.vote, current.commitIndex
	g.role, g.leaderID, g.output = current.role, current.leaderID, nil
	return output
}

// RecordSync reports that the snapshot and the records up to output are durable.
//
// The entries of an earlier term may have been replaced, and then appended again without a sync
// yet. They become durable with the output that has started the current term.
func (g *Group) RecordSync(output *Output) {
	if output.HasSnapshot && output.lastIndex == g.snapshotIndex {
		g.snapshotIndex = 0
	}
	if output.term == g.current.term && output.lastIndex > g.durableIndex && g.hasEntry(output.lastIndex, output.lastTerm) {
		g.durableIndex = output.lastIndex
	}
}
