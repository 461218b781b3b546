package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// startRecovery runs "partition recover --accept-loss" in the background, and interrupts it after timeout.
func (c *cluster) startRecovery(timeout time.Duration, lostNodeIDs ...uint64) *future {
	operator, ctx := c.control.connectAdmin(), c.control.newTimeoutContext(timeout)
	return c.control.startTask(func() error {
		plan, err := operator.PlanRecovery(ctx, lostNodeIDs)
		if err == nil {
			err = operator.RecoverPartitions(ctx, plan)
		}
		c.writeTrace("a recovery returns %v", err)
		return err
	})
}

// blockResumptions holds back the requests that resume a selected partition. Unless
// isDelayed, they are lost.
func (s *script) blockResumptions(isDelayed bool, isSelected func(*api.Descriptor) bool) *filter {
	return s.network.addFilter(isDelayed, func(p *packet) bool {
		request, _ := p.message.(*api.Request)
		return request.GetResumePartition() != nil && isSelected(request.GetResumePartition().Partition)
	})
}

func (s *script) createChild(key []byte) (childID uint64) {
	route, err := s.control.connectAdmin().SplitPartition(s.newContext(), key)
	s.requireSuccess("split", err)
	return route.Partition.Id
}

func TestRepeatedRecoveryRepairsMetadata(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.createChild([]byte("c"))
		s.requireSuccess("store the membership", s.admin.UpdateMembership(s.newContext(), func(*api.Membership) error { return nil }))
		s.sleepFor(time.Second)
		s.getMachine(1).crashProcess(crashKill)
		joinedID := s.joinNode().id
		s.createChild([]byte("d"))
		s.sleepFor(time.Second)
		s.wipeDisks(2, 3)
		s.getMachine(1).startProcess()
		s.requireLossReported(firstKey)

		cut := s.network.addFilter(false, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			return request.GetPartitionId() == api.MetadataPartitionID
		})
		s.require(s.waitForTask("the first recovery", s.startRecovery(3*time.Second)) != nil, "the first recovery succeeded, expected an interruption")
		s.network.removeFilter(cut)
		s.sleepFor(settleDuration)
		s.recoverPartitions()
		membership, err := s.admin.GetMembership(s.newContext())
		s.requireSuccess("get the membership", err)
		s.require(membership.GetMember(joinedID) != nil, "the members are %v, expected node %d among them", membership.Members, joinedID)
		s.createChild([]byte("e"))
	})
}

// loseChildDescriptor splits partition 1 at childKey and calls useChild. It then wipes nodes 1
// to 3. The other nodes have learnt of the split only the parent's new range.
func (s *script) loseChildDescriptor(childKey []byte, useChild func()) (childID uint64) {
	cut := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
		return p.to > 3 && message.GetDirectoryUpdate() != nil
	})
	childID = s.createChild(childKey)
	useChild()
	update := &peerpb.DirectoryUpdate{Partitions: []*api.Descriptor{s.locatePartition(1).Partition}}
	s.getMachine(4).process.node.HandlePeerMessage(1, &peerpb.PeerMessage{Body: &peerpb.PeerMessage_DirectoryUpdate{DirectoryUpdate: update}})
	s.wipeDisks(1, 2, 3)
	s.sleepFor(time.Second)
	s.network.removeFilter(cut)
	s.requireLossReported(firstKey)
	return childID
}

func TestRepeatedRecoveryFillsGapInKeySpace(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		childKey := []byte("d")
		s.loseChildDescriptor(childKey, func() {})
		cut := s.blockResumptions(false, func(partition *api.Descriptor) bool { return partition.Generation == 0 })
		s.require(s.waitForTask("the first recovery", s.startRecovery(3*time.Second)) != nil, "the first recovery succeeded, expected an interruption")
		s.network.removeFilter(cut)
		s.sleepFor(settleDuration)
		s.require(s.recoverPartitions().HasLoss(), "the second plan has no loss, expected the range from %q", childKey)
		s.store = s.control.connectClient(s.getClientConfig())
		s.putValue(childKey, "resumed")
	})
}

// A later partition with the ID would answer for the lost one's transactions.
func TestIDOfLostPartitionIsNotReused(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		childKey := []byte("d")
		var id client.TransactionID
		lostID := s.loseChildDescriptor(childKey, func() { id = s.commitPair(childKey, childKey, "acknowledged") })
		s.recoverPartitions()
		route, err := s.control.connectAdmin().LocateKey(s.newContext(), childKey)
		s.requireSuccess("locate the recovered range", err)
		for _, newID := range []uint64{route.Partition.Id, s.createChild([]byte("y"))} {
			s.require(newID != lostID, "a new partition has ID %d, expected another one than the lost partition's", newID)
		}
		s.store = s.control.connectClient(s.getClientConfig())
		s.requireStatus(id, client.StatusExpired)
	})
}
