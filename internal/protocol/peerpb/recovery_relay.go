package peerpb

import api "github.com/handoffdb/handoffdb/api"

// GetOwnRecoveryReply returns the reply in m, relayed or not, unless m's sender only forwards it.
func (m *PeerMessage) GetOwnRecoveryReply() *api.RecoveryReply {
	if relay := m.GetRecoveryRelay(); relay != nil && relay.Source == nil {
		return relay.GetReply()
	}
	return m.GetRecoveryReply()
}

// UnwrapRecoveryRelay returns the relayed message in m as its source would send it directly.
func (m *PeerMessage) UnwrapRecoveryRelay() *PeerMessage {
	direct := &PeerMessage{PartitionId: m.PartitionId}
	switch body := m.GetRecoveryRelay().GetBody().(type) {
	case *RecoveryRelay_Probe:
		direct.Body = &PeerMessage_RecoveryProbe{RecoveryProbe: body.Probe}
	case *RecoveryRelay_Reply:
		direct.Body = &PeerMessage_RecoveryReply{RecoveryReply: body.Reply}
	}
	return direct
}
