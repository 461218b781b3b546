package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// deposeNode1 cuts off the leader of partition 1, lets it log request, and crashes it.
func (s *script) deposeNode1(request *api.Request) {
	s.transferLeader(1, 1)
	s.sleepFor(time.Second)
	cut := s.dropPeerMessages(func(p *packet, _ *peerpb.PeerMessage) bool { return p.involvesEndpoint(1) })
	_, _ = s.callNode(1, request) // The entry cannot commit.
	s.getMachine(1).crashProcess(crashKill)
	s.network.removeFilter(cut)
	s.transferLeader(1, 2)
}

func (s *script) newPutCommit(value string) (client.TransactionID, *api.Request) {
	id := s.getMachine(1).process.node.GetClusterRecord().GetFoundingTag().Mark(api.NewTransactionID(s.control.GetWallTime(), 1, 1))
	return id, &api.Request{PartitionId: 1, RangeGeneration: 1, Body: &api.Request_Commit{Commit: &api.Commit{
		Header: &api.TransactionHeader{Id: id[:], Sequence: 1, TimeoutMs: 60_000}, Participants: []uint64{1},
		Mutations: []*api.Mutation{{Key: firstKey, Value: []byte(value)}},
	}}}
}

func TestAcceptedLossDoesNotReportUncommittedAbort(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		id, commit := s.newPutCommit("acknowledged")
		s.deposeNode1(&api.Request{PartitionId: 1, Body: &api.Request_Status{Status: &api.Status{TransactionId: id[:], Settle: true}}})
		response, err := s.callNode(2, commit)
		s.require(response.GetOutcome().IsCommitted(), "the commit returned %v, %v, expected it to commit", response, err)
		s.recoverFromNode1()
		s.requireStatus(id, client.StatusExpired)
	})
}

func TestAcceptedLossListsUncommittedCommit(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		id, commit := s.newPutCommit("aborted")
		s.deposeNode1(commit)
		s.requireStatus(id, client.StatusAborted)
		isListed := slices.ContainsFunc(s.recoverFromNode1().ListUnconfirmedCommits(), func(listed *admin.IncompleteTransaction) bool {
			return listed.ID == id && listed.States[1] == "unconfirmed"
		})
		s.requireValue(s.store, firstKey, "aborted")
		s.require(isListed, "the report omits transaction %s, expected it as unconfirmed", id)
	})
}
