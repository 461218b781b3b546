package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// backlogDuration is about how long node 3 needs for its backlog after returnWithBacklog.
const backlogDuration = 20 * time.Second

// returnWithBacklog keeps node 3 away until it is demoted from partition 1, which node 1
// leads. It returns shortly after endAbsence, with the filter that slows the catch-up.
func (s *script) returnWithBacklog(endAbsence func()) *filter {
	s.runCatchUpLoad(settleDuration)
	s.transferLeader(1, 1)
	s.waitForVoterCount(1, 2)
	s.putValue(firstKey, "during the absence")
	limit := s.limitEntryRate(3, int(catchUpLogRate*settleDuration/backlogDuration))
	endAbsence()
	s.sleepFor(time.Second)
	return limit
}

func (s *script) restartWithBacklog() *filter {
	s.stopReplica()
	return s.returnWithBacklog(s.getMachine(3).startProcess)
}

func TestPartitionResumesAfterCrashDuringCatchUp(t *testing.T) {
	returns := map[string]func(*script) *filter{
		"restart": (*script).restartWithBacklog,
		"pause": func(s *script) *filter {
			s.getMachine(3).process.isPaused = true
			return s.returnWithBacklog(s.getMachine(3).process.resumeExecution)
		},
	}
	for returnName, returnNode := range returns {
		for crashName, crashedID := range map[string]uint64{"leader": 1, "follower": 2} {
			t.Run(returnName+", then the "+crashName+" crashes", func(t *testing.T) {
				runScript(t, newCatchUpConfig(), func(s *script) {
					limit := returnNode(s)
					s.getMachine(crashedID).crashProcess(crashKill)
					s.requireSuccess("write", s.store.Put(s.control.newTimeoutContext(2*backlogDuration), []byte("b"), nil))
					s.requireValue(s.store, firstKey, "during the absence")
					s.network.removeFilter(limit)
					s.waitForVoterCount(1, 2)
					s.getMachine(crashedID).startProcess()
				})
			})
		}
	}
}

func TestLaggingVoterDelaysNoCommitAndAllowsNoDrain(t *testing.T) {
	runScript(t, newCatchUpConfig(), func(s *script) {
		limit := s.restartWithBacklog()
		for _, leaderID := range []uint64{2, 1} {
			s.transferLeader(1, leaderID)
			s.requireMaxDuration("a write", 50*time.Millisecond, func() { s.putValue(firstKey, "during the catch-up") })
			s.sleepFor(3 * time.Second)
			lagging := s.getReplicaStatus(1, leaderID).LaggingVoters
			s.require(slices.Equal(lagging, []uint64{3}), "leader %d reports the lagging voters %v, expected [3]", leaderID, lagging)
			err := s.admin.Drain(s.newContext(), 1)
			s.require(err != nil && strings.Contains(err.Error(), "partition 1 its majority"), "the drain returned %v, expected a refusal", err)
		}
		s.network.removeFilter(limit)
		s.waitUntilHealthy()
		s.requireSuccess("drain", s.admin.Drain(s.newContext(), 1))
		s.requireSuccess("undrain", s.admin.Undrain(s.newContext(), 1))
	})
}

// A paused node has no recovery, whose floor would show its backlog.
func TestResumedVoterIsRecoveringUntilItHasCaughtUp(t *testing.T) {
	runScript(t, newCatchUpConfig(), func(s *script) {
		s.getMachine(3).process.isPaused = true
		limit := s.returnWithBacklog(s.getMachine(3).process.resumeExecution)
		s.sleepFor(3 * time.Second)
		status := s.getReplicaStatus(1, 3)
		s.require(status.State == api.ReplicaState_REPLICA_STATE_RECOVERING && status.Route.Partition.HasVoter(3), "node 3 reports %v, expected a recovering voter", status)
		s.network.removeFilter(limit)
	})
}

// A pending demotion would ignore the voter that has returned, and wait for the lagging one.
func TestSecondAbsenceEndsStallBeforeCatchUp(t *testing.T) {
	runScript(t, newCatchUpConfig(), func(s *script) {
		limit := s.restartWithBacklog()
		s.getMachine(2).crashProcess(crashKill)
		s.sleepFor(settleDuration)
		s.getMachine(2).startProcess()
		s.requireMaxDuration("a write", 2*time.Second, func() { s.putValue(firstKey, "after the second absence") })
		s.network.removeFilter(limit)
	})
}

func TestOldDiskBesideLaggingVoterLosesNothing(t *testing.T) {
	for name, nodeID := range map[string]uint64{"leader": 1, "follower": 2, "lagging voter": 3} {
		t.Run(name, func(t *testing.T) {
			runScript(t, newCatchUpConfig(), func(s *script) {
				old := s.getMachine(nodeID).image.drawCrashImage(s.scheduler)
				limit := s.restartWithBacklog()
				s.putValue(firstKey, "acknowledged")
				s.getMachine(nodeID).restartFrom(old)
				s.sleepFor(time.Second)
				s.network.removeFilter(limit)
				s.requireValue(s.store, firstKey, "acknowledged")
			})
		})
	}
}

// Node 2 has the promotion in its log, and only its directory knows that it has committed.
func TestOperatorResumesPartitionWhoseFollowerMissedCommitOfPromotion(t *testing.T) {
	runScript(t, newCatchUpConfig(), func(s *script) {
		s.stopReplica()
		omission := s.omitChangeTerms()
		var cut *filter
		limit := s.returnWithBacklog(func() {
			commitIndex := s.getReplicaStatus(1, 1).AppliedIndex
			cut = s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
				return p.to == 2 && message.PartitionId == 1 && message.GetRaft() != nil && decodeRaftMessage(message).GetCommit() > commitIndex
			})
			s.getMachine(3).startProcess()
		})
		s.require(s.getReplicaStatus(1, 2).Route.Partition.HasVoter(3), "node 2 has not heard of the promotion")
		s.getMachine(1).crashProcess(crashKill)
		s.sleepFor(settleDuration)
		s.network.removeFilter(cut)
		s.network.removeFilter(limit)
		detail := s.getReplicaStatus(1, 2).GetDetail()
		s.require(strings.Contains(detail, "partition recover --lost-nodes 1"), "the detail is %q, expected it to name the command", detail)
		s.require(!s.recoverPartitions(1).HasLoss(), "the plan has a loss, expected none")
		s.requireValue(s.store, firstKey, "during the absence")
		s.network.removeFilter(omission)
		s.getMachine(1).restartFrom(newDiskImage())
	})
}
