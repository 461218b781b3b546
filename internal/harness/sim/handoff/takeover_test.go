package handoff

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// A leader whose followers apply its first entry before its own log has synced is
// idle when it starts to serve. No request reaches it here, since one would wake it.
func TestLeaderExpiresTransactionsAfterSlowSyncOfItsFirstEntry(t *testing.T) {
	t.Parallel()
	// stallDuration spans several ticks, but is too short to be detected.
	const transactionTimeout, stallDuration = 2 * time.Second, 400 * time.Millisecond
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		txn := s.Store.Begin(client.WithTimeout(transactionTimeout), client.WithoutIdleExpiry())
		s.RequireSuccess("put", txn.Put(s.NewContext(), sim.FirstKey, []byte("abandoned")))
		s.RequireSuccess("flush", txn.Flush(s.NewContext()))
		var leaderID uint64
		s.Network.AddFilter(false, func(p *sim.Packet) bool {
			message, _ := p.Message.(*peerpb.PeerMessage)
			if leaderID == 0 && p.From != 1 && message.GetPartitionId() == 1 && sim.DecodeRaftMessage(p.Message).GetType() == raftpb.MsgApp {
				leaderID, s.GetMachine(p.From).Disk.StallEnd = p.From, s.Now+stallDuration
			}
			return false
		})
		s.RequireSuccess("drain", s.Admin.Drain(s.NewContext(), 1))
		s.Require(leaderID != 0, "no new leader has sent an append, expected one")
		// A change in a follower's state makes the leader ask for its applied index.
		s.RequireSuccess("undrain", s.Admin.Undrain(s.NewContext(), 1))
		s.RequireSuccess("drain", s.Admin.Drain(s.NewContext(), s.ListOtherNodes(leaderID)[1]))
		s.RequireMaxDuration("the expiry", 3*transactionTimeout, func() { s.WaitForMetric("aborts_timeout") })
	})
}
