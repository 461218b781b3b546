package txn

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// This file starts a coordinator of cut.go for a pin, and answers that pin.

const (
	// pinCallTimeout ends the attempts for a client that has stopped resending its pin.
	pinCallTimeout = 10 * time.Second
	// missingPinTimeout is how long a client may take to pin a partition that has returned from an outage.
	missingPinTimeout = 3 * pinCallTimeout
)

// completePin answers a pin that is applied, and whose prepared writers have ended.
func (m *Manager) completePin(call Call) {
	pin, bounds, state := call.GetRequest().GetPin(), call.GetRequest().PinRange, m.partition.State
	if bounds == nil {
		m.respondToPin(call)
		return
	}
	start, end := state.Partition.ClampRange(bounds.Start, bounds.End)
	isCoordinator := bytes.Equal(end, bounds.End) && api.IsBeforeEnd(start, end)
	if !isCoordinator || bytes.Equal(start, bounds.Start) && len(m.listPreparedWriters(newPinScope(call.GetRequest(), state.Clock))) == 0 {
		m.respondToPin(call)
		return
	}
	k := m.cutsBySnapshotID[pin.SnapshotId]
	if k == nil {
		k = &cutCoordinator{
			Manager: m, snapshotID: pin.SnapshotId, cutID: m.Runtime.GetRandom(), bounds: bounds, surveyed: make(map[uint64]*cutTarget),
			expiryTime: m.Loop.Now() + time.Duration(pin.TimeoutMs)*time.Millisecond,
		}
		m.cutsBySnapshotID[pin.SnapshotId] = k
	}
	previous := k.call
	if k.pinTime = call.GetArrivalTime(); previous != nil && k.silentPartitionID != 0 {
		// The client repeats the pin, and can name the cause. The attempts continue for the previous copy.
		call.Respond(service.NewOutageResponse("partition %d does not answer partition %d, which coordinates the snapshot", k.silentPartitionID, k.id))
		return
	}
	switch k.call = call; {
	case k.timestamp != 0:
		k.reportCut()
	case previous != nil:
		previous.Respond(nil)
	default:
		k.startAttempt()
	}
}

func (k *cutCoordinator) answerPin(response *api.Response) {
	k.call.Respond(response)
	k.call = nil
	k.relay.answerPoll(&api.CutReply{})
}

func (k *cutCoordinator) reportCut() {
	k.answerPin(&api.Response{Timestamp: k.timestamp, CutReply: &api.CutReply{Accepted: true}})
}

func (k *cutCoordinator) completeCut(timestamp int64) {
	k.timestamp, k.surveyed = timestamp, nil
	k.reportCut()
	// This also resumes a switch that has waited for the cut.
	k.leader.ExpediteProposals()
}

func (k *cutCoordinator) dropIfAbandoned() (isAbandoned bool) {
	if k.partition.History.GetPin(k.snapshotID) == nil {
		k.answerPin(service.NewSnapshotExpiredResponse(k.id, k.snapshotID))
	} else if k.Loop.Now()-k.pinTime >= pinCallTimeout {
		k.answerPin(nil)
	}
	return k.call == nil
}

// expireIfUnpinned fails the snapshot if a pin that surveyed lacks has expired, and is not merely late.
func (k *cutCoordinator) expireIfUnpinned(surveyed []*cutTarget) (hasExpired bool) {
	index := slices.IndexFunc(surveyed, func(target *cutTarget) bool { return target.reply.GetIsUnpinned() })
	if index < 0 {
		return false
	}
	now := k.Loop.Now()
	if k.lastMissTime == 0 || now-k.lastMissTime >= pinCallTimeout {
		k.firstMissTime = now
	}
	// The reply must not count again if its partition becomes silent.
	k.lastMissTime, surveyed[index].reply = now, nil
	if now >= max(k.expiryTime, k.firstMissTime+missingPinTimeout) {
		k.answerPin(service.NewSnapshotExpiredResponse(surveyed[index].partitionID, k.snapshotID))
	}
	return k.call == nil
}

// sweepCuts forgets the cuts of closed snapshots.
func (m *Manager) sweepCuts() {
	m.dropCutMembers(func(member *cutMember) bool { return m.partition.History.GetPin(member.snapshotID) == nil })
	maps.DeleteFunc(m.cutsBySnapshotID, func(snapshotID uint64, k *cutCoordinator) bool {
		return k.call == nil && m.partition.History.GetPin(snapshotID) == nil
	})
}

// closeCuts releases the holds on other partitions. The next leader makes new attempts.
func (m *Manager) closeCuts() {
	for _, snapshotID := range slices.Sorted(maps.Keys(m.cutsBySnapshotID)) {
		m.cutsBySnapshotID[snapshotID].endAttempt()
	}
	m.dropCutMembers(func(*cutMember) bool { return true })
}
