package verify

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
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
	defer i.updateSeedFlags()
	return errors.Join(placement.WaitForDecommission(ctx, i.admin, node.ID), i.cluster.Kill(node.ID), i.cluster.MarkRemoved(node.ID),
		i.gateways.connectNodes(i.cluster.ListMembers()))
}

// updateSeedFlags gives --join to each node whose flags name no other member. On an empty
// disk, it would not find the cluster.
func (i *injector) updateSeedFlags() {
	endpoints := i.cluster.GetEndpoints()
	for _, node := range i.cluster.ListMembers() {
		seeds := node.Arguments[findSeedFlag(node.Arguments)+1]
		if !slices.ContainsFunc(endpoints, func(address string) bool { return address != node.Address && strings.Contains(seeds, address) }) {
			i.setArguments(node.ID, append(removeSeedFlag(node.Arguments), "--join", strings.Join(endpoints, ",")))
		}
	}
}
