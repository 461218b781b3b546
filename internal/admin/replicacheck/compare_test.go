package replicacheck

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

// newDigest has one segment for each letter of starts after the first, and its hash in hashes.
func newDigest(starts string, hashes ...uint64) *api.ReplicaDigest {
	digest := &api.ReplicaDigest{Index: 7, Hashes: map[string]uint64{"state": 1}}
	for index, hash := range hashes {
		digest.Segments = append(digest.Segments, &api.RowSegment{Start: []byte(starts[max(index-1, 0):index]), Hash: hash})
	}
	return digest
}

func TestComparisonNamesDeviatingReplicas(t *testing.T) {
	intact, later, withOutcome := newDigest("dgk", 1, 2, 3, 4), newDigest("dgk", 5, 5, 5, 5), newDigest("dgk", 1, 2, 3, 4)
	later.Index, withOutcome.Hashes["outcomes"] = 9, 1
	testCases := []struct {
		name     string
		digests  []*api.ReplicaDigest
		expected string
	}{
		{"equal", []*api.ReplicaDigest{intact, intact, intact}, `[]`},
		{"changed row", []*api.ReplicaDigest{newDigest("dgk", 1, 9, 3, 4), intact, intact}, `[{differs 1 it differs from nodes [2 3] in the rows from "d" to "g"}]`},
		{"missing first row of a segment", []*api.ReplicaDigest{intact, intact, newDigest("dk", 1, 2, 4)}, `[{differs 3 it differs from nodes [1 2] in the rows from "d" to "k"}]`},
		{"first and last row", []*api.ReplicaDigest{intact, newDigest("dgk", 9, 2, 3, 9), intact}, `[{differs 2 it differs from nodes [1 3] in the rows from "a" to "z"}]`},
		{"further outcome", []*api.ReplicaDigest{intact, withOutcome, intact}, `[{differs 2 it differs from nodes [1 3] in the outcomes}]`},
		{"damage", []*api.ReplicaDigest{intact, {Index: 7, Damage: "checksum mismatch"}, intact}, `[{damaged 2 checksum mismatch}]`},
		{"other entry", []*api.ReplicaDigest{later, intact, intact}, `[{unchecked 1 its digest is of index 9, expected 7}]`},
		{"no majority", []*api.ReplicaDigest{intact, nil, withOutcome}, `[{unchecked 2 unreachable} ` +
			`{differs 1 no majority agrees, and it differs from node 3 in the outcomes} {differs 3 no majority agrees, and it differs from node 1 in the outcomes}]`},
	}
	for _, testCase := range testCases {
		var answers []replicaAnswer
		for index, digest := range testCase.digests {
			if answers = append(answers, replicaAnswer{nodeID: uint64(index + 1), digest: digest}); digest == nil {
				answers[index].err = errors.New("unreachable")
			}
		}
		actual := compareReplicas(&api.Descriptor{Start: []byte("a"), End: []byte("z")}, answers)
		require.Equal(t, testCase.expected, fmt.Sprint(actual.Problems), testCase.name)
	}
}

func TestEachPartitionIsDueOncePerIntervalAndRoundsAreEven(t *testing.T) {
	const partitionCount, step = 3000, DefaultInterval / roundCount
	dueCounts, startTime := map[uint64]int{}, time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()
	for round := range int64(roundCount) {
		count := 0
		for id := uint64(1); id <= partitionCount; id++ {
			if isDue(id, DefaultInterval, startTime+round*int64(step), startTime+(round+1)*int64(step)) {
				dueCounts[id]++
				count++
			}
		}
		require.LessOrEqual(t, count, 2*partitionCount/roundCount, "partitions in round %d", round)
	}
	for id := uint64(1); id <= partitionCount; id++ {
		require.Equal(t, 1, dueCounts[id], "checks of partition %d", id)
	}
}
