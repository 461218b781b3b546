package consensus

import (
	"encoding/binary"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
)

// observation is all that a replica has shown since its previous observation.
type observation struct {
	state                        groupState
	messages, responses          []Message
	newEntries, committedEntries []raftlog.Entry
	hasSnapshot, needsRecord     bool
	confirmedRound               uint64
}

// libraryReplica is a replica that runs the Raft library for everything, as 702112f does.
type libraryReplica struct {
	node         *raft.RawNode
	storage      *raft.MemoryStorage
	appliedIndex uint64
}

func (r *libraryReplica) start(nodeID uint64, members *api.Descriptor) {
	node, err := raft.NewRawNode(&raft.Config{
		ID: nodeID, Storage: memberStorage{r.storage, members}, Applied: r.appliedIndex, Logger: raftLogger{},
		ElectionTick: math.MaxInt32 / 2, HeartbeatTick: 1, PreVote: true, MaxInflightMsgs: 1, MaxCommittedSizePerReady: maxApplyBytes,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
	})
	requireNoError(err)
	r.node = node
}

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

// memberStorage starts a node with the applied members.
type memberStorage struct {
	*raft.MemoryStorage
	members *api.Descriptor
}

func (s memberStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	state, _, err := s.MemoryStorage.InitialState()
	return state, newConfState(s.members), err
}

// stepMessage adds the two rules in which StepMessage is stricter than the library.
func (r *libraryReplica) stepMessage(message Message) {
	state, _, _ := r.storage.InitialState()
	if message.kind == KindPreVoteResponse && message.isRejection && message.term <= state.GetTerm() {
		return
	}
	if term, _ := r.storage.Term(message.commitIndex); message.kind == KindHeartbeat && term != message.term {
		message.commitIndex = 0
	}
	converted := message.toLibraryMessage()
	converted.Entries = toLibraryEntries(message.entries)
	_ = r.node.Step(converted)
}

func toLibraryEntries(entries []raftlog.Entry) (converted []*pb.Entry) {
	for _, entry := range entries {
		converted = append(converted, &pb.Entry{Index: &entry.Index, Term: &entry.Term, Data: entry.Data})
		if entry.IsConfiguration {
			converted[len(converted)-1].Type = pb.EntryConfChangeV2.Enum()
		}
	}
	return converted
}

func appendLibraryEntries(entries []raftlog.Entry, source []*pb.Entry) []raftlog.Entry {
	for _, entry := range source {
		entries = append(entries, raftlog.Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), IsConfiguration: entry.GetType() == pb.EntryConfChangeV2, Data: entry.Data})
	}
	return entries
}

// processOutput returns the messages that wait for a sync too.
func (r *libraryReplica) processOutput() (observed observation, unsynced []*pb.Message) {
	for r.node.HasReady() {
		ready := r.node.Ready()
		observed.needsRecord = observed.needsRecord || ready.MustSync
		for _, state := range ready.ReadStates {
			observed.confirmedRound = binary.BigEndian.Uint64(state.RequestCtx)
		}
		if ready.HardState != nil {
			requireNoError(r.storage.SetHardState(ready.HardState))
		}
		for _, message := range ready.Messages {
			switch message.GetType() {
			case pb.MsgStorageAppend:
				r.storeLog(message, &observed)
				unsynced = append(unsynced, message.Responses...)
			case pb.MsgStorageApply:
				r.applyEntries(message, &observed)
			case pb.MsgApp, pb.MsgSnap: // Package replication sends those.
			default:
				observed.messages = append(observed.messages, newMessage(message))
			}
		}
	}
	status := r.node.BasicStatus()
	observed.state = groupState{status.GetTerm(), status.GetVote(), status.GetCommit(), Role(status.RaftState), status.Lead}
	return observed, unsynced
}

func (r *libraryReplica) storeLog(task *pb.Message, observed *observation) {
	if task.Snapshot != nil {
		requireNoError(r.storage.ApplySnapshot(task.Snapshot))
		r.appliedIndex, observed.hasSnapshot = task.Snapshot.Metadata.GetIndex(), true
	}
	requireNoError(r.storage.Append(task.Entries))
	observed.newEntries = appendLibraryEntries(observed.newEntries, task.Entries)
	for _, response := range task.Responses {
		if response.GetType() != pb.MsgStorageAppendResp {
			observed.responses = append(observed.responses, newMessage(response))
		}
	}
}

func (r *libraryReplica) applyEntries(task *pb.Message, observed *observation) {
	for _, entry := range appendLibraryEntries(nil, task.Entries) {
		if r.appliedIndex = entry.Index; entry.IsConfiguration {
			r.node.ApplyConfChange(DecodeChange(entry).raft)
		}
		observed.committedEntries = append(observed.committedEntries, entry)
	}
	requireNoError(r.node.Step(task.Responses[0]))
}
