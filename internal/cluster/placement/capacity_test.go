package placement

import (
	"slices"
	"testing"
)

func TestNodesFillInProportionToDisks(t *testing.T) {
	const maxRatio = 1.25
	for _, testCase := range []struct {
		name      string
		nodeCount int
		// The nodes of each zone have these disks in turn, in TiB.
		diskSizes []uint64
		// The partitions of node 1 are this many times as large as the others.
		sizeFactor uint64
	}{
		{"unequal disks", 18, []uint64{1, 2, 4}, 1},
		{"unequal disks in a large cluster", 90, []uint64{1, 2, 4}, 1},
		{"one small disk per zone", 12, []uint64{1, 8, 8, 8}, 1},
		{"unequal partitions", 18, []uint64{1}, 8},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			m := newModel(t, testCase.nodeCount, 3, 60*testCase.nodeCount)
			for index := range m.Nodes {
				m.Nodes[index].DiskBytes = testCase.diskSizes[index/3%len(testCase.diskSizes)] << 40
			}
			for index := range m.Partitions[:len(m.Partitions)-1] {
				if m.Partitions[index].RowBytes = 100 << 20; m.Partitions[index].HasVoter(1) {
					m.Partitions[index].RowBytes *= testCase.sizeFactor
				}
			}
			requireEvenFills := func(event string) {
				m.runUntilStable()
				usedBytes := map[uint64]float64{}
				for _, partition := range m.Partitions {
					for _, id := range partition.Voters {
						usedBytes[id] += float64(partition.RowBytes)
					}
				}
				// Each zone has one copy of the data, whatever its disks.
				for zoneIndex := range 3 {
					var fills []float64
					for _, n := range m.Nodes {
						if n.IsLive && n.Zone == formatZone(zoneIndex, 3) {
							fills = append(fills, 100*usedBytes[n.ID]/float64(n.DiskBytes))
						}
					}
					if slices.Max(fills) > maxRatio*slices.Min(fills) {
						t.Errorf("after %s, the disks of zone %d are %.2f percent full, expected a ratio of at most %g", event, zoneIndex, fills, maxRatio)
					}
				}
				_, _, peers := m.measureSpreads()
				t.Logf("%s: %v, peers %v", event, m.actionCounts, peers)
			}
			requireEvenFills("the founding")
			m.killNode(9)
			requireEvenFills("the death of a node")
		})
	}
}
