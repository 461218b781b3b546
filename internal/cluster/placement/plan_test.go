package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/handoffdb/handoffdb/api"
)

const decommissioning = api.MemberState_MEMBER_STATE_DECOMMISSIONING

func TestPlanReachesStableStateWithinConstraints(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zoneCount := rapid.IntRange(0, 4).Draw(t, "zone count")
		m := newModel(t, rapid.IntRange(3, 20).Draw(t, "node count"), zoneCount, rapid.IntRange(1, 200).Draw(t, "partition count"))
		m.settings.MaxMovesPerNode = rapid.IntRange(1, 4).Draw(t, "move limit")
		for range rapid.IntRange(1, 6).Draw(t, "event count") {
			n := m.getNode(uint64(rapid.IntRange(1, len(m.Nodes)).Draw(t, "node")))
			partition := &m.Partitions[rapid.IntRange(0, len(m.Partitions)-1).Draw(t, "partition")]
			isDecommissioned := false
			switch rapid.SampledFrom([]string{"add", "kill", "drain", "decommission", "load", "pin"}).Draw(t, "event") {
			case "add":
				m.addNode(formatZone(int(n.ID), zoneCount))
			case "kill":
				if len(newPlanner(m.State, m.settings).eligible) > api.ReplicaCount {
					m.killNode(n.ID)
				}
			case "drain":
				if n.IsLive && len(newPlanner(m.State, m.settings).eligible) > api.ReplicaCount {
					m.drainNode(n.ID)
				}
			case "decommission":
				if n.isActive() {
					n.State = decommissioning
					if isDecommissioned = checkDecommission(m.State, n.ID) == nil; !isDecommissioned {
						n.State = api.MemberState_MEMBER_STATE_ACTIVE
					}
				}
			case "load":
				partition.CommitRate = rapid.Float64Range(0, 1000).Draw(t, "commit rate")
			case "pin":
				partition.IsPinned = true
			}
			if first, second := Plan(m.State, m.settings), Plan(m.State, m.settings); !slices.Equal(first, second) {
				t.Fatalf("one state has the plans %+v and %+v", first, second)
			}
			m.runUntilStable()
			if isDecommissioned && !n.isRemoved() {
				t.Fatalf("node %d passed the check, but was not removed", n.ID)
			}
			for _, partition := range m.Partitions {
				if slices.ContainsFunc(partition.Voters, func(id uint64) bool { return m.getNode(id).IsDead }) && len(newPlanner(m.State, m.settings).eligible) >= api.ReplicaCount {
					t.Fatalf("partition %d keeps a dead voter among %v", partition.Id, partition.Voters)
				}
			}
		}
	})
}

func TestPlanKeepsBalanceAndCopysets(t *testing.T) {
	addNodes := func(count int) func(*model) {
		return func(m *model) {
			for range count {
				m.addNode(formatZone(len(m.Nodes), 3))
			}
		}
	}
	for _, testCase := range []struct {
		name      string
		nodeCount int
		change    func(*model)
		// The limits are on the stable state.
		minReplicaCount, maxReplicaCount, maxPeerCount, maxMoveCount int
	}{
		{"no change", 60, func(*model) {}, 145, 155, 10, 0},
		{"three new nodes", 60, addNodes(3), 120, 155, maxPeerCount, 600},
		{"doubling", 30, addNodes(30), 55, 100, 20, 3000},
		{"growth from three nodes", 3, addNodes(9), 33, 42, 8, 500},
		{"dead node", 60, func(m *model) { m.killNode(7) }, 145, 200, maxPeerCount, 300},
		{"decommission", 60, func(m *model) { m.getNode(7).State = decommissioning }, 145, 200, maxPeerCount, 300},
		{"replacement of a dead node", 60, func(m *model) {
			m.killNode(7)
			m.addNode(m.getNode(7).Zone)
			// Most replicas are first rebuilt on other nodes, which is faster, and then balanced.
		}, 130, 175, maxPeerCount, 300},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			m := newModel(t, testCase.nodeCount, 3, 50*testCase.nodeCount)
			testCase.change(m)
			roundCount := m.runUntilStable()
			replicas, leaders, peers := m.measureSpreads()
			t.Logf("%d rounds, actions %v, replicas %v, leaders %v, peers %v", roundCount, m.actionCounts, replicas, leaders, peers)
			if replicas.low < testCase.minReplicaCount || replicas.high > testCase.maxReplicaCount || peers.high > testCase.maxPeerCount || m.actionCounts[ActionMoveReplica] > testCase.maxMoveCount {
				t.Errorf("result exceeds the limits %+v", testCase)
			}
		})
	}
}

