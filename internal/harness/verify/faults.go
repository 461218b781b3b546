package verify

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/linkproxy"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

// fault is one kind of disturbance. inject returns once it has been repaired,
// which may be before the cluster has recovered.
type fault struct {
	name   string
	inject func(*injector, context.Context, localcluster.Node) error
	// canOverlap allows the fault while another node has one.
	canOverlap bool
}

func listFaults() []fault {
	return []fault{
		{"drain", (*injector).drainNode, true},
		{"terminate", newStopFault((*localcluster.Cluster).Terminate, (*localcluster.Cluster).Restart), true},
		{"kill", newStopFault((*localcluster.Cluster).Kill, (*localcluster.Cluster).Restart), true},
		{"pause", newStopFault((*localcluster.Cluster).Pause, (*localcluster.Cluster).Resume), true},
		{"isolate", newCutFault((*linkproxy.Mesh).Isolate), true},
		{"cut_incoming", newCutFault((*linkproxy.Mesh).CutIncoming), true},
		{"cut_outgoing", newCutFault((*linkproxy.Mesh).CutOutgoing), true},
		{"cut_link", (*injector).cutLink, true},
		{"split", (*injector).splitPartition, true},
		{"move_replica", (*injector).moveReplica, true},
		{"replace_node", (*injector).replaceNode, false},
		{"kill_all", (*injector).killAllNodes, false},
		{"wipe_disk", (*injector).wipeDisk, false},
		{"roll_back_disk", (*injector).rollBackDisk, false},
		{"unmount_disks", (*injector).unmountDisks, false},
		{foreignNodesFault, (*injector).startForeignNodes, false},
		{"omit_flags", (*injector).omitFlags, false},
		{"clone_running_node", (*injector).cloneRunningNode, false},
		{"clone_paused_node", (*injector).clonePausedNode, false},
	}
}

// ListFaultNames returns the valid elements of Options.FaultNames.
func ListFaultNames() (names []string) {
	for _, f := range listFaults() {
		names = append(names, f.name)
	}
	return names
}

func newStopFault(stop, start func(*localcluster.Cluster, uint64) error) func(*injector, context.Context, localcluster.Node) error {
	return func(i *injector, ctx context.Context, node localcluster.Node) error {
		if err := stop(i.cluster, node.ID); err != nil {
			return err
		}
		return errors.Join(i.sustainFault(ctx), start(i.cluster, node.ID))
	}
}

func newCutFault(cut func(*linkproxy.Mesh, uint64)) func(*injector, context.Context, localcluster.Node) error {
	return func(i *injector, ctx context.Context, node localcluster.Node) error {
		cut(i.mesh, node.ID)
		defer i.mesh.Heal()
		return i.sustainFault(ctx)
	}
}

// cutLink separates two nodes that both still reach the others.
func (i *injector) cutLink(ctx context.Context, node localcluster.Node) error {
	peers := i.listNodesWithoutFault()
	peerID := peers[i.random.IntN(len(peers))].ID
	i.mesh.Cut(node.ID, peerID)
	if i.random.IntN(2) == 0 {
		i.mesh.Cut(peerID, node.ID)
	}
	defer i.mesh.Heal()
	return i.sustainFault(ctx)
}

// tryRequest logs the failure of a request that other faults may prevent.
func (i *injector) tryRequest(ctx context.Context, request func(context.Context) error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := request(ctx); err != nil {
		i.Logger.Info("administrative request failed", "error", err)
	}
}

func (i *injector) drainNode(ctx context.Context, node localcluster.Node) error {
	i.tryRequest(ctx, func(ctx context.Context) error { return i.admin.Drain(ctx, node.ID) })
	return errors.Join(i.sustainFault(ctx), waitUntil(ctx, func() error { return i.admin.Undrain(ctx, node.ID) }))
}

func (i *injector) drawSplitKey() []byte { return i.splitKeys[i.random.IntN(len(i.splitKeys))] }

func (i *injector) splitPartition(ctx context.Context, _ localcluster.Node) error {
	i.tryRequest(ctx, func(ctx context.Context) error {
		_, err := i.admin.SplitPartition(ctx, i.drawSplitKey())
		return err
	})
	return nil
}

func (i *injector) moveReplica(ctx context.Context, _ localcluster.Node) error {
	key, choice := i.drawSplitKey(), i.random.IntN(api.ReplicaCount)
	i.tryRequest(ctx, func(ctx context.Context) error {
		route, err := i.admin.LocateKey(ctx, key)
		if err != nil {
			return err
		}
		partition := route.Partition
		members := i.cluster.ListMembers()
		target := slices.IndexFunc(members, func(node localcluster.Node) bool { return !partition.HasReplica(node.ID) })
		if target < 0 {
			return errors.New("an earlier move is in progress")
		}
		_, err = i.admin.MoveReplica(ctx, partition.Id, partition.Voters[choice%len(partition.Voters)], members[target].ID)
		return err
	})
	return nil
}

func (i *injector) killAllNodes(context.Context, localcluster.Node) error {
	return i.changeDisks(i.cluster.ListMembers(), func(localcluster.Node) error { return nil })
}

func (i *injector) wipeDisk(ctx context.Context, node localcluster.Node) error {
	return i.damageDisk(ctx, node, func() error { return os.RemoveAll(node.DataDirectory) })
}

// rollBackDisk copies a node's data, lets the node run on, and restores the copy.
func (i *injector) rollBackDisk(ctx context.Context, node localcluster.Node) error {
	backup := filepath.Join(i.directory, "backup")
	if err := i.changeDisk(node, func() error { return os.CopyFS(backup, os.DirFS(node.DataDirectory)) }); err != nil {
		return err
	}
	if err := i.sustainFault(ctx); err != nil {
		return err
	}
	return i.damageDisk(ctx, node, func() error {
		return errors.Join(os.RemoveAll(node.DataDirectory), os.Rename(backup, node.DataDirectory))
	})
}

// damageDisk first waits until any earlier damage has been repaired. A second
// fault follows at once, to provoke an election before the node has caught up.
func (i *injector) damageDisk(ctx context.Context, node localcluster.Node, damage func() error) error {
	if err := WaitUntilHealthy(ctx, i.cluster, i.admin); err != nil {
		return err
	}
	if err := i.changeDisk(node, damage); err != nil {
		return err
	}
	return i.injectOverlappingFault(ctx)
}

// changeDisk calls change between a kill and a restart of node.
func (i *injector) changeDisk(node localcluster.Node, change func() error) error {
	return i.changeDisks([]localcluster.Node{node}, func(localcluster.Node) error { return change() })
}

// changeDisks kills all of nodes before it changes any, and changes all before it restarts any.
func (i *injector) changeDisks(nodes []localcluster.Node, change func(localcluster.Node) error) error {
	if err := i.killNodes(nodes); err != nil {
		return err
	}
	if err := runOnNodes(nodes, change); err != nil {
		return err
	}
	return runOnNodes(nodes, func(node localcluster.Node) error { return i.cluster.Restart(node.ID) })
}

func (i *injector) killNodes(nodes []localcluster.Node) error {
	return runOnNodes(nodes, func(node localcluster.Node) error { return i.cluster.Kill(node.ID) })
}

// runOnNodes calls action for all nodes at once.
func runOnNodes(nodes []localcluster.Node, action func(localcluster.Node) error) error {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error { return action(node) })
	}
	return group.Wait()
}
