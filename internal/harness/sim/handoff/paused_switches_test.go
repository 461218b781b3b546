package handoff

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

var pausedSwitchCount = flag.Uint64("sim.switch-count", 2500, "number of planned switches for each replica count of TestSwitchesBesidePausesKeepTransactions")

// startPauses pauses each node again and again, for less than the failure detector's timeout.
func startPauses(s *sim.Script) (stop func()) {
	isStopped := false
	var tasks []*sim.Future
	for _, m := range s.Machines {
		tasks = append(tasks, s.Control.StartTask(func() error {
			for !isStopped {
				m.Process.IsPaused = true
				s.SleepFor(s.DrawDuration(100*time.Millisecond, 350*time.Millisecond))
				m.Process.ResumeExecution()
				s.SleepFor(s.DrawDuration(time.Millisecond, 60*time.Millisecond))
			}
			return nil
		}))
	}
	return func() {
		isStopped = true
		s.WaitForAll("the pauses", tasks)
	}
}

// runSwitches switches each partition of keys repeatedly, with an open transaction that cannot be rebuilt.
func runSwitches(s *sim.Script, keys [][]byte, switchCount int) {
	var tasks []*sim.Future
	completedCount := 0
	for index, key := range keys {
		partitionID := uint64(index + 1)
		tasks = append(tasks, s.Control.StartTask(func() error {
			for leaderID := s.LocatePartition(partitionID).LeaderId; completedCount < switchCount; {
				txn := s.Store.Begin(client.WithoutRebuild(), client.WithTimeout(5*time.Minute))
				s.RequireSuccess("put", txn.Put(s.NewContext(), key, []byte("value")))
				s.RequireSuccess("flush", txn.Flush(s.NewContext()))
				targetID := sim.DrawElement(s.Scheduler, s.ListOtherNodes(leaderID)...)
				// The leader refuses a target that answers late.
				if _, err := s.Admin.TransferLeader(s.NewContext(), partitionID, targetID); err == nil {
					leaderID = targetID
					completedCount++
				}
				s.RequireSuccess(fmt.Sprintf("commit on partition %d after %d switches", partitionID, completedCount), txn.Commit(s.NewContext()))
			}
			return nil
		}))
	}
	for _, task := range tasks {
		for !task.IsDone {
			s.SleepFor(time.Second)
		}
	}
}

// forEachReplicaCount runs body with three and with five replicas of partitionCount partitions.
func forEachReplicaCount(t *testing.T, partitionCount int, body func(t *testing.T, config sim.ClusterConfig, keys [][]byte)) {
	for _, replicaCount := range []int{3, api.MaxVoterCount} {
		t.Run(fmt.Sprintf("%d replicas", replicaCount), func(t *testing.T) {
			t.Parallel()
			config, keys := sim.NewConfigWithPartitions(partitionCount)
			config.NodeCount, config.Policy = replicaCount, &api.ClusterPolicy{ReplicaCount: uint32(replicaCount)}
			body(t, config, keys)
		})
	}
}

func TestSwitchesBesidePausesKeepTransactions(t *testing.T) {
	t.Parallel()
	const switchCountPerSeed = 500
	forEachReplicaCount(t, 32, func(t *testing.T, config sim.ClusterConfig, keys [][]byte) {
		sim.RunScriptSeeds(t, config, *pausedSwitchCount/switchCountPerSeed, func(s *sim.Script) {
			s.WaitUntilConverged()
			stop := startPauses(s)
			runSwitches(s, keys, switchCountPerSeed)
			stop()
			t.Logf("%d planned takeovers, %d timeouts of switches, %d campaigns", s.SumNodeMetric("takeovers_planned"), s.SumNodeMetric("switches_timed_out"), s.SumNodeMetric("campaigns"))
		})
	})
}

func TestSwitchBetweenDistantNodesTakesOneElection(t *testing.T) {
	t.Parallel()
	const roundTrip, switchCount = 330 * time.Millisecond, 12
	forEachReplicaCount(t, 2, func(t *testing.T, config sim.ClusterConfig, keys [][]byte) {
		sim.RunScript(t, config, func(s *sim.Script) {
			s.WaitUntilConverged()
			// A sudden rise would leave a gap between two pings.
			for delay := roundTrip / 8; delay <= roundTrip/2; delay += roundTrip / 8 {
				s.Network.GetDelay = func(route sim.Link) time.Duration {
					if max(route.From, route.To) < sim.FirstHostID {
						return delay
					}
					return 0
				}
				s.SleepFor(time.Second)
			}
			initialCount := s.SumNodeMetric("campaigns")
			runSwitches(s, keys, switchCount)
			campaignCount := s.SumNodeMetric("campaigns") - initialCount
			s.Require(campaignCount == 0, "the voters started %d campaigns beside those of the targets, expected 0", campaignCount)
		})
	})
}

// The target of a switch wins its election, and gets no acknowledgement until it has lost its term.
func TestHandoffSurvivesLeaderThatNeverServed(t *testing.T) {
	t.Parallel()
	for name, isTargetReelected := range map[string]bool{"same winner": true, "other winner": false} {
		t.Run(name, func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				txn := s.Store.Begin(client.WithoutRebuild())
				s.RequireSuccess("put", txn.Put(s.NewContext(), sim.FirstKey, []byte("handed off")))
				s.RequireSuccess("flush", txn.Flush(s.NewContext()))
				unservedTerm := s.LocatePartition(1).Term + 1
				filter := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
					decoded := sim.DecodeRaftMessage(message)
					isAcknowledgement := decoded.GetType() == raftpb.MsgAppResp && decoded.GetTerm() == unservedTerm
					return message.PartitionId == 1 && (isAcknowledgement || !isTargetReelected && p.To == 3 && decoded.GetType() == raftpb.MsgVoteResp && decoded.GetTerm() > unservedTerm)
				})
				s.StartTransfer(1, 3)
				s.SleepFor(1500 * time.Millisecond)
				deliverNewerTerm(s, 3, unservedTerm+1)
				s.RequireSuccess("commit", txn.Commit(s.NewContext()))
				s.Network.RemoveFilter(filter)
				s.RequireValue(s.Store, sim.FirstKey, "handed off")
			})
		})
	}
}

// deliverNewerTerm gives nodeID an answer of node 2 from term, for partition 1.
func deliverNewerTerm(s *sim.Script, nodeID, term uint64) {
	answer := &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(2)), To: &nodeID, Term: &term}
	s.GetMachine(nodeID).Process.Node.HandlePeerMessage(2, &peerpb.PeerMessage{PartitionId: 1, Body: &peerpb.PeerMessage_Raft{Raft: &peerpb.RaftMessage{Message: api.MustMarshal(answer)}}})
}
