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

// startController runs the placement controller of m on a host of its own. It
// therefore finishes its round when the node crashes or is cut off, and overlaps
// with its successor more than a real one does.
func (m *machine) startController(settings placement.Settings) *host {
	h := m.addHost()
	h.Go(func() {
		placement.RunController(h.ctx, placement.ControllerConfig{
			Settings: settings, NodeID: m.id, Logger: m.newLogger(m.id),
			GetClientConfig: func() client.Config { return client.Config{Endpoints: []string{m.config.Node.Address}} },
			IsActive:        func() bool { return m.process != nil && !m.process.isPaused && m.process.node.IsMetadataLeader() },
		})
	})
	return h
}

// joinMachine registers and starts a node with the next ID, configured like the first.
func (c *cluster) joinMachine(ctx context.Context, operator *admin.Admin, zone string) (*machine, error) {
	id, config := uint64(len(c.machines)+1), c.machines[0].config
	config.Node, config.SharedDirectory = &api.NodeInfo{Id: id, Address: formatAddress(id), Zone: zone}, nil
	config.JoinAddresses = c.listJoinAddresses()
	// The node registers by itself too, but only this request can fail before it exists.
	if _, err := operator.Join(ctx, config.Node, config.GetFormats()); err != nil {
		return nil, err
	}
	joined := c.addMachine(config, c.machines[0].disk.latency)
	joined.startProcess()
	for joined.waiting != nil && platform.FromContext(ctx).Sleep(ctx, pollInterval) == nil {
	}
	return joined, nil
}

// decommission returns once the node is removed.
func (m *machine) decommission(ctx context.Context, operator *admin.Admin) error {
	m.mayBeRemoved = true
	if err := placement.StartDecommission(ctx, operator, m.id); err != nil {
		return err
	}
	m.isDecommissioned = true
	return placement.WaitForDecommission(ctx, operator, m.id)
}

// placementRun is a randomRun with hasty controllers, during which nodes join and
// are decommissioned. Some clusters begin with too few replicas.
type placementRun struct {
	*randomRun
	settings    placement.Settings
	controllers []*host
}

// runPlacementSeed runs the random placement scenario of seed. trace may be nil.
func runPlacementSeed(seed uint64, trace io.Writer) result {
	return runScenario(seed, trace, func(c *cluster) {
		r := &placementRun{randomRun: &randomRun{injector: &injector{cluster: c}}}
		r.drawWorkload()
		config := r.drawClusterConfig()
		nodeCount := config.nodeCount
		config.nodeCount = drawElement(r.scheduler, 1, 2, nodeCount, nodeCount, nodeCount)
		r.startNodes(config)
		r.joinUntil(nodeCount)
		r.connectClients()
		r.settings = placement.Settings{
			Interval: r.drawDuration(20*time.Millisecond, 300*time.Millisecond), MaxMovesPerNode: r.drawInt(1, 4),
			ReplaceAfter: r.drawDuration(300*time.Millisecond, 3*time.Second), BalanceAfter: r.drawDuration(0, time.Second),
			TransferCooldown: r.drawDuration(0, time.Second), SplitBytes: drawElement[uint64](r.scheduler, 1500, 1<<30),
		}
		for _, m := range r.machines {
			r.controllers = append(r.controllers, m.startController(r.settings))
		}
		replacements := r.operator.host.startTask(r.replaceNodes)
		r.runWorkloadUnderFaults()
		r.requireSuccess("replace nodes", r.waitForTask("the replacement of nodes", replacements))
		r.stopControllers()
		r.checkResults()
	})
}

// joinUntil adds nodes, to which the controllers will add replicas under the faults.
func (r *placementRun) joinUntil(nodeCount int) {
	founderCount, operator := len(r.machines), r.control.connectAdmin()
	for len(r.machines) < nodeCount {
		_, err := r.joinMachine(r.control.newTimeoutContext(livenessTimeout), operator, "")
		r.requireSuccess("join", err)
	}
	r.replicaCount, r.hasSoleVoters = api.ReplicaCount, founderCount == 1
	r.counters[fmt.Sprint("seeds_with_founders_", min(founderCount, api.ReplicaCount))]++
	if founderCount > 1 {
		return
	}
	r.restartFounderWithJoin()
	r.control.Go(func() {
		r.waitUntilHealthy()
		r.hasSoleVoters = false
	})
}

// restartFounderWithJoin gives node 1 the addresses of all other nodes.
func (c *cluster) restartFounderWithJoin() {
	founder := c.getMachine(1)
	for _, m := range c.machines {
		if m != founder {
			founder.config.JoinAddresses = append(founder.config.JoinAddresses, m.config.Node.Address)
		}
	}
	founder.crashProcess(crashKill)
	founder.startProcess()
}

// replaceNodes repeats each step until the faults let it succeed.
func (r *placementRun) replaceNodes() error {
	h := r.operator.host
	repeat := func(step func(ctx context.Context) error) (err error) {
		const retryInterval = 100 * time.Millisecond
		for deadline := r.now + livenessTimeout/2; r.now < deadline; {
			if err = step(h.newTimeoutContext(operationTimeout)); err == nil {
				break
			}
			err = errors.Join(err, h.Sleep(h.ctx, retryInterval))
		}
		return err
	}
	// The founder's --join must list the nodes that receive its partitions.
	for r.hasSoleVoters && h.Sleep(h.ctx, time.Second/10) == nil {
	}
	for range r.drawInt(1, 2) {
		leaving := r.getMachine(drawElement(r.scheduler, r.listOtherNodes(0)...))
		err := errors.Join(h.Sleep(h.ctx, r.drawDuration(0, time.Second)), repeat(func(ctx context.Context) error {
			joined, err := r.joinMachine(ctx, r.operator.admin, "")
			if err == nil {
				r.controllers = append(r.controllers, joined.startController(r.settings))
			}
			return err
		}))
		if err != nil {
			return fmt.Errorf("join: %w", err)
		}
		if err := repeat(func(ctx context.Context) error { return leaving.decommission(ctx, r.operator.admin) }); err != nil {
			return fmt.Errorf("decommission node %d: %w", leaving.id, err)
		}
		r.counters["completed_replacement"]++
	}
	return nil
}

// stopControllers lets them repair the cluster first, and makes the final checks
// see one that no longer changes.
func (r *placementRun) stopControllers() {
	r.waitUntilHealthy()
	for _, h := range r.controllers {
		h.cancel()
		h.wakeCancelledTasks()
	}
	r.waitUntil("the controllers stop", func() error {
		if slices.ContainsFunc(r.controllers, func(h *host) bool { return len(h.tasks) > 0 }) {
			return errors.New("a controller is running")
		}
		return nil
	})
}
