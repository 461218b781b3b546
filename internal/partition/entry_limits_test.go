package partition

import (
	"bytes"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

func newNodeWithVoters(voters ...uint64) *testNode {
	node := &testNode{engine: engine.NewMemory()}
	storage.Initialize(node.engine, 1, &peerpb.DirectoryUpdate{Partitions: []*api.Descriptor{{Id: 1, RangeGeneration: 1, Voters: voters}}})
	return node
}

func newChunkCommand(byteCount int) *logpb.Command {
	chunk := &logpb.HandoffChunk{FormatVersion: storage.HandoffFormatVersion, First: true, Contexts: make([]byte, byteCount)}
	return &logpb.Command{Body: &logpb.Command_Handoff{Handoff: chunk}}
}

// proposeAsSoleVoter proposes entries of the given sizes in one turn. It returns how many
// are applied, and the size of the largest record in the node's log.
func proposeAsSoleVoter(t *testing.T, byteCounts ...int) (appliedCount, maxRecordBytes int) {
	node := newNodeWithVoters(1)
	r := node.start(t).workers[0].replicasByID[1]
	node.loop.Post(func() {
		r.election.StartCampaign(r.worker.view)
		r.markDirty()
	})
	node.runUntilIdle()
	node.loop.Post(func() {
		for _, byteCount := range byteCounts {
			r.leader.Propose(newChunkCommand(byteCount), func(storage.Effects) { appliedCount++ })
		}
	})
	node.runUntilIdle()
	if r.leader == nil || !r.leader.isServing() {
		t.Fatal("the partition has no serving leader")
	}
	for _, record := range node.records {
		maxRecordBytes = max(maxRecordBytes, len(record))
	}
	return appliedCount, maxRecordBytes
}

func TestLeaderLogsNoEntryAboveTransportLimit(t *testing.T) {
	if appliedCount, recordBytes := proposeAsSoleVoter(t, 1, api.MaxPeerMessageBytes, 1); appliedCount > 0 || recordBytes > 1<<10 {
		t.Errorf("%d entries are applied and a record has %d bytes, expected none of the batch", appliedCount, recordBytes)
	}
}

func TestManyLargeProposalsAreLoggedInBoundedRecords(t *testing.T) {
	const entryCount, expectedBytes = 20, 40 << 20
	appliedCount, recordBytes := proposeAsSoleVoter(t, slices.Repeat([]int{api.MaxRequestBytes}, entryCount)...)
	if appliedCount != entryCount || recordBytes > expectedBytes {
		t.Errorf("%d entries are applied and a record has %d bytes, expected %d and at most %d", appliedCount, recordBytes, entryCount, expectedBytes)
	}
}

func TestRestartErasesEntryThatCouldNotBeReplicated(t *testing.T) {
	small, oversized := api.MustMarshal(newChunkCommand(1)), api.MustMarshal(newChunkCommand(api.MaxPeerMessageBytes))
	testCases := []struct {
		voters   []uint64
		expected []int
	}{
		{[]uint64{1, 2, 3}, []int{len(small), 0, 0}},
		// A sole voter may have acknowledged the entry.
		{[]uint64{1}, []int{len(small), len(oversized), len(small)}},
	}
	for _, testCase := range testCases {
		node := newNodeWithVoters(testCase.voters...)
		entries := []*logpb.LogEntry{{Term: 2, Data: small}, {Term: 2, Data: oversized}, {Term: 2, Data: small}}
		node.Append(api.MustMarshal(&logpb.LogBatch{Records: []*logpb.LogRecord{{PartitionId: 1, Term: 2, Commit: 1, FirstIndex: 2, Entries: entries}}}), func() {})
		node.start(t)
		replayed := &raftlog.Log{}
		for _, encoded := range node.records {
			for _, record := range api.MustUnmarshal(encoded, &logpb.LogBatch{}).Records {
				replayed.ReplayRecord(record)
			}
		}
		for offset, expected := range testCase.expected {
			if entry := replayed.ListAfter(replayed.GetBaseIndex())[offset]; len(entry.Data) != expected || entry.Term != 2 {
				t.Errorf("voters %v: entry %d has %d bytes and term %d, expected %d and 2", testCase.voters, entry.Index, len(entry.Data), entry.Term, expected)
			}
		}
	}
}

func TestFollowerAppliesBacklogOfCostlyEntriesInSeveralTurns(t *testing.T) {
	const creditCount, maxTurnEntryCount = 200, 64
	node := newNodeWithVoters(1, 2, 3)
	replicaStore := node.start(t)
	var entries []*logpb.LogEntry
	write := &api.Mutation{Key: []byte("a"), Value: append([]byte("0"), bytes.Repeat([]byte(" "), api.MaxValueBytes/2)...)}
	for index := range uint64(1 + creditCount) {
		id := api.NewTransactionID(1, index, 1)
		command := &logpb.Command{Body: &logpb.Command_Commit{Commit: &logpb.TransactionRecord{Id: id[:], Writes: []*api.Mutation{write}}}}
		entries = append(entries, &logpb.LogEntry{Term: 2, Data: api.MustMarshal(command)})
		write = &api.Mutation{Kind: api.MutationKind_MUTATION_KIND_ADD, Key: write.Key, Delta: 1}
	}
	lastIndex := uint64(1 + len(entries))
	appendRequest := &pb.Message{
		Type: pb.MsgApp.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(2)), Index: new(uint64(1)), LogTerm: new(uint64(1)), Commit: &lastIndex,
	}
	envelope := &peerpb.RaftMessage{Message: api.MustMarshal(appendRequest), Entries: entries}
	replicaStore.HandlePeerMessage(2, &peerpb.PeerMessage{PartitionId: 1, Body: &peerpb.PeerMessage_Raft{Raft: envelope}})
	r := replicaStore.workers[0].replicasByID[1]
	for node.loop.GetBacklog() > 0 {
		previousIndex := r.getAppliedIndex()
		if node.loop.RunTurn(); r.getAppliedIndex()-previousIndex > maxTurnEntryCount {
			t.Fatalf("one turn applied %d entries, expected at most %d", r.getAppliedIndex()-previousIndex, maxTurnEntryCount)
		}
	}
	if r.getAppliedIndex() != lastIndex {
		t.Errorf("applied index is %d, expected %d", r.getAppliedIndex(), lastIndex)
	}
}
