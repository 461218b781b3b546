package platform

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

// A full accept queue of an overloaded node also drops the first packet, so an unanswered dial is no evidence of a cut.
func TestKnownIssueCutBeforeFirstConnectionIsNotDetected(t *testing.T) {
	t.Parallel()
	listener, network := listenOnLoopback(t), newNetwork(nil)
	defer network.Close()
	dropPackets(t, listener)
	address, mailbox := listener.Addr().String(), network.NewMailbox()
	defer mailbox.Close()
	mailbox.Send(address, 1, &api.Request{})
	require.Never(t, func() bool { return network.IsLosingPackets(address) }, 3*time.Second, 50*time.Millisecond)
}
