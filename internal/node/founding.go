package node

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// replicaCount is the number of replicas of a partition, if there are that many nodes.
const replicaCount = 3

// planCluster returns the founding directory. Every founding node computes the
// same one, so no node has to create the cluster for the others.
func planCluster(nodes []*api.NodeInfo, splitKeys [][]byte) (*api.DirectoryUpdate, error) {
	nodes = slices.SortedFunc(slices.Values(nodes), func(a, b *api.NodeInfo) int { return cmp.Compare(a.Id, b.Id) })
	founding := &api.DirectoryUpdate{Nodes: nodes}
	if len(nodes) == 0 {
		return founding, nil
	}
	bounds := slices.Concat([][]byte{nil}, splitKeys, [][]byte{nil})
	for index, start := range bounds[:len(bounds)-1] {
		end := bounds[index+1]
		if index < len(splitKeys) && (api.ValidateKey(end) != nil || bytes.Compare(start, end) >= 0) {
			return nil, fmt.Errorf("split key %q is not a valid key above the previous one, %q", end, start)
		}
		partition := &api.Descriptor{Id: uint64(index + 1), Start: start, End: end, Generation: 1, RangeGeneration: 1}
		for offset := range min(replicaCount, len(nodes)) {
			partition.Voters = append(partition.Voters, nodes[(index+offset)%len(nodes)].Id)
		}
		slices.Sort(partition.Voters)
		founding.Partitions = append(founding.Partitions, partition)
	}
	return founding, nil
}
