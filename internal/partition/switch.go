package partition

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/env"
	"github.com/handoffdb/handoffdb/internal/metrics"
	"github.com/handoffdb/handoffdb/internal/storage"
)

const (
	// catchUpTimeout is how long a switch waits for its target, while serving.
	catchUpTimeout = 3 * time.Second
	// maxTargetLag is the time within which the target must acknowledge the log's
	// end, since the partition pauses for about that long.
	maxTargetLag = 100 * time.Millisecond
	// takeOverTimeout is how long a sealed leader waits for the target's campaign
	// before it forces an election. takeOverBytesPerSecond extends it for a large handoff.
	takeOverTimeout        = 400 * time.Millisecond
	takeOverBytesPerSecond = 50 << 20
)

type switchPhase int

const (
	// phaseQueued waits for the host's handoff budget.
	phaseQueued switchPhase = iota
	// phaseCatchingUp waits for proof that the target is live and current.
	phaseCatchingUp
	// phaseDraining parks new transactions and lets recent ones finish.
	phaseDraining
	// phaseSealed has proposed the handoff. It ends only with a new term, because a
	// delayed TakeOver could depose a leader that had resumed.
	phaseSealed
)

// leaderSwitch is a planned switch at the old leader.
type leaderSwitch struct {
	// targetID is this node if the switch only starts a new term.
	targetID  uint64
	phase     switchPhase
	phaseTime time.Duration
	// calls are the TransferLeader requests. They succeed on the new leader.
	calls []*call
	// reservedBytes is the switch's share of host.switchBytes.
	reservedBytes int

	// The target must reach probeIndex, and answer more than probeResponseCount
	// times, soon after probeTime.
	probeIndex         uint64
	probeResponseCount int
	probeTime          time.Duration
	isAnnounced        bool
}

func (l *leader) handleTransferLeader(c *call, targetID uint64) {
	target := l.host.view[targetID]
	switch {
	case targetID == l.host.set.NodeID:
		l.respondWithRoute(c)
	case !l.descriptor.HasReplica(targetID):
		refuse(c, "node %d has no replica of partition %d, whose voters are %v", targetID, l.id, l.descriptor.Voters)
	case target.IsDraining && target.IsReachable:
		refuse(c, "node %d is drained", targetID)
	case l.change != nil && l.change.targetID != targetID:
		refuse(c, "partition %d is switching to node %d", l.id, l.change.targetID)
	default:
		l.startSwitch(targetID)
		l.change.calls = append(l.change.calls, c)
	}
}

// switchIfDraining moves leadership off a node that is drained or stalled, and
// reports whether it has yet to move.
func (l *leader) switchIfDraining() (isPending bool) {
	if l.host.view[l.host.set.NodeID].AcceptsLeaders() {
		return false
	}
	l.switchAway()
	return true
}

// switchAway starts a switch to the voter with the newest log, spreading ties.
func (l *leader) switchAway() {
	if l.change != nil || !l.isServing() {
		return
	}
	targets := slices.DeleteFunc(slices.Clone(l.descriptor.Voters), func(id uint64) bool {
		return id == l.host.set.NodeID || id == l.descriptor.Leaving && len(l.descriptor.Voters) > 2 || !l.host.view[id].AcceptsLeaders()
	})
	if current := slices.DeleteFunc(slices.Clone(targets), l.isFarBehind); len(current) > 0 {
		targets = current
	}
	if len(targets) > 0 {
		l.host.switchCount++
		l.startSwitch(targets[l.host.switchCount%len(targets)])
	}
}

func (l *leader) isFarBehind(nodeID uint64) bool {
	match := l.getFollower(nodeID).matchIndex
	return match < max(l.log.baseIndex, 1) || l.log.getBytesAfter(match) > maxFollowerLagBytes
}

func (l *leader) startSwitch(targetID uint64) {
	if l.change != nil {
		return
	}
	l.change = &leaderSwitch{targetID: targetID}
	l.host.Metrics.Increment(metrics.SwitchesStarted)
	l.enterPhase(phaseCatchingUp)
	l.probeTarget()
}

// startNewTerm hands the transactions off to this node's own next term.
func (l *leader) startNewTerm() {
	if l.isServing() {
		l.endSwitch()
		l.change = &leaderSwitch{targetID: l.host.set.NodeID}
		l.seal()
	}
	l.processReady()
	if l.session != 0 {
		l.forceElection()
	}
}

func (l *leader) enterPhase(phase switchPhase) {
	l.recordPhaseTime()
	l.change.phase, l.change.phaseTime = phase, l.host.Loop.Now()
	l.markDirty()
}

func (l *leader) recordPhaseTime() {
	events := [...]metrics.Event{
		phaseQueued: metrics.SwitchCatchUpMicroseconds, phaseCatchingUp: metrics.SwitchCatchUpMicroseconds,
		phaseDraining: metrics.SwitchDrainMicroseconds, phaseSealed: metrics.SwitchTransferMicroseconds,
	}
	if l.change.phaseTime != 0 {
		l.host.Metrics.Add(events[l.change.phase], (l.host.Loop.Now() - l.change.phaseTime).Microseconds())
	}
}

// probeTarget also gives the target the commit index, so that it applies the log
// before the pause.
func (l *leader) probeTarget() {
	change, target := l.change, l.getFollower(l.change.targetID)
	change.probeIndex, change.probeResponseCount, change.probeTime = l.log.getLastIndex(), target.responseCount, l.host.Loop.Now()
	target.needsHeartbeat = true
	l.sendHeartbeats()
}

