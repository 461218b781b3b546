package placement

import "time"

const (
	// minReplicaBytes is what a smaller replica counts as, so that a cluster with little data
	// balances its replica counts.
	minReplicaBytes = 64 << 20
	// fillTolerance is the difference between two nodes' fills, as a fraction of the mean, that is not worth a move.
	fillTolerance = 0.1
	// moveBytesPerSecond is the rate for which each of a node's MaxMovesPerNode provides work.
	moveBytesPerSecond = 128 << 20
)

// getWeight returns the size of one replica, in units of minReplicaBytes.
func (p *Partition) getWeight() float64 { return max(1, float64(p.RowBytes)/minReplicaBytes) }

// getFill returns the weight of the node's replicas, plus addedWeight, per mean disk.
func (n *node) getFill(addedWeight float64) float64 {
	return (n.replicaWeight + addedWeight) / n.diskShare
}

// setDiskShares counts a node that reports no capacity as one with the mean.
func (p *planner) setDiskShares() {
	totalBytes, count := 0.0, 0.0
	for _, n := range p.eligible {
		if n.DiskBytes > 0 {
			totalBytes, count = totalBytes+float64(n.DiskBytes), count+1
		}
	}
	for _, n := range p.eligible {
		if n.DiskBytes > 0 {
			n.diskShare = float64(n.DiskBytes) / (totalBytes / count)
		}
	}
}

// fillMargins are the differences between two nodes' fills that balancing tolerates.
type fillMargins struct {
	// tolerance must remain after the weight of the moved replica is subtracted.
	tolerance float64
	// typical adds the weight of a mean replica.
	typical float64
}

func (p *planner) measureFillMargins() fillMargins {
	nodeWeight, partitionWeight := 0.0, 0.0
	for _, n := range p.eligible {
		nodeWeight += n.replicaWeight
	}
	for _, part := range p.partitions {
		partitionWeight += part.getWeight()
	}
	tolerance := fillTolerance * nodeWeight / float64(max(len(p.eligible), 1))
	return fillMargins{tolerance, tolerance + partitionWeight/float64(max(len(p.partitions), 1))}
}

// improvesFill reports whether a move lowers the sum over the nodes of replicaWeight times fill, by the tolerance.
func (p *planner) improvesFill(part *partition, from, to *node) bool {
	return from.getFill(-part.getWeight()/2)-to.getFill(part.getWeight()/2) > p.margins.tolerance
}

// getMoveLoad returns how much of one of a node's MaxMovesPerNode a copy of part takes. The rounds of a
// large cluster last for several seconds, so there a small partition takes less than one. The
// copies beyond a node's raftsnapshot.Slots wait in its queue.
func (p *planner) getMoveLoad(part *partition) float64 {
	roundSeconds := max(1, (time.Duration(len(p.eligible)) * intervalPerNode).Seconds())
	return min(1, max(1, float64(part.RowBytes)/moveBytesPerSecond)/roundSeconds)
}

func (p *planner) isBusy(n *node) bool { return n.moveLoad >= float64(p.MaxMovesPerNode) }
