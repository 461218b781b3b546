package partition

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/txn"
)

func (l *leader) getView() liveness.View         { return l.worker.view }
func (l *leader) getDescriptor() *api.Descriptor { return l.replica.descriptor }
func (l *leader) getLog() *raftlog.Log           { return l.replica.log }
func (l *leader) getManager() *txn.Manager       { return l.manager }
func (l *leader) hasMembershipChange() bool      { return l.isChangingMembership }

func (l *leader) getLastProposedIndex() uint64 {
	return l.replica.log.GetLastIndex() + uint64(len(l.unsubmitted))
}

func (l *leader) countLeaders() map[uint64]int {
	counts := make(map[uint64]int)
	for _, r := range l.worker.replicas.Members() {
		if r.leader != nil && r.leader.switcher.isActive() {
			counts[r.leader.switcher.attempt.targetID]++
		} else {
			counts[r.group.GetLeaderID()]++
		}
	}
	return counts
}

// chunkBuffer holds the command of a loop's latest handoff chunk. One of the spare buffers would
// have to grow for each chunk, and cost its page faults.
type chunkBuffer struct {
	encoded []byte
	// proposer needs encoded until Raft has copied its proposals.
	proposer *leader
}

func (l *leader) proposeHandoff(chunk *logpb.HandoffChunk) {
	buffer := &l.worker.switches.commandBuffer
	if buffer.proposer != nil && len(buffer.proposer.unsubmitted) > 0 {
		buffer.encoded = nil
	}
	encoded := api.MustAppend(buffer.encoded[:0], &logpb.Command{Body: &logpb.Command_Handoff{Handoff: chunk}})
	if cap(encoded) <= maxSpareBufferBytes {
		*buffer = chunkBuffer{encoded, l}
	}
	l.proposeEntry(&raftlog.Entry{Data: encoded}, proposal{})
	l.replica.trackChunk(chunk, l.getLastProposedIndex(), true)
	if chunk.Seal && l.switcher.hasPurpose(purposeTransfer) {
		l.keepSealedContexts()
	}
}

func (l *leader) setCommitAnnouncements(isEnabled bool) {
	l.announcesCommit = isEnabled || l.isChangingMembership
}

func (l *leader) sendTakeOver(targetID uint64) {
	request := &peerpb.TakeOver{Term: l.replica.log.Term, SealIndex: l.replica.log.GetLastIndex()}
	l.replica.send(targetID, env.ClassData, &peerpb.PeerMessage{Body: &peerpb.PeerMessage_TakeOver{TakeOver: request}})
}

func (l *leader) handleTransferLeader(c *call, targetID uint64) {
	if targetID == l.worker.nodeID {
		l.respondWithRoute(c)
	} else {
		l.switcher.requestSwitch(c, targetID)
	}
}

func (l *leader) forceElection() { l.campaignFromTerm(l.replica.log.Term + 1) }

// campaignFromTerm steps down and campaigns. term must exceed the current one.
func (l *leader) campaignFromTerm(term uint64) {
	l.replica.election.StepDownAndCampaign(term)
	l.replica.markDirty()
}

func (l *leader) dispatchParked() { l.replica.dispatchParked() }

func (l *leader) isLagging(nodeID uint64) bool { return l.replica.lagging.Contains(nodeID) }

func (l *leader) isFarBehind(nodeID uint64) bool {
	return l.getFollower(nodeID).IsFarBehind(l.replica.log)
}
