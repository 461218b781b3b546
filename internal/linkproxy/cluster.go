package linkproxy

import (
	"context"
	"errors"
	"fmt"

	"github.com/handoffdb/handoffdb/internal/localcluster"
)

// StartCluster creates a local cluster whose nodes reach each other through a
// Mesh. options.Directory must not hold a cluster. The caller stops the cluster
// and closes the mesh.
func StartCluster(ctx context.Context, options localcluster.Options) (*localcluster.Cluster, *Mesh, error) {
	var mesh *Mesh
	meshErr := fmt.Errorf("%s already holds a cluster, whose nodes do not use proxies", options.Directory)
	options.GetNodeArguments = func(id uint64, nodes []localcluster.Node) []string {
		if id == nodes[0].ID {
			addresses := map[uint64]string{}
			for _, node := range nodes {
				addresses[node.ID] = node.Address
			}
			mesh, meshErr = Start(addresses)
		}
		if meshErr != nil {
			return nil
		}
		return mesh.GetServerArguments(id)
	}
	cluster, err := localcluster.Start(ctx, options)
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
