package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func (s *script) planRecovery(lostNodeIDs ...uint64) *admin.RecoveryPlan {
	plan, err := s.admin.PlanRecovery(s.newContext(), lostNodeIDs)
	s.requireSuccess("plan the recovery", err)
	return plan
}

func (s *script) requireValueOnAllReplicas(partitionID uint64, key []byte, expected string) {
	s.waitUntilHealthy()
	for _, nodeID := range s.locatePartition(partitionID).Partition.Voters {
		s.transferLeader(partitionID, nodeID)
		s.requireValue(s.store, key, expected)
	}
}

func TestRecoveryDuringFlushOfEarlierOneKeepsRows(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.putValue(firstKey, "acknowledged")
		s.wipeDisks(2, 3)
		s.requireLossReported(firstKey)
		s.getMachine(1).disk.stallEnd = s.now + 400*time.Millisecond
		s.require(s.waitForTask("the first recovery", s.startRecovery(200*time.Millisecond)) != nil, "the first recovery succeeded, expected an interruption")
		secondErr := s.waitForTask("the second recovery", s.startRecovery(20*time.Second))
		s.sleepFor(settleDuration)
		s.recoverPartitions()
		s.requireValueOnAllReplicas(1, firstKey, "acknowledged")
		s.requireSuccess("recover for the second time", secondErr)
	})
}

// The survey waits for the lost nodes, and the split falls between its statuses and its routes.
func TestRecoveryKeepsPartitionThatIsSplitOffDuringSurvey(t *testing.T) {
	config := newScriptConfig()
	config.nodeCount = 7
	runSeedScript(t, config, func(s *script) {
		childKey := []byte("d")
		s.putValue(childKey, "acknowledged")
		s.completeMove(1, 3, 4)
		s.getMachine(4).process.isPaused, s.getMachine(5).process.isPaused = true, true
		s.sleepFor(settleDuration)
		recovery := s.startRecovery(30*time.Second, 4, 5)
		s.sleepFor(time.Second)
		_, err := s.admin.SplitPartition(s.newContext(), childKey)
		s.requireSuccess("split", err)
		s.requireSuccess("recover", s.waitForTask("the recovery", recovery))
		s.sleepFor(settleDuration)
		s.requireValue(s.control.connectClient(s.getClientConfig()), childKey, "acknowledged")
		s.wipeDisks(4, 5)
	})
}

// The disks return, and commit without node 1, while the request to node 1 is in transit.
func TestDelayedResumptionKeepsPartitionThatServesAgain(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		originals := s.wipeDisks(2, 3)
		s.requireLossReported(firstKey)
		delay := s.blockResumptions(true, func(*api.Descriptor) bool { return true })
		recovery := s.startRecovery(30 * time.Second)
		s.sleepFor(time.Second)
		s.getMachine(2).restartFrom(originals[0])
		s.getMachine(3).restartFrom(originals[1])
		s.waitUntilHealthy()
		s.transferLeader(1, 2)
		cut := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool { return p.to == 1 && message.GetRaft() != nil })
		s.putValue(firstKey, "acknowledged")
		s.network.removeFilter(delay)
		s.sleepFor(2 * time.Second)
		s.network.removeFilter(cut)
		err := s.waitForTask("the recovery", recovery)
		s.requireValueOnAllReplicas(1, firstKey, "acknowledged")
		s.requireRefusal("the delayed recovery", err)
	})
}

func TestRecoveryPlanIsRefusedAfterAnotherRecoveryHasBegun(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.wipeDisks(2, 3)
		s.requireLossReported(firstKey)
		plan := s.planRecovery()
		delay := s.blockResumptions(true, func(*api.Descriptor) bool { return true })
		other := s.startRecovery(30 * time.Second)
		s.sleepFor(time.Second)
		s.requireRefusal("the earlier plan", s.admin.RecoverPartitions(s.control.newTimeoutContext(time.Second), plan))
		s.network.removeFilter(delay)
		s.requireSuccess("recover", s.waitForTask("the other recovery", other))
	})
}

// runSeedScript is runScript without its choice of leaders, which needs nodes 1 and 2 as voters.
func runSeedScript(t *testing.T, config clusterConfig, body func(s *script)) {
	t.Helper()
	for seed := *firstSeed; seed < *firstSeed+min(*seedCount, scriptSeedCount); seed++ {
		actual := runScenario(seed, getTraceWriter(), func(c *cluster) {
			c.startNodes(config)
			body(&script{c, c.control.connectClient(c.getClientConfig()), c.control.connectAdmin()})
			c.waitUntilConverged()
		})
		if actual.failure != nil {
			t.Fatalf("seed %d failed %v", seed, actual.failure)
		}
	}
}

func (s *script) completeMove(partitionID, fromNodeID, toNodeID uint64) {
	_, err := s.admin.MoveReplica(s.newContext(), partitionID, fromNodeID, toNodeID)
	s.requireSuccess("move", err)
	_, err = s.admin.WaitForMove(s.newContext(), partitionID, fromNodeID, toNodeID)
	s.requireSuccess("wait for the move", err)
}
