package placement

import (
	"math"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/topology"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

// A round has up to maxActionsPerKind, or maxActionsPerNode times the node count. That bounds its
// requests, and the time to plan them.
const maxActionsPerKind, maxActionsPerNode = 256, 8

// Plan returns the next actions. It does not modify state, and equal arguments
// give equal results.
func Plan(state State, settings Settings) []Action {
	p := newPlanner(state, settings)
	p.planDecommissions()
	p.planEvacuations()
	p.countOverdueMoves()
	p.planRepairs()
	p.planGrowth()
	p.planShrinkage()
	p.planHotPartitions()
	p.planSplits()
	p.planReplicaBalance()
	p.planLeaderBalance()
	p.planFormat()
	p.planMemberUpdates()
	return p.actions
}

// planner holds the cluster as it will be after the moves in progress and the
// actions planned so far.
type planner struct {
	Settings
	state State
	nodes []*node
	// eligible holds the nodes that may receive replicas.
	eligible []*node
	// eligibleOrDrained also holds those that receive only the replicas that the policy needs there.
	eligibleOrDrained []*node
	partitions        []*partition
	topology          topology.Topology
	// margins are those before the actions.
	margins fillMargins

	actions      []Action
	actionCounts map[ActionKind]int
}

type node struct {
	Node
	location   topology.Location
	leaderRank int
	// acceptsReplicas is also set for a node that is drained with its whole zone or region.
	acceptsReplicas bool
	// replicaWeight excludes the replicas that are leaving.
	replicaWeight float64
	// diskShare is the node's capacity as a multiple of the mean.
	diskShare float64
	// isListed is set if any descriptor lists the node.
	isListed bool
	// peers counts the user partitions shared with each other node.
	peers map[*node]int
	// moveLoad sums getMoveLoad over the learners that the node feeds or holds, if they can catch up.
	moveLoad float64
	// overdueLoad is that of the overdue learners that it feeds. They may never catch up, so they
	// are added to moveLoad only after the evacuations are planned.
	overdueLoad float64

	led           []*partition
	leaderLoad    float64
	transferCount int
}

type partition struct {
	*Partition
	leader *node
	// replicas excludes leaving, which may be nil.
	replicas []*node
	leaving  *node
	// voterCount is what the policy requires.
	voterCount int
	// hasAction keeps a round from changing a partition twice.
	hasAction bool
}

func (p *partition) isMetadata() bool { return p.Id == api.MetadataPartitionID }

// isSettled reports whether optional changes are safe.
func (p *partition) isSettled() bool {
	return !p.hasAction && p.leaving == nil && p.hasCaughtUp() &&
		!slices.ContainsFunc(p.replicas, func(n *node) bool { return !n.IsLive || n.IsStalled })
}

// isLost reports whether the replica on n will not catch up again.
func (p *partition) isLost(n *node) bool {
	if slices.Contains(p.BlockedIDs, n.ID) {
		return true
	}
	if n.IsStalled {
		return p.isCatchingUp(n.ID) && (n.HasLastingStall || !n.isActive())
	}
	return n.IsDead || !n.IsLive && !n.isActive()
}

func newPlanner(state State, settings Settings) *planner {
	p := &planner{Settings: settings, state: state, actionCounts: map[ActionKind]int{}}
	nodesByID := p.addNodes()
	getNode := func(id uint64) *node {
		// A node that joined during the observation is neither live nor dead.
		if nodesByID[id] == nil {
			nodesByID[id] = &node{Node: Node{ID: id}, diskShare: 1, peers: map[*node]int{}}
		}
		return nodesByID[id]
	}
	for index := range state.Partitions {
		added := &partition{Partition: &state.Partitions[index], leader: getNode(state.Partitions[index].LeaderID)}
		added.voterCount = p.getVoterCount(added)
		for _, id := range added.ListReplicas() {
			n := getNode(id)
			if n.isListed = true; id == added.Leaving {
				added.leaving = n
				continue
			}
			added.replicas = append(added.replicas, n)
			added.countMove(n, p.getMoveLoad(added))
		}
		added.countReplicas(1)
		p.partitions = append(p.partitions, added)
	}
	p.setDiskShares()
	p.margins = p.measureFillMargins()
	return p
}

// addNodes returns the nodes of the state by ID.
func (p *planner) addNodes() map[uint64]*node {
	drains := topology.Census{}
	for _, member := range p.state.Nodes {
		if member.IsLive && member.isActive() {
			drains.AddNode(member.Zone, member.IsDraining)
		}
	}
	p.topology = topology.New(p.listZones(func(n *Node) bool { return !n.isRemoved() }), p.state.Policy)
	nodesByID := make(map[uint64]*node, len(p.state.Nodes))
	for _, member := range p.state.Nodes {
		n := &node{Node: member, diskShare: 1, peers: map[*node]int{}, location: p.topology.LocateZone(member.Zone), leaderRank: p.state.Policy.RankZone(member.Zone)}
		p.nodes, nodesByID[n.ID] = append(p.nodes, n), n
		member.IsDraining = member.IsDraining && !drains.IsFullyAffected(member.Zone)
		if n.acceptsReplicas = member.isEligible(); n.acceptsReplicas {
			p.eligible = append(p.eligible, n)
		}
		if member.IsDraining = false; member.isEligible() {
			p.eligibleOrDrained = append(p.eligibleOrDrained, n)
		}
	}
	return nodesByID
}

func (p *planner) listZones(isIncluded func(*Node) bool) (zones []string) {
	for _, member := range p.state.Nodes {
		if isIncluded(&member) {
			zones = append(zones, member.Zone)
		}
	}
	return zones
}

func (p *planner) getVoterCount(part *partition) int {
	if part.isMetadata() && format.IsActive(format.ClusterPolicy, p.state.FormatVersion) {
		// Without a dead node's replacement, four voters would remain, of which two may share a zone.
		return p.topology.GetMetadataVoterCount(p.listZones(func(n *Node) bool { return n.isActive() && !n.IsDead }))
	}
	return p.state.Policy.GetVoterCount()
}

// countMove counts the replica on n if the leader is sending it data. A move from a dead node
// has no leaving replica, only its learner.
func (p *partition) countMove(n *node, load float64) {
	if !p.isCatchingUp(n.ID) || !n.IsLive || n.IsStalled || slices.Contains(p.UnreachableIDs, n.ID) {
		return
	}
	if n.moveLoad += load; slices.Contains(p.OverdueIDs, n.ID) {
		p.leader.overdueLoad += load
	} else {
		p.leader.moveLoad += load
	}
}

func (p *planner) countOverdueMoves() {
	for _, n := range p.nodes {
		n.moveLoad += n.overdueLoad
	}
}

// countReplicas adds delta to the counts that the partition contributes to.
func (p *partition) countReplicas(delta int) {
	if p.isMetadata() {
		return
	}
	for _, n := range p.replicas {
		n.replicaWeight += float64(delta) * p.getWeight()
		for _, peer := range p.replicas {
			if peer == n {
				continue
			}
			if n.peers[peer] += delta; n.peers[peer] == 0 {
				delete(n.peers, peer)
			}
		}
	}
}

func (p *planner) hasCapacity(kind ActionKind) bool {
	return p.actionCounts[kind] < max(maxActionsPerKind, maxActionsPerNode*len(p.eligible))
}

func (p *planner) addAction(action Action) {
	if p.hasCapacity(action.Kind) {
		p.actionCounts[action.Kind]++
		p.actions = append(p.actions, action)
	}
}

// planDecommissions drains the nodes that are to be removed, and removes the empty ones.
func (p *planner) planDecommissions() {
	for _, n := range p.nodes {
		switch {
		case n.isActive() || n.isRemoved():
		case !n.isListed && p.state.IsComplete:
			p.addAction(Action{Kind: ActionRemoveNode, FromID: n.ID})
		case n.IsLive && !n.IsDraining:
			p.addAction(Action{Kind: ActionDrain, FromID: n.ID})
		}
	}
}

// planSplits splits at most one partition per node, since each pauses briefly.
func (p *planner) planSplits() {
	isSplitting := map[*node]bool{}
	for _, part := range p.partitions {
		if part.RowBytes > p.SplitBytes && !part.HasFailedSplit && part.isSettled() && !isSplitting[part.leader] {
			part.hasAction, isSplitting[part.leader] = true, true
			p.addAction(Action{Kind: ActionSplit, PartitionID: part.Id, FromID: part.LeaderID})
		}
	}
}

// planFormat raises the format version to the highest that all members support.
// An unreachable member could be running any build, so it blocks that.
func (p *planner) planFormat() {
	supported := uint32(math.MaxUint32)
	for _, n := range p.nodes {
		if n.isRemoved() {
			continue
		}
		supported = min(supported, n.MaxFormatVersion)
		// One node spreads the version to the others.
		if n.IsLive && n.FormatVersion < p.state.FormatVersion && n.MaxFormatVersion >= p.state.FormatVersion && p.actionCounts[ActionAnnounceFormat] == 0 {
			p.addAction(Action{Kind: ActionAnnounceFormat, ToID: n.ID, FormatVersion: p.state.FormatVersion})
		}
	}
	if supported > p.state.FormatVersion && supported != math.MaxUint32 {
		p.addAction(Action{Kind: ActionRaiseFormat, FormatVersion: supported})
	}
}

// planMemberUpdates announces the policy to one node, which spreads it, and ends the declared loss of a node that answers.
func (p *planner) planMemberUpdates() {
	for _, n := range p.nodes {
		if n.LacksPolicy && p.actionCounts[ActionAnnouncePolicy] == 0 {
			p.addAction(Action{Kind: ActionAnnouncePolicy, ToID: n.ID})
		}
		if n.IsLive && n.IsDeclaredLost {
			p.addAction(Action{Kind: ActionRevokeLoss, FromID: n.ID})
		}
	}
}
