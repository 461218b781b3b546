package cut

import (
	"maps"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

const (
	// pinCallTimeout ends the attempts for a client that has stopped resending its pin.
	pinCallTimeout = 10 * time.Second
	// missingPinTimeout is how long a client may take to pin a partition that has returned from an outage.
	missingPinTimeout = 3 * pinCallTimeout
)

// AnswerPin coordinates the cut of the snapshot that call pins, and responds with its timestamp.
// The pin must be applied, and its prepared writers must have ended.
func (s *Service) AnswerPin(call service.Call) {
	pin, bounds := call.GetRequest().GetPin(), call.GetRequest().PinRange
	k := s.coordinatorsBySnapshotID[pin.SnapshotId]
	if k == nil {
		k = &cutCoordinator{
			Service: s, snapshotID: pin.SnapshotId, cutID: s.leader.Runtime.GetRandom(), bounds: bounds, surveyed: make(map[uint64]*cutTarget),
			expiryTime: s.leader.Loop.Now() + time.Duration(pin.TimeoutMs)*time.Millisecond,
		}
		s.coordinatorsBySnapshotID[pin.SnapshotId] = k
	}
	previous := k.call
	if k.pinTime = call.GetArrivalTime(); previous != nil && k.silentPartitionID != 0 {
		// The client repeats the pin, and can name the cause. The attempts continue for the previous copy.
		call.Respond(service.NewOutageResponse("partition %d does not answer partition %d, which coordinates the snapshot", k.silentPartitionID, k.leader.PartitionID))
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
	if k.leader.Partition.History.GetPin(k.snapshotID) == nil {
		k.answerPin(service.NewSnapshotExpiredResponse(k.leader.PartitionID, k.snapshotID))
	} else if k.leader.Loop.Now()-k.pinTime >= pinCallTimeout {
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
	now := k.leader.Loop.Now()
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

// ForgetUnpinned forgets the cuts of closed snapshots.
func (s *Service) ForgetUnpinned() {
	s.dropCutMembers(func(member *cutMember) bool { return s.leader.Partition.History.GetPin(member.snapshotID) == nil })
	maps.DeleteFunc(s.coordinatorsBySnapshotID, func(snapshotID uint64, k *cutCoordinator) bool {
		return k.call == nil && s.leader.Partition.History.GetPin(snapshotID) == nil
	})
}

// Close releases the barriers on other partitions. The next leader makes new attempts.
func (s *Service) Close() {
	for _, snapshotID := range slices.Sorted(maps.Keys(s.coordinatorsBySnapshotID)) {
		s.coordinatorsBySnapshotID[snapshotID].endAttempt()
	}
	s.dropCutMembers(func(*cutMember) bool { return true })
}