// Expected to fail: the replacement of a node with 150 replicas must take at most 200 moves.
func TestKnownIssueReplacementMovesReplicasTwice(t *testing.T) {
	m := newModel(t, 60, 3, 3000)
	m.killNode(7)
	m.addNode(m.getNode(7).Zone)
	m.runUntilStable()
	if moveCount := m.actionCounts[ActionMoveReplica]; moveCount <= 200 {
		t.Errorf("moveCount is %d, expected the known issue; once it is fixed, require the limit, and remove it from README.md", moveCount)
	}
}

func TestPlanRestoresZonesAfterZoneReturns(t *testing.T) {
	m := newModel(t, 12, 3, 100)
	for id := uint64(1); id <= 12; id += 3 {
		m.killNode(id)
	}
	m.runUntilStable()
	for id := uint64(1); id <= 12; id += 3 {
		*m.getNode(id) = Node{ID: id, Zone: m.getNode(id).Zone, IsLive: true, MaxFormatVersion: 1, FormatVersion: 1}
	}
	if m.countZoneConflicts(m.getPartition(1)) != 1 {
		t.Fatalf("partition 1 has voters %v, expected them in the two remaining zones", m.getPartition(1).Voters)
	}
	m.runUntilStable()
	for index := range m.Partitions {
		if partition := &m.Partitions[index]; m.countZoneConflicts(partition) > 0 {
			t.Errorf("partition %d has voters %v, expected three zones", partition.Id, partition.Voters)
		}
	}
}

func TestPlanBalancesLeadersByLoad(t *testing.T) {
	m := newModel(t, 3, 0, 12)
	for index := range m.Partitions[:12] {
		if m.Partitions[index].LeaderID == 1 {
			m.Partitions[index].CommitRate = 100
		}
	}
	m.runUntilStable()
	loads := make([]float64, 3)
	for _, partition := range m.Partitions {
		loads[partition.LeaderID-1] += partition.CommitRate
	}
	if slices.Max(loads) != 200 || slices.Min(loads) != 100 {
		t.Errorf("loads are %v, expected the four busy partitions on all three nodes", loads)
	}
}

func TestPlanGrowsSmallCluster(t *testing.T) {
	for _, testCase := range []struct{ founderCount, nodeCount, expectedVoterCount int }{{1, 2, 1}, {1, 3, 3}, {2, 2, 2}, {2, 3, 3}, {1, 9, 3}} {
		const zoneCount = 3
		m := newModel(t, testCase.founderCount, zoneCount, 30)
		for len(m.Nodes) < testCase.nodeCount {
			m.addNode(formatZone(len(m.Nodes), zoneCount))
		}
		m.runUntilStable()
		for _, partition := range m.Partitions {
			if len(partition.Voters) != testCase.expectedVoterCount || m.countZoneConflicts(&partition) > 0 {
				t.Errorf("%+v: partition %d has voters %v, expected that count in distinct zones", testCase, partition.Id, partition.Voters)
			}
		}
	}
}

func TestPlanIgnoresLoadNoise(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(t, 6, 3, 120)
		for index := range m.Partitions {
			m.Partitions[index].CommitRate = rapid.Float64Range(95, 105).Draw(t, "commit rate")
		}
		if actions := Plan(m.State, m.settings); len(actions) > 0 {
			t.Fatalf("noise of 5%% causes %+v", actions)
		}
	})
}

