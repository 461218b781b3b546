package linkproxy

import (
	"context"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/platform"
)

// Regions locates the nodes of a Mesh, and its clients, in regions.
type Regions struct {
	links map[regionPair][]*proxy
	// addresses is indexed by the region of a client.
	addresses map[string]proxyAddresses
}

type regionPair [2]string

func newRegionPair(a, b string) regionPair { return regionPair{min(a, b), max(a, b)} }

// AssignRegions takes the region of each node by its ID, and starts proxies for clients in clientRegions.
func (m *Mesh) AssignRegions(nodeRegions map[uint64]string, clientRegions ...string) (*Regions, error) {
	r := &Regions{links: map[regionPair][]*proxy{}, addresses: map[string]proxyAddresses{}}
	addLink := func(sourceRegion string, added *proxy) {
		pair := newRegionPair(sourceRegion, nodeRegions[added.toNodeID])
		r.links[pair] = append(r.links[pair], added)
	}
	for _, existing := range m.proxies {
		addLink(nodeRegions[existing.fromNodeID], existing)
	}
	for _, region := range clientRegions {
		r.addresses[region] = proxyAddresses{}
		for _, nodeID := range m.nodeIDs {
			route := link{clientID, nodeID}
			started, err := m.startProxy(route, m.proxies[route].getTarget())
			if err != nil {
				return nil, err
			}
			addLink(region, started)
			r.addresses[region][started.getTarget()] = started.listener.Addr().String()
		}
	}
	return r, nil
}

// NewClientContext is Mesh.NewClientContext for a client in region. Cuts apply to it too.
func (r *Regions) NewClientContext(ctx context.Context, region string) context.Context {
	return platform.NewContext(ctx, proxiedPlatform{platform.FromContext(ctx), r.addresses[region]})
}

// SetRoundTrip delays the links between the regions a and b, which may be the same.
func (r *Regions) SetRoundTrip(a, b string, roundTrip time.Duration) {
	for _, selected := range r.links[newRegionPair(a, b)] {
		selected.linkDelay.Store(int64(roundTrip / 2))
	}
}

// SetConnected heals or silently cuts the links between region and each of otherRegions.
func (r *Regions) SetConnected(isConnected bool, region string, otherRegions ...string) {
	for _, other := range otherRegions {
		for _, selected := range r.links[newRegionPair(region, other)] {
			if isConnected {
				selected.heal()
			} else {
				selected.cut()
			}
		}
	}
}
