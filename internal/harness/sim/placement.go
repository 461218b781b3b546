package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
)

// StartController runs the placement controller of m on a host of its own. It
// therefore finishes its round when the node crashes or is cut off, and overlaps
// with its successor more than a real one does.
func (m *Machine) StartController(settings placement.Settings) *Host {
	h := m.AddHost()
	m.hasControllers = true
	h.Go(func() {
		placement.RunController(h.Ctx, placement.ControllerConfig{
			Settings: settings, NodeID: m.ID, Logger: m.newLogger(m.ID),
			GetClientConfig: func() client.Config { return client.Config{Endpoints: []string{m.Config.Node.Address}} },
			IsActive:        func() bool { return m.Process != nil && !m.Process.IsPaused && m.Process.Node.IsMetadataLeader() },
		})
	})
	return h
}

// JoinMachine registers and starts a node with the next ID, configured like the first.
func (c *Cluster) JoinMachine(ctx context.Context, operator *admin.Admin, zone string) (*Machine, error) {
	id, config := uint64(len(c.Machines)+1), c.Machines[0].Config
	config.Node, config.SharedDirectory = &api.NodeInfo{Id: id, Address: FormatAddress(id), Zone: zone}, nil
	config.JoinAddresses = c.listJoinAddresses()
	// The node registers by itself too, but only this request can fail before it exists.
	if _, err := operator.Join(ctx, config.Node, config.GetFormats()); err != nil {
		return nil, err
	}
	joined := c.addMachine(config, c.Machines[0].Disk.latency)
	joined.StartProcess()
	for joined.Waiting != nil && platform.FromContext(ctx).Sleep(ctx, PollInterval) == nil {
	}
	return joined, nil
}

// Decommission returns once the node is removed.
func (m *Machine) Decommission(ctx context.Context, operator *admin.Admin) error {
	m.MayBeRemoved = true
	if err := placement.StartDecommission(ctx, operator, m.ID); err != nil {
		return err
	}
	m.IsDecommissioned = true
	return placement.WaitForDecommission(ctx, operator, m.ID)
}

// placementRun is a RandomRun with hasty controllers, during which nodes join and
// are decommissioned. Some clusters begin with too few replicas.
type placementRun struct {
	*RandomRun
	settings    placement.Settings
	controllers []*Host
}

// RunPlacementSeed runs the random placement scenario of seed. trace may be nil.
func RunPlacementSeed(seed uint64, trace io.Writer) Result {
	return runPlacementSeed(seed, trace, api.ReplicaCount, (*placementRun).replaceNodes)
}

// RunVoterCountSeed is RunPlacementSeed with changes between three and five replicas instead of new nodes.
func RunVoterCountSeed(seed uint64, trace io.Writer) Result {
	return runPlacementSeed(seed, trace, api.MaxVoterCount, (*placementRun).changeVoterCounts)
}

// changeVoterCounts alternates the policy until the faults end.
func (r *placementRun) changeVoterCounts() error {
	for isLast := false; !isLast; {
		isLast = r.Now >= r.EndTime
		r.ReplicaCount = api.ReplicaCount + api.MaxVoterCount - r.ReplicaCount
		ctx := r.Operator.Host.NewTimeoutContext(LivenessTimeout)
		for isUpdated := false; !isUpdated; {
			_, err := r.Operator.Admin.UpdatePolicy(ctx, func(policy *api.ClusterPolicy) { policy.ReplicaCount = uint32(r.ReplicaCount) })
			if sleepErr := platform.FromContext(ctx).Sleep(ctx, r.DrawDuration(100*time.Millisecond, 2*time.Second)); sleepErr != nil {
				return errors.Join(err, sleepErr)
			}
			isUpdated = err == nil
		}
		r.Counters["voter_count_changes"]++
	}
	return nil
}

