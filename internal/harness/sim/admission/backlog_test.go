package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestBurstSoonAfterLastingOverloadCommitsCompletely(t *testing.T) {
	t.Parallel()
	runOverloadScript(t, paymentKind{isCrossPartition: true}, 1, func(s *overloadScript) {
		capacity := s.measureCapacity()
		s.offerLoad(4*capacity, 3*time.Second, paymentTimeout)
		s.SleepFor(1500 * time.Millisecond)
		startTime := s.Now
		for range int(3 * capacity) {
			s.startPayment(paymentTimeout, nil)
		}
		s.waitForPayments()
		s.Require(s.clients[0].GetStatistics().Overloads > 0, "the overload refused no payment, expected some")
		s.requireCommits(startTime, 8*time.Second)
	})
}

func TestBacklogOfStalledClusterDrainsWithoutRefusal(t *testing.T) {
	t.Parallel()
	runOverloadScript(t, paymentKind{isOneShot: true}, 1, func(s *overloadScript) {
		capacity := s.measureCapacity()
		startTime := s.Now
		for _, m := range s.Machines {
			m.Process.IsPaused = true
			s.Schedule(3*time.Second, m.Process.ResumeExecution)
		}
		s.offerLoad(0.6*capacity, 5*time.Second, paymentTimeout)
		s.waitForPayments()
		s.requireCommits(startTime, 12*time.Second)
	})
}

func TestBurstWithBusyPayeeCommitsCompletely(t *testing.T) {
	t.Parallel()
	runOverloadScript(t, paymentKind{}, 1, func(s *overloadScript) {
		// The payee has time for its payments, but not at its turn time during the burst.
		const busyCount, timeout = 200, 15 * time.Second
		otherCount, startTime := int(2*s.measureCapacity())/busyCount+1, s.Now
		var tasks []*sim.Future
		for number := range busyCount {
			for range otherCount {
				s.startPayment(timeout, nil)
			}
			tasks = append(tasks, s.clientHosts[0].StartTask(func() error {
				return s.executePayment(s.clientHosts[0].NewTimeoutContext(timeout), s.clients[0], fmt.Appendf(nil, "%s-%d", sim.FirstKey, number), sim.FirstKey)
			}))
		}
		for _, payment := range tasks {
			s.RequireSuccess("pay the busy payee", s.WaitForTask("a payment", payment))
		}
		s.waitForPayments()
		s.requireCommits(startTime, timeout)
	})
}

// A payment waits for a permit for at most half of its timeout of 2 s, and must commit in the rest.
func TestAdmittedPaymentsCommitDuringSwitchesInOverload(t *testing.T) {
	t.Parallel()
	runOverloadScript(t, paymentKind{isCrossPartition: true}, 1, func(s *overloadScript) {
		capacity := s.measureCapacity()
		const switchCount, switchInterval = 9, 300 * time.Millisecond
		s.startSwitches(switchCount, switchInterval)
		startTime, duration := s.Now, (switchCount+1)*switchInterval
		s.offerLoad(4*capacity, duration, 2*goodputLatency)
		s.waitForPayments()
		s.requireOnlyRefusals()
		goodput := s.getGoodput(startTime, duration)
		s.Require(goodput >= capacity/2, "goodput is %.0f/s, expected at least half of the capacity of %.0f/s", goodput, capacity)
	})
}

func TestPauseOfSwitchInOverloadAdmitsNoBacklog(t *testing.T) {
	t.Parallel()
	runOverloadScript(t, paymentKind{}, 1, func(s *overloadScript) {
		// The pause lasts for 400 ms, in which 200 payments arrive for partition 1.
		const rate, maxAdmittedCount = 1000, 80
		isPaused, admittedCount := false, 0
		s.Network.AddFilter(false, func(p *sim.Packet) bool {
			if request, isRequest := p.Message.(*api.Request); isRequest && isPaused && p.To == 1 && request.HasPermit() {
				admittedCount++
			}
			message, _ := p.Message.(*peerpb.PeerMessage)
			isPaused = isPaused || message.GetTakeOver() != nil
			return message.GetTakeOver() != nil
		})
		s.Schedule(300*time.Millisecond, func() {
			s.Control.StartTask(func() error {
				_, err := s.Admin.TransferLeader(s.NewContext(), 1, 3)
				return err
			})
		})
		s.offerLoad(rate, 700*time.Millisecond, 2*goodputLatency)
		t.Logf("%d payments were admitted", admittedCount)
		s.Require(isPaused && admittedCount <= maxAdmittedCount, "isPaused is %t and admittedCount %d, expected true and at most %d", isPaused, admittedCount, maxAdmittedCount)
		s.waitForPayments()
	})
}
