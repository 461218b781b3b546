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

// WaitingProcess is a run of a node whose disk is empty. Its searches run on a host of
// their own, which cuts between nodes do not affect.
type WaitingProcess struct {
	*bootstrap.Waiter
	host *Host
}

// startWaiting starts the node once its engine is initialized.
func (m *Machine) startWaiting() {
	m.writeTrace("n%d waits with an empty disk", m.ID)
	h, config := m.AddHost(), m.Config
	// The operator passes --join only if the flags no longer lead to the cluster.
	if len(m.Machines) > len(config.InitialNodes) && !slices.ContainsFunc(m.Machines, m.canJoinThrough) {
		config.JoinAddresses = m.listJoinAddresses()
	}
	waiting := &WaitingProcess{host: h, Waiter: bootstrap.NewWaiter(h.Ctx, bootstrap.Config{
		Node: config, ClusterName: clusterName, Engine: m.Image.Engine, Call: h.newBootstrapCall(), Logger: m.newLogger(m.ID),
		GetTLS: func() *tls.Config { return nil },
	})}
	m.Waiting, m.StartError = waiting, nil
	h.Go(func() {
		err := waiting.Run()
		if m.Waiting != waiting {
			return
		}
		if m.Waiting, m.StartError, m.lastCrash = nil, err, CrashKill; err == nil {
			m.StartProcess()
		} else if !m.MayBeRemoved {
			m.ReportFailure("start node %d: %w", m.ID, err)
		}
	})
}

// canJoinThrough reports whether the flags of m name other, and that is a member with data.
func (m *Machine) canJoinThrough(other *Machine) bool {
	isNamed := slices.Contains(m.Config.JoinAddresses, other.Config.Node.Address) || len(m.Config.JoinAddresses) == 0 && int(other.ID) <= len(m.Config.InitialNodes)
	isInitialized, _ := storage.IsInitialized(other.Image.Engine)
	return isNamed && isInitialized && !other.MayBeRemoved
}

func (c *Cluster) listJoinAddresses() (addresses []string) {
	// maxCount exceeds the node count of all but the scale runs.
	const maxCount = 16
	for _, m := range c.Machines[max(len(c.Machines)-maxCount, 0):] {
		addresses = append(addresses, m.Config.Node.Address)
	}
	return addresses
}

// stopWaiting ends the waiting process, if there is one. Its last steps go to an engine
// that is no longer used.
func (m *Machine) stopWaiting(kind CrashKind) {
	if m.Waiting != nil {
		m.Waiting.host.Cancel()
		m.Waiting.host.WakeCancelledTasks()
		m.Waiting, m.lastCrash, m.Image = nil, kind, m.Image.DrawCrashImage(m.Scheduler)
		m.resetClientConnections()
	}
}

// answerWhileWaiting refuses the connection of any other request than api.Bootstrap.
func (m *Machine) answerWhileWaiting(client *ClientNetwork, request *api.Request) {
	waiting := m.Waiting
	if reason := waiting.GetReason(); reason == "" || request.GetBootstrap() == nil {
		client.refuseRequest(m.ID, request, errors.New(cmp.Or(reason, "node is starting")))
		return
	}
	response := waiting.HandleRequest(request)
	response.Id = request.Id
	m.Network.transmitPacket(m.Network.newPacket(Link{From: m.ID, To: client.Host.ID}, nil, func() { client.receiveResponse(response) }))
	waiting.host.WakeCancelledTasks()
}

// admitPeer performs the checks of both ends of a handshake.
func (p *Process) admitPeer(source *Process) bool {
	local, remote := p.Node.GetClusterRecord(), source.Node.GetClusterRecord()
	if local.GetAffiliation() == remote.GetAffiliation() {
		return true
	}
	err := cmp.Or(local.CheckNode(source.machine.ID, remote.GetAffiliation()), remote.CheckNode(p.machine.ID, local.GetAffiliation()))
	if err != nil {
		p.Counters["refused_peer_messages"]++
	}
	return err == nil
}

// admitNode performs the client's check of the handshake with p. A network that is not
// pinned admits every node.
func (n *ClientNetwork) admitNode(p *Process) error {
	if n.pin == nil {
		return nil
	}
	record := p.Node.GetClusterRecord()
	_, err := n.pin.Admit(platform.NodeCluster{Address: p.machine.Config.Node.Address, FoundingDigest: record.GetFoundingDigest(), Affiliation: record.GetAffiliation()})
	return err
}

// PinCluster pins the first node that receives a request, unless expected is set.
func (n *ClientNetwork) PinCluster(_ context.Context, _ []string, expected api.ClusterIdentity) (*platform.ClusterPin, error) {
	n.pin = platform.NewClusterPin(expected)
	return n.pin, nil
}

// refuseRequest makes request fail as if its handshake had.
func (n *ClientNetwork) refuseRequest(nodeID uint64, request *api.Request, cause error) {
	network := n.Host.Network
	network.transmitPacket(network.newPacket(Link{From: nodeID, To: n.Host.ID}, nil, func() {
		n.completeCalls(platform.Delivery{Err: cause}, func(c call) bool { return c.requestID == request.Id })
	}))
}

// newBootstrapCall returns a function for the tasks of h.
func (h *Host) newBootstrapCall() bootstrap.Call {
	network := h.NewNetwork(nil)
	return func(ctx context.Context, address string, request *api.Bootstrap) (*api.BootstrapState, error) {
		mailbox := network.NewMailbox()
		defer mailbox.Close()
		mailbox.Send(address, 0, &api.Request{Body: &api.Request_Bootstrap{Bootstrap: request}})
		delivery, ok := mailbox.Receive(ctx, MaxRunDuration)
		if !ok {
			return nil, cmp.Or(ctx.Err(), router.ErrDeadline)
		}
		if failure := delivery.Response.GetError(); failure != nil {
			return nil, &router.ResponseError{Code: failure.Code, Message: failure.Message}
		}
		return delivery.Response.GetBootstrapState(), delivery.Err
	}
}

// InitializeCluster runs "cluster init" for the founders that node 1 lists. It must be
// called by a task of h.
func (h *Host) InitializeCluster(ignoresExistingCluster bool) (*bootstrap.Founding, error) {
	return bootstrap.Initialize(h.Ctx, bootstrap.InitOptions{
		Endpoints: []string{FormatAddress(1)}, Call: h.newBootstrapCall(), ResponseTimeout: LivenessTimeout, IgnoreExistingCluster: ignoresExistingCluster,
		Policy: h.foundingPolicy,
	})
}
