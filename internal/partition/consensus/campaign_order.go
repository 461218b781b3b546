package consensus

import (
	"math/bits"

	"github.com/handoffdb/handoffdb/api"
)

// rankCandidate returns how many of candidateIDs campaign before selfID, which is among them. Preferred
// regions go first. Within one, the order rotates with partitionID, so a failed node's leaders spread out.
func (e Electorate) rankCandidate(partitionID, selfID uint64, candidateIDs []uint64) (rank int) {
	equalIDs := make([]uint64, 0, api.MaxVoterCount)
	for _, id := range candidateIDs {
		if difference := e.View[id].LeaderRank - e.View[selfID].LeaderRank; difference < 0 {
			rank++
		} else if difference == 0 {
			equalIDs = append(equalIDs, id)
		}
	}
	for offset := e.getRotation(partitionID, uint64(len(equalIDs))); equalIDs[offset%uint64(len(equalIDs))] != selfID; offset++ {
		rank++
	}
	return rank
}

// getRotation returns an offset that differs, modulo count, within each block of count consecutive partition IDs.
// The ID alone could give all partitions of a loop the same first candidate, since it also selects the loop.
// Each block is therefore shifted by its Fibonacci hash, which spreads any arithmetic progression.
func (e Electorate) getRotation(partitionID, count uint64) uint64 {
	if e.HasUnshiftedOrder {
		return partitionID
	}
	const inverseGoldenRatio = 0x9E3779B97F4A7C15
	shift, _ := bits.Mul64((partitionID-1)/count*inverseGoldenRatio, count)
	return partitionID%count + shift
}
