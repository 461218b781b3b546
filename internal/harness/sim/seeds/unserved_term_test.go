package seeds

import (
	"cmp"
	"errors"
	"io"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// runUnservedTermSeed cuts off the target of a switch before its followers learn that its first entry is
// committed. It may execute a statement, and the link heals around the election of its successor.
func runUnservedTermSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScriptSeed(seed, trace, sim.NewScriptConfig(), func(s *sim.Script) {
		secondKey := []byte("b")
		txn := s.Store.Begin(client.WithoutRebuild())
		s.RequireSuccess("put", txn.Put(s.NewContext(), sim.FirstKey, []byte("debited")))
		s.RequireSuccess("flush", txn.Flush(s.NewContext()))
		previous, firstIndex, isCut := s.LocatePartition(1), uint64(0), false
		cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			decoded := sim.DecodeRaftMessage(message)
			if message.PartitionId == 1 && decoded.GetType() == raftpb.MsgApp && decoded.GetTerm() > previous.Term {
				firstIndex = cmp.Or(firstIndex, decoded.GetIndex()+1)
				isCut = isCut || decoded.GetCommit() >= firstIndex
			}
			return isCut && p.From == 3
		})
		s.TransferLeader(1, 3)
		s.RequireSuccess("put", txn.Put(s.NewContext(), secondKey, []byte("credited")))
		s.RequireSuccess("flush", txn.Flush(s.NewContext()))
		healDelay := s.DrawDuration(0, 5*time.Millisecond)
		s.AddTrigger(sim.StepVoteRequest, func(sim.Link) bool {
			s.Schedule(healDelay, func() { s.Network.RemoveFilter(cut) })
			return true
		})
		s.SleepFor(2 * time.Second)
		if err := txn.Commit(s.NewContext()); err == nil {
			s.RequireValue(s.Store, secondKey, "credited")
		} else {
			s.Require(errors.Is(err, client.ErrContextLost), "commit returned %v, expected success or %v", err, client.ErrContextLost)
			s.RequireValue(s.Store, sim.FirstKey, "")
		}
	})
}

func TestUnservedTermSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runUnservedTermSeed, max(*sim.SeedCount/10, 2), nil)
}

var plantedUnservedTermBugs = []plantedBug{
	{"a consumed handoff that any later leader uses", "partition/handoff/consumed.go", []replacement{{
		"if term != ownTerm && !slices.Contains(unservedTerms, term) {",
		"if false {",
	}}},
	{"a leader that reports a term in which it has served", "partition/leader.go", []replacement{{
		"!l.takeover.hasServed {",
		"true {",
	}}},
}
