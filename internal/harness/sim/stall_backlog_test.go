package sim

import (
	"errors"
	"testing"
	"time"
)

func TestBacklogOfStalledFollowersCommitsAtReducedCapacity(t *testing.T) {
	runOverloadScript(t, paymentKind{}, 1, func(s *overloadScript) {
		const stallDuration, catchUpDuration = time.Second, 4 * time.Second
		capacity := s.measureCapacity()
		// As after a crash during another node's catch-up, one node leads both partitions.
		s.transferLeader(2, 1)
		startTime := s.now
		s.getMachine(2).disk.stallEnd, s.getMachine(3).disk.stallEnd = startTime+stallDuration, startTime+stallDuration
		s.offerLoad(capacity, stallDuration+catchUpDuration, paymentTimeout)
		s.waitForPayments()
		s.requireCommits(startTime, paymentTimeout)
	})
}

func TestPauseAfterSwitchesNearCapacityDelaysNoPaymentBeyondOneSecond(t *testing.T) {
	runOverloadScript(t, paymentKind{isOneShot: true}, 10, func(s *overloadScript) {
		const pauseDuration = 600 * time.Millisecond
		// The capacity is that of the one node which leads both partitions.
		s.transferLeader(2, 1)
		capacity := s.measureCapacity()
		startTime := s.now
		s.startTransfer(1, 2)
		s.startTransfer(2, 2)
		s.schedule(time.Second, func() {
			s.getMachine(1).disk.stallEnd, s.getMachine(3).disk.stallEnd = s.now+pauseDuration, s.now+pauseDuration
		})
		s.offerLoad(0.9*capacity, 4*time.Second, paymentTimeout)
		s.waitForPayments()
		s.requireCommits(startTime, time.Second)
	})
}

func TestStallsForFlushesOfWriteBufferRefuseNoPayment(t *testing.T) {
	runOverloadScript(t, paymentKind{isOneShot: true}, 1, func(s *overloadScript) {
		capacity := s.measureCapacity()
		startTime := s.now
		s.offerLoad(0.9*capacity, 8*time.Second, paymentTimeout)
		s.waitForPayments()
		s.requireCommits(startTime, paymentTimeout)
	})
}

func TestDrainsNearCapacityDelayNoPaymentBeyondOneSecond(t *testing.T) {
	runOverloadScript(t, paymentKind{}, 1, func(s *overloadScript) {
		const drainCount = 6
		// Two nodes lead one partition each, before and after each drain.
		capacity := s.measureCapacity()
		startTime := s.now
		drains := s.control.startTask(func() (err error) {
			for index := range uint64(drainCount) {
				s.sleepFor(startTime + time.Duration(index+1)*time.Second - s.now)
				nodeID := 1 + index%3
				err = errors.Join(err, s.admin.Drain(s.newContext(), nodeID), s.admin.Undrain(s.newContext(), nodeID))
			}
			return err
		})
		s.offerLoad(0.9*capacity, (drainCount+1)*time.Second, paymentTimeout)
		s.requireSuccess("drain the nodes in turn", s.waitForTask("the drains", drains))
		s.waitForPayments()
		s.requireCommits(startTime, time.Second)
	})
}
