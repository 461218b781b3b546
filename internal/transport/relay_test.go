package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

const relayDestinationID, relaySourceID, relayNodeID = 1, 2, 3

func startSourceProcess(t *testing.T, epoch uint64) *testNode {
	return startNode(t, relaySourceID, epoch, NetworkOptions{Local: Identity{Epoch: epoch}})
}

// forwardProbe forwards a probe of the source's process with epoch, and reports whether destination delivers it.
func forwardProbe(t *testing.T, relay, destination *testNode, epoch uint64) (isDelivered bool) {
	const probeNumber, markerNumber = 10, 11
	relay.SetAddress(relayDestinationID, destination.getAddress())
	relay.GetSender(relayDestinationID, env.ClassData).Send(&peerpb.PeerMessage{
		PartitionId: probeNumber, Body: &peerpb.PeerMessage_RecoveryRelay{RecoveryRelay: &peerpb.RecoveryRelay{
			DestinationId: relayDestinationID, Source: &api.NodeProcess{NodeId: relaySourceID, Epoch: epoch, Incarnation: epoch},
			Body: &peerpb.RecoveryRelay_Probe{Probe: &peerpb.RecoveryProbe{}},
		}},
	})
	relay.sendMessage(relayDestinationID, env.ClassData, markerNumber)
	if isDelivered = receiveValue(t, destination.messages) == [2]uint64{relaySourceID, probeNumber}; isDelivered {
		destination.expectMessage(t, relayNodeID, markerNumber)
	}
	isAdmitting := &destination.getPeer(relaySourceID).isAdmittingRelayedProcess
	require.Eventually(t, func() bool { return !isAdmitting.Load() }, testTimeout, time.Millisecond)
	return isDelivered
}

func TestRelayedProbeSupersedesEarlierProcess(t *testing.T) {
	destination, relay := startNode(t, relayDestinationID, 1, NetworkOptions{}), startNode(t, relayNodeID, 1, NetworkOptions{})
	previous := startSourceProcess(t, 1)
	previous.SetAddress(relayDestinationID, destination.getAddress())
	previous.sendMessage(relayDestinationID, env.ClassData, 1)
	destination.expectMessage(t, relaySourceID, 1)
	require.False(t, forwardProbe(t, relay, destination, 1), "a probe before its admission")
	require.True(t, forwardProbe(t, relay, destination, 1))

	require.False(t, forwardProbe(t, relay, destination, 2), "a probe before its admission")
	require.Error(t, receiveValue(t, destination.serveErrors), "the connection of the previous process")
	require.True(t, forwardProbe(t, relay, destination, 2))
	for range 2 {
		require.False(t, forwardProbe(t, relay, destination, 1), "a delayed probe of the previous process")
	}
}

func TestRelayedProbeOfCloneDoesNotSupersedeRunningProcess(t *testing.T) {
	destination, relay := startNode(t, relayDestinationID, 1, NetworkOptions{}), startNode(t, relayNodeID, 1, NetworkOptions{})
	original := startSourceProcess(t, 1)
	destination.SetAddress(relaySourceID, original.getAddress())
	for range 2 {
		require.False(t, forwardProbe(t, relay, destination, 2))
	}
	require.False(t, destination.isSuperseded(original.options.Local))
}
