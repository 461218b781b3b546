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
	// MaxRunDuration bounds the simulated time of a run.
	MaxRunDuration = 10 * time.Minute
	// LivenessTimeout is how long a cluster without faults may take to reach an
	// expected state. It covers several of the longest timeouts in the product.
	LivenessTimeout = 60 * time.Second
	// PollInterval is the initial time between two tests of a condition.
	PollInterval = 10 * time.Millisecond
	// wallTimeOrigin is the true wall time at the start of a run, in Unix nanoseconds.
	wallTimeOrigin = 1_800_000_000 * int64(time.Second)
)

// Result describes a finished run.
type Result struct {
	// Failure is nil if the run met all requirements.
	Failure   error
	TraceHash uint32
	// Counters holds the nodes' metrics and the counts of faults and steps.
	Counters map[string]uint64
}

// ClusterConfig describes the nodes of a run.
type ClusterConfig struct {
	NodeCount      int
	LoopCount      int
	SplitKeys      []string
	Settings       partition.Settings
	NetworkLatency time.Duration
	DiskLatency    time.Duration
	HasClones      bool
	// ClampsClocks enables package wallclock. Without it, each node's whole clock error reaches the timestamps.
	ClampsClocks bool
	// KeepsReceipts runs a cleanstop.Keeper for each process.
	KeepsReceipts bool
	// CPUSlowdown is how many times slower than a real core the loops are. At 0, work takes no time.
	CPUSlowdown int
	// BulkLinkBytesPerSecond, if not 0, is the bandwidth of each link of env.ClassBulk.
	BulkLinkBytesPerSecond int
	// FormatVersion, if not 0, is the nodes' highest format version, and so the active one.
	FormatVersion uint32
	// Zones holds the zones that nodes have, by node ID.
	Zones map[uint64]string
	// Policy is that of the founding, or nil for the default.
	Policy *api.ClusterPolicy
}

// Cluster holds the nodes and clients of one run.
type Cluster struct {
	*Scheduler
	// DropsReplayedCommits admits no duplicate of a commit, as a real connection does. Frequent full disks need
	// that, since a client takes their refusal as final unless it has resent the commit itself.
	DropsReplayedCommits bool
	Network              *Network
	Machines             []*Machine
	machinesByAddress    map[string]*Machine
	hosts                []*Host
	ClientNetworks       []*ClientNetwork
	// ReplicaCount is the number of voters of a healthy partition.
	ReplicaCount   int
	foundingPolicy *api.ClusterPolicy
	hasControllers bool
	keepsReceipts  bool
	// hasClones makes the processes order each other by a processepoch.Table, not by their true starts.
	hasClones bool
	// Control runs the scenario. Random faults spare its links.
	Control        *Host
	ControlNetwork *ClientNetwork

	triggers   []*trigger
	StepCounts map[Step]uint64
	Leaders    map[PartitionTerm]*Process
	// MayRepeatTerms permits two leaders in one term. It is for a rollback that the fault model excludes, beside a running leader.
	MayRepeatTerms bool
	// NewestTerms holds, by partition ID, the highest term in leaders.
	NewestTerms map[uint64]uint64
	// appliedCommits holds the transactions that any replica applied as committed.
	appliedCommits map[api.TransactionID]bool
	// recordIndexes holds the log indexes of the commit and prepare records.
	recordIndexes map[recordKey]uint64
	// probeMissChance is the probability that Engine.Probe reports a cached key as cold.
	probeMissChance float64
}

// RunScenario runs scenario as a task of the control host, until it returns or
// a failure is reported. trace may be nil.
func RunScenario(seed uint64, trace io.Writer, scenario func(c *Cluster)) Result {
	s := newScheduler(seed, trace)
	c := &Cluster{
		Scheduler:         s,
		Network:           &Network{Scheduler: s, ArrivalTimes: map[Link]time.Duration{}},
		machinesByAddress: map[string]*Machine{},
		StepCounts:        map[Step]uint64{},
		Leaders:           map[PartitionTerm]*Process{},
		NewestTerms:       map[uint64]uint64{},
		appliedCommits:    map[api.TransactionID]bool{},
		recordIndexes:     map[recordKey]uint64{},
	}
	c.Control = c.AddHost()
	c.ControlNetwork = c.Control.NewNetwork(nil).(*ClientNetwork)
	c.runToCompletion(scenario)

	for _, m := range c.Machines {
		if m.Process != nil {
			m.collectMetrics()
		}
	}
	for observed, count := range c.StepCounts {
		c.Counters["step_"+string(observed)] = count
	}
	c.Counters["simulated_milliseconds"] = uint64(c.Now.Milliseconds())
	c.Counters["simulated_events"] = c.EventCount
	finished := Result{c.failure, c.traceHash, c.Counters}
	c.trace = nil
	for _, h := range c.hosts {
		h.stopTasks()
	}
	return finished
}

func (c *Cluster) runToCompletion(scenario func(c *Cluster)) {
	defer c.reportPanic()
	isDone := false
	c.Control.Go(func() {
		scenario(c)
		isDone = true
	})
	c.Schedule(MaxRunDuration, func() { c.ReportFailure("the scenario did not finish") })
	c.runEvents(func() bool { return isDone })
}

