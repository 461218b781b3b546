package server

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCPUUsageIncludesThreadsThatStartAfterFirstSample(t *testing.T) {
	const threadCount, threadRunTime = 100, 2 * time.Millisecond
	var sampler cpuSampler
	require.Positive(t, sampler.GetCPUUsage().CPUCount)
	startTime := sampler.GetCPUUsage().RunTime
	var finished sync.WaitGroup
	finished.Add(threadCount)
	for range threadCount {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			getRunTime := func() time.Duration {
				var value unix.Timespec
				_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &value) // This clock always exists.
				return time.Duration(value.Nano())
			}
			for endTime := getRunTime() + threadRunTime; getRunTime() < endTime; {
				continue
			}
			finished.Done()
			<-t.Context().Done()
		}()
	}
	finished.Wait()
	require.GreaterOrEqual(t, sampler.GetCPUUsage().RunTime-startTime, threadCount*threadRunTime)
}
