package unsaferecovery

import (
	"slices"
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

func TestAncestorsFollowFromRangeGenerations(t *testing.T) {
	// Partitions 1 and 2 were founded. Then 2 split off 3 and 4, and 3 split off 5.
	partitions := []*api.Descriptor{
		{Id: 1, End: []byte("b"), RangeGeneration: 1},
		{Id: 2, Start: []byte("b"), End: []byte("c"), RangeGeneration: 3},
		{Id: 4, Start: []byte("c"), End: []byte("d"), RangeGeneration: 3},
		{Id: 3, Start: []byte("d"), End: []byte("e"), RangeGeneration: 3},
		{Id: 5, Start: []byte("e"), RangeGeneration: 3},
	}
	for index, expected := range [][]uint64{nil, nil, {2}, {2}, {2, 3}} {
		if actual := listAncestors(partitions, partitions[index]); !slices.Equal(actual, expected) {
			t.Errorf("the ancestors of partition %d are %v, expected %v", partitions[index].Id, actual, expected)
		}
	}
	// The descriptor of partition 2 is from before its second split.
	partitions[1].End, partitions[1].RangeGeneration = []byte("d"), 2
	if actual, expected := listAncestors(partitions, partitions[4]), []uint64{2, 4, 3}; !slices.Equal(actual, expected) {
		t.Errorf("the possible ancestors of partition 5 are %v, expected %v", actual, expected)
	}
}
