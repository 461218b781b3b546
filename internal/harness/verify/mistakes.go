package verify

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// An operator's mistake may exceed the failures that a partition tolerates. It must then
// make the partition unavailable, with a reason. Each function here checks that reason
// while the workload runs, and then undoes the mistake.

const (
	foreignNodesFault = "foreign_nodes"

	lostDataReason       = "have lost their data"
	emptyDirectoryReason = "has an empty data directory and waits"
	foreignNodeReason    = "belongs to another cluster"
)

// drawNodes returns first and further nodes of candidates, minCount to maxCount in all.
func (i *injector) drawNodes(first localcluster.Node, candidates []localcluster.Node, minCount, maxCount int) []localcluster.Node {
	others := slices.DeleteFunc(slices.Clone(candidates), func(node localcluster.Node) bool { return node.ID == first.ID })
	i.random.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
	count := minCount + i.random.IntN(maxCount-minCount+1)
	return append([]localcluster.Node{first}, others[:min(count-1, len(others))]...)
}

// unmountDisks starts two or more nodes on empty directories.
func (i *injector) unmountDisks(ctx context.Context, node localcluster.Node) error {
	members := i.cluster.ListMembers()
	nodes := i.drawNodes(node, members, 2, len(members))
	if err := WaitUntilHealthy(ctx, i.cluster, i.admin); err != nil {
		return err
	}
	// The latest commits are then on the affected disks only.
	survivors := i.listMembersExcept(nodes)
	if len(survivors) > 0 && i.random.IntN(2) == 0 {
		i.mesh.Isolate(survivors[0].ID)
		_ = wait.Sleep(i.deadline, i.drawDuration(maxFaultInterval))
	}
	err := i.killNodes(nodes)
	if i.mesh.Heal(); err != nil {
		return err
	}
	isMajority, err := i.holdsMajority(ctx, nodes, survivors)
	if err := errors.Join(err, i.changeDisks(nodes, i.moveDiskAside)); err != nil {
		return err
	}
	if isMajority {
		if err := i.waitForReason(ctx, members, lostDataReason, emptyDirectoryReason); err != nil {
			return err
		}
	}
	i.sustainMistake()
	// A disk that returns is an old one for the partitions that went on without it, and two
	// old disks cannot be detected. One node therefore keeps its new disk, and catches up.
	return errors.Join(i.changeDisks(nodes[1:], i.putDiskBack), os.RemoveAll(i.getAsidePath(node)))
}

func (i *injector) listMembersExcept(nodes []localcluster.Node) []localcluster.Node {
	return slices.DeleteFunc(i.cluster.ListMembers(), func(member localcluster.Node) bool { return containsNode(nodes, member.ID) })
}

func containsNode(nodes []localcluster.Node, id uint64) bool {
	return slices.ContainsFunc(nodes, func(node localcluster.Node) bool { return node.ID == id })
}

// holdsMajority reports whether the stopped nodes include two voters of a partition.
func (i *injector) holdsMajority(ctx context.Context, stopped, survivors []localcluster.Node) (bool, error) {
	newest := map[uint64]*api.Descriptor{}
	for _, survivor := range survivors {
		var status *api.NodeStatus
		if err := waitUntil(ctx, func() (err error) { status, err = i.admin.GetNodeStatus(ctx, survivor.ID); return err }); err != nil {
			return false, err
		}
		for _, replica := range status.Replicas {
			if partition := replica.Route.GetPartition(); partition.GetGeneration() > newest[partition.GetId()].GetGeneration() {
				newest[partition.Id] = partition
			}
		}
	}
	for _, partition := range newest {
		if len(slices.DeleteFunc(slices.Clone(partition.Voters), func(id uint64) bool { return !containsNode(stopped, id) })) > 1 {
			return true, nil
		}
	}
	return len(survivors) < 2, nil
}

// createEarlierCluster keeps the directories of the cluster that has just started, and
// founds another one with the same flags and addresses.
func (i *injector) createEarlierCluster(ctx context.Context) error {
	err := i.changeDisks(i.cluster.Nodes, func(node localcluster.Node) error { return os.Rename(node.DataDirectory, i.getEarlierPath(node)) })
	if err != nil {
		return err
	}
	if output, err := i.runCommand(ctx, i.cluster.Nodes, "cluster", "init", "--timeout", recoveryTimeout.String()); err != nil {
		return fmt.Errorf("cluster init: %w: %s", err, output)
	}
	return nil
}

