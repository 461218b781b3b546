package bench

import (
	"github.com/prometheus/procfs"

	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

// CostFigures holds what a committed payment costs besides the servers' CPU. They come
// from /proc, and are absent without it.
type CostFigures struct {
	ClientCPUMillisecondsPerPayment float64 `json:"client_cpu_ms_per_payment,omitempty"`
	// DiskBytesPerPayment sums all nodes. It is absent for a remote cluster, and if other
	// shards share the servers.
	DiskBytesPerPayment float64 `json:"disk_bytes_per_payment,omitempty"`
}

// costCounters holds totals since the start of each process.
type costCounters struct {
	clientCPUSeconds  float64
	writtenBytesByPID map[int]uint64
}

func (h *Harness) readCosts() costCounters {
	counters := costCounters{writtenBytesByPID: map[int]uint64{}}
	if self, err := procfs.Self(); err == nil {
		stat, _ := self.Stat()
		counters.clientCPUSeconds = stat.CPUTime()
	}
	if h.processes == nil {
		return counters
	}
	for _, usage := range h.readProcessUsage() {
		if process, err := procfs.NewProc(usage.pid); err == nil {
			transfers, _ := process.IO()
			counters.writtenBytesByPID[usage.pid] = transfers.WriteBytes
		}
	}
	return counters
}

// measureCosts divides the costs since start among committedCount payments.
func (h *Harness) measureCosts(start costCounters, committedCount float64, shard workload.Shard) (figures CostFigures) {
	if committedCount == 0 {
		return figures
	}
	end := h.readCosts()
	figures.ClientCPUMillisecondsPerPayment = roundFigure(1000 * (end.clientCPUSeconds - start.clientCPUSeconds) / committedCount)
	if shard.Count == 1 {
		var writtenBytes uint64
		for pid, byteCount := range end.writtenBytesByPID {
			writtenBytes += byteCount - min(start.writtenBytesByPID[pid], byteCount)
		}
		figures.DiskBytesPerPayment = roundFigure(float64(writtenBytes) / committedCount)
	}
	return figures
}