func (l *leader) advanceSwitch() {
	h, change := l.host, l.change
	now, isTargetReady := h.Loop.Now(), l.descriptor.HasVoter(change.targetID) && h.view[change.targetID].AcceptsLeaders()
	if change.phase == phaseCatchingUp {
		target := l.getFollower(change.targetID)
		isCurrent := target.responseCount > change.probeResponseCount && target.matchIndex >= change.probeIndex
		switch {
		case now-change.phaseTime > catchUpTimeout:
			l.abandonSwitch()
		case !isCurrent || !isTargetReady || l.isChangingMembership || l.split != nil:
		case now-change.probeTime > maxTargetLag+(now-change.phaseTime)/4 || l.log.getBytesAfter(target.appliedIndex) > 2*maxFollowerLagBytes:
			l.probeTarget()
		default:
			l.reserveHandoffBytes()
		}
	}
	if change.phase == phaseDraining {
		window := h.set.Settings.DrainWindow
		if !isTargetReady {
			l.abandonSwitch()
		} else if now-change.phaseTime >= window || !l.manager.HasRecentContext(window+now-change.phaseTime) {
			l.seal()
		}
	} else if change.phase == phaseSealed && change.targetID != h.set.NodeID && len(l.unsubmitted) == 0 {
		l.announceSeal()
	}
}

// reserveHandoffBytes starts the drain phase, or queues the switch so that
// concurrent handoffs do not lengthen each other's pauses.
func (l *leader) reserveHandoffBytes() {
	h, byteCount := l.host, l.manager.GetHandoffBytes()
	if h.switchBytes > 0 && h.switchBytes+byteCount > h.set.Settings.SwitchBytes {
		l.enterPhase(phaseQueued)
		h.switchQueue = append(h.switchQueue, l)
		return
	}
	l.change.reservedBytes = byteCount
	h.switchBytes += byteCount
	l.enterPhase(phaseDraining)
	if window := h.set.Settings.DrainWindow; window > 0 {
		h.Loop.After(window, l.markDirty)
	}
}

// seal freezes the transactions and proposes their handoff.
func (l *leader) seal() {
	l.enterPhase(phaseSealed)
	l.host.Metrics.Increment(metrics.SwitchesSealed)
	l.proposeHandoff(!l.host.set.Settings.DisableHandoff)
}

func (l *leader) proposeHandoff(isEnabled bool) {
	for _, chunk := range l.manager.Freeze() {
		if isEnabled {
			l.host.Metrics.Add(metrics.HandoffBytes, int64(len(chunk.Contexts)))
			l.Propose(&api.Command{Body: &api.Command_Handoff{Handoff: chunk}}, func(storage.Effects) {})
		}
	}
}

// announceSeal sends TakeOver right behind the handoff's entries, so the target
// makes them and its own vote durable with one sync.
func (l *leader) announceSeal() {
	h, change := l.host, l.change
	timeout := takeOverTimeout + time.Duration(change.reservedBytes)*time.Second/takeOverBytesPerSecond
	if h.Loop.Now()-change.phaseTime > timeout || !h.view[change.targetID].IsReachable {
		h.Metrics.Increment(metrics.SwitchesTimedOut)
		l.forceElection()
	} else if !change.isAnnounced {
		change.isAnnounced = true
		request := &api.TakeOver{Term: l.log.term, SealIndex: l.log.getLastIndex()}
		l.send(change.targetID, env.ClassData, &api.PeerMessage{Body: &api.PeerMessage_TakeOver{TakeOver: request}})
	}
}

func (l *leader) tickSwitch() {
	if l.change != nil {
		l.change.isAnnounced = false
	}
}

// forceElection steps down and campaigns. Raft has no call for stepping down, so
// the leader is shown a message from the next term.
func (l *leader) forceElection() {
	l.step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: new(l.host.set.NodeID), Term: new(l.log.term + 1)})
	l.host.Metrics.Increment(metrics.Campaigns)
	_ = l.raft.Campaign()
}

func (l *leader) abandonSwitch() {
	l.host.Metrics.Increment(metrics.SwitchesAbandoned)
	reason := "has not caught up with"
	if peer := l.host.view[l.change.targetID]; !peer.AcceptsLeaders() {
		reason = "is unreachable, stalled or drained and cannot lead"
	}
	for _, c := range l.change.calls {
		refuse(c, "node %d %s partition %d", l.change.targetID, reason, l.id)
	}
	l.endSwitch()
	l.dispatchParked()
}

// endSwitch passes the switch's budget on to queued switches.
func (l *leader) endSwitch() {
	h, change := l.host, l.change
	if change == nil {
		return
	}
	l.recordPhaseTime()
	l.change = nil
	h.switchBytes -= change.reservedBytes
	h.switchQueue = slices.DeleteFunc(h.switchQueue, func(queued *leader) bool { return queued == l })
	for available := h.set.Settings.SwitchBytes - h.switchBytes; available > 0 && len(h.switchQueue) > 0; {
		next := h.switchQueue[0]
		h.switchQueue = h.switchQueue[1:]
		available -= next.manager.GetHandoffBytes()
		next.enterPhase(phaseCatchingUp)
		next.probeTarget()
	}
}
