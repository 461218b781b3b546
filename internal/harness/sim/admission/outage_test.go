package admission

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// outageDetectionDelay exceeds the time after which clients and leaders know of an outage.
const outageDetectionDelay = 5 * time.Second

// runOutageScript runs body on four nodes, where partition 2 can fail without partition 1.
func runOutageScript(t *testing.T, body func(s *sim.Script, stopPartition func() (restart func()))) {
	t.Helper()
	config := sim.NewScriptConfig()
	config.NodeCount = 4
	sim.RunScript(t, config, func(s *sim.Script) {
		first, second := s.LocatePartition(1).Partition.Voters, s.LocatePartition(2).Partition.Voters
		downIDs := []uint64{
			second[slices.IndexFunc(second, func(id uint64) bool { return !slices.Contains(first, id) })],
			second[slices.IndexFunc(second, func(id uint64) bool { return slices.Contains(first, id) && id != 1 })],
		}
		body(s, func() func() {
			for _, id := range downIDs {
				s.GetMachine(id).CrashProcess(sim.CrashKill)
			}
			return func() {
				for _, id := range downIDs {
					s.GetMachine(id).StartProcess()
				}
			}
		})
	})
}

// countMessages returns the messages per second, of clients and nodes, apart from pings.
func countMessages(s *sim.Script, duration time.Duration) int {
	messageCount := 0
	counter := s.Network.AddFilter(false, func(p *sim.Packet) bool {
		if message, _ := p.Message.(*peerpb.PeerMessage); message.GetPing() == nil {
			messageCount++
		}
		return false
	})
	s.SleepFor(duration)
	s.Network.RemoveFilter(counter)
	return messageCount / int(duration.Seconds())
}

func TestOutageCostsMessagesPerPartition(t *testing.T) {
	t.Parallel()
	const paymentCount, maxMessagesPerSecond = 300, 150
	runOutageScript(t, func(s *sim.Script, stopPartition func() func()) {
		restart := stopPartition()
		var payments []*sim.Future
		for index := range paymentCount {
			payments = append(payments, s.StartPayment(s.Store, index, time.Minute))
		}
		s.SleepFor(outageDetectionDelay)
		s.Require(s.CountContexts() == paymentCount, "partition 1 has %d transactions, expected %d", s.CountContexts(), paymentCount)
		actual := countMessages(s, 5*time.Second)
		t.Logf("%d messages per second", actual)
		s.Require(actual <= maxMessagesPerSecond, "%d prepared transactions cause %d messages per second, expected at most %d", paymentCount, actual, maxMessagesPerSecond)

		restart()
		s.LocatePartition(2)
		s.RequireMaxDuration("the end of all transactions", 2*time.Second, func() {
			for _, payment := range payments {
				s.RequireSuccess("payment", s.WaitForTask("payment", payment))
			}
		})
	})
}

func TestAbandonedTransactionsEndWithOutage(t *testing.T) {
	t.Parallel()
	runOutageScript(t, func(s *sim.Script, stopPartition func() func()) {
		restart := stopPartition()
		for index := range 300 {
			s.StartPayment(s.Store, index, 100*time.Millisecond)
		}
		s.SleepFor(api.IdleTimeout + outageDetectionDelay)
		restart()
		s.LocatePartition(2)
		s.SleepFor(sim.MaxReleaseDelay)
		s.Require(s.CountContexts() == 0, "partition 1 has %d transactions, expected 0", s.CountContexts())
	})
}

