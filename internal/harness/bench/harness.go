// Package bench measures a running cluster and verifies the data afterwards.
//
// A caller opens a Harness, passes it to one Run function and closes it. A Run
// function returns an error if it could not complete its measurement, and
// otherwise a report whose Verified field states whether the data was correct.
// Counts, rates and durations in its options must be positive unless their
// comments allow 0. docs/benchmarks.md defines the figures.
//
// All keys contain a marker that is specific to the run, so user data is never
// read or written. A Harness is not safe for concurrent use.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/harness/linkproxy"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

const (
	// StandardCrossPartitionFraction is that of the standard payment.
	StandardCrossPartitionFraction = 0.2

	// operationTimeout bounds one administrative request, probe or batch, and is
	// far above any failover time.
	operationTimeout = 30 * time.Second
	// recoveryTimeout bounds a wait for replicas or for other processes.
	recoveryTimeout = 2 * time.Minute
	// logTailBytes of a node's log hold a panic message with its first frames.
	logTailBytes = 4 << 10
)

// Options selects the cluster of a Harness.
type Options struct {
	// Client names a running cluster. Without endpoints, a temporary one is started.
	Client client.Config
	// Processes, if not nil, controls the nodes of the running cluster.
	Processes *localcluster.Cluster
	// Temporary describes the temporary cluster. Its Directory is ignored.
	Temporary localcluster.Options
	// UsesProxies passes a temporary cluster's peer traffic through this process.
	UsesProxies bool
	// DelaysLinks does the same for both peer and client traffic. RoundTrip implies it.
	DelaysLinks bool
	// RoundTrip is the delay of every link of a temporary cluster, or 0.
	RoundTrip time.Duration
	// Cache applies to a temporary cluster.
	Cache CacheOptions
	// ClientCount and ClientInFlightLimit are those of workload.RunOptions.
	ClientCount, ClientInFlightLimit int
	// Progress receives one line per step.
	Progress io.Writer

	// parentDirectory receives the temporary cluster, unless it is empty.
	parentDirectory string
}

// Harness holds a cluster, connections to it, and the measurements of one run.
type Harness struct {
	progress io.Writer
	config   client.Config
	// processes is nil for a remote cluster, and mesh without proxies.
	processes   *localcluster.Cluster
	mesh        *linkproxy.Mesh
	isTemporary bool
	undoFault   func() error
	// delaysLinks is set if the clients use the mesh too.
	delaysLinks bool
	roundTrip   time.Duration
	// roundTrips holds the samples since startMeasurement. It is nil if roundTrip is 0.
	roundTrips atomic.Pointer[workload.Histogram]

	// name distinguishes the run's keys outside its data sets.
	name       string
	nodeIDs    []uint64
	partitions []partition
	dataSets   []*dataSet
	// hasCachedAccounts is set until loadDataSet has returned the accounts of the cache.
	hasCachedAccounts bool

	admin *admin.Admin
	// maintenanceClient loads and verifies. The aborts of all other clients,
	// probeClient included, are reported.
	maintenanceClient, probeClient   *client.Client
	measuredClients                  []*client.Client
	clientCount, clientInFlightLimit int
	sharedStore                      store
	// capacityFigures holds the counters at the end of deriveRate, which the report excludes.
	capacityFigures ClientFigures
	// startCPUTimes is read by startMeasurement.
	startCPUTimes cpuTimes

	load     LoadFigures
	payments *recorder
	switches *switchLog

	// Close calls both in reverse order, taskStoppers first.
	taskStoppers []func()
	cleanups     []func(context.Context) error
}

// Open connects to the cluster, after starting it if it is temporary.
func Open(ctx context.Context, options Options) (*Harness, error) {
	h := &Harness{
		progress: options.Progress, config: options.Client, processes: options.Processes,
		isTemporary: len(options.Client.Endpoints) == 0,
		clientCount: max(options.ClientCount, 1), clientInFlightLimit: options.ClientInFlightLimit, startCPUTimes: readCPUTimes(),
		name: newName(), payments: newRecorder(), switches: newSwitchLog(),
	}
	var err error
	if h.isTemporary {
		err = h.startTemporaryCluster(ctx, options)
	}
	if err == nil {
		err = h.connectCluster(ctx)
	}
	if err == nil && h.hasCachedAccounts {
		err = h.spreadLeaders(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, h.Close())
	}
	return h, nil
}

