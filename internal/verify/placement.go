package verify

import (
	"context"
	"errors"

	"github.com/handoffdb/handoffdb/internal/localcluster"
	"github.com/handoffdb/handoffdb/internal/placement"
)

// maxReplacementCount bounds the nodes that a run adds, each of which needs
// proxies from the start.
const maxReplacementCount = 4

// listPlacementArguments makes the controller replace and balance within one fault.
func listPlacementArguments() []string {
	return []string{"--placement-interval=200ms", "--replace-after=3s", "--balance-after=1s", "--transfer-cooldown=100ms"}
}

// replaceNode adds a node and decommissions node, either after killing it or
// during a second fault. Both at once could leave a restarted replica waiting for
// a node that never returns.
func (i *injector) replaceNode(ctx context.Context, node localcluster.Node) error {
	if len(i.cluster.Nodes) == nodeCount+maxReplacementCount {
		return nil
	}
	if err := errors.Join(WaitUntilHealthy(ctx, i.cluster, i.admin), i.mesh.AddNode(ctx, i.cluster)); err != nil {
		return err
	}
	isDead := i.random.IntN(2) == 0
	if isDead {
		if err := i.cluster.Kill(node.ID); err != nil {
			return err
		}
	}
	err := waitUntil(ctx, func() error { return placement.StartDecommission(ctx, i.admin, node.ID) })
	if err == nil && !isDead {
		err = i.injectOverlappingFault(ctx)
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return errors.Join(placement.WaitForDecommission(ctx, i.admin, node.ID), i.cluster.Kill(node.ID), i.cluster.MarkRemoved(node.ID),
		i.gateways.connectNodes(i.cluster.ListMembers()))
}
