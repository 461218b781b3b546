package main

import (
	"os"
	"slices"

	"github.com/prometheus/procfs"
)

// ticksPerSecond is USER_HZ, the unit of the times in /proc.
const ticksPerSecond = 100

// measureCPUSeconds returns the CPU time that the servers and this process have used.
func measureCPUSeconds(serverPIDs []int) (serverSeconds, driverSeconds float64, err error) {
	processes, err := procfs.AllProcs()
	if err != nil {
		return 0, 0, err
	}
	var stats []procfs.ProcStat
	for _, process := range processes {
		// Stat fails for a process that has exited since the listing.
		if stat, err := process.Stat(); err == nil {
			stats = append(stats, stat)
			if stat.PID == os.Getpid() {
				driverSeconds = stat.CPUTime()
			}
		}
	}
	return sumCPUSeconds(stats, serverPIDs), driverSeconds, nil
}

// sumCPUSeconds adds the user and system time of the processes in pids and of
// their children, running or reaped. PostgreSQL forks one child per connection.
func sumCPUSeconds(stats []procfs.ProcStat, pids []int) (seconds float64) {
	for _, stat := range stats {
		if slices.Contains(pids, stat.PID) || slices.Contains(pids, stat.PPID) {
			seconds += stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/ticksPerSecond
		}
	}
	return seconds
}