func TestPlanSingleCause(t *testing.T) {
	startMove := func(m *model) {
		m.addNode("")
		partition := m.getPartition(1)
		partition.Learners, partition.Leaving = []uint64{4}, 1
	}
	for _, testCase := range []struct {
		name     string
		change   func(*model)
		expected []Action
	}{
		{"unreachable node that is not yet dead", func(m *model) {
			m.addNode("")
			m.getNode(1).IsLive = false
		}, nil},
		{"dead node without a spare", func(m *model) { m.killNode(1) }, nil},
		{"move in progress", startMove, nil},
		{"dead destination of a move", func(m *model) {
			startMove(m)
			m.killNode(4)
		}, []Action{{Kind: ActionMoveReplica, PartitionID: 1, FromID: 4, ToID: 1}}},
		{"dead node while its replacement is busy", func(m *model) {
			m.addNode("")
			m.killNode(1)
			m.settings.MaxMovesPerNode = 1
			m.getPartition(1).Voters, m.getPartition(1).Learners = []uint64{2, 3}, []uint64{4}
		}, nil},
		{"large partition", func(m *model) { m.getPartition(1).RowBytes = 2 << 30 }, []Action{{Kind: ActionSplit, PartitionID: 1, FromID: 2}}},
		{"large partition after a failed split", func(m *model) { m.getPartition(1).RowBytes, m.getPartition(1).HasFailedSplit = 2<<30, true }, nil},
		{"empty decommissioning node", func(m *model) { m.addNode("").State = decommissioning }, []Action{{Kind: ActionRemoveNode, FromID: 4}}},
		{"decommissioning node while a partition has no leader", func(m *model) {
			m.addNode("").State, m.IsComplete = decommissioning, false
		}, []Action{{Kind: ActionDrain, FromID: 4}}},
		{"new format on some nodes", func(m *model) { m.getNode(1).MaxFormatVersion, m.getNode(2).MaxFormatVersion = 2, 2 }, nil},
		{"new format on all reachable nodes", func(m *model) {
			m.getNode(1).MaxFormatVersion, m.getNode(2).MaxFormatVersion = 2, 2
			m.killNode(3)
		}, nil},
		{"new format on all members", func(m *model) {
			m.getNode(1).MaxFormatVersion, m.getNode(2).MaxFormatVersion, m.getNode(3).MaxFormatVersion = 2, 3, 2
			m.addNode("").State = api.MemberState_MEMBER_STATE_REMOVED
		}, []Action{{Kind: ActionRaiseFormat, FormatVersion: 2}}},
		{"node that lacks the active format", func(m *model) { m.getNode(3).FormatVersion = 0 }, []Action{{Kind: ActionAnnounceFormat, ToID: 3, FormatVersion: 1}}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			m := newModel(t, 3, 0, 1)
			testCase.change(m)
			if actual := Plan(m.State, m.settings); !slices.Equal(actual, testCase.expected) {
				t.Errorf("plan is %+v, expected %+v", actual, testCase.expected)
			}
		})
	}
}

func TestCheckDecommissionNamesReason(t *testing.T) {
	for _, testCase := range []struct {
		name     string
		change   func(*model)
		expected string
	}{
		{"no spare", func(*model) {}, "add a node first"},
		{"drained spare", func(m *model) { m.addNode("zone-0").IsDraining = true }, "add a node first"},
		{"spare in another zone", func(m *model) { m.addNode("zone-1") }, `add a node in zone "zone-0"`},
		{"one spare for two nodes", func(m *model) {
			m.addNode("")
			m.getNode(2).State = decommissioning
		}, "add a node first"},
		{"spare in the same zone", func(m *model) { m.addNode("zone-0") }, "<nil>"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			m := newModel(t, 3, 3, 2)
			m.getNode(1).State = decommissioning
			testCase.change(m)
			if actual := fmt.Sprint(checkDecommission(m.State, 1)); !strings.Contains(actual, testCase.expected) {
				t.Errorf("result is %q, expected it to contain %q", actual, testCase.expected)
			}
		})
	}
}

// BenchmarkRound measures the controller's computation for 1,000 nodes.
func BenchmarkRound(b *testing.B) {
	for name, change := range map[string]func(*model){
		"stable": func(*model) {},
		"new nodes": func(m *model) {
			for index := range 100 {
				m.addNode(formatZone(index, 4))
			}
		},
		"dead zone": func(m *model) {
			for id := uint64(1); id <= 1000; id += 4 {
				m.killNode(id)
			}
		},
	} {
		b.Run(name, func(b *testing.B) {
			m := newModel(b, 1000, 4, 50_000)
			change(m)
			observed, history := m.buildObservation(0), newTracker(m.settings)
			history.ReplaceAfter = 0
			for b.Loop() {
				state := history.buildState(observed)
				history.selectDue(Plan(state, m.settings), state, 0)
			}
		})
	}
}
