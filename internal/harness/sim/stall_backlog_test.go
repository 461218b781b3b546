package sim

import (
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
