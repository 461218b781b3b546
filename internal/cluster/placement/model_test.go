package placement

import (
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	clusternode "github.com/handoffdb/handoffdb/internal/node"
)

// testingT is the part of testing.T and rapid.T that the model uses.
type testingT interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// model is a cluster in which every action succeeds at once.
type model struct {
	State
	t        testingT
	settings Settings
	// allowsSharedZones permits a move into the zone of another replica, which the rule for regions can require.
	allowsSharedZones bool
	// actionCounts counts the applied actions.
	actionCounts map[ActionKind]int
}

func formatZone(index, zoneCount int) string {
	if zoneCount == 0 {
		return ""
	}
	return fmt.Sprint("zone-", index%zoneCount)
}

// newModel returns a cluster just after its founding.
func newModel(t testingT, nodeCount, zoneCount, partitionCount int) *model {
	m := &model{State: State{IsComplete: true, FormatVersion: 1}, t: t, settings: DefaultSettings(), actionCounts: map[ActionKind]int{}}
	var founders []*api.NodeInfo
	for index := range nodeCount {
		added := m.addNode(formatZone(index, zoneCount))
		founders = append(founders, &api.NodeInfo{Id: added.ID, Zone: added.Zone})
	}
	var splitKeys [][]byte
	for index := range partitionCount - 1 {
		splitKeys = append(splitKeys, fmt.Appendf(nil, "%08d", index))
	}
	founding, err := clusternode.PlanFounding(founders, splitKeys, nil)
	if err != nil {
		t.Fatalf("plan the founding: %v", err)
	}
	for _, descriptor := range founding.Partitions {
		m.Partitions = append(m.Partitions, Partition{Descriptor: descriptor, LeaderID: descriptor.Voters[descriptor.Id%uint64(len(descriptor.Voters))]})
	}
	return m
}

func (m *model) addNode(zone string) *Node {
	m.Nodes = append(m.Nodes, Node{ID: uint64(len(m.Nodes) + 1), Zone: zone, IsLive: true, MaxFormatVersion: 1, FormatVersion: 1})
	return m.getNode(uint64(len(m.Nodes)))
}

func (m *model) getNode(id uint64) *Node { return &m.Nodes[id-1] }

func (m *model) getPartition(id uint64) *Partition {
	return &m.Partitions[min(id, uint64(len(m.Partitions)))-1]
}

func (m *model) killNode(id uint64) {
	n := m.getNode(id)
	*n = Node{ID: id, Zone: n.Zone, State: n.State, IsDead: true}
	m.moveLeadersAway(id)
}

func (m *model) drainNode(id uint64) {
	m.getNode(id).IsDraining = true
	m.moveLeadersAway(id)
}

func (m *model) moveLeadersAway(id uint64) {
	for index := range m.Partitions {
		partition := &m.Partitions[index]
		for offset := range partition.Voters {
			if successor := m.getNode(partition.Voters[(index+offset)%len(partition.Voters)]); partition.LeaderID == id && successor.IsLive && !successor.IsDraining {
				partition.LeaderID = successor.ID
			}
		}
	}
}

func (m *model) countZoneConflicts(partition *Partition) (count int) {
	for index, id := range partition.Voters {
		for _, otherID := range partition.Voters[:index] {
			if zone := m.getNode(id).Zone; zone != "" && zone == m.getNode(otherID).Zone {
				count++
			}
		}
	}
	return count
}

// applyAction also checks the constraints on a single action.
func (m *model) applyAction(action Action) {
	m.actionCounts[action.Kind]++
	switch action.Kind {
	case ActionDrain:
		m.drainNode(action.FromID)
	case ActionRemoveNode:
		if slices.ContainsFunc(m.Partitions, func(p Partition) bool { return p.HasReplica(action.FromID) }) {
			m.t.Fatalf("%+v removes a node that has replicas", action)
		}
		m.getNode(action.FromID).State = api.MemberState_MEMBER_STATE_REMOVED
	case ActionTransferLeader:
		partition := m.getPartition(action.PartitionID)
		if !partition.HasVoter(action.ToID) || !m.getNode(action.ToID).isEligible() || partition.IsPinned {
			m.t.Fatalf("%+v moves the leader of %+v to %+v", action, partition, m.getNode(action.ToID))
		}
		partition.LeaderID = action.ToID
	case ActionAddReplica:
		partition := m.getPartition(action.PartitionID)
		if len(partition.Voters) >= m.Policy.GetVoterCount() || partition.HasVoter(action.ToID) || !m.getNode(action.ToID).isEligible() && !m.canUseDrainedNode(action) {
			m.t.Fatalf("%+v adds a replica of %+v on %+v", action, partition, m.getNode(action.ToID))
		}
		partition.Descriptor = proto.CloneOf(partition.Descriptor)
		partition.Voters = slices.Sorted(slices.Values(append(partition.Voters, action.ToID)))
	case ActionRemoveReplica:
		partition := m.getPartition(action.PartitionID)
		partition.Descriptor = proto.CloneOf(partition.Descriptor)
		if partition.Voters = slices.DeleteFunc(partition.Voters, func(id uint64) bool { return id == action.FromID }); len(partition.Voters) < m.Policy.GetVoterCount() {
			m.t.Fatalf("%+v leaves only voters %v", action, partition.Voters)
		}
		partition.LeaderID = partition.Voters[0]
	case ActionMoveReplica:
		m.applyMove(action)
	default:
		m.t.Fatalf("%+v has no cause", action)
	}
}

