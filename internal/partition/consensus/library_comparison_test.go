package consensus

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

const comparedNodeCount = 5

var comparisonSeedCount = flag.Uint64("consensus.seed-count", 150, "number of seeds of TestGroupMatchesLibrary")

// replicaPair gives each input to a Group and to the library.
type replicaPair struct {
	group     Group
	log       raftlog.Log
	state     *logpb.PartitionState
	library   libraryReplica
	lastRound uint64
	// unsynced has what waits for the disk, in order.
	unsynced []pendingSync
}

type pendingSync struct {
	outputs          []*Output
	libraryResponses []*pb.Message
}

// comparison is one partition on a network that loses, repeats and reorders messages.
type comparison struct {
	t        *testing.T
	random   *rand.Rand
	replicas []*replicaPair
	inFlight []Message
	// snapshotStates has the state of each snapshot message, by its index.
	snapshotStates map[uint64]*logpb.PartitionState
	eventCounts    map[string]int
}

func TestGroupMatchesLibrary(t *testing.T) {
	eventCounts := map[string]int{}
	for seed := range *comparisonSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := &comparison{t: t, random: rand.New(rand.NewPCG(seed, 0)), snapshotStates: map[uint64]*logpb.PartitionState{}, eventCounts: eventCounts}
			c.addReplicas([]uint64{1, 2, 3, 4, 5}[:3+seed%3])
			for range 5000 {
				c.runStep()
			}
		})
	}
	t.Log(eventCounts)
	for _, event := range []string{"commit", "change", "joint quorum", "truncation", "rejection", "snapshot", "confirmation"} {
		require.Positive(t, eventCounts[event], event)
	}
}

func (c *comparison) addReplicas(voters []uint64) {
	for nodeID := uint64(1); nodeID <= comparedNodeCount; nodeID++ {
		members := &api.Descriptor{Voters: voters}
		r := &replicaPair{state: &logpb.PartitionState{Partition: members, AppliedIndex: 1, AppliedTerm: 1}}
		r.log.AlignWith(r.state)
		r.library = libraryReplica{storage: raft.NewMemoryStorage(), appliedIndex: 1}
		requireNoError(r.library.storage.ApplySnapshot(&pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1))}}))
		requireNoError(r.library.storage.SetHardState(&pb.HardState{Term: new(uint64(1)), Commit: new(uint64(1))}))
		r.start(nodeID)
		c.replicas = append(c.replicas, r)
	}
}

func (r *replicaPair) start(nodeID uint64) {
	r.group = NewGroup(nodeID, 1, &r.log, func() *logpb.PartitionState { return r.state })
	r.group.Start()
	r.library.start(nodeID, r.state.Partition)
	r.unsynced = nil
}

func (c *comparison) runStep() {
	r := c.replicas[c.random.IntN(len(c.replicas))]
	switch action := c.random.IntN(1000); {
	case action < 350:
		c.deliverMessage()
	case action < 550:
		c.compareOutput(r)
	case action < 750:
		c.completeSync(r)
	case action < 990:
		c.runLeaderStep()
	case action < 995:
		r.group.requestPreVotes()
		requireNoError(r.library.node.Campaign())
	case action < 997:
		r.group.requestVotes(r.log.Term)
		_ = r.library.node.Step(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), Term: new(r.log.Term)})
	case action < 999:
		r.group.ForgetLeader()
		requireNoError(r.library.node.ForgetLeader())
	default:
		c.compareOutput(r)
		r.start(r.group.nodeID)
	}
}

// deliverMessage prefers recent messages, and leaves some for a repetition.
func (c *comparison) deliverMessage() {
	if len(c.inFlight) == 0 {
		return
	}
	index := len(c.inFlight) - 1 - c.random.IntN(1+c.random.IntN(len(c.inFlight)))
	message := c.inFlight[index]
	if c.random.IntN(8) > 0 {
		c.inFlight = slices.Delete(c.inFlight, index, index+1)
	}
	message, err := DecodeMessage(message.Encode())
	require.NoError(c.t, err)
	r := c.replicas[message.to-1]
	if message.kind == kindSnapshot {
		c.compareOutput(r)
		defer c.compareOutput(r)
	}
	r.group.StepMessage(message)
	r.library.stepMessage(message)
	if r.group.output != nil && r.group.output.HasSnapshot {
		r.state = proto.CloneOf(c.snapshotStates[message.GetSnapshotIndex()])
	}
}

func (c *comparison) completeSync(r *replicaPair) {
	if len(r.unsynced) == 0 {
		return
	}
	synced := r.unsynced[0]
	r.unsynced = r.unsynced[1:]
	for _, output := range synced.outputs {
		for _, response := range output.Responses {
			if response.to == r.group.nodeID {
				r.group.StepMessage(response)
			} else {
				c.inFlight = append(c.inFlight, response)
			}
		}
		r.group.RecordSync(output)
		output.Release()
	}
	for _, response := range synced.libraryResponses {
		if response.GetTo() == r.group.nodeID {
			_ = r.library.node.Step(response)
		}
	}
}

