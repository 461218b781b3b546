package unsaferecovery

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
)

// Both logs split partition 1 at "f". It resumes from node 1, and its child has inherited no record.
func TestStateDependsOnLogOfChildWithoutInheritedRecord(t *testing.T) {
	parent, child := &api.Descriptor{Id: 1, End: []byte("f"), RangeGeneration: 2}, &api.Descriptor{Id: 3, Start: []byte("f"), RangeGeneration: 2}
	replica := &api.ReplicaStatus{Log: &api.RecoveryReply{Partition: parent}}
	parentHolders := map[uint64]*recordHolder{1: {nodeID: 1, partition: parent, keptRanges: []*api.Descriptor{parent}}, 2: {nodeID: 2, partition: parent}}
	for _, test := range []struct {
		childNodeID     uint64
		recordNodeIDs   []uint64
		state, expected string
	}{
		{1, []uint64{1}, api.CommittedState, api.CommittedState},
		{1, []uint64{2}, api.DiscardedState, api.DiscardedState},
		{2, []uint64{1}, api.CommittedState, unknownState},
		{2, []uint64{2}, api.DiscardedState, unknownState},
		{2, []uint64{1, 2}, api.CommittedState, api.CommittedState},
		{4, []uint64{2}, api.DiscardedState, unknownState},
	} {
		transaction := &IncompleteTransaction{Participants: []uint64{1}, States: map[uint64]string{1: test.state}}
		for _, nodeID := range test.recordNodeIDs {
			transaction.holders = append(transaction.holders, parentHolders[nodeID])
		}
		plan := &Plan{
			Partitions:       []*PartitionRecovery{{Partition: parent, LostVoters: []uint64{2}, source: replica}},
			survey:           &admin.Survey{Partitions: map[uint64]*api.Descriptor{1: parent, 3: child}, Replicas: map[uint64]map[uint64]*api.ReplicaStatus{1: {1: replica, 2: replica}}},
			transactions:     map[api.TransactionID]*IncompleteTransaction{transaction.ID: transaction},
			survivingHolders: []*recordHolder{{nodeID: test.childNodeID, partition: child, keptRanges: []*api.Descriptor{child}}},
		}
		if actual := plan.ListTransactions()[0].States[1]; actual != test.expected {
			t.Errorf("%+v: the state is %q", test, actual)
		}
	}
}
