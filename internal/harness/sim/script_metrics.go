package sim

import (
	"fmt"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func (s *Script) SumNodeMetric(name string) (total uint64) {
	for _, m := range s.Machines {
		if m.Process != nil {
			total += m.Process.Node.GetMetrics().Snapshot()[name]
		}
	}
	return total
}

func GetEntryBytes(p *Packet) (byteCount int) {
	message, _ := p.Message.(*peerpb.PeerMessage)
	for _, entry := range message.GetRaft().GetEntries() {
		byteCount += len(entry.Data)
	}
	return byteCount
}

func (s *Script) GetMetric(nodeID uint64, name string) uint64 {
	return s.GetMachine(nodeID).Process.Node.GetMetrics().Snapshot()[name]
}

func (s *Script) GetReplicaStatus(partitionID, nodeID uint64) *api.ReplicaStatus {
	statuses, _ := s.GetPartitionStatuses(nodeID) // A node that does not answer has no status.
	return statuses[partitionID][nodeID]
}

// CountContexts returns the transactions for which the leader of partition 1 holds memory.
func (s *Script) CountContexts() int {
	mailbox := s.ControlNetwork.NewMailbox()
	defer mailbox.Close()
	mailbox.Send(FormatAddress(1), 0, &api.Request{PartitionId: 1, Body: &api.Request_ListTransactions{ListTransactions: &api.ListTransactions{}}})
	delivery, _ := mailbox.Receive(s.Control.Ctx, LivenessTimeout)
	s.Require(delivery.Response != nil && delivery.Response.Error == nil, "response is {%v}, expected a list of transactions", delivery.Response)
	return len(delivery.Response.Transactions)
}

// WaitForMetric waits until a running node has counted the named event.
func (s *Script) WaitForMetric(name string) {
	s.WaitUntil("a node counts "+name, func() error {
		for _, m := range s.Machines {
			if m.Process != nil && m.Process.Node.GetMetrics().Snapshot()[name] > 0 {
				return nil
			}
		}
		return fmt.Errorf("%s is 0", name)
	})
}