// reportPanic must be deferred. It turns a panic into the run's failure.
func (s *Scheduler) reportPanic() {
	if value := recover(); value != nil && value != any(errRunEnded) {
		s.ReportFailure("panic: %v\n%s", value, debug.Stack())
	}
}

// StartNodes boots a new cluster and waits until it is healthy.
func (c *Cluster) StartNodes(config ClusterConfig) {
	c.StartEmptyFounders(config)
	_, err := c.Control.InitializeCluster(true)
	c.RequireSuccess("initialize the cluster", err)
	c.WaitUntilHealthy()
}

// StartEmptyFounders boots nodes that wait for their founding.
func (c *Cluster) StartEmptyFounders(config ClusterConfig) {
	c.foundingPolicy, c.keepsReceipts = config.Policy, config.KeepsReceipts
	c.writeTrace("configuration %+v", config)
	c.hasClones = config.HasClones
	c.Network.bulkBytesPerSecond = config.BulkLinkBytesPerSecond
	c.Network.Latency, c.ReplicaCount = config.NetworkLatency, min(config.NodeCount, c.foundingPolicy.GetVoterCount())
	var nodes []*api.NodeInfo
	for id := range uint64(config.NodeCount) {
		nodes = append(nodes, &api.NodeInfo{Id: id + 1, Address: FormatAddress(id + 1), Zone: config.Zones[id+1]})
	}
	var splitKeys [][]byte
	for _, key := range config.SplitKeys {
		splitKeys = append(splitKeys, []byte(key))
	}
	for _, info := range nodes {
		c.addMachine(node.Config{
			Node: info, InitialNodes: nodes, SplitKeys: splitKeys, LoopCount: config.LoopCount, Settings: config.Settings,
			MaxFormatVersion: config.FormatVersion, TrustsWallClock: !config.ClampsClocks,
		}, config.DiskLatency).CPUSlowdown = config.CPUSlowdown
	}
	const bootDuration = 100 * time.Millisecond
	for _, m := range c.Machines {
		c.Schedule(c.DrawDuration(0, bootDuration), m.StartProcess)
	}
	c.SleepFor(bootDuration)
}

// addMachine adds the machine with the next ID, without starting it.
func (c *Cluster) addMachine(config node.Config, diskLatency time.Duration) *Machine {
	m := &Machine{
		Cluster: c, ID: config.Node.Id, Config: config, Image: NewDiskImage(),
		Disk: DiskState{latency: diskLatency}, peerIncarnations: map[uint64]int{}, syncedIndexes: map[uint64]uint64{},
	}
	c.Machines = append(c.Machines, m)
	c.machinesByAddress[config.Node.Address] = m
	return m
}

func (c *Cluster) GetMachine(nodeID uint64) *Machine { return c.Machines[nodeID-1] }

func (c *Cluster) GetWallTimeAt(clockOffset time.Duration) int64 {
	return wallTimeOrigin + int64(c.Now+clockOffset)
}

func (c *Cluster) GetClientConfig() client.Config {
	var config client.Config
	for _, m := range c.Machines {
		config.Endpoints = append(config.Endpoints, m.Config.Node.Address)
	}
	return config
}

// ConnectClient must be called by a task of h.
func (h *Host) ConnectClient(config client.Config) *client.Client {
	connected, err := client.Connect(h.Ctx, config)
	h.RequireSuccess("connect a client", err)
	return connected
}

// ConnectAdmin must be called by a task of h.
func (h *Host) ConnectAdmin() *admin.Admin {
	connected, err := admin.Connect(h.Ctx, h.GetClientConfig())
	h.RequireSuccess("connect an administrator", err)
	return connected
}

// Require ends the run and the calling task unless condition holds.
func (c *Cluster) Require(condition bool, format string, arguments ...any) {
	if !condition {
		c.ReportFailure(format, arguments...)
		panic(errRunEnded)
	}
}

func (c *Cluster) RequireSuccess(action string, err error) {
	c.Require(err == nil, "%s: %w", action, err)
}

// SleepFor blocks the calling task of the control host.
func (c *Cluster) SleepFor(duration time.Duration) {
	c.RequireSuccess("sleep", c.Control.Sleep(c.Control.Ctx, duration))
}

// WaitUntil blocks the calling task of the control host until check returns
// nil, and ends the run if that takes longer than LivenessTimeout.
func (c *Cluster) WaitUntil(expectation string, check func() error) {
	start := c.Now
	for err := check(); err != nil; err = check() {
		c.Require(c.Now-start < LivenessTimeout, "liveness: expected within %v that %s: %w", LivenessTimeout, expectation, err)
		c.SleepFor(PollInterval + (c.Now-start)/4)
	}
}

// Future is the result of a task.
type Future struct {
	IsDone bool
	Err    error
}

// StartTask runs body in the background.
func (h *Host) StartTask(body func() error) *Future {
	started := &Future{}
	h.Go(func() {
		started.Err = body()
		started.IsDone = true
	})
	return started
}

// WaitForTask returns the result of a task.
func (c *Cluster) WaitForTask(name string, task *Future) error {
	c.WaitUntil(name+" finishes", func() error {
		if !task.IsDone {
			return fmt.Errorf("%s is still running", name)
		}
		return nil
	})
	return task.Err
}
