package main

import (
	"testing"

	"github.com/prometheus/procfs"
)

func TestSumCPUSecondsIncludesChildren(t *testing.T) {
	stats := []procfs.ProcStat{
		{PID: 5, PPID: 1, UTime: 6400},                                     // the driver
		{PID: 10, PPID: 5, UTime: 100, STime: 200, CUTime: 400, CSTime: 0}, // a server with reaped children
		{PID: 11, PPID: 10, UTime: 800},                                    // its running child
		{PID: 20, PPID: 5, STime: 1600},                                    // a second server
	}
	if actual := sumCPUSeconds(stats, []int{10, 20}); actual != 31 {
		t.Errorf("sumCPUSeconds = %g, expected 31", actual)
	}
}
