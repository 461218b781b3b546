package admission

import (
	"errors"
	"testing"
	"time"
)

func TestBacklogOfStalledFollowersCommitsAtReducedCapacity(t *testing.T) {
	t.Parallel()
	runOverloadScript(t, paymentKind{}, 1, func(s *overloadScript) {
		const stallDuration, catchUpDuration = time.Second, 4 * time.Second
		capacity := s.measureCapacity()
		// As after a crash during another node's catch-up, one node leads both partitions.
		s.TransferLeader(2, 1)
		startTime := s.Now
		s.GetMachine(2).Disk.StallEnd, s.GetMachine(3).Disk.StallEnd = startTime+stallDuration, startTime+stallDuration
		s.offerLoad(capacity, stallDuration+catchUpDuration, paymentTimeout)
		s.waitForPayments()
		s.requireCommits(startTime, paymentTimeout)
	})
}

func TestPauseAfterSwitchesNearCapacityDelaysNoPaymentBeyondOneSecond(t *testing.T) {
	t.Parallel()
	runOverloadScript(t, paymentKind{isOneShot: true}, 10, func(s *overloadScript) {
		const pauseDuration = 600 * time.Millisecond
		// The capacity is that of the one node which leads both partitions.
		s.TransferLeader(2, 1)
		capacity := s.measureCapacity()
		startTime := s.Now
		s.StartTransfer(1, 2)
		s.StartTransfer(2, 2)
		s.Schedule(time.Second, func() {
			s.GetMachine(1).Disk.StallEnd, s.GetMachine(3).Disk.StallEnd = s.Now+pauseDuration, s.Now+pauseDuration
		})
		s.offerLoad(0.9*capacity, 4*time.Second, paymentTimeout)
		s.waitForPayments()
		s.requireCommits(startTime, time.Second)
	})
}

func TestStallsForFlushesOfWriteBufferRefuseNoPayment(t *testing.T) {
	t.Parallel()
	runOverloadScript(t, paymentKind{isOneShot: true}, 1, func(s *overloadScript) {
		capacity := s.measureCapacity()
		startTime := s.Now
		s.offerLoad(0.9*capacity, 8*time.Second, paymentTimeout)
		s.waitForPayments()
		s.requireCommits(startTime, paymentTimeout)
	})
}

func TestDrainsNearCapacityDelayNoPaymentBeyondOneSecond(t *testing.T) {
	t.Parallel()
	runOverloadScript(t, paymentKind{}, 1, func(s *overloadScript) {
		const drainCount = 6
		// Two nodes lead one partition each, before and after each drain.
		capacity := s.measureCapacity()
		startTime := s.Now
		drains := s.Control.StartTask(func() (err error) {
			for index := range uint64(drainCount) {
				s.SleepFor(startTime + time.Duration(index+1)*time.Second - s.Now)
				nodeID := 1 + index%3
				err = errors.Join(err, s.Admin.Drain(s.NewContext(), nodeID), s.Admin.Undrain(s.NewContext(), nodeID))
			}
			return err
		})
		s.offerLoad(0.9*capacity, (drainCount+1)*time.Second, paymentTimeout)
		s.RequireSuccess("drain the nodes in turn", s.WaitForTask("the drains", drains))
		s.waitForPayments()
		s.requireCommits(startTime, time.Second)
	})
}

func pauseNodesBriefly(s *overloadScript) {
	for _, m := range s.Machines {
		m.Process.IsPaused = true
		s.Schedule(300*time.Millisecond, m.Process.ResumeExecution)
	}
}

// runBurstBeforePause starts a burst of workDuration on the second client, and then startPause. The first client keeps
// sending the payments of s, with deadlines of 1 s.
func (s *overloadScript) runBurstBeforePause(workDuration time.Duration, startPause func(*overloadScript)) (burst *overloadScript, startTime time.Duration) {
	capacity := s.measureCapacity()
	burst = &overloadScript{Script: s.Script, kind: s.kind, clientHosts: s.clientHosts[1:], clients: s.clients[1:], issuedCount: 1 << 20}
	s.clientHosts, s.clients = s.clientHosts[:1], s.clients[:1]
	s.offerLoad(0.45*capacity, time.Second, time.Second)
	startTime = s.Now
	for range int(workDuration.Seconds() * capacity) {
		burst.startPayment(2*paymentTimeout, nil)
	}
	s.Schedule(200*time.Millisecond, func() { startPause(s) })
	s.offerLoad(0.45*capacity, 10*time.Second, time.Second)
	s.waitForPayments()
	burst.waitForPayments()
	return burst, startTime
}

// The pause explains 300 ms of calls. The burst is 8 s of work, and must stay behind the steady payments.
func TestBurstBeforeShortPauseRefusesNoSteadyPayment(t *testing.T) {
	t.Parallel()
	const recoveryTime = 2 * time.Second
	switchLeader := func(s *overloadScript) { s.StartTransfer(1, 3) }
	for name, startPause := range map[string]func(*overloadScript){"stall": pauseNodesBriefly, "switch": switchLeader} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runOverloadScript(t, paymentKind{isOneShot: true, isCrossPartition: true}, 2, func(s *overloadScript) {
				burst, startTime := s.runBurstBeforePause(8*time.Second, startPause)
				t.Logf("the slowest steady payment took %v", s.measureMaxLatency(startTime+recoveryTime))
				s.requireCommits(startTime+recoveryTime, goodputLatency/2)
				burst.requireCommits(startTime, 2*paymentTimeout)
			})
		})
	}
}
