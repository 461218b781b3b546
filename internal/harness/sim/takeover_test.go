package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// A leader whose followers apply its first entry before its own log has synced is
// idle when it starts to serve. No request reaches it here, since one would wake it.
func TestLeaderExpiresTransactionsAfterSlowSyncOfItsFirstEntry(t *testing.T) {
	// stallDuration spans several ticks, but is too short to be detected.
	const transactionTimeout, stallDuration = 2 * time.Second, 400 * time.Millisecond
	runScript(t, newScriptConfig(), func(s *script) {
		txn := s.store.Begin(client.WithTimeout(transactionTimeout), client.WithoutIdleExpiry())
		s.requireSuccess("put", txn.Put(s.newContext(), firstKey, []byte("abandoned")))
		s.requireSuccess("flush", txn.Flush(s.newContext()))
		var leaderID uint64
		s.network.addFilter(false, func(p *packet) bool {
			message, _ := p.message.(*peerpb.PeerMessage)
			if leaderID == 0 && p.from != 1 && message.GetPartitionId() == 1 && decodeRaftMessage(p.message).GetType() == raftpb.MsgApp {
				leaderID, s.getMachine(p.from).disk.stallEnd = p.from, s.now+stallDuration
			}
			return false
		})
		s.requireSuccess("drain", s.admin.Drain(s.newContext(), 1))
		s.require(leaderID != 0, "no new leader has sent an append, expected one")
		// A change in a follower's state makes the leader ask for its applied index.
		s.requireSuccess("undrain", s.admin.Undrain(s.newContext(), 1))
		s.requireSuccess("drain", s.admin.Drain(s.newContext(), s.listOtherNodes(leaderID)[1]))
		s.requireMaxDuration("the expiry", 3*transactionTimeout, func() { s.waitForMetric("aborts_timeout") })
	})
}