// runPlacementSeed runs operate beside the faults, on at least minNodeCount nodes.
func runPlacementSeed(seed uint64, trace io.Writer, minNodeCount int, operate func(*placementRun) error) Result {
	return RunScenario(seed, trace, func(c *Cluster) {
		r := &placementRun{RandomRun: &RandomRun{Injector: &Injector{Cluster: c}}}
		r.DrawWorkload()
		config := r.DrawClusterConfig()
		nodeCount := max(config.NodeCount, minNodeCount)
		config.NodeCount = DrawElement(r.Scheduler, 1, 2, nodeCount, nodeCount, nodeCount)
		r.StartNodes(config)
		r.joinUntil(nodeCount)
		r.ConnectClients()
		r.settings = placement.Settings{
			Interval: r.DrawDuration(20*time.Millisecond, 300*time.Millisecond), MaxMovesPerNode: r.DrawInt(1, 4),
			ReplaceAfter: r.DrawDuration(300*time.Millisecond, 3*time.Second), BalanceAfter: r.DrawDuration(0, time.Second),
			TransferCooldown: r.DrawDuration(0, time.Second), SplitBytes: DrawElement[uint64](r.Scheduler, 1500, 1<<30),
		}
		for _, m := range r.Machines {
			r.controllers = append(r.controllers, m.StartController(r.settings))
		}
		operations := r.Operator.Host.StartTask(func() error { return operate(r) })
		r.RunWorkloadUnderFaults()
		r.RequireSuccess("change the cluster", r.WaitForTask("the changes of the cluster", operations))
		r.stopControllers()
		r.CheckResults()
	})
}

// joinUntil adds nodes, to which the controllers will add replicas under the faults.
func (r *placementRun) joinUntil(nodeCount int) {
	founderCount, operator := len(r.Machines), r.Control.ConnectAdmin()
	for len(r.Machines) < nodeCount {
		_, err := r.JoinMachine(r.Control.NewTimeoutContext(LivenessTimeout), operator, "")
		r.RequireSuccess("join", err)
	}
	r.ReplicaCount, r.hasSoleVoters = api.ReplicaCount, founderCount == 1
	r.Counters[fmt.Sprint("seeds_with_founders_", min(founderCount, api.ReplicaCount))]++
	if founderCount > 1 {
		return
	}
	r.RestartFounderWithJoin()
	r.Control.Go(func() {
		r.WaitUntilHealthy()
		r.hasSoleVoters = false
	})
}

// RestartFounderWithJoin gives node 1 the addresses of all other nodes.
func (c *Cluster) RestartFounderWithJoin() {
	founder := c.GetMachine(1)
	for _, m := range c.Machines {
		if m != founder {
			founder.Config.JoinAddresses = append(founder.Config.JoinAddresses, m.Config.Node.Address)
		}
	}
	founder.CrashProcess(CrashKill)
	founder.StartProcess()
}

// replaceNodes repeats each step until the faults let it succeed.
func (r *placementRun) replaceNodes() error {
	h := r.Operator.Host
	repeat := func(step func(ctx context.Context) error) (err error) {
		const retryInterval = 100 * time.Millisecond
		for deadline := r.Now + LivenessTimeout/2; r.Now < deadline; {
			if err = step(h.NewTimeoutContext(OperationTimeout)); err == nil {
				break
			}
			err = errors.Join(err, h.Sleep(h.Ctx, retryInterval))
		}
		return err
	}
	// The founder's --join must list the nodes that receive its partitions.
	for r.hasSoleVoters && h.Sleep(h.Ctx, time.Second/10) == nil {
	}
	for range r.DrawInt(1, 2) {
		leaving := r.GetMachine(DrawElement(r.Scheduler, r.ListOtherNodes(0)...))
		err := errors.Join(h.Sleep(h.Ctx, r.DrawDuration(0, time.Second)), repeat(func(ctx context.Context) error {
			joined, err := r.JoinMachine(ctx, r.Operator.Admin, "")
			if err == nil {
				r.controllers = append(r.controllers, joined.StartController(r.settings))
			}
			return err
		}))
		if err != nil {
			return fmt.Errorf("join: %w", err)
		}
		if err := repeat(func(ctx context.Context) error { return leaving.Decommission(ctx, r.Operator.Admin) }); err != nil {
			return fmt.Errorf("decommission node %d: %w", leaving.ID, err)
		}
		r.Counters["completed_replacement"]++
	}
	return nil
}

// stopControllers lets them repair the cluster first, and makes the final checks
// see one that no longer changes.
func (r *placementRun) stopControllers() {
	r.WaitUntilHealthy()
	for _, h := range r.controllers {
		h.Cancel()
		h.WakeCancelledTasks()
	}
	r.WaitUntil("the controllers stop", func() error {
		if slices.ContainsFunc(r.controllers, func(h *Host) bool { return len(h.tasks) > 0 }) {
			return errors.New("a controller is running")
		}
		return nil
	})
}
