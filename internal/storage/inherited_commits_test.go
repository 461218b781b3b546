package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

func splitOffChild(p *Partition, key string, childID uint64) *Partition {
	applyCommand(p, &logpb.Command{Body: &logpb.Command_Split{Split: &api.Split{Key: []byte(key), ChildId: childID}}})
	p.store.Flush()
	return p.store.Load(childID, 0)
}

func TestChildOfBusyPartitionInheritsAllCommitsFromTheTimeThatItStates(t *testing.T) {
	for _, count := range []int{100, 40_000} {
		memory, _, _ := newTestPartition(0)
		p := NewStore(memory, 64<<10).Load(1, 0)
		p.State.Partition.RangeGeneration = 1
		// All start times are in one window of a block.
		startTime, expectedIDs := testStartTime&^blockWindowMask, []api.TransactionID(nil)
		for index := range count {
			id := api.NewTransactionID(startTime+int64(index)*100_000, 1, 1)
			commitAt(p, id, id.StartTime())
			expectedIDs = append(expectedIDs, id)
		}
		child := splitOffChild(p, "f", 2)
		for _, descendant := range []*Partition{child, splitOffChild(child, "k", 3)} {
			inherited := descendant.Outcomes.listInheritedCommits()
			require.GreaterOrEqual(t, len(inherited), min(count, 15_000))
			omittedCount, inheritedFrom := count-len(inherited), descendant.State.InheritedFrom
			for index, commit := range inherited {
				require.Equal(t, expectedIDs[omittedCount+index][:], commit.TransactionId)
			}
			if omittedCount == 0 {
				require.EqualValues(t, CompleteInheritance, inheritedFrom)
			} else {
				require.Greater(t, inheritedFrom, expectedIDs[omittedCount-1].StartTime())
				require.LessOrEqual(t, inheritedFrom, expectedIDs[omittedCount].StartTime())
			}
		}
	}
}