func (h *Harness) startTemporaryCluster(ctx context.Context, options Options) error {
	start := localcluster.Start
	if options.Cache.Directory != "" {
		template, err := prepareCachedCluster(ctx, options)
		if err != nil {
			return err
		}
		options.parentDirectory, h.hasCachedAccounts = options.Cache.Directory, true
		start = func(ctx context.Context, options localcluster.Options) (*localcluster.Cluster, error) {
			return localcluster.StartCopy(ctx, template, options)
		}
	}
	directory, err := os.MkdirTemp(options.parentDirectory, "handoffdb-bench-")
	if err != nil {
		return err
	}
	h.addCleanup(func(context.Context) error { return os.RemoveAll(directory) })
	options.Temporary.Directory = directory
	h.logProgress("starting a temporary cluster of %d nodes and %d partitions", options.Temporary.NodeCount, options.Temporary.PartitionCount)
	h.delaysLinks, h.roundTrip = options.DelaysLinks || options.RoundTrip > 0, options.RoundTrip
	if options.UsesProxies || h.delaysLinks {
		h.processes, h.mesh, err = linkproxy.StartClusterWith(ctx, start, options.Temporary, 0)
	} else {
		h.processes, err = start(ctx, options.Temporary)
	}
	if err != nil {
		return err
	}
	h.addCleanup(func(context.Context) (err error) {
		if h.mesh != nil {
			defer h.mesh.Close()
		}
		for _, node := range h.processes.Nodes {
			err = errors.Join(err, h.processes.Kill(node.ID))
		}
		return err
	})
	h.config = h.processes.GetClientConfig()
	if h.roundTrip > 0 {
		return h.startRoundTripDelay(ctx)
	}
	return nil
}

func (h *Harness) connectCluster(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	if h.admin, err = admin.Connect(h.newClientContext(ctx), h.config); err != nil {
		return err
	}
	h.addCleanup(func(context.Context) error { return h.admin.Close() })
	if h.maintenanceClient, err = h.connectClient(ctx, h.config); err != nil {
		return err
	}
	if h.probeClient, err = h.connectMeasuredClient(ctx, rebuildDisabled); err != nil {
		return err
	}
	return h.discoverTopology(ctx)
}

func (h *Harness) discoverTopology(ctx context.Context) error {
	routes, err := h.admin.ListPartitions(ctx)
	if err != nil {
		return fmt.Errorf("list partitions: %w", err)
	}
	for _, route := range routes {
		h.nodeIDs = append(h.nodeIDs, route.Partition.ListReplicas()...)
		if base, ok := findBaseKey(route.Partition); ok {
			h.partitions = append(h.partitions, partition{id: route.Partition.Id, base: base, replicas: route.Partition.ListReplicas()})
		}
	}
	slices.Sort(h.nodeIDs)
	h.nodeIDs = slices.Compact(h.nodeIDs)
	return h.requirePartitions(1)
}

func (h *Harness) requirePartitions(count int) error {
	if len(h.partitions) < count {
		return fmt.Errorf("the cluster has %d partitions, and the benchmark requires %d", len(h.partitions), count)
	}
	return nil
}

// startTask runs task in the background. stop cancels its context and waits.
func (h *Harness) startTask(ctx context.Context, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { task(ctx) })
	stop = func() {
		cancel()
		group.Wait()
	}
	h.taskStoppers = append(h.taskStoppers, stop)
	return stop
}

func (h *Harness) stopTasks() {
	for _, stop := range slices.Backward(h.taskStoppers) {
		stop()
	}
}

func (h *Harness) addCleanup(cleanup func(context.Context) error) {
	h.cleanups = append(h.cleanups, cleanup)
}

// Close deletes a temporary cluster. On any other, it ends the faults and drains
// that the benchmark started, and leaves the benchmark's rows.
func (h *Harness) Close() error {
	ctx := context.Background()
	err := h.endFault()
	h.stopTasks()
	for _, cleanup := range slices.Backward(h.cleanups) {
		err = errors.Join(err, cleanup(ctx))
	}
	return err
}

// PrintNodeLogs writes the end of each log of a temporary cluster to the
// progress writer, since Close deletes them.
func (h *Harness) PrintNodeLogs() {
	if !h.isTemporary {
		return
	}
	for _, node := range h.processes.Nodes {
		if content, err := os.ReadFile(h.processes.GetLogPath(node.ID)); err == nil {
			h.logProgress("end of the log of node %d:\n%s", node.ID, content[max(len(content)-logTailBytes, 0):])
		}
	}
}

func (h *Harness) logProgress(format string, arguments ...any) {
	fmt.Fprintf(h.progress, format+"\n", arguments...)
}

func checkChoices(name string, values, choices []string) error {
	if len(values) == 0 || slices.ContainsFunc(values, func(value string) bool { return !slices.Contains(choices, value) }) {
		return fmt.Errorf("%s is %q, expected one of %s", name, strings.Join(values, ","), strings.Join(choices, ", "))
	}
	return nil
}
