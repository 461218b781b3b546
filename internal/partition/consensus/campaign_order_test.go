package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFirstCandidatesSpreadOverEveryLoop(t *testing.T) {
	const partitionsPerLoop = 600
	for candidateCount := 2; candidateCount <= 5; candidateCount++ {
		candidateIDs := []uint64{1, 2, 3, 4, 5}[:candidateCount]
		for loopCount := uint64(1); loopCount <= 16; loopCount++ {
			for loopIndex := range loopCount {
				leaderCounts := make([]int, candidateCount)
				for index := range uint64(partitionsPerLoop) {
					leaderCounts[slices.IndexFunc(candidateIDs, func(id uint64) bool {
						return Electorate{}.rankCandidate((index+1)*loopCount+loopIndex, id, candidateIDs) == 0
					})]++
				}
				require.LessOrEqual(t, slices.Max(leaderCounts), partitionsPerLoop/candidateCount*3/2,
					"leaders %v on loop %d of %d", leaderCounts, loopIndex, loopCount)
			}
		}
	}
}

func TestOrderMatchesFormatVersion4UntilActivation(t *testing.T) {
	candidateIDs := []uint64{0, 1, 2}
	for partitionID := range uint64(100) {
		require.Zero(t, Electorate{HasUnshiftedOrder: true}.rankCandidate(partitionID, partitionID%3, candidateIDs), "partition %d", partitionID)
	}
}
