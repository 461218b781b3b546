package sim

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/cluster/bootstrap"
	"github.com/handoffdb/handoffdb/internal/router"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// clusterName is that of all simulated nodes, so that only their identities tell clusters apart.
const clusterName = "simulated"

// waitingProcess is a run of a node whose disk is empty. Its searches run on a host of
// their own, which cuts between nodes do not affect.
type waitingProcess struct {
	*bootstrap.Waiter
	host *host
}

// startWaiting starts the node once its engine is initialized.
func (m *machine) startWaiting() {
	m.writeTrace("n%d waits with an empty disk", m.id)
	h, config := m.addHost(), m.config
	// The operator passes --join only if the flags no longer lead to the cluster.
	if len(m.machines) > len(config.InitialNodes) && !slices.ContainsFunc(m.machines, m.canJoinThrough) {
		config.JoinAddresses = m.listJoinAddresses()
	}
	waiting := &waitingProcess{host: h, Waiter: bootstrap.NewWaiter(h.ctx, bootstrap.Config{
		Node: config, ClusterName: clusterName, Engine: m.image.engine, Call: h.newBootstrapCall(), Logger: m.newLogger(m.id),
		GetTLS: func() *tls.Config { return nil },
	})}
	m.waiting, m.startError = waiting, nil
	h.Go(func() {
		err := waiting.Run()
		if m.waiting != waiting {
			return
		}
		if m.waiting, m.startError, m.lastCrash = nil, err, crashKill; err == nil {
			m.startProcess()
		} else if !m.mayBeRemoved {
			m.reportFailure("start node %d: %w", m.id, err)
		}
	})
}

// canJoinThrough reports whether the flags of m name other, and that is a member with data.
func (m *machine) canJoinThrough(other *machine) bool {
	isNamed := slices.Contains(m.config.JoinAddresses, other.config.Node.Address) || len(m.config.JoinAddresses) == 0 && int(other.id) <= len(m.config.InitialNodes)
	isInitialized, _ := storage.IsInitialized(other.image.engine)
	return isNamed && isInitialized && !other.mayBeRemoved
}

func (c *cluster) listJoinAddresses() (addresses []string) {
	// maxCount exceeds the node count of all but the scale runs.
	const maxCount = 16
	for _, m := range c.machines[max(len(c.machines)-maxCount, 0):] {
		addresses = append(addresses, m.config.Node.Address)
	}
	return addresses
}

// stopWaiting ends the waiting process, if there is one. Its last steps go to an engine
// that is no longer used.
func (m *machine) stopWaiting(kind crashKind) {
	if m.waiting != nil {
		m.waiting.host.cancel()
		m.waiting.host.wakeCancelledTasks()
		m.waiting, m.lastCrash, m.image = nil, kind, m.image.drawCrashImage(m.scheduler)
		m.resetClientConnections()
	}
}

// answerWhileWaiting refuses the connection of any other request than api.Bootstrap.
func (m *machine) answerWhileWaiting(client *clientNetwork, request *api.Request) {
	waiting := m.waiting
	if reason := waiting.GetReason(); reason == "" || request.GetBootstrap() == nil {
		client.refuseRequest(m.id, request, errors.New(cmp.Or(reason, "node is starting")))
		return
	}
	response := waiting.HandleRequest(request)
	response.Id = request.Id
	m.network.transmitPacket(m.network.newPacket(link{from: m.id, to: client.host.id}, nil, func() { client.receiveResponse(response) }))
	waiting.host.wakeCancelledTasks()
}

// admitPeer performs the checks of both ends of a handshake.
func (p *process) admitPeer(source *process) bool {
	local, remote := p.node.GetClusterRecord(), source.node.GetClusterRecord()
	if local.GetAffiliation() == remote.GetAffiliation() {
		return true
	}
	err := cmp.Or(local.CheckNode(source.machine.id, remote.GetAffiliation()), remote.CheckNode(p.machine.id, local.GetAffiliation()))
	if err != nil {
		p.counters["refused_peer_messages"]++
	}
	return err == nil
}

// admitNode performs the client's check of the handshake with p. A network that is not
// pinned admits every node.
func (n *clientNetwork) admitNode(p *process) error {
	if n.pin == nil {
		return nil
	}
	record := p.node.GetClusterRecord()
	_, err := n.pin.Admit(platform.NodeCluster{Address: p.machine.config.Node.Address, FoundingDigest: record.GetFoundingDigest(), Affiliation: record.GetAffiliation()})
	return err
}

// PinCluster pins the first node that receives a request, unless expected is set.
func (n *clientNetwork) PinCluster(_ context.Context, _ []string, expected api.ClusterIdentity) (*platform.ClusterPin, error) {
	n.pin = platform.NewClusterPin(expected)
	return n.pin, nil
}

// refuseRequest makes request fail as if its handshake had.
func (n *clientNetwork) refuseRequest(nodeID uint64, request *api.Request, cause error) {
	network := n.host.network
	network.transmitPacket(network.newPacket(link{from: nodeID, to: n.host.id}, nil, func() {
		n.completeCalls(platform.Delivery{Err: cause}, func(c call) bool { return c.requestID == request.Id })
	}))
}

// newBootstrapCall returns a function for the tasks of h.
func (h *host) newBootstrapCall() bootstrap.Call {
	network := h.NewNetwork(nil)
	return func(ctx context.Context, address string, request *api.Bootstrap) (*api.BootstrapState, error) {
		mailbox := network.NewMailbox()
		defer mailbox.Close()
		mailbox.Send(address, 0, &api.Request{Body: &api.Request_Bootstrap{Bootstrap: request}})
		delivery, ok := mailbox.Receive(ctx, maxRunDuration)
		if !ok {
			return nil, cmp.Or(ctx.Err(), router.ErrDeadline)
		}
		if failure := delivery.Response.GetError(); failure != nil {
			return nil, &router.ResponseError{Code: failure.Code, Message: failure.Message}
		}
		return delivery.Response.GetBootstrapState(), delivery.Err
	}
}

// initializeCluster runs "cluster init" for the founders that node 1 lists. It must be
// called by a task of h.
func (h *host) initializeCluster(ignoresExistingCluster bool) (*bootstrap.Founding, error) {
	return bootstrap.Initialize(h.ctx, bootstrap.InitOptions{
		Endpoints: []string{formatAddress(1)}, Call: h.newBootstrapCall(), ResponseTimeout: livenessTimeout, IgnoreExistingCluster: ignoresExistingCluster,
	})
}