// acceptsReplicas ignores the drain of a whole zone of several nodes.
func (m *model) acceptsReplicas(n Node) bool {
	zone := slices.DeleteFunc(slices.Clone(m.Nodes), func(other Node) bool {
		return n.Zone == "" || other.Zone != n.Zone || !other.IsLive || !other.isActive()
	})
	n.IsDraining = n.IsDraining && (len(zone) < 2 || slices.ContainsFunc(zone, func(other Node) bool { return !other.IsDraining }))
	return n.isEligible()
}

// canUseDrainedNode reports whether the drained target of action lowers the cost of the placement, or if undrained nodes cannot supply the missing replicas as well.
func (m *model) canUseDrainedNode(action Action) bool {
	p := newPlanner(m.State, m.settings)
	part := p.partitions[slices.IndexFunc(p.partitions, func(part *partition) bool { return part.Id == action.PartitionID })]
	to := p.nodes[action.ToID-1]
	if !to.IsLive || !to.isActive() || !to.IsDraining {
		return false
	}
	if action.FromID == 0 {
		return to.acceptsReplicas || findLowestCost(p, part, part.replicas, p.nodes) < findLowestCost(p, part, part.replicas, p.eligible)
	}
	from := p.nodes[action.FromID-1]
	return from.IsLive && from.isActive() && p.getCost(part, to, listOthers(part.replicas, from)) < p.getCost(part, from, part.replicas)
}

// findLowestCost returns that of the best completion of replicas by spares, or infinity if they are too few.
func findLowestCost(p *planner, part *partition, replicas, spares []*node) float64 {
	if len(replicas) == part.voterCount {
		return float64(p.topology.GetPartitionCost(appendLocations(nil, replicas, nil), part.voterCount))
	}
	cost := math.Inf(1)
	for index, spare := range spares {
		if !slices.Contains(replicas, spare) {
			cost = min(cost, findLowestCost(p, part, append(slices.Clip(replicas), spare), spares[index+1:]))
		}
	}
	return cost
}

func (m *model) applyMove(action Action) {
	partition := m.getPartition(action.PartitionID)
	if !partition.HasVoter(action.FromID) || partition.HasVoter(action.ToID) || !m.acceptsReplicas(*m.getNode(action.ToID)) && !m.canUseDrainedNode(action) {
		m.t.Fatalf("%+v moves a replica of %+v to %+v", action, partition, m.getNode(action.ToID))
	}
	if action.IsBalancing && partition.IsPinned && partition.LeaderID == action.FromID {
		m.t.Fatalf("%+v moves a pinned leader", action)
	}
	conflictCount := m.countZoneConflicts(partition)
	partition.Descriptor = proto.CloneOf(partition.Descriptor)
	partition.Voters[slices.Index(partition.Voters, action.FromID)] = action.ToID
	slices.Sort(partition.Voters)
	if m.countZoneConflicts(partition) > conflictCount && !m.getNode(action.FromID).IsDead && !m.allowsSharedZones {
		m.t.Fatalf("%+v puts replicas %v into one zone", action, partition.Voters)
	}
	if partition.LeaderID == action.FromID {
		partition.LeaderID = action.ToID
	}
}

// runUntilStable returns the number of rounds that had actions.
func (m *model) runUntilStable() (roundCount int) {
	const maxRoundCount = 2000
	for actions := Plan(m.State, m.settings); len(actions) > 0; actions = Plan(m.State, m.settings) {
		if roundCount++; roundCount > maxRoundCount {
			m.t.Fatalf("round %d still has actions %+v", roundCount, actions)
		}
		moveCounts := map[uint64]int{}
		for _, action := range actions {
			if action.Kind == ActionMoveReplica || action.Kind == ActionAddReplica {
				moveCounts[action.ToID]++
				moveCounts[m.getPartition(action.PartitionID).LeaderID]++
			}
		}
		for id, count := range moveCounts {
			if count > m.settings.MaxMovesPerNode {
				m.t.Fatalf("node %d takes part in %d moves, expected at most %d", id, count, m.settings.MaxMovesPerNode)
			}
		}
		for _, action := range actions {
			m.applyAction(action)
		}
	}
	return roundCount
}

// spread holds the lowest and the highest count among the eligible nodes.
type spread struct{ low, high int }

func (m *model) measureSpreads() (replicas, leaders, peers spread) {
	p := newPlanner(m.State, m.settings)
	leaderCounts := map[uint64]int{}
	for _, partition := range m.Partitions[:len(m.Partitions)-1] {
		leaderCounts[partition.LeaderID]++
	}
	measure := func(getCount func(*node) int) spread {
		var counts []int
		for _, n := range p.eligible {
			counts = append(counts, getCount(n))
		}
		return spread{slices.Min(counts), slices.Max(counts)}
	}
	return measure(func(n *node) int { return int(n.replicaWeight) }), measure(func(n *node) int { return leaderCounts[n.ID] }),
		measure(func(n *node) int { return len(n.peers) })
}
