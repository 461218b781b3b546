package linkproxy

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

// StartCluster creates a local cluster whose nodes reach each other through a
// Mesh. options.Directory must not hold a cluster. The caller stops the cluster
// and closes the mesh.
func StartCluster(ctx context.Context, options localcluster.Options) (*localcluster.Cluster, *Mesh, error) {
	return StartExtensibleCluster(ctx, options, 0)
}

// StartExtensibleCluster is like StartCluster, with proxies for spareCount calls of
// Mesh.AddNode. A running node cannot be given further proxies.
func StartExtensibleCluster(ctx context.Context, options localcluster.Options, spareCount int) (*localcluster.Cluster, *Mesh, error) {
	return StartClusterWith(ctx, localcluster.Start, options, spareCount)
}

// StartClusterWith is StartExtensibleCluster with another function in place of
// localcluster.Start. That function must apply options.GetNodeArguments.
func StartClusterWith(ctx context.Context, start func(context.Context, localcluster.Options) (*localcluster.Cluster, error),
	options localcluster.Options, spareCount int,
) (*localcluster.Cluster, *Mesh, error) {
	var mesh *Mesh
	meshErr := fmt.Errorf("%s already holds a cluster, whose nodes do not use proxies", options.Directory)
	options.GetNodeArguments = func(id uint64, nodes []localcluster.Node) []string {
		if id == nodes[0].ID {
			addresses := map[uint64]string{}
			for _, node := range nodes {
				addresses[node.ID] = node.Address
			}
			for index := range spareCount {
				addresses[uint64(len(nodes)+index+1)] = ""
			}
			mesh, meshErr = Start(addresses)
		}
		if meshErr != nil {
			return nil
		}
		return mesh.getServerArguments(id)
	}
	cluster, err := start(ctx, options)
	if err != nil {
		if mesh != nil {
			mesh.Close()
		}
		return nil, nil, err
	}
	if meshErr != nil {
		return nil, nil, errors.Join(meshErr, cluster.Stop())
	}
	return cluster, mesh, nil
}

// AddNode joins a node to a cluster from StartExtensibleCluster.
func (m *Mesh) AddNode(ctx context.Context, cluster *localcluster.Cluster) error {
	nodeID := uint64(len(cluster.Nodes) + 1)
	if !slices.Contains(m.nodeIDs, nodeID) {
		return fmt.Errorf("the mesh has no proxies for node %d", nodeID)
	}
	node, err := cluster.AddNode(ctx, m.getServerArguments(nodeID)...)
	for _, peerID := range append(m.listPeers(nodeID), clientID) {
		m.proxies[link{peerID, nodeID}].setTarget(node.Address)
	}
	return err
}
