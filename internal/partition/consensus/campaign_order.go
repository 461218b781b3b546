package consensus

import "github.com/handoffdb/handoffdb/api"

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
	for offset := partitionID; equalIDs[offset%uint64(len(equalIDs))] != selfID; offset++ {
		rank++
	}
	return rank
}
