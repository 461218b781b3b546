package bench

import "github.com/prometheus/procfs"

// maxStealPercent is the steal time above which a run's timing is unreliable.
const maxStealPercent = 5

// StealFigures describes the CPU time that the hypervisor withheld from the driver's machine.
type StealFigures struct {
	// StealPercent is a share of the time in which the processors were not idle.
	StealPercent float64 `json:"steal_percent"`
	IsDisturbed  bool    `json:"disturbed"`
}

func newStealFigures(percent float64) StealFigures {
	return StealFigures{roundFigure(percent), percent > maxStealPercent}
}

// cpuTimes holds the seconds of all processors since the boot. runnable includes stolen.
type cpuTimes struct{ stolen, runnable float64 }

// readCPUTimes returns zeros on a system without /proc/stat.
func readCPUTimes() cpuTimes {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return cpuTimes{}
	}
	statistics, _ := fileSystem.Stat()
	total := statistics.CPUTotal
	return cpuTimes{total.Steal, total.Steal + total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ}
}

func (end cpuTimes) getStealSince(start cpuTimes) StealFigures {
	if end.runnable <= start.runnable {
		return StealFigures{}
	}
	return newStealFigures(100 * (end.stolen - start.stolen) / (end.runnable - start.runnable))
}
