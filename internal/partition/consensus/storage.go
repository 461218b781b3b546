package consensus

import (
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
)

// maxFollowerApplyCount bounds the entries that a follower applies in one task. Their size
// does not bound what they read.
const maxFollowerApplyCount = 32

// raftStorage presents a log to Raft, which needs only the entries in memory.
type raftStorage struct{ *Group }

func (s raftStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.log.Term), Vote: new(s.log.Vote), Commit: new(s.log.Commit)}, newConfState(s.getAppliedState().GetPartition()), nil
}

func (s raftStorage) Entries(low, high, maxSize uint64) ([]*pb.Entry, error) {
	if low <= s.log.GetBaseIndex() {
		return nil, raft.ErrCompacted
	}
	if s.role != RoleLeader && low > s.getAppliedIndex() {
		high = min(high, low+maxFollowerApplyCount)
	}
	return raftlog.LimitEntries(s.log.ListAfter(low - 1)[:high-low], int(min(maxSize, math.MaxInt))), nil
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.GetBaseIndex():
		return 0, raft.ErrCompacted
	case index > s.log.GetLastIndex():
		return 0, raft.ErrUnavailable
	}
	return s.log.GetTerm(index), nil
}

func (s raftStorage) LastIndex() (uint64, error) { return s.log.GetLastIndex(), nil }

func (s raftStorage) FirstIndex() (uint64, error) { return s.log.GetBaseIndex() + 1, nil }

// Snapshot returns only metadata. The data is streamed from the engine.
func (s raftStorage) Snapshot() (*pb.Snapshot, error) { return s.describeSnapshot(), nil }

func (g *Group) describeSnapshot() *pb.Snapshot {
	state := g.getAppliedState()
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{ConfState: newConfState(state.Partition), Index: new(state.AppliedIndex), Term: new(state.AppliedTerm)}}
}

// raftLogger keeps Raft's assertions and discards its routine messages.
type raftLogger struct{ partitionID uint64 }

func (raftLogger) Debug(...any)            {}
func (raftLogger) Debugf(string, ...any)   {}
func (raftLogger) Info(...any)             {}
func (raftLogger) Infof(string, ...any)    {}
func (raftLogger) Warning(...any)          {}
func (raftLogger) Warningf(string, ...any) {}
func (raftLogger) Error(...any)            {}
func (raftLogger) Errorf(string, ...any)   {}

func (l raftLogger) Fatal(values ...any)                 { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any) { l.Panicf(format, values...) }
func (l raftLogger) Panicf(format string, values ...any) { l.Panic(fmt.Sprintf(format, values...)) }

func (l raftLogger) Panic(values ...any) {
	panic(fmt.Sprintf("Raft failed on partition %d: %s", l.partitionID, fmt.Sprint(values...)))
}
