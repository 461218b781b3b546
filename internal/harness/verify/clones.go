package verify

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

const (
	runningProcessReason = "another process with the same node ID is running"
	restartMessage       = "msg=restarting"
)

// cloneRunningNode starts a second process beside node, which must refuse to run.
func (i *injector) cloneRunningNode(ctx context.Context, node localcluster.Node) error {
	return i.runClone(ctx, node, func() error { return nil }, func(clone *localcluster.Clone) error {
		ctx, cancel := context.WithTimeoutCause(ctx, recoveryTimeout, fmt.Errorf("the clone still runs after %v", recoveryTimeout))
		defer cancel()
		select {
		case err := <-clone.Exited:
			if !strings.Contains(err.Error(), runningProcessReason) {
				return fmt.Errorf("the clone does not give the reason %q: %w", runningProcessReason, err)
			}
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	})
}

// clonePausedNode lets a second process take over, and resumes the original beside it.
func (i *injector) clonePausedNode(ctx context.Context, node localcluster.Node) error {
	err := i.runClone(ctx, node, func() error { return i.cluster.Pause(node.ID) }, func(clone *localcluster.Clone) error {
		i.mesh.Redirect(node.ID, clone.Address)
		defer i.mesh.Redirect(node.ID, node.Address)
		if err := i.waitForAddress(ctx, node.ID, clone.Address); err != nil {
			return err
		}
		i.sustainMistake()
		previousCount, err := i.countRestarts(node)
		if err := errors.Join(err, i.cluster.Resume(node.ID)); err != nil {
			return err
		}
		err = waitUntil(ctx, func() error {
			count, err := i.countRestarts(node)
			if err == nil && count == previousCount {
				err = errors.New("the superseded process has not restarted")
			}
			return err
		})
		i.sustainMistake()
		return err
	})
	if err != nil {
		return err
	}
	return i.waitForAddress(ctx, node.ID, node.Address)
}

// runClone calls prepare, starts a clone on an old copy of node's directory or on an empty
// one, and kills it after check.
func (i *injector) runClone(ctx context.Context, node localcluster.Node, prepare func() error, check func(*localcluster.Clone) error) (err error) {
	directory := filepath.Join(i.directory, "clone")
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	// An empty node with --join is refused earlier, for its address.
	if i.random.IntN(3) > 0 || slices.Contains(node.Arguments, "--join") {
		if err := i.changeDisk(node, func() error { return os.CopyFS(directory, os.DirFS(node.DataDirectory)) }); err != nil {
			return err
		}
	}
	if err := WaitUntilHealthy(ctx, i.cluster, i.admin); err != nil {
		return err
	}
	if err := prepare(); err != nil {
		return err
	}
	clone, err := i.cluster.StartClone(node.ID, directory)
	if err != nil {
		return err
	}
	defer clone.Kill()
	return check(clone)
}

func (i *injector) countRestarts(node localcluster.Node) (int, error) {
	content, err := os.ReadFile(i.cluster.GetLogPath(node.ID))
	return bytes.Count(content, []byte(restartMessage)), err
}

// waitForAddress also updates the address at which i.admin calls the node.
func (i *injector) waitForAddress(ctx context.Context, nodeID uint64, address string) error {
	return waitUntil(ctx, func() error {
		nodes, err := i.admin.ListNodes(ctx)
		if err == nil && !slices.ContainsFunc(nodes, func(node *api.NodeInfo) bool { return node.Id == nodeID && node.Address == address }) {
			err = fmt.Errorf("the cluster lists %v, expected node %d at %s", nodes, nodeID, address)
		}
		return err
	})
}
