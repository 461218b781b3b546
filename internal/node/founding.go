package node

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/topology"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// copysetsPerNode is the number of distinct replica sets that a founding node is
// in. Its 10 peers each take a tenth of its leaders in a failover, and each costs
// 10 pings a second. Five replicas double the peers. See journal/placement.md.
const copysetsPerNode = 5

// ComputeFoundingDigest hashes what PlanFounding's partitions depend on. It omits
// the addresses, which may change. The result must be the same in all builds.
func ComputeFoundingDigest(nodes []*api.NodeInfo, splitKeys [][]byte) string {
	hash := sha256.New()
	for _, node := range slices.SortedFunc(slices.Values(nodes), api.CompareNodes) {
		fmt.Fprintf(hash, "node %d %x\n", node.Id, node.Zone)
	}
	for _, key := range splitKeys {
		fmt.Fprintf(hash, "key %x\n", key)
	}
	return hex.EncodeToString(hash.Sum(nil)[:8])
}

// PlanFounding returns the founding directory. Each founder computes it once, when the
// cluster is initialized. Their builds may differ, so the result for given arguments must
// be the same in all builds. policy is nil if a founder lacks format.ClusterPolicy.
func PlanFounding(nodes []*api.NodeInfo, splitKeys [][]byte, policy *api.ClusterPolicy) (*peerpb.DirectoryUpdate, error) {
	if len(nodes) == 0 {
		return nil, fmt.Errorf("a cluster with %d split keys has no founding nodes", len(splitKeys))
	}
	plan := newFoundingPlan(slices.SortedFunc(slices.Values(nodes), api.CompareNodes), policy)
	voterCount, metadataVoterCount := policy.GetVoterCount(), api.ReplicaCount
	if policy != nil {
		metadataVoterCount = plan.topology.GetMetadataVoterCount(plan.zones)
	}
	copysetCount := (copysetsPerNode*len(nodes) + voterCount - 1) / voterCount
	copysets := make([][]*founder, min(copysetCount, len(splitKeys)+1))
	for index := range copysets {
		copysets[index] = plan.addCopyset(voterCount)
	}
	partitionCounts := make([]int, len(copysets))
	founding := &peerpb.DirectoryUpdate{Policy: policy}
	for _, f := range plan.founders {
		founding.Nodes = append(founding.Nodes, f.NodeInfo)
	}
	bounds := slices.Concat([][]byte{nil}, splitKeys, [][]byte{nil})
	for index, start := range bounds[:len(bounds)-1] {
		id, end := uint64(index+1), bounds[index+1]
		if index < len(splitKeys) && (api.ValidateKey(end) != nil || bytes.Compare(start, end) >= 0) {
			return nil, fmt.Errorf("split key %q is not a valid key above the previous one, %q", end, start)
		}
		founding.Partitions = append(founding.Partitions, newDescriptor(id, start, end, assignPartition(id, copysets, partitionCounts)))
	}
	founding.Partitions = append(founding.Partitions, newDescriptor(api.MetadataPartitionID, nil, nil, plan.addCopyset(metadataVoterCount)))
	return founding, nil
}

func newDescriptor(id uint64, start, end []byte, copyset []*founder) *api.Descriptor {
	partition := &api.Descriptor{Id: id, Start: start, End: end, Generation: 1, RangeGeneration: 1}
	for _, member := range copyset {
		partition.Voters = append(partition.Voters, member.Id)
	}
	return partition
}

// founder is a founding node and what the plan has given it so far.
type founder struct {
	*api.NodeInfo
	location   topology.Location
	leaderRank int
	// peers holds the other members of each of its copysets.
	peers                                   []*founder
	copysetCount, replicaCount, leaderCount int
}

type foundingPlan struct {
	founders []*founder
	zones    []string
	topology topology.Topology
	// random breaks ties. Its seed and algorithm are fixed.
	random *rand.PCG
}

func newFoundingPlan(nodes []*api.NodeInfo, policy *api.ClusterPolicy) *foundingPlan {
	zones := make([]string, len(nodes))
	for index, node := range nodes {
		if zones[index] = node.Zone; policy == nil {
			// A build without policies knows no regions, so each zone becomes one.
			zones[index] = hex.EncodeToString([]byte(node.Zone))
		}
	}
	plan := &foundingPlan{zones: zones, topology: topology.New(zones, policy), random: rand.NewPCG(1, 1)}
	for index, node := range nodes {
		plan.founders = append(plan.founders, &founder{NodeInfo: node, location: plan.topology.LocateZone(zones[index]), leaderRank: policy.RankZone(node.Zone)})
	}
	return plan
}

// addCopyset returns a new replica set in ID order.
func (p *foundingPlan) addCopyset(voterCount int) (copyset []*founder) {
	for range min(voterCount, len(p.founders)) {
		copyset = append(copyset, p.selectMember(copyset, voterCount))
	}
	for _, member := range copyset {
		member.copysetCount++
		member.peers = append(member.peers, copyset...)
	}
	slices.SortFunc(copyset, func(a, b *founder) int { return api.CompareNodes(a.NodeInfo, b.NodeInfo) })
	return copyset
}

// selectMember prefers, in this order, a node in other failure domains than the members
// of copyset, one in few copysets, and one that is not their peer yet.
func (p *foundingPlan) selectMember(copyset []*founder, voterCount int) (selected *founder) {
	var locations []topology.Location
	for _, member := range copyset {
		locations = append(locations, member.location)
	}
	lowestCost := [4]uint64{math.MaxUint64}
	for _, candidate := range p.founders {
		cost := [4]uint64{uint64(p.topology.GetReplicaCost(candidate.location, locations, voterCount)), uint64(candidate.copysetCount), 0, 0}
		// The first copysets follow the ID order. The later, random ones interlink them.
		if candidate.copysetCount > 0 {
			cost[3] = p.random.Uint64()
		}
		for _, member := range copyset {
			if slices.Contains(member.peers, candidate) {
				cost[2]++
			}
		}
		if slices.Compare(cost[:], lowestCost[:]) < 0 && !slices.Contains(copyset, candidate) {
			selected, lowestCost = candidate, cost
		}
	}
	return selected
}

// assignPartition returns the copyset that keeps the nodes' replica and leader
// counts, and the copysets' partitionCounts, most even.
func assignPartition(partitionID uint64, copysets [][]*founder, partitionCounts []int) []*founder {
	lowestCost, selected := math.MaxInt, 0
	for index, copyset := range copysets {
		cost := partitionCounts[index] + len(copyset)*predictLeader(partitionID, copyset).leaderCount
		for _, member := range copyset {
			cost += member.replicaCount
		}
		if cost < lowestCost {
			selected, lowestCost = index, cost
		}
	}
	partitionCounts[selected]++
	predictLeader(partitionID, copysets[selected]).leaderCount++
	for _, member := range copysets[selected] {
		member.replicaCount++
	}
	return copysets[selected]
}

// predictLeader returns the first voter to campaign: of those with the lowest leaderRank, the
// one at index partitionID modulo their number.
func predictLeader(partitionID uint64, copyset []*founder) *founder {
	preferred := make([]*founder, 0, api.MaxVoterCount)
	for _, member := range copyset {
		if len(preferred) > 0 && member.leaderRank < preferred[0].leaderRank {
			preferred = preferred[:0]
		}
		if len(preferred) == 0 || member.leaderRank == preferred[0].leaderRank {
			preferred = append(preferred, member)
		}
	}
	return preferred[partitionID%uint64(len(preferred))]
}
