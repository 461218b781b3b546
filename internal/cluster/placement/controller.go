package placement

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/base/platform"
)

const (
	// intervalPerNode lengthens the rounds of a large cluster, so that the controller
	// handles at most 100 reports a second.
	intervalPerNode = 10 * time.Millisecond
	// quietIntervalCount is the number of intervals between two observations of a
	// cluster that needs nothing, unless its membership changes.
	quietIntervalCount = 10
	// actionTimeout exceeds a split's wait for prepared transactions.
	actionTimeout = 8 * time.Second
)

// ControllerConfig describes the node on which a controller runs.
type ControllerConfig struct {
	Settings Settings
	NodeID   uint64
	// GetClientConfig returns how to reach the cluster, with administrative rights.
	GetClientConfig func() client.Config
	// ReportConnection, if not nil, receives the result of each attempt to connect.
	ReportConnection func(error)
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
		if config.ReportConnection != nil {
			config.ReportConnection(err)
		}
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
	// nodeCount is that of the last observation.
	nodeCount int
	// While the membership equals quietMembership, the next observation is at quietDeadline.
	quietMembership *api.Membership
	quietDeadline   time.Duration
	// samplingIDs are the nodes whose saturation ends that pause.
	samplingIDs []uint64
}

func (c *controller) runWhileActive(ctx context.Context) {
	c.Logger.Info("placement controller started")
	defer c.Logger.Info("placement controller stopped")
	for c.IsActive() {
		if err := c.runRound(ctx); err != nil && ctx.Err() == nil {
			// The silence of other nodes is no evidence while this one may be cut off.
			c.tracker = newTracker(c.Settings)
			c.Logger.Warn("placement round failed", "error", err)
		}
		if platform.FromContext(ctx).Sleep(ctx, max(c.Settings.Interval, time.Duration(c.nodeCount)*intervalPerNode)) != nil {
			return
		}
	}
}

func (c *controller) runRound(ctx context.Context) error {
	membership, err := c.cluster.GetMembership(ctx)
	if err != nil {
		return err
	}
	if platform.FromContext(ctx).GetMonotonicTime() < c.quietDeadline && proto.Equal(membership, c.quietMembership) && !c.hasSaturatedNode(ctx) {
		return nil
	}
	observed, err := observeCluster(ctx, c.cluster, membership)
	if err != nil {
		return err
	}
	state := c.tracker.buildState(observed)
	planned := Plan(state, c.Settings)
	c.nodeCount, c.quietMembership = len(observed.nodes), nil
	if len(planned) == 0 && state.isQuiet() {
		c.pauseObservations(observed)
	}
	var drains, others []Action
	for _, action := range c.tracker.selectDue(planned, state, observed.time) {
		if action.Kind == ActionDrain {
			drains = append(drains, action)
		} else {
			others = append(others, action)
		}
	}
	// A decommissioning node loses its leaders before its replicas.
	c.executeActions(ctx, drains, observed)
	c.executeActions(ctx, others, observed)
	return c.announceRemovals(ctx, observed)
}

// hasSaturatedNode costs the nodes nothing per replica, unlike an observation.
func (c *controller) hasSaturatedNode(ctx context.Context) bool {
	reports := collectReports(ctx, c.samplingIDs, func(ctx context.Context, nodeID uint64) (*api.NodeStatus, error) {
		return c.cluster.QueryNodeStatus(ctx, nodeID, &api.GetNodeStatus{WithLoad: true, LoadOnly: true, LeadersOnly: true})
	})
	return slices.ContainsFunc(c.samplingIDs, func(id uint64) bool { return hasSaturatedLoop(reports[id]) })
}

func (c *controller) pauseObservations(observed observation) {
	c.quietMembership, c.quietDeadline = observed.membership, observed.time+quietIntervalCount*c.Settings.Interval
	c.samplingIDs = slices.DeleteFunc(slices.Sorted(maps.Keys(observed.reports)), func(id uint64) bool {
		return len(observed.reports[id].LoopLoads) == 0 || !c.Settings.RespondsToLoad()
	})
}