func TestPreparedTransactionsDoNotAccumulateInOutage(t *testing.T) {
	t.Parallel()
	testCases := []struct {
		name      string
		getClient func(s *sim.Script) *client.Client
	}{
		{"one client", func(s *sim.Script) *client.Client { return s.Store }},
		// Each is new, so only the leader of partition 1 knows of the outage.
		{"a client per transaction", func(s *sim.Script) *client.Client { return s.Control.ConnectClient(s.GetClientConfig()) }},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runOutageScript(t, func(s *sim.Script, stopPartition func() func()) {
				stopPartition()
				index := 0
				runPayments := func(duration time.Duration) (contextCount int) {
					for endTime := s.Now + duration; s.Now < endTime; index++ {
						s.StartPayment(testCase.getClient(s), index, time.Second)
						s.SleepFor(500 * time.Millisecond)
					}
					s.SleepFor(3 * time.Second)
					return s.CountContexts()
				}
				initialCount := runPayments(outageDetectionDelay)
				finalCount := runPayments(outageDetectionDelay)
				s.Require(finalCount == initialCount, "partition 1 has %d transactions, expected the initial %d", finalCount, initialCount)
				s.RequireMaxDuration("a put", 100*time.Millisecond, func() { s.PutValue(fmt.Appendf(nil, "b%d", index-1), "free") })
			})
		})
	}
}

func TestTransactionLocksNothingWhileItsOtherPartitionIsUnavailable(t *testing.T) {
	t.Parallel()
	runOutageScript(t, func(s *sim.Script, stopPartition func() func()) {
		restart := stopPartition()
		s.Control.StartTask(func() error { return s.Store.Put(s.NewContext(), []byte("y"), nil) })
		s.SleepFor(outageDetectionDelay)
		err := s.Store.Put(s.Control.NewTimeoutContext(time.Second), sim.SecondKey, nil)
		s.Require(errors.As(err, new(*client.AbortedError)), "Put returned %v, expected an abort", err)

		payment := s.Control.StartTask(func() error {
			return s.Store.Run(s.NewContext(), func(txn *client.Txn) error {
				_, err := txn.GetManyForUpdate(s.NewContext(), sim.FirstKey, sim.SecondKey)
				return err
			})
		})
		s.SleepFor(time.Second)
		s.Require(s.CountContexts() == 0, "partition 1 has %d transactions, expected 0", s.CountContexts())
		restart()
		s.RequireSuccess("commit the payment", s.WaitForTask("payment", payment))
	})
}

func TestBlockedReadNamesUnavailablePartition(t *testing.T) {
	t.Parallel()
	runOutageScript(t, func(s *sim.Script, stopPartition func() func()) {
		stopPartition()
		s.CommitWithUnknownOutcome(client.Put(sim.FirstKey, []byte("debit")), client.Put(sim.SecondKey, []byte("credit")))
		s.SleepFor(outageDetectionDelay)
		_, _, getErr := s.Store.Get(s.Control.NewTimeoutContext(time.Second), sim.FirstKey)
		_, pinErr := s.Store.OpenSnapshot(s.Control.NewTimeoutContext(time.Second), sim.FirstKey, []byte("c"))
		for _, err := range []error{getErr, pinErr} {
			s.Require(strings.Contains(fmt.Sprint(err), "partition 2 is unavailable"), "error is %q, expected it to name partition 2", err)
		}
		untouched, err := s.Store.OpenSnapshot(s.Control.NewTimeoutContext(time.Second), []byte("b"), []byte("c"))
		s.RequireSuccess("open a snapshot of other keys", err)
		untouched.Close()
		_, err = s.Store.OpenSnapshot(s.Control.NewTimeoutContext(time.Second), nil, nil)
		s.Require(strings.HasPrefix(fmt.Sprint(err), "partition 2: ") && strings.Contains(fmt.Sprint(err), "no majority without nodes"),
			"error is %q, expected it to start with partition 2 and give the reason", err)
	})
}

func TestQueueBehindBlockedTransactionShedsNoOthers(t *testing.T) {
	t.Parallel()
	runOutageScript(t, func(s *sim.Script, stopPartition func() func()) {
		stopPartition()
		s.CommitWithUnknownOutcome(client.Put(sim.FirstKey, []byte("debit")), client.Put(sim.SecondKey, []byte("credit")))
		for range 12 {
			for range 100 {
				s.Control.StartTask(func() error { return s.Store.Put(s.Control.NewTimeoutContext(outageDetectionDelay), sim.FirstKey, nil) })
			}
			s.SleepFor(250 * time.Millisecond)
		}
		s.RequireMaxDuration("a put of another key", 100*time.Millisecond, func() { s.PutValue([]byte("b"), "free") })
		s.SleepFor(outageDetectionDelay)
	})
}
