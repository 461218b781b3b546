package sim

import (
	"fmt"
	"io"
	"runtime/debug"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/node"
	"github.com/handoffdb/handoffdb/internal/partition"
)

const (
	// maxRunDuration bounds the simulated time of a run.
	maxRunDuration = 10 * time.Minute
	// livenessTimeout is how long a cluster without faults may take to reach an
	// expected state. It covers several of the longest timeouts in the product.
	livenessTimeout = 60 * time.Second
	// pollInterval is the initial time between two tests of a condition.
	pollInterval = 10 * time.Millisecond
	// wallTimeOrigin is the true wall time at the start of a run, in Unix nanoseconds.
	wallTimeOrigin = 1_800_000_000 * int64(time.Second)
)

// result describes a finished run.
type result struct {
	// failure is nil if the run met all requirements.
	failure   error
	traceHash uint32
	// counters holds the nodes' metrics and the counts of faults and steps.
	counters map[string]uint64
}

// clusterConfig describes the nodes of a run.
type clusterConfig struct {
	nodeCount      int
	loopCount      int
	splitKeys      []string
	settings       partition.Settings
	networkLatency time.Duration
	diskLatency    time.Duration
	hasClones      bool
	// cpuSlowdown is how many times slower than a real core the loops are. At 0, work takes no time.
	cpuSlowdown int
	// bulkLinkBytesPerSecond, if not 0, is the bandwidth of each link of env.ClassBulk.
	bulkLinkBytesPerSecond int
	// formatVersion, if not 0, is the nodes' highest format version, and so the active one.
	formatVersion uint32
	// zones holds the zones that nodes have, by node ID.
	zones map[uint64]string
}

// cluster holds the nodes and clients of one run.
type cluster struct {
	*scheduler
	network           *network
	machines          []*machine
	machinesByAddress map[string]*machine
	hosts             []*host
	clientNetworks    []*clientNetwork
	// replicaCount is the number of voters of a healthy partition.
	replicaCount int
	// hasClones makes the processes order each other by a fence.Table, not by their true starts.
	hasClones bool
	// control runs the scenario. Random faults spare its links.
	control        *host
	controlNetwork *clientNetwork

	triggers   []*trigger
	stepCounts map[step]uint64
	leaders    map[partitionTerm]*process
	// newestTerms holds, by partition ID, the highest term in leaders.
	newestTerms map[uint64]uint64
	// appliedCommits holds the transactions that any replica applied as committed.
	appliedCommits map[api.TransactionID]bool
	// probeMissChance is the probability that Engine.Probe reports a cached key as cold.
	probeMissChance float64
}

// runScenario runs scenario as a task of the control host, until it returns or
// a failure is reported. trace may be nil.
func runScenario(seed uint64, trace io.Writer, scenario func(c *cluster)) result {
	s := newScheduler(seed, trace)
	c := &cluster{
		scheduler:         s,
		network:           &network{scheduler: s, arrivalTimes: map[link]time.Duration{}},
		machinesByAddress: map[string]*machine{},
		stepCounts:        map[step]uint64{},
		leaders:           map[partitionTerm]*process{},
		newestTerms:       map[uint64]uint64{},
		appliedCommits:    map[api.TransactionID]bool{},
	}
	c.control = c.addHost()
	c.controlNetwork = c.control.NewNetwork(nil).(*clientNetwork)
	c.runToCompletion(scenario)

	for _, m := range c.machines {
		if m.process != nil {
			m.collectMetrics()
		}
	}
	for observed, count := range c.stepCounts {
		c.counters["step_"+string(observed)] = count
	}
	c.counters["simulated_milliseconds"] = uint64(c.now.Milliseconds())
	c.counters["simulated_events"] = c.eventCount
	finished := result{c.failure, c.traceHash, c.counters}
	c.trace = nil
	for _, h := range c.hosts {
		h.stopTasks()
	}
	return finished
}

func (c *cluster) runToCompletion(scenario func(c *cluster)) {
	defer c.reportPanic()
	isDone := false
	c.control.Go(func() {
		scenario(c)
		isDone = true
	})
	c.schedule(maxRunDuration, func() { c.reportFailure("the scenario did not finish") })
	c.runEvents(func() bool { return isDone })
}

// reportPanic must be deferred. It turns a panic into the run's failure.
func (s *scheduler) reportPanic() {
	if value := recover(); value != nil && value != any(errRunEnded) {
		s.reportFailure("panic: %v\n%s", value, debug.Stack())
	}
}

