package linkproxy

import (
	"cmp"
	"context"
	"crypto/tls"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
)

// NewClientContext returns a context for client.Connect or admin.Connect, with which
// the client reaches the current nodes through the mesh. Delays apply to its
// connections, and cuts do not.
func (m *Mesh) NewClientContext(ctx context.Context) context.Context {
	addresses := proxyAddresses{}
	for _, nodeID := range m.nodeIDs {
		proxy := m.proxies[link{clientID, nodeID}]
		addresses[proxy.getTarget()] = proxy.listener.Addr().String()
	}
	return platform.NewContext(ctx, proxiedPlatform{platform.FromContext(ctx), addresses})
}

// proxyAddresses maps the address of a node to that of its proxy for clients.
type proxyAddresses map[string]string

func (p proxyAddresses) translateAddress(address string) string { return cmp.Or(p[address], address) }

type proxiedPlatform struct {
	platform.Platform
	proxyAddresses
}

func (p proxiedPlatform) NewNetwork(tlsConfig *tls.Config) platform.Network {
	return proxiedNetwork{p.Platform.NewNetwork(tlsConfig), p.proxyAddresses}
}

type proxiedNetwork struct {
	platform.Network
	proxyAddresses
}

func (n proxiedNetwork) NewMailbox() platform.Mailbox {
	return proxiedMailbox{n.Network.NewMailbox(), n.proxyAddresses}
}

func (n proxiedNetwork) SendOneWay(address string, request *api.Request) {
	n.Network.SendOneWay(n.translateAddress(address), request)
}

func (n proxiedNetwork) GetProgress(address string) int64 {
	return n.Network.GetProgress(n.translateAddress(address))
}

func (n proxiedNetwork) IsLosingPackets(address string) bool {
	return n.Network.IsLosingPackets(n.translateAddress(address))
}

type proxiedMailbox struct {
	platform.Mailbox
	proxyAddresses
}

func (m proxiedMailbox) Send(address string, tag uint64, request *api.Request) {
	m.Mailbox.Send(m.translateAddress(address), tag, request)
}