// startForeignNodes starts founders on their directories from the earlier cluster. They are
// too few to serve that cluster.
func (i *injector) startForeignNodes(ctx context.Context, node localcluster.Node) error {
	founders := slices.DeleteFunc(i.cluster.ListMembers(), func(member localcluster.Node) bool { return member.ID > nodeCount })
	if len(founders) == 0 {
		return nil
	} else if node.ID > nodeCount {
		node = founders[0]
	}
	nodes := i.drawNodes(node, founders, 1, api.ReplicaCount-1)
	err := i.changeDisks(nodes, func(node localcluster.Node) error {
		return errors.Join(i.moveDiskAside(node), os.CopyFS(node.DataDirectory, os.DirFS(i.getEarlierPath(node))))
	})
	if err != nil {
		return err
	}
	if err := i.waitForReason(ctx, i.listMembersExcept(nodes), foreignNodeReason); err != nil {
		return err
	}
	i.sustainMistake()
	return i.changeDisks(nodes, i.putDiskBack)
}

// omitFlags starts a node without --initial-nodes or --join, on its own disk or an empty one.
func (i *injector) omitFlags(ctx context.Context, node localcluster.Node) error {
	isEmpty := i.random.IntN(3) > 0
	err := i.changeDisk(node, func() error {
		i.setArguments(node.ID, removeSeedFlag(node.Arguments))
		if isEmpty {
			return i.moveDiskAside(node)
		}
		return nil
	})
	if err == nil && isEmpty {
		err = i.waitForReason(ctx, i.cluster.ListMembers(), emptyDirectoryReason)
	}
	if err != nil {
		return err
	}
	i.sustainMistake()
	return i.changeDisk(node, func() error {
		if i.setArguments(node.ID, node.Arguments); isEmpty {
			return i.putDiskBack(node)
		}
		return nil
	})
}

func findSeedFlag(arguments []string) (index int) {
	return slices.IndexFunc(arguments, func(argument string) bool { return argument == "--initial-nodes" || argument == "--join" })
}

func removeSeedFlag(arguments []string) []string {
	index := findSeedFlag(arguments)
	return slices.Concat(arguments[:index], arguments[index+2:])
}

// setArguments takes effect at the node's next start.
func (i *injector) setArguments(nodeID uint64, arguments []string) {
	i.cluster.Nodes[nodeID-1].Arguments = arguments
}

// sustainMistake is sustainFault without a second fault.
func (i *injector) sustainMistake() { _ = wait.Sleep(i.deadline, i.drawDuration(maxFaultDuration)) }

func (i *injector) getAsidePath(node localcluster.Node) string {
	return filepath.Join(i.directory, "unmounted-"+strconv.FormatUint(node.ID, 10))
}

func (i *injector) getEarlierPath(node localcluster.Node) string {
	return filepath.Join(i.directory, "earlier-"+strconv.FormatUint(node.ID, 10))
}

func (i *injector) moveDiskAside(node localcluster.Node) error {
	return os.Rename(node.DataDirectory, i.getAsidePath(node))
}

func (i *injector) putDiskBack(node localcluster.Node) error {
	return errors.Join(os.RemoveAll(node.DataDirectory), os.Rename(i.getAsidePath(node), node.DataDirectory))
}

// waitForReason waits until "node list" prints one of reasons.
func (i *injector) waitForReason(ctx context.Context, endpoints []localcluster.Node, reasons ...string) error {
	return waitUntil(ctx, func() error {
		// The command fails if all nodes wait, and then prints their reason too.
		output, _ := i.runCommand(ctx, endpoints, "node", "list")
		if !slices.ContainsFunc(reasons, func(reason string) bool { return strings.Contains(output, reason) }) {
			return fmt.Errorf("node list gives none of the reasons %q:\n%s", reasons, output)
		}
		return nil
	})
}

func (i *injector) runCommand(ctx context.Context, endpoints []localcluster.Node, arguments ...string) (output string, err error) {
	var addresses []string
	for _, node := range endpoints {
		addresses = append(addresses, node.Address)
	}
	arguments = append(arguments, "--endpoints", strings.Join(addresses, ","))
	content, err := exec.CommandContext(ctx, endpoints[0].Arguments[0], arguments...).CombinedOutput()
	return string(content), err
}
