package permits

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/base/platform/platformtest"
)

// A saturatedLeader grants up to grantSize permits per grantInterval.
const grantSize, grantInterval = 40, 10 * time.Millisecond

// saturatedLeader is the network of partition 1, whose leader reports no lasting overload.
type saturatedLeader struct {
	platform.Network
	table  *Table
	script *platformtest.Script
	calls  sync.WaitGroup

	mutex sync.Mutex
	// grantTime is when the last request is answered.
	grantTime       time.Time
	refusedCount    int
	maxAdmittedWait time.Duration
}

type saturatedMailbox struct {
	platform.Mailbox
	leader *saturatedLeader
}

func runWithSaturatedLeader(t *testing.T, body func(*testing.T, *saturatedLeader)) {
	runWithFullLoops(t, func(t *testing.T, table *Table, script *platformtest.Script) {
		script.SetFallback(func(_ string, request *api.Request) *api.Response {
			return newGrant(min(request.GetAcquirePermits().GetCount(), grantSize))
		})
		leader := &saturatedLeader{Network: table.network, table: table, script: script, grantTime: time.Now()}
		table.network = leader
		defer leader.calls.Wait()
		body(t, leader)
	})
}

func (l *saturatedLeader) NewMailbox() platform.Mailbox {
	return &saturatedMailbox{l.Network.NewMailbox(), l}
}

func (m *saturatedMailbox) Send(address string, tag uint64, request *api.Request) {
	var delay time.Duration
	if count := request.GetAcquirePermits().GetCount(); count > 0 {
		delay = m.leader.addBusyTime(grantInterval * time.Duration(min(count, grantSize)) / grantSize)
	}
	time.AfterFunc(delay, func() { m.Mailbox.Send(address, tag, request) })
}

// addBusyTime returns the time until the leader is idle.
func (l *saturatedLeader) addBusyTime(duration time.Duration) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delay := max(time.Until(l.grantTime), 0) + duration
	l.grantTime = time.Now().Add(delay)
	return delay
}

func (l *saturatedLeader) acquirePermit(timeout time.Duration) {
	startTime := l.script.GetMonotonicTime()
	err := acquireAll(l.script.GetContext(), l.table.NewSet(startTime+timeout), 1)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		l.refusedCount++
	} else {
		l.maxAdmittedWait = max(l.maxAdmittedWait, l.script.GetMonotonicTime()-startTime)
	}
}

// offerLoad starts calls at factor times the capacity, and returns the most that have waited at once.
func (l *saturatedLeader) offerLoad(factor float64, duration, timeout time.Duration) (maxWaitingCount int) {
	for range duration / grantInterval {
		for range int(factor * grantSize) {
			l.calls.Go(func() { l.acquirePermit(timeout) })
		}
		time.Sleep(grantInterval)
		maxWaitingCount = max(maxWaitingCount, int(l.table.waiterCount.Load()))
	}
	return maxWaitingCount
}

func TestExcessKeepsQueueShortAcrossSwitch(t *testing.T) {
	for _, timeout := range []time.Duration{400 * time.Millisecond, time.Second, 2 * time.Second} {
		runWithSaturatedLeader(t, func(t *testing.T, l *saturatedLeader) {
			l.offerLoad(3, timeout+200*time.Millisecond, timeout)
			require.Less(t, l.offerLoad(3, 200*time.Millisecond, timeout), 2*shortQueueLength, "waiting calls with timeout %v", timeout)
			moveLeader(l.table, 3)
			require.Less(t, l.offerLoad(3, time.Second, timeout), 2*shortQueueLength, "waiting calls with timeout %v after the switch", timeout)
		})
	}
}

func TestExcessAdmitsNoCallNearItsWaitDeadline(t *testing.T) {
	runWithSaturatedLeader(t, func(t *testing.T, l *saturatedLeader) {
		l.offerLoad(4, 1500*time.Millisecond, time.Second)
		l.calls.Wait()
		require.Less(t, l.maxAdmittedWait, 400*time.Millisecond)
	})
}

func TestExcessRefusesNoCallThatCanOutlastIt(t *testing.T) {
	runWithSaturatedLeader(t, func(t *testing.T, l *saturatedLeader) {
		l.offerLoad(3, time.Second, 5*time.Second)
		l.calls.Wait()
		require.Zero(t, l.refusedCount)
	})
}

func TestStallsWithinCapacityAreNoLastingExcess(t *testing.T) {
	runWithSaturatedLeader(t, func(t *testing.T, l *saturatedLeader) {
		for range 4 {
			l.addBusyTime(350 * time.Millisecond)
			l.offerLoad(0.6, time.Second, time.Second)
		}
		l.calls.Wait()
		require.Zero(t, l.refusedCount)
	})
}
