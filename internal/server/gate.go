package server

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

const (
	// peerRefusalLifetime is how long the status reports a refusal. A refused node that
	// is running dials several times a second.
	peerRefusalLifetime = 5 * time.Second
	// maxPeerRefusals bounds the size of the status.
	maxPeerRefusals = 16
	// membershipTimeout is how long the handshake of an unknown node waits for the metadata partition.
	membershipTimeout = 2 * time.Second
)

// clusterGate implements transport.Gate.
type clusterGate struct {
	server *Server
	// metadata reads the members of a cluster without an identity.
	metadata selfConnection[*admin.Admin]

	mutex    sync.Mutex
	refusals map[uint64]refusal
}

func newClusterGate(s *Server) *clusterGate {
	g := &clusterGate{server: s, refusals: map[uint64]refusal{}}
	g.metadata.server = s
	g.metadata.connect = func(ctx context.Context, config client.Config) (*admin.Admin, error) {
		// A sole founder on an old disk knows no other way to the metadata partition.
		if addresses := s.config.Node.JoinAddresses; len(addresses) > 0 {
			config.Endpoints = addresses
		}
		return admin.Connect(ctx, config)
	}
	return g
}

func (g *clusterGate) GetAffiliation() api.Affiliation {
	return g.server.node.GetClusterRecord().GetAffiliation()
}

func (g *clusterGate) CheckNode(nodeID uint64, remote api.Affiliation, formatVersion uint32) error {
	record := g.server.node.GetClusterRecord()
	err := cmp.Or(record.CheckNode(nodeID, remote), format.CheckPeer(nodeID, formatVersion, g.server.node.GetFormatVersion()))
	if err == nil && record.Identity == "" && remote.Identity == "" && remote.Lineage != record.Lineage && !g.server.node.IsKnown(nodeID) {
		err = g.checkMember(nodeID)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.deleteExpiredRefusals()
	if _, isListed := g.refusals[nodeID]; err != nil && (isListed || len(g.refusals) < maxPeerRefusals) {
		g.refusals[nodeID] = refusal{err, time.Now()}
	}
	return err
}

// checkMember is the one check that needs no identity: a node registers before it dials
// a peer, so one that has not is from an earlier cluster with the same flags.
func (g *clusterGate) checkMember(nodeID uint64) error {
	ctx, cancel := context.WithTimeout(context.Background(), membershipTimeout)
	defer cancel()
	var membership *api.Membership
	cluster, err := g.metadata.get(ctx)
	if err == nil {
		membership, err = cluster.GetMembership(ctx)
	}
	if err != nil {
		return fmt.Errorf("node %d is unknown, and its membership cannot be checked: %.500w", nodeID, err)
	}
	if membership.GetMember(nodeID) == nil {
		return fmt.Errorf("node %d has data but never joined this cluster: it is from another cluster of the same name", nodeID)
	}
	return nil
}

func (g *clusterGate) deleteExpiredRefusals() {
	maps.DeleteFunc(g.refusals, func(_ uint64, last refusal) bool { return time.Since(last.time) > peerRefusalLifetime })
}

// listRefusals returns the recent reasons, ordered by node ID.
func (g *clusterGate) listRefusals() (reasons []string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.deleteExpiredRefusals()
	for _, nodeID := range slices.Sorted(maps.Keys(g.refusals)) {
		reasons = append(reasons, g.refusals[nodeID].err.Error())
	}
	return reasons
}
