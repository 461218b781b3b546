package node

import (
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func planTestFounding(t *testing.T, nodeCount, zoneCount, partitionCount int) *peerpb.DirectoryUpdate {
	t.Helper()
	var nodes []*api.NodeInfo
	for index := range nodeCount {
		nodes = append(nodes, &api.NodeInfo{Id: uint64(index + 1)})
		if zoneCount > 0 {
			nodes[index].Zone = fmt.Sprint(index * zoneCount / nodeCount)
		}
	}
	var splitKeys [][]byte
	for index := range partitionCount - 1 {
		splitKeys = append(splitKeys, fmt.Appendf(nil, "%08d", index))
	}
	founding, err := PlanFounding(nodes, splitKeys, nil)
	if err != nil {
		t.Fatal(err)
	}
	return founding
}

func TestPlanFoundingBalancesAndBoundsPeers(t *testing.T) {
	for _, testCase := range []struct{ nodeCount, zoneCount, partitionCount int }{
		{1, 0, 4}, {2, 0, 4}, {3, 0, 16}, {3, 3, 1}, {4, 0, 16}, {5, 5, 100}, {10, 0, 500}, {12, 4, 7},
		{60, 3, 3000}, {100, 5, 5000}, {600, 3, 30000}, {1000, 4, 50000},
	} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			founding := planTestFounding(t, testCase.nodeCount, testCase.zoneCount, testCase.partitionCount)
			if count := len(founding.Partitions); count != testCase.partitionCount+1 || founding.Partitions[count-1].Id != api.MetadataPartitionID {
				t.Fatalf("plan has %d partitions, expected %d and then the metadata partition", count, testCase.partitionCount)
			}
			replicaCounts, leaderCounts := make([]int, testCase.nodeCount), make([]int, testCase.nodeCount)
			peers := map[uint64][]uint64{}
			for _, partition := range founding.Partitions {
				failureDomains := map[string]bool{}
				for _, id := range partition.Voters {
					if zone := founding.Nodes[id-1].Zone; zone != "" {
						failureDomains[zone] = true
					} else {
						failureDomains[fmt.Sprint(id)] = true
					}
				}
				if expected := min(api.ReplicaCount, testCase.nodeCount); len(failureDomains) != expected || !slices.IsSorted(partition.Voters) {
					t.Fatalf("partition %d has voters %v, expected %d sorted ones in distinct zones", partition.Id, partition.Voters, expected)
				}
				if partition.Id == api.MetadataPartitionID {
					continue
				}
				leaderCounts[partition.Voters[partition.Id%uint64(len(partition.Voters))]-1]++
				for _, id := range partition.Voters {
					replicaCounts[id-1]++
					peers[id] = append(peers[id], partition.Voters...)
				}
			}
			var peerCounts []int
			for ids := range maps.Values(peers) {
				slices.Sort(ids)
				peerCounts = append(peerCounts, len(slices.Compact(ids))-1)
			}
			t.Logf("peers %d to %d, replicas %d to %d, leaders %d to %d", slices.Min(peerCounts), slices.Max(peerCounts),
				slices.Min(replicaCounts), slices.Max(replicaCounts), slices.Min(leaderCounts), slices.Max(leaderCounts))
			if low, high := slices.Min(peerCounts), slices.Max(peerCounts); high > 12 || low < 8 && testCase.nodeCount >= 60 {
				t.Errorf("nodes have %d to %d peers, expected at most 12, and at least 8 in a large cluster", low, high)
			}
			for name, counts := range map[string][]int{"replica": replicaCounts, "leader": leaderCounts} {
				if low, high := slices.Min(counts), slices.Max(counts); high-low > 2+high/10 {
					t.Errorf("%s counts range from %d to %d, expected a difference of at most %d", name, low, high, 2+high/10)
				}
			}
		})
	}
}

func TestPlanFoundingIsEqualInAllBuilds(t *testing.T) {
	const expected = 0x1ce41732
	checksum := crc32.NewIEEE()
	for _, partition := range planTestFounding(t, 20, 4, 100).Partitions {
		fmt.Fprint(checksum, partition.Id, partition.Voters)
	}
	if actual := checksum.Sum32(); actual != expected {
		t.Errorf("plan has checksum %#x, expected %#x", actual, expected)
	}
}

func TestPlanFoundingRejectsBadInput(t *testing.T) {
	nodes := []*api.NodeInfo{{Id: 1}}
	for _, splitKeys := range [][][]byte{{nil}, {[]byte("b"), []byte("a")}, {[]byte("a"), []byte("a")}} {
		if _, err := PlanFounding(nodes, splitKeys, nil); err == nil {
			t.Errorf("split keys %q were accepted, expected an error", splitKeys)
		}
	}
	if _, err := PlanFounding(nil, nil, nil); err == nil {
		t.Error("a cluster without nodes was accepted, expected an error")
	}
}
