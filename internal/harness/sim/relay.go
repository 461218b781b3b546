package sim

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/processepoch"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// receiveRecoveryRelay takes the place of the transport for an peerpb.RecoveryRelay from sender.
func (p *Process) receiveRecoveryRelay(sender *Process, message *peerpb.PeerMessage) {
	relay := message.GetRecoveryRelay()
	if relay.DestinationId != p.machine.ID {
		relay.Source = sender.describeProcess()
		p.Node.HandlePeerMessage(sender.machine.ID, message)
	} else if direct := message.UnwrapRecoveryRelay(); p.admitRelayedMessage(relay.Source, direct) {
		p.Node.HandlePeerMessage(relay.Source.NodeId, direct)
	}
}

// describeProcess uses the count of starts as the epoch if the run has no processepoch.Table.
func (p *Process) describeProcess() *api.NodeProcess {
	if p.hasClones {
		return &api.NodeProcess{NodeId: p.machine.ID, Epoch: p.admission.self.Epoch, Incarnation: p.admission.self.Incarnation}
	}
	return &api.NodeProcess{NodeId: p.machine.ID, Epoch: uint64(p.incarnation)}
}

func (p *Process) admitRelayedMessage(source *api.NodeProcess, message *peerpb.PeerMessage) bool {
	if !p.hasClones {
		return p.machine.admitIncarnation(source.NodeId, int(source.Epoch))
	}
	table, remote := p.admission.table, processepoch.Process{Epoch: source.Epoch, Incarnation: source.Incarnation}
	if table.Admit(source.NodeId, remote, func() string { return p.findRival(source.NodeId, remote) }) != nil {
		return false
	}
	if reply := message.GetRecoveryReply(); reply != nil {
		table.ImportProcesses(reply)
	}
	return true
}
