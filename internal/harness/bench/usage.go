package bench

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// memorySampleInterval is short against the time a node needs to grow by 10 MB.
const memorySampleInterval = 50 * time.Millisecond

// clusterStatus holds the status of several nodes, in the order of their query.
type clusterStatus []*api.NodeStatus

// fetchClusterStatus omits the sizes of replicas, which make the nodes read their disks.
func (h *Harness) fetchClusterStatus(ctx context.Context) (clusterStatus, error) {
	return h.queryClusterStatus(ctx, h.nodeIDs, &api.GetNodeStatus{})
}

func (h *Harness) queryClusterStatus(ctx context.Context, nodeIDs []uint64, query *api.GetNodeStatus) (clusterStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	status := make(clusterStatus, len(nodeIDs))
	var group errgroup.Group
	for index, nodeID := range nodeIDs {
		group.Go(func() (err error) {
			if status[index], err = h.admin.QueryNodeStatus(ctx, nodeID, query); err != nil {
				return fmt.Errorf("get status of node %d: %w", nodeID, err)
			}
			return nil
		})
	}
	return status, group.Wait()
}

// getUsageSince fails if a node has restarted since before, because its counts then begin anew.
func (s clusterStatus) getUsageSince(before clusterStatus) (cpuSeconds float64, writtenBytes uint64, err error) {
	for index, node := range s {
		if node.Incarnation != before[index].Incarnation {
			return 0, 0, fmt.Errorf("node %d has restarted, so its CPU time is unknown", node.Node.GetId())
		}
		cpuSeconds += time.Duration(node.CpuNanoseconds - before[index].CpuNanoseconds).Seconds()
		writtenBytes += node.WrittenBytes - before[index].WrittenBytes
	}
	return cpuSeconds, writtenBytes, nil
}

func (s clusterStatus) getMaxResidentBytes() (residentBytes uint64) {
	for _, node := range s {
		residentBytes = max(residentBytes, node.ResidentBytes)
	}
	return residentBytes
}

// getClientCPUSeconds returns the user and system time of this process, or 0 if unknown.
func getClientCPUSeconds() float64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	stat, _ := self.Stat()
	return stat.CPUTime()
}

// getUncachedBytes returns a node's resident set without its configured caches.
func getUncachedBytes(node *api.NodeStatus) uint64 {
	return node.ResidentBytes - min(node.CacheBytes, node.ResidentBytes)
}

// getReplicaBytes returns the nodes' own estimate of the size of all replicas.
func (s clusterStatus) getReplicaBytes() (byteCount uint64) {
	for _, node := range s {
		for _, replica := range node.Replicas {
			byteCount += replica.SizeBytes
		}
	}
	return byteCount
}

// sumTerms adds up each partition's highest term, so it grows by one with every
// election that passes its pre-vote.
func (s clusterStatus) sumTerms() (sum uint64) {
	terms := map[uint64]uint64{}
	for _, node := range s {
		for _, replica := range node.Replicas {
			id := replica.GetRoute().GetPartition().GetId()
			terms[id] = max(terms[id], replica.GetRoute().GetTerm())
		}
	}
	for _, term := range terms {
		sum += term
	}
	return sum
}

// measureDirectoryBytes returns the size of the files of all local nodes, or 0
// for a remote cluster.
func (h *Harness) measureDirectoryBytes() (byteCount uint64) {
	if h.processes == nil {
		return 0
	}
	for _, node := range h.processes.Nodes {
		// A running node deletes files during the walk. They count as 0 bytes.
		_ = filepath.Walk(node.DataDirectory, func(_ string, info fs.FileInfo, err error) error {
			if err == nil {
				byteCount += uint64(info.Size())
			}
			return nil
		})
	}
	return byteCount
}

// getClientBytes returns the memory that this process has mapped and not
// returned to the operating system.
func getClientBytes() uint64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() - samples[1].Value.Uint64()
}

// MemoryFigures holds peak growth above the start of a memoryMonitor.
type MemoryFigures struct {
	// ExtraMegabytes is the largest growth of any node's resident set, without its caches.
	ExtraMegabytes       float64 `json:"extra_memory_mb"`
	ClientExtraMegabytes float64 `json:"client_extra_memory_mb"`
}

// memoryMonitor samples the memory of the nodes and of this process.
type memoryMonitor struct {
	baseline       clusterStatus
	clientBaseline uint64
	stopSampling   func()

	mutex sync.Mutex
	peak  MemoryFigures
	err   error
}

func (h *Harness) startMemoryMonitor(ctx context.Context, nodeIDs []uint64) (*memoryMonitor, error) {
	baseline, err := h.queryClusterStatus(ctx, nodeIDs, &api.GetNodeStatus{})
	if err != nil {
		return nil, err
	}
	debug.FreeOSMemory()
	monitor := &memoryMonitor{baseline: baseline, clientBaseline: getClientBytes()}
	monitor.stopSampling = h.startTask(ctx, func(ctx context.Context) {
		for wait.Sleep(ctx, memorySampleInterval) == nil {
			if status, err := h.queryClusterStatus(ctx, nodeIDs, &api.GetNodeStatus{}); ctx.Err() == nil {
				monitor.recordStatus(status, err)
			}
		}
	})
	return monitor, nil
}

func (m *memoryMonitor) recordStatus(status clusterStatus, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err != nil {
		m.err = err
		return
	}
	getGrowth := func(current, baseline uint64) float64 { return convertToMegabytes(max(current, baseline) - baseline) }
	for index, node := range status {
		m.peak.ExtraMegabytes = max(m.peak.ExtraMegabytes, getGrowth(getUncachedBytes(node), getUncachedBytes(m.baseline[index])))
	}
	m.peak.ClientExtraMegabytes = max(m.peak.ClientExtraMegabytes, getGrowth(getClientBytes(), m.clientBaseline))
}

// getPeak returns the peak so far, or an error if a sample is missing.
func (m *memoryMonitor) getPeak() (MemoryFigures, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.peak, m.err
}
