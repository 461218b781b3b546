package sim

import (
	"cmp"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/directory"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/node"
	"github.com/handoffdb/handoffdb/internal/partition"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

var (
	ScaleNodeCount         = flag.Int("sim.scale-nodes", 48, "nodes of the large cluster in the tests of scale")
	ScalePartitionsPerNode = flag.Int("sim.scale-partitions-per-node", 5, "partitions per node in TestCostOfFeedAndSessionsIsFlat; other tests have 50")
)

const (
	PartitionsPerNode = 50
	// BaselineNodeCount is about the smallest cluster whose nodes have all their peers.
	BaselineNodeCount = 24
	// scaleZoneCount is the least number of zones.
	scaleZoneCount = 4
)

// ScaleRun is a large cluster whose traffic is counted.
type ScaleRun struct {
	*Cluster
	T              *testing.T
	PartitionCount int
	ControllerIDs  []uint64
	// retention, if not 0, replaces the default.
	Retention time.Duration
	// Policy, if not nil, is that of the founding, and makes the nodes run a cleanstop.Keeper.
	Policy  *api.ClusterPolicy
	Traffic Traffic
}

// Traffic counts what was sent during one phase.
type Traffic struct {
	// NodeMessageCounts holds the messages that each node sent, by node ID.
	NodeMessageCounts                map[uint64]int
	NodeBytes, DirectoryBytes        int
	ControllerBytes, ControllerCalls int
	// RoundCount counts the controller's observations.
	RoundCount, MetadataRequestCount int
}

// FormatSplitKey returns the first key of the partition with ID index+2.
func FormatSplitKey(index int) []byte { return fmt.Appendf(nil, "account/%010d", index) }

// StartFounders gives all nodes one shared founding directory, without which 1,000
// nodes would hold 50 million entries in one process.
func (r *ScaleRun) StartFounders(nodeCount int) {
	var nodes []*api.NodeInfo
	policy := cmp.Or(r.Policy, &api.ClusterPolicy{})
	zoneCount := uint64(max(scaleZoneCount, policy.GetVoterCount()))
	for id := uint64(1); id <= uint64(nodeCount); id++ {
		nodes = append(nodes, &api.NodeInfo{Id: id, Address: FormatAddress(id), Zone: fmt.Sprint(id % zoneCount), FormatVersion: format.LatestVersion})
	}
	var splitKeys [][]byte
	for index := range r.PartitionCount - 1 {
		splitKeys = append(splitKeys, FormatSplitKey(index))
	}
	founding, err := node.PlanFounding(nodes, splitKeys, policy)
	r.RequireSuccess("plan the founding", err)
	identity := api.NewRandomID(r.Random.Uint64)
	shared, replicas := directory.New(), make([]peerpb.DirectoryUpdate, nodeCount+1)
	for _, descriptor := range founding.Partitions {
		shared.AddPartition(descriptor)
		for _, id := range descriptor.Voters {
			replicas[id].Partitions = append(replicas[id].Partitions, descriptor)
		}
	}
	for _, info := range nodes {
		shared.AddNode(info)
	}
	shared.AddPolicy(r.Policy)
	r.keepsReceipts = r.Policy != nil
	nodeSettings := partition.DefaultSettings()
	nodeSettings.Retention = cmp.Or(r.Retention, nodeSettings.Retention)
	for _, info := range nodes {
		m := r.addMachine(node.Config{Node: info, SharedDirectory: shared, LoopCount: 1, Settings: nodeSettings}, time.Millisecond)
		storage.SaveClusterRecord(m.Image.Engine, &api.ClusterRecord{Identity: identity})
		storage.Initialize(m.Image.Engine, m.ID, &replicas[m.ID])
		r.Schedule(r.DrawDuration(0, 100*time.Millisecond), m.StartProcess)
	}
	settings := placement.DefaultSettings()
	settings.ReplaceAfter, settings.BalanceAfter = time.Second, time.Hour
	for _, id := range shared.GetRoute(api.MetadataPartitionID).Partition.Voters {
		r.ControllerIDs = append(r.ControllerIDs, r.GetMachine(id).StartController(settings).ID)
	}
}

func (r *ScaleRun) WaitForLeaders() {
	r.WaitUntil("every partition has a leader", func() error {
		leaderCount := 0
		for _, m := range r.Machines {
			if m.Process != nil {
				leaderCount += m.Process.Node.GetLeaderCount()
			}
		}
		if leaderCount != r.PartitionCount+1 {
			return fmt.Errorf("there are %d leaders", leaderCount)
		}
		return nil
	})
}
