package placement

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/platform"
)

const (
	// intervalPerNode lengthens the rounds of a large cluster, so that the controller
	// handles at most 100 reports a second.
	intervalPerNode = 10 * time.Millisecond
	// actionTimeout exceeds a split's wait for prepared transactions.
	actionTimeout = 8 * time.Second
)

// ControllerConfig describes the node on which a controller runs.
type ControllerConfig struct {
	Settings Settings
	NodeID   uint64
	// GetClientConfig returns how to reach the cluster, with administrative rights.
	GetClientConfig func() client.Config
	// IsActive reports whether the node leads the metadata partition.
	IsActive func() bool
	Logger   *slog.Logger
}

// RunController runs rounds whenever config.IsActive holds, until ctx ends.
func RunController(ctx context.Context, config ControllerConfig) {
	for platform.FromContext(ctx).Sleep(ctx, config.Settings.Interval) == nil {
		if !config.IsActive() {
			continue
		}
		cluster, err := admin.Connect(ctx, config.GetClientConfig())
		if err != nil {
			config.Logger.Warn("placement controller cannot connect", "error", err)
			continue
		}
		c := &controller{ControllerConfig: config, cluster: cluster, tracker: newTracker(config.Settings)}
		c.runWhileActive(ctx)
		cluster.Close()
	}
}

// controller is one period of activity.
type controller struct {
	ControllerConfig
	cluster *admin.Admin
	tracker *tracker
}

func (c *controller) runWhileActive(ctx context.Context) {
	c.Logger.Info("placement controller started")
	defer c.Logger.Info("placement controller stopped")
	for c.IsActive() {
		nodeCount, err := c.runRound(ctx)
		if err != nil && ctx.Err() == nil {
			// The silence of other nodes is no evidence while this one may be cut off.
			c.tracker = newTracker(c.Settings)
			c.Logger.Warn("placement round failed", "error", err)
		}
		if platform.FromContext(ctx).Sleep(ctx, max(c.Settings.Interval, time.Duration(nodeCount)*intervalPerNode)) != nil {
			return
		}
	}
}

func (c *controller) runRound(ctx context.Context) (nodeCount int, err error) {
	membership, err := c.cluster.GetMembership(ctx)
	if err != nil {
		return 0, err
	}
	observed, err := observeCluster(ctx, c.cluster, membership)
	if err != nil {
		return 0, err
	}
	state := c.tracker.buildState(observed)
	var drains, others []Action
	for _, action := range c.tracker.selectDue(Plan(state, c.Settings), state, observed.time) {
		if action.Kind == ActionDrain {
			drains = append(drains, action)
		} else {
			others = append(others, action)
		}
	}
	// A decommissioning node loses its leaders before its replicas.
	c.executeActions(ctx, drains, observed)
	c.executeActions(ctx, others, observed)
	return len(observed.nodes), c.announceRemovals(ctx, observed)
}

// executeActions only logs a failure, since the next round plans anew.
func (c *controller) executeActions(ctx context.Context, actions []Action, observed observation) {
	errs := runTasks(ctx, actionTimeout, actions, func(ctx context.Context, index int) error {
		return c.executeAction(ctx, actions[index], observed.membership)
	})
	for index, action := range actions {
		if errs[index] == nil {
			c.Logger.Info("placement action", "action", action)
			continue
		}
		c.Logger.Warn("placement action failed", "action", action, "error", errs[index])
		if action.Kind == ActionSplit {
			c.tracker.splitFailureTimes[action.PartitionID] = observed.time
		}
	}
}

func (c *controller) executeAction(ctx context.Context, action Action, observed *api.Membership) (err error) {
	switch action.Kind {
	case ActionDrain:
		err = c.cluster.Drain(ctx, action.FromID)
	case ActionMoveReplica:
		_, err = c.cluster.MoveReplica(ctx, action.PartitionID, action.FromID, action.ToID)
	case ActionTransferLeader:
		_, err = c.cluster.TransferLeader(ctx, action.PartitionID, action.ToID)
	case ActionSplit:
		var key []byte
		if key, err = c.cluster.FindSplitKey(ctx, action.PartitionID, action.FromID); err == nil {
			_, err = c.cluster.SplitPartition(ctx, key)
		}
	case ActionAnnounceFormat:
		err = c.cluster.Announce(ctx, action.ToID, &api.Announce{FormatVersion: action.FormatVersion})
	case ActionRemoveNode:
		err = c.cluster.UpdateMembership(ctx, func(membership *api.Membership) error {
			member := membership.GetMember(action.FromID)
			if !member.IsDecommissioning() {
				return fmt.Errorf("node %d has state %s", action.FromID, member.GetState())
			}
			member.State = api.MemberState_MEMBER_STATE_REMOVED
			return nil
		})
	case ActionRaiseFormat:
		err = c.cluster.UpdateMembership(ctx, func(membership *api.Membership) error {
			if len(membership.Members) != len(observed.Members) {
				return errors.New("a node has joined since the format versions were collected")
			}
			membership.FormatVersion = max(membership.FormatVersion, action.FormatVersion)
			return nil
		})
	}
	return err
}

// announceRemovals puts the removals that the directory lacks into this node's.
func (c *controller) announceRemovals(ctx context.Context, observed observation) error {
	announce := &api.Announce{}
	for _, node := range observed.nodes {
		if observed.membership.GetMember(node.Id).IsRemoved() {
			announce.RemovedNodeIds = append(announce.RemovedNodeIds, node.Id)
		}
	}
	if len(announce.RemovedNodeIds) == 0 {
		return nil
	}
	return c.cluster.Announce(ctx, c.NodeID, announce)
}
