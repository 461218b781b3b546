package partition

import (
	"fmt"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/handoff"
	"github.com/handoffdb/handoffdb/internal/storage"
)

const (
	// maxUnservedTermCount bounds replica.unservedTerms.
	maxUnservedTermCount = 16
	// maxAnswerTickCount bounds a new leader's wait for the unserved terms of healthy voters. It counts
	// ticks, so that a pause of this process does not end the wait.
	maxAnswerTickCount = 15
)

// takeover is a leader's progress from its election until it serves.
type takeover struct {
	// unservedTerms are this replica's and those that its peers have reported.
	unservedTerms []uint64
	// isPending is set from the apply of the term's first entry until the leader has decided on its handoff.
	isPending bool
	tickCount int
	hasServed bool
}

// updateConsumedHandoff precedes the apply of entry, which isFirst of its term or not.
func (r *replica) updateConsumedHandoff(entry storage.Entry, isFirst bool) {
	switch sealed := r.state.Handoff.GetSealedChunks(); {
	case !isFirst && entry.Command.GetHistoryNonce() == 0:
		// Only a leader that serves proposes such an entry.
		r.consumed, r.unservedTerms = nil, slices.DeleteFunc(r.unservedTerms, func(term uint64) bool { return term <= entry.Term })
	case r.leader == nil && entry.Term == r.log.Term:
		// The leader knows that a majority follows it, so it will serve.
		r.consumed = nil
	case isFirst && sealed != nil:
		r.consumed = handoff.NewConsumed(sealed, entry.Index, entry.Term)
	default:
		r.consumed = r.consumed.AppendEntry(entry.Index, entry.Term)
	}
}

// recordUnservedTerm follows the end of a leader that has not served.
func (r *replica) recordUnservedTerm(term uint64) {
	r.unservedTerms = append(r.unservedTerms, term)
	r.unservedTerms = r.unservedTerms[max(len(r.unservedTerms)-maxUnservedTermCount, 0):]
}

// addUnservedTerms takes the terms that a peer has led without serving.
func (l *leader) addUnservedTerms(terms []uint64) {
	for _, term := range terms {
		if !l.takeover.hasServed && !slices.Contains(l.takeover.unservedTerms, term) {
			l.takeover.unservedTerms = append(l.takeover.unservedTerms, term)
			l.replica.markDirty()
		}
	}
}

// isAwaitingAnswer reports whether voterID may yet report an unserved term.
func (l *leader) isAwaitingAnswer(voterID uint64) bool {
	if voterID == l.worker.nodeID || !l.worker.view[voterID].IsHealthy() || slices.Contains(l.termWaiterIDs, voterID) {
		return false
	}
	f := l.getFollower(voterID)
	return f.GetResponseCount() == 0 && !f.IsRecovering()
}

// takeOver starts serving, after the term's first entry has consumed any handoff. If that of an
// earlier term has done so, it first waits for the answers of the healthy voters.
func (l *leader) takeOver() {
	r := l.replica
	chunks, blockingTerm := r.consumed.GetChunks(l.term, l.takeover.unservedTerms)
	l.takeover.isPending = blockingTerm != 0 && l.takeover.tickCount < maxAnswerTickCount && slices.ContainsFunc(r.descriptor.Voters, l.isAwaitingAnswer)
	if l.takeover.isPending {
		l.worker.activateReplica(r)
		return
	}
	l.takeoverTime, l.isFailover = l.worker.loop.Now(), chunks == nil && r.election.IsFailoverTerm()
	if l.recordTakeover(chunks != nil); chunks == nil {
		r.closeStandby()
	}
	isUnplanned := l.takeoverKind == api.TakeoverKind_TAKEOVER_KIND_UNPLANNED
	if l.isAccidental = isUnplanned && l.isFailover; l.isAccidental {
		r.election.RecordFailover()
	}
	l.worker.permits.RecordTakeover(isUnplanned)
	l.proposeHistoryPoint()
	if l.startManager(chunks); isUnplanned {
		l.logMissingHandoff(blockingTerm)
	}
}

func (l *leader) logMissingHandoff(blockingTerm uint64) {
	reason := "the election was planned, but the log has no sealed handoff"
	if blockingTerm != 0 {
		reason = fmt.Sprintf("the leader of term %d may have served with the last handoff", blockingTerm)
	} else if l.isFailover {
		reason = "the previous leader was unreachable, stalled, restarted or removed"
	}
	l.worker.replicaStore.Logger.Info("leader took over without a handoff",
		"partition_id", l.replica.id, "term", l.term, "previous_leader_id", l.replica.election.GetPreviousLeaderID(), "reason", reason)
}

func (l *leader) describeTakeover() *api.Takeover {
	// A known age must not be rounded to 0.
	failoverAge := l.replica.election.GetFailoverAge() + time.Microsecond - 1
	return &api.Takeover{
		AgeUs: (l.worker.loop.Now() - l.takeoverTime).Microseconds(), IsFailover: l.isFailover, Kind: l.takeoverKind, FailoverAgeUs: failoverAge.Microseconds(),
		PreviousLeaderAgeUs: l.replica.election.GetPreviousLeaderAge().Microseconds(),
	}
}
