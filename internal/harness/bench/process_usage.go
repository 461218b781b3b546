package bench

import "github.com/prometheus/procfs"

// processUsage is read from the operating system, so a paused or cut-off node has it too.
type processUsage struct {
	pid           int
	cpuSeconds    float64
	residentBytes uint64
	// cacheBytes is the part of residentBytes that the node has last reported as caches.
	cacheBytes uint64
}

func (p processUsage) getUncachedBytes() uint64 {
	return p.residentBytes - min(p.cacheBytes, p.residentBytes)
}

// clusterUsage is keyed by the IDs of the running nodes.
type clusterUsage map[uint64]processUsage

func (h *Harness) readProcessUsage(caches *cacheMonitor) clusterUsage {
	usage := clusterUsage{}
	for _, nodeID := range h.nodeIDs {
		// Each step fails for a node that has ended.
		pid, err := h.processes.GetPID(nodeID)
		if err != nil || pid == 0 {
			continue
		}
		process, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		if stat, err := process.Stat(); err == nil {
			usage[nodeID] = processUsage{pid, stat.CPUTime(), uint64(stat.ResidentMemory()), caches.getCacheBytes(pid)}
		}
	}
	return usage
}

// usageRecord accumulates the samples of one period, across restarts of the nodes.
type usageRecord struct {
	first      clusterUsage
	cpuSeconds float64
	// cpuSecondsByPID holds the time of each process that is already accounted for.
	cpuSecondsByPID map[int]float64
	// peakBytes covers all processes of a node, and so does uncachedPeakBytes, without their
	// caches. firstPeakBytes is the latter for the process in first.
	peakBytes, uncachedPeakBytes, firstPeakBytes map[uint64]uint64
}

func newUsageRecord(first clusterUsage) *usageRecord {
	r := &usageRecord{
		first: first, cpuSecondsByPID: map[int]float64{},
		peakBytes: map[uint64]uint64{}, uncachedPeakBytes: map[uint64]uint64{}, firstPeakBytes: map[uint64]uint64{},
	}
	r.recordUsage(first)
	r.cpuSeconds = 0
	return r
}

func (r *usageRecord) recordUsage(usage clusterUsage) {
	for nodeID, process := range usage {
		if increase := process.cpuSeconds - r.cpuSecondsByPID[process.pid]; increase > 0 {
			r.cpuSeconds, r.cpuSecondsByPID[process.pid] = r.cpuSeconds+increase, process.cpuSeconds
		}
		r.peakBytes[nodeID] = max(r.peakBytes[nodeID], process.residentBytes)
		r.uncachedPeakBytes[nodeID] = max(r.uncachedPeakBytes[nodeID], process.getUncachedBytes())
		if process.pid == r.first[nodeID].pid {
			r.firstPeakBytes[nodeID] = max(r.firstPeakBytes[nodeID], process.getUncachedBytes())
		}
	}
}

// getMegabytes returns each node's peak, and the growth of the processes in first without their caches.
func (r *usageRecord) getMegabytes() (peak, growth map[uint64]float64) {
	peak, growth = map[uint64]float64{}, map[uint64]float64{}
	for nodeID, byteCount := range r.peakBytes {
		peak[nodeID] = convertToMegabytes(byteCount)
	}
	for nodeID, byteCount := range r.firstPeakBytes {
		growth[nodeID] = convertToMegabytes(byteCount - r.first[nodeID].getUncachedBytes())
	}
	return peak, growth
}