// executeActions only logs a failure, since the next round plans anew.
func (c *controller) executeActions(ctx context.Context, actions []Action, observed observation) {
	errs := platform.RunTasks(ctx, actionTimeout, actions, func(ctx context.Context, index int) error {
		return c.executeAction(ctx, &actions[index], observed)
	})
	for index, action := range actions {
		if c.tracker.recordResult(action, errs[index], platform.FromContext(ctx).GetMonotonicTime()); errs[index] == nil {
			c.Logger.Info("placement action", "action", action)
			continue
		}
		c.Logger.Warn("placement action failed", "action", action, "error", errs[index])
		// A sole founder refuses until the operator restarts it.
		if action.Kind == ActionAddReplica {
			c.pauseObservations(observed)
		}
	}
}

func (c *controller) executeAction(ctx context.Context, action *Action, observed observation) (err error) {
	switch action.Kind {
	case ActionDrain:
		err = c.cluster.Drain(ctx, action.FromID)
	case ActionAddReplica, ActionMoveReplica, ActionRemoveReplica:
		_, err = c.cluster.RequestReplicaChange(ctx, action.PartitionID, &api.MoveReplica{FromNodeId: action.FromID, ToNodeId: action.ToID, PartnerNodeId: action.PartnerID})
	case ActionTransferLeader:
		_, err = c.cluster.TransferLeader(ctx, action.PartitionID, action.ToID)
	case ActionSplit:
		if action.LoadSplit != nil {
			return c.splitByLoad(ctx, action)
		}
		err = c.splitBySize(ctx, action)
	case ActionAnnounceFormat:
		err = c.announceFormat(ctx, action.ToID, action.FormatVersion, observed)
	case ActionAnnouncePolicy:
		err = c.cluster.Announce(ctx, action.ToID, &api.Announce{Policy: observed.getPolicy()})
	case ActionRevokeLoss:
		err = c.cluster.UpdateMembership(ctx, func(membership *api.Membership) error {
			membership.GetMember(action.FromID).IsLost = false
			return nil
		})
	case ActionRemoveNode:
		err = c.removeNode(ctx, action.FromID, observed.reports[action.FromID] != nil)
	case ActionRaiseFormat:
		err = c.raiseFormat(ctx, action.FormatVersion, observed)
	}
	return err
}

func (c *controller) splitBySize(ctx context.Context, action *Action) error {
	key, err := c.cluster.FindSplitKey(ctx, action.PartitionID, action.FromID)
	if err == nil {
		_, err = c.cluster.SplitPartition(ctx, key)
	}
	return err
}

// splitByLoad sets action.ToID to the leader of the new partition.
func (c *controller) splitByLoad(ctx context.Context, action *Action) error {
	child, err := c.cluster.SplitPartition(ctx, action.LoadSplit.Key)
	if err != nil {
		return err
	}
	if action.ToID = selectChildLeader(*action, child.Partition.Id); action.ToID == child.LeaderId {
		return nil
	}
	// The split has succeeded, and a later round can repeat the transfer.
	if _, err := c.cluster.TransferLeader(ctx, child.Partition.Id, action.ToID); err != nil {
		c.Logger.Warn("placement transfer after a split failed", "partition", child.Partition.Id, "to", action.ToID, "error", err)
	}
	return nil
}

// removeNode lets a live node confirm that it is empty. That cannot be undone, so it first
// excludes a cancellation.
func (c *controller) removeNode(ctx context.Context, nodeID uint64, isLive bool) error {
	err := c.cluster.UpdateMembership(ctx, func(membership *api.Membership) error {
		member := membership.GetMember(nodeID)
		if !member.IsDecommissioning() {
			return fmt.Errorf("node %d has state %s", nodeID, member.GetState())
		}
		member.IsLeaving = true
		return nil
	})
	if err == nil && isLive {
		err = c.cluster.RequestLeave(ctx, nodeID)
	}
	if err != nil {
		return err
	}
	return c.cluster.UpdateMembership(ctx, func(membership *api.Membership) error {
		membership.GetMember(nodeID).State = api.MemberState_MEMBER_STATE_REMOVED
		return nil
	})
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
