package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// deposeNode1 cuts off the leader of partition 1, lets it log request, and crashes it.
func deposeNode1(s *sim.Script, request *api.Request) {
	s.TransferLeader(1, 1)
	s.SleepFor(time.Second)
	cut := s.DropPeerMessages(func(p *sim.Packet, _ *peerpb.PeerMessage) bool { return p.InvolvesEndpoint(1) })
	_, _ = s.CallNode(1, request) // The entry cannot commit.
	s.GetMachine(1).CrashProcess(sim.CrashKill)
	s.Network.RemoveFilter(cut)
	s.TransferLeader(1, 2)
}

func TestAcceptedLossDoesNotReportUncommittedAbort(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		id, commit := s.NewPutCommit("acknowledged")
		deposeNode1(s, &api.Request{PartitionId: 1, Body: &api.Request_Status{Status: &api.Status{TransactionId: id[:], Settle: true}}})
		response, err := s.CallNode(2, commit)
		s.Require(response.GetOutcome().IsCommitted(), "the commit returned %v, %v, expected it to commit", response, err)
		s.RecoverFromNode1()
		s.RequireStatus(id, client.StatusExpired)
	})
}

func TestAcceptedLossListsUncommittedCommit(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		id, commit := s.NewPutCommit("aborted")
		deposeNode1(s, commit)
		s.RequireStatus(id, client.StatusAborted)
		isListed := slices.ContainsFunc(s.RecoverFromNode1().ListUnconfirmedCommits(), func(listed *unsaferecovery.IncompleteTransaction) bool {
			return listed.ID == id && listed.States[1] == "unconfirmed"
		})
		s.RequireValue(s.Store, sim.FirstKey, "aborted")
		s.Require(isListed, "the report omits transaction %s, expected it as unconfirmed", id)
	})
}