// runLeaderStep acts as a replica that led at its last output, and may since have stepped down.
func (c *comparison) runLeaderStep() {
	leaders := slices.DeleteFunc(slices.Clone(c.replicas), func(r *replicaPair) bool { return r.group.role != RoleLeader })
	if len(leaders) == 0 {
		return
	}
	r, peerID := leaders[c.random.IntN(len(leaders))], 1+c.random.Uint64N(comparedNodeCount)
	g, isLeader := &r.group, r.group.current.role == RoleLeader
	switch action := c.random.IntN(100); {
	case action < 20:
		r.propose(raftlog.Entry{Data: binary.AppendUvarint(nil, c.random.Uint64())})
	case action < 23:
		c.proposeChange(r, peerID)
	case action < 26 && isLeader:
		g.SendHeartbeats()
		r.library.node.Tick()
	case action < 29 && isLeader && g.hasCommittedInTerm():
		r.lastRound++
		g.ConfirmLeadership(r.lastRound)
		r.library.node.ReadIndex(binary.BigEndian.AppendUint64(nil, r.lastRound))
	case peerID == g.nodeID:
	case action < 32:
		c.snapshotStates[r.state.AppliedIndex] = proto.CloneOf(r.state)
		c.inFlight = append(c.inFlight, g.NewSnapshotMessage(peerID))
	default:
		c.sendAppend(r, peerID)
	}
}

func (r *replicaPair) propose(entry raftlog.Entry) {
	r.group.ProposeBatch([]raftlog.Entry{entry})
	_ = r.library.node.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(r.group.nodeID), Entries: toLibraryEntries([]raftlog.Entry{entry})})
}

// sendAppend sends any part of the log, mostly one that begins near the follower's commit index.
func (c *comparison) sendAppend(r *replicaPair, peerID uint64) {
	log := &r.log
	previousIndex := min(max(c.replicas[peerID-1].log.Commit+c.random.Uint64N(4)-1, log.GetBaseIndex()), log.GetLastIndex())
	if c.random.IntN(4) == 0 {
		previousIndex += c.random.Uint64N(log.GetLastIndex() - previousIndex + 1)
	}
	entries := log.ListAfter(previousIndex)
	c.inFlight = append(c.inFlight, Message{
		kind: KindAppend, from: r.group.nodeID, to: peerID, term: log.Term, index: previousIndex, logTerm: log.GetTerm(previousIndex),
		commitIndex: log.Commit, entries: slices.Clone(entries[:min(len(entries), c.random.IntN(12))]),
	})
}

// proposeChange changes the role of nodeID, and keeps at least two voters.
func (c *comparison) proposeChange(r *replicaPair, nodeID uint64) {
	current, next := r.state.Partition, proto.CloneOf(r.state.Partition)
	if current.IsJoint() {
		nodeID, next.Incoming = current.Leaving, 0
	}
	isNode := func(id uint64) bool { return id == nodeID }
	next.Voters, next.Learners = slices.DeleteFunc(next.Voters, isNode), slices.DeleteFunc(next.Learners, isNode)
	switch choice := c.random.IntN(4); {
	case len(next.Voters) < 2:
		return
	case current.HasVoter(nodeID) || !current.HasReplica(nodeID):
		next.Learners = append(next.Learners, nodeID)
	case choice == 1:
		next.Leaving, next.Incoming = next.Voters[c.random.IntN(len(next.Voters))], nodeID
		fallthrough
	case choice > 1:
		next.Voters = append(next.Voters, nodeID)
	}
	r.propose(NewChangeEntry(current, next, nodeID))
}

func (c *comparison) compareOutput(r *replicaPair) {
	expected, libraryResponses := r.library.processOutput()
	actual, outputs := c.processOutput(r)
	require.Equal(c.t, expected, actual, "node %d", r.group.nodeID)
	if len(outputs)+len(libraryResponses) > 0 {
		r.unsynced = append(r.unsynced, pendingSync{outputs, libraryResponses})
	}
	c.inFlight = append(c.inFlight, actual.messages...)
	const maxInFlightCount = 60
	c.inFlight = c.inFlight[max(0, len(c.inFlight)-maxInFlightCount):]
	c.countEvent("commit", len(actual.committedEntries) > 0)
	c.countEvent("snapshot", actual.hasSnapshot)
	c.countEvent("confirmation", actual.confirmedRound > 0)
	c.countEvent("rejection", slices.ContainsFunc(actual.responses, func(m Message) bool { return m.kind == KindAppendResponse && m.isRejection }))
}

func (c *comparison) countEvent(name string, hasOccurred bool) {
	if hasOccurred {
		c.eventCounts[name]++
	}
}

// processOutput returns the outputs that wait for a sync too.
func (c *comparison) processOutput(r *replicaPair) (observed observation, unsynced []*Output) {
	for r.group.HasOutput() {
		output := r.group.TakeOutput()
		if output.IsNewTerm {
			r.lastRound = 0
		}
		if output.HasSnapshot {
			r.log = raftlog.Log{Term: r.log.Term, Vote: r.log.Vote}
			r.log.AlignWith(r.state)
		}
		c.countEvent("truncation", len(output.NewEntries) > 0 && output.NewEntries[0].Index <= r.log.GetLastIndex())
		r.log.AppendEntries(output.NewEntries)
		for _, entry := range output.CommittedEntries {
			if r.state.AppliedIndex, r.state.AppliedTerm = entry.Index, entry.Term; entry.IsConfiguration {
				r.state.Partition = DecodeChange(entry).Partition
				r.group.ApplyChange()
				c.countEvent("change", true)
				c.countEvent("joint quorum", r.state.Partition.IsJoint())
			}
		}
		observed = observation{
			messages: append(observed.messages, output.Messages...), responses: append(observed.responses, output.Responses...),
			newEntries: append(observed.newEntries, output.NewEntries...), committedEntries: append(observed.committedEntries, output.CommittedEntries...),
			hasSnapshot: observed.hasSnapshot || output.HasSnapshot, needsRecord: observed.needsRecord || output.NeedsRecord,
			confirmedRound: max(observed.confirmedRound, output.ConfirmedRound),
		}
		if output.NeedsSync() {
			unsynced = append(unsynced, output)
		}
	}
	observed.state = groupState{r.log.Term, r.log.Vote, r.log.Commit, r.group.GetRole(), r.group.GetLeaderID()}
	return observed, unsynced
}
