package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/transport"
)

var (
	errConnectionReset = errors.New("connection reset")
	errNetworkClosed   = errors.New("network closed")
)

// ClientNetwork implements platform.Network.
type ClientNetwork struct {
	Host          *Host
	pin           *platform.ClusterPin
	lastRequestID uint64
	// calls holds the unanswered requests of open mailboxes, in ID order.
	calls    []call
	isClosed bool
	// responseCounts holds the number of delivered responses by node ID.
	responseCounts map[uint64]int64
	// replayFilters outlast a restart, since a real connection refuses the IDs of an earlier one.
	replayFilters map[*Machine]transport.ReplayFilter
}

type call struct {
	requestID uint64
	nodeID    uint64
	mailbox   *mailbox
	tag       uint64
}

func (n *ClientNetwork) NewMailbox() platform.Mailbox { return &mailbox{network: n} }

func (n *ClientNetwork) SendOneWay(address string, request *api.Request) {
	if !n.isClosed {
		request.Id = 0
		n.sendRequest(n.Host.machinesByAddress[address], request)
	}
}

func (n *ClientNetwork) GetProgress(address string) int64 {
	if target := n.Host.machinesByAddress[address]; target != nil {
		return n.responseCounts[target.ID]
	}
	return 0
}

// IsLosingPackets reports whether a filter blocks packets without a message, in either direction.
func (n *ClientNetwork) IsLosingPackets(address string) bool {
	target := n.Host.machinesByAddress[address]
	isBlocked := func(route Link) bool { return n.Host.Network.newPacket(route, nil, nil).blocker != nil }
	return target != nil && (isBlocked(Link{From: n.Host.ID, To: target.ID}) || isBlocked(Link{From: target.ID, To: n.Host.ID}))
}

func (n *ClientNetwork) Close() {
	n.isClosed = true
	n.completeCalls(platform.Delivery{Err: errNetworkClosed}, func(call) bool { return true })
}

func (n *ClientNetwork) sendRequest(target *Machine, request *api.Request) {
	route, network := Link{From: n.Host.ID, To: target.ID}, n.Host.Network
	network.transmitPacket(network.encodePacket(route, request, func(message proto.Message) {
		if received := message.(*api.Request); n.admitRequest(target, received) {
			target.ReceiveRequest(n, received)
		}
	}))
	n.Host.observeMessage(route, request)
}

// admitRequest applies the server's transport.ReplayFilter. It also admits the duplicates
// of a commit that follows other requests, as if the client had resent it under a new ID.
func (n *ClientNetwork) admitRequest(target *Machine, request *api.Request) bool {
	if n.replayFilters == nil {
		n.replayFilters = map[*Machine]transport.ReplayFilter{}
	}
	filter := n.replayFilters[target]
	isAdmitted := filter.AdmitRequest(request) || !target.DropsReplayedCommits && !request.HasPermit() && request.GetCommit().GetHeader().GetSequence() > 1
	if n.replayFilters[target] = filter; !isAdmitted && request.GetCommit() != nil {
		n.Host.Counters["replayed_commits_dropped"]++
	}
	return isAdmitted
}

func (n *ClientNetwork) receiveResponse(response *api.Response) {
	n.completeCalls(platform.Delivery{Response: response}, func(c call) bool { return c.requestID == response.Id })
}

// resetConnection makes the requests that have been sent to nodeID fail.
func (n *ClientNetwork) resetConnection(nodeID uint64) {
	lastRequestID, network := n.lastRequestID, n.Host.Network
	network.transmitPacket(network.newPacket(Link{From: nodeID, To: n.Host.ID}, nil, func() {
		n.completeCalls(platform.Delivery{Err: errConnectionReset}, func(c call) bool {
			return c.nodeID == nodeID && c.requestID <= lastRequestID
		})
	}))
}

// completeCalls passes delivery to the mailbox of each call that matches.
func (n *ClientNetwork) completeCalls(delivery platform.Delivery, matches func(call) bool) {
	n.calls = slices.DeleteFunc(n.calls, func(c call) bool {
		if !matches(c) {
			return false
		}
		if n.Host.trace != nil {
			n.Host.writeTrace("receive n%d->%s request %d, error %v", c.nodeID, formatEndpoint(n.Host.ID), c.requestID, delivery.Err)
		}
		if n.responseCounts == nil {
			n.responseCounts = map[uint64]int64{}
		}
		if delivery.Tag = c.tag; delivery.Response != nil {
			n.responseCounts[c.nodeID]++
		}
		c.mailbox.deliveries = append(c.mailbox.deliveries, delivery)
		n.Host.endWait(c.mailbox.wait)
		return true
	})
}

// mailbox implements platform.Mailbox.
type mailbox struct {
	network    *ClientNetwork
	deliveries []platform.Delivery
	// wait is the latest blocking call of Receive.
	wait    *wait
	isWoken bool
}

func (m *mailbox) Send(address string, tag uint64, request *api.Request) {
	n := m.network
	if n.isClosed {
		m.deliveries = append(m.deliveries, platform.Delivery{Tag: tag, Err: errNetworkClosed})
		return
	}
	target := n.Host.machinesByAddress[address]
	n.lastRequestID++
	request.Id = n.lastRequestID
	n.calls = append(n.calls, call{request.Id, target.ID, m, tag})
	n.sendRequest(target, request)
}

func (m *mailbox) Receive(ctx context.Context, timeout time.Duration) (platform.Delivery, bool) {
	if len(m.deliveries) == 0 && !m.isWoken && ctx.Err() == nil {
		m.wait = &wait{m.network.Host.current, ctx}
		m.network.Host.blockTask(m.wait, timeout)
	}
	if len(m.deliveries) == 0 {
		m.isWoken = false
		return platform.Delivery{}, false
	}
	delivery := m.deliveries[0]
	m.deliveries = m.deliveries[1:]
	return delivery, true
}

func (m *mailbox) Wake() {
	m.isWoken = true
	m.network.Host.endWait(m.wait)
}

func (m *mailbox) Close() {
	m.network.calls = slices.DeleteFunc(m.network.calls, func(c call) bool { return c.mailbox == m })
}

// GetClientName implements env.NamedSender.
func (s *sender) GetClientName() string { return FormatClientName(s.link.To) }

func FormatClientName(hostID uint64) string { return "host " + FormatAddress(hostID) }