// startNodes boots a new cluster and waits until it is healthy.
func (c *cluster) startNodes(config clusterConfig) {
	c.startEmptyFounders(config)
	_, err := c.control.initializeCluster(true)
	c.requireSuccess("initialize the cluster", err)
	c.waitUntilHealthy()
}

// startEmptyFounders boots nodes that wait for their founding.
func (c *cluster) startEmptyFounders(config clusterConfig) {
	c.writeTrace("configuration %+v", config)
	c.hasClones = config.hasClones
	c.network.bulkBytesPerSecond = config.bulkLinkBytesPerSecond
	c.network.latency, c.replicaCount = config.networkLatency, min(config.nodeCount, api.ReplicaCount)
	var nodes []*api.NodeInfo
	for id := range uint64(config.nodeCount) {
		nodes = append(nodes, &api.NodeInfo{Id: id + 1, Address: formatAddress(id + 1), Zone: config.zones[id+1]})
	}
	var splitKeys [][]byte
	for _, key := range config.splitKeys {
		splitKeys = append(splitKeys, []byte(key))
	}
	for _, info := range nodes {
		c.addMachine(node.Config{
			Node: info, InitialNodes: nodes, SplitKeys: splitKeys, LoopCount: config.loopCount, Settings: config.settings,
			MaxFormatVersion: config.formatVersion,
		}, config.diskLatency).cpuSlowdown = config.cpuSlowdown
	}
	const bootDuration = 100 * time.Millisecond
	for _, m := range c.machines {
		c.schedule(c.drawDuration(0, bootDuration), m.startProcess)
	}
	c.sleepFor(bootDuration)
}

// addMachine adds the machine with the next ID, without starting it.
func (c *cluster) addMachine(config node.Config, diskLatency time.Duration) *machine {
	m := &machine{
		cluster: c, id: config.Node.Id, config: config, image: newDiskImage(),
		disk: diskState{latency: diskLatency}, peerIncarnations: map[uint64]int{},
	}
	c.machines = append(c.machines, m)
	c.machinesByAddress[config.Node.Address] = m
	return m
}

func (c *cluster) getMachine(nodeID uint64) *machine { return c.machines[nodeID-1] }

func (c *cluster) getWallTime(clockOffset time.Duration) int64 {
	return wallTimeOrigin + int64(c.now+clockOffset)
}

func (c *cluster) getClientConfig() client.Config {
	var config client.Config
	for _, m := range c.machines {
		config.Endpoints = append(config.Endpoints, m.config.Node.Address)
	}
	return config
}

// connectClient must be called by a task of h.
func (h *host) connectClient(config client.Config) *client.Client {
	connected, err := client.Connect(h.ctx, config)
	h.requireSuccess("connect a client", err)
	return connected
}

// connectAdmin must be called by a task of h.
func (h *host) connectAdmin() *admin.Admin {
	connected, err := admin.Connect(h.ctx, h.getClientConfig())
	h.requireSuccess("connect an administrator", err)
	return connected
}

// require ends the run and the calling task unless condition holds.
func (c *cluster) require(condition bool, format string, arguments ...any) {
	if !condition {
		c.reportFailure(format, arguments...)
		panic(errRunEnded)
	}
}

func (c *cluster) requireSuccess(action string, err error) {
	c.require(err == nil, "%s: %w", action, err)
}

// sleepFor blocks the calling task of the control host.
func (c *cluster) sleepFor(duration time.Duration) {
	c.requireSuccess("sleep", c.control.Sleep(c.control.ctx, duration))
}

// waitUntil blocks the calling task of the control host until check returns
// nil, and ends the run if that takes longer than livenessTimeout.
func (c *cluster) waitUntil(expectation string, check func() error) {
	start := c.now
	for err := check(); err != nil; err = check() {
		c.require(c.now-start < livenessTimeout, "liveness: expected within %v that %s: %w", livenessTimeout, expectation, err)
		c.sleepFor(pollInterval + (c.now-start)/4)
	}
}

// future is the result of a task.
type future struct {
	isDone bool
	err    error
}

// startTask runs body in the background.
func (h *host) startTask(body func() error) *future {
	started := &future{}
	h.Go(func() {
		started.err = body()
		started.isDone = true
	})
	return started
}

// waitForTask returns the result of a task.
func (c *cluster) waitForTask(name string, task *future) error {
	c.waitUntil(name+" finishes", func() error {
		if !task.isDone {
			return fmt.Errorf("%s is still running", name)
		}
		return nil
	})
	return task.err
}
