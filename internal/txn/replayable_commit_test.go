package txn

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

type exhaustedReplica struct{ *fixture }

func (exhaustedReplica) GetDiskShortage() DiskShortage {
	return DiskShortage{State: api.DiskState_DISK_STATE_EXHAUSTED, NodeID: 1}
}

func TestExhaustedDiskLogsRefusalsAtLimitedRate(t *testing.T) {
	f := newFixture(t)
	f.manager.replica = exhaustedReplica{f}
	countRefusals := func() (refusalCount int) {
		for range 2 * exhaustedRefusalBurst {
			commit := &api.Commit{Header: f.begin().header, Participants: []uint64{1}, Mutations: []*api.Mutation{newPut("a", "1")}}
			commit.Header.Sequence = 1
			if f.send(&api.Request{Replayable: true, Body: &api.Request_Commit{Commit: commit}}).response.GetError().GetDiskFull() {
				refusalCount++
			}
		}
		return refusalCount
	}
	for _, expected := range []int{exhaustedRefusalBurst, exhaustedRefusalsPerSecond} {
		if refusalCount := countRefusals(); refusalCount != expected {
			t.Errorf("%d commits were refused, expected %d", refusalCount, expected)
		}
		f.advanceTime(time.Second)
	}
}

// Expected to fail: each commit must get the refusal, and none may take effect when it is replayed.
func TestKnownIssueExhaustedDiskLeavesCommitOfReleasedClientUnanswered(t *testing.T) {
	f := newFixture(t)
	f.manager.replica = exhaustedReplica{f}
	var commit *api.Commit
	sendCommit := func() *api.Response {
		return f.send(&api.Request{Replayable: true, Body: &api.Request_Commit{Commit: commit}}).response
	}
	for index := range exhaustedRefusalBurst + 1 {
		commit = &api.Commit{Header: f.begin().header, Participants: []uint64{1}, Mutations: []*api.Mutation{newPut("a", "1")}}
		commit.Header.Sequence = 1
		if response := sendCommit(); index == exhaustedRefusalBurst && response != nil {
			t.Fatalf("the response is %v, expected the known issue; once it is fixed, require the refusal, and remove it from the README", response)
		}
	}
	// A refusal of that commit would have been wrong.
	f.manager.replica = f
	if response := sendCommit(); !response.GetOutcome().IsCommitted() {
		t.Errorf("the replay after space was freed returned %v, expected it to commit", response)
	}
}
