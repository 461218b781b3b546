package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// outageDetectionDelay exceeds the time after which clients and leaders know of an outage.
const outageDetectionDelay = 5 * time.Second

// runOutageScript runs body on four nodes, where partition 2 can fail without partition 1.
func runOutageScript(t *testing.T, body func(s *script, stopPartition func() (restart func()))) {
	t.Helper()
	config := newScriptConfig()
	config.nodeCount = 4
	runScript(t, config, func(s *script) {
		first, second := s.locatePartition(1).Partition.Voters, s.locatePartition(2).Partition.Voters
		downIDs := []uint64{
			second[slices.IndexFunc(second, func(id uint64) bool { return !slices.Contains(first, id) })],
			second[slices.IndexFunc(second, func(id uint64) bool { return slices.Contains(first, id) && id != 1 })],
		}
		body(s, func() func() {
			for _, id := range downIDs {
				s.getMachine(id).crashProcess(crashKill)
			}
			return func() {
				for _, id := range downIDs {
					s.getMachine(id).startProcess()
				}
			}
		})
	})
}

// startPayment commits on both partitions, with keys that no other index uses.
func (s *script) startPayment(store *client.Client, index int, timeout time.Duration) *future {
	return s.control.startTask(func() error {
		return store.Apply(s.control.newTimeoutContext(timeout),
			client.Put(fmt.Appendf(nil, "b%d", index), []byte("debit")), client.Put(fmt.Appendf(nil, "y%d", index), []byte("credit")))
	})
}

// countMessages returns the messages per second, of clients and nodes, apart from pings.
func (s *script) countMessages(duration time.Duration) int {
	messageCount := 0
	counter := s.network.addFilter(false, func(p *packet) bool {
		if message, _ := p.message.(*peerpb.PeerMessage); message.GetPing() == nil {
			messageCount++
		}
		return false
	})
	s.sleepFor(duration)
	s.network.removeFilter(counter)
	return messageCount / int(duration.Seconds())
}

// countContexts returns the transactions for which the leader of partition 1 holds memory.
func (s *script) countContexts() int {
	mailbox := s.controlNetwork.NewMailbox()
	defer mailbox.Close()
	mailbox.Send(formatAddress(1), 0, &api.Request{PartitionId: 1, Body: &api.Request_ListTransactions{ListTransactions: &api.ListTransactions{}}})
	delivery, _ := mailbox.Receive(s.control.ctx, livenessTimeout)
	s.require(delivery.Response != nil && delivery.Response.Error == nil, "response is {%v}, expected a list of transactions", delivery.Response)
	return len(delivery.Response.Transactions)
}

func TestOutageCostsMessagesPerPartition(t *testing.T) {
	const paymentCount, maxMessagesPerSecond = 300, 150
	runOutageScript(t, func(s *script, stopPartition func() func()) {
		restart := stopPartition()
		var payments []*future
		for index := range paymentCount {
			payments = append(payments, s.startPayment(s.store, index, time.Minute))
		}
		s.sleepFor(outageDetectionDelay)
		s.require(s.countContexts() == paymentCount, "partition 1 has %d transactions, expected %d", s.countContexts(), paymentCount)
		actual := s.countMessages(5 * time.Second)
		t.Logf("%d messages per second", actual)
		s.require(actual <= maxMessagesPerSecond, "%d prepared transactions cause %d messages per second, expected at most %d", paymentCount, actual, maxMessagesPerSecond)

		restart()
		s.locatePartition(2)
		s.requireMaxDuration("the end of all transactions", 2*time.Second, func() {
			for _, payment := range payments {
				s.requireSuccess("payment", s.waitForTask("payment", payment))
			}
		})
	})
}

func TestAbandonedTransactionsEndWithOutage(t *testing.T) {
	runOutageScript(t, func(s *script, stopPartition func() func()) {
		restart := stopPartition()
		for index := range 300 {
			s.startPayment(s.store, index, 100*time.Millisecond)
		}
		s.sleepFor(api.IdleTimeout + outageDetectionDelay)
		restart()
		s.locatePartition(2)
		s.sleepFor(maxReleaseDelay)
		s.require(s.countContexts() == 0, "partition 1 has %d transactions, expected 0", s.countContexts())
	})
}

func TestPreparedTransactionsDoNotAccumulateInOutage(t *testing.T) {
	testCases := []struct {
		name      string
		getClient func(s *script) *client.Client
	}{
		{"one client", func(s *script) *client.Client { return s.store }},
		// Each is new, so only the leader of partition 1 knows of the outage.
		{"a client per transaction", func(s *script) *client.Client { return s.control.connectClient(s.getClientConfig()) }},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runOutageScript(t, func(s *script, stopPartition func() func()) {
				stopPartition()
				index := 0
				runPayments := func(duration time.Duration) (contextCount int) {
					for endTime := s.now + duration; s.now < endTime; index++ {
						s.startPayment(testCase.getClient(s), index, time.Second)
						s.sleepFor(500 * time.Millisecond)
					}
					s.sleepFor(3 * time.Second)
					return s.countContexts()
				}
				initialCount := runPayments(outageDetectionDelay)
				finalCount := runPayments(outageDetectionDelay)
				s.require(finalCount == initialCount, "partition 1 has %d transactions, expected the initial %d", finalCount, initialCount)
				s.requireMaxDuration("a put", 100*time.Millisecond, func() { s.putValue(fmt.Appendf(nil, "b%d", index-1), "free") })
			})
		})
	}
}

func TestTransactionLocksNothingWhileItsOtherPartitionIsUnavailable(t *testing.T) {
	runOutageScript(t, func(s *script, stopPartition func() func()) {
		restart := stopPartition()
		s.control.startTask(func() error { return s.store.Put(s.newContext(), []byte("y"), nil) })
		s.sleepFor(outageDetectionDelay)
		err := s.store.Put(s.control.newTimeoutContext(time.Second), secondKey, nil)
		s.require(errors.As(err, new(*client.AbortedError)), "Put returned %v, expected an abort", err)

		payment := s.control.startTask(func() error {
			return s.store.Run(s.newContext(), func(txn *client.Txn) error {
				_, err := txn.GetManyForUpdate(s.newContext(), firstKey, secondKey)
				return err
			})
		})
		s.sleepFor(time.Second)
		s.require(s.countContexts() == 0, "partition 1 has %d transactions, expected 0", s.countContexts())
		restart()
		s.requireSuccess("commit the payment", s.waitForTask("payment", payment))
	})
}

func TestBlockedReadNamesUnavailablePartition(t *testing.T) {
	runOutageScript(t, func(s *script, stopPartition func() func()) {
		stopPartition()
		s.commitWithUnknownOutcome(client.Put(firstKey, []byte("debit")), client.Put(secondKey, []byte("credit")))
		s.sleepFor(outageDetectionDelay)
		_, _, getErr := s.store.Get(s.control.newTimeoutContext(time.Second), firstKey)
		_, pinErr := s.store.OpenSnapshot(s.control.newTimeoutContext(time.Second), firstKey, []byte("c"))
		for _, err := range []error{getErr, pinErr} {
			s.require(strings.Contains(fmt.Sprint(err), "partition 2 is unavailable"), "error is %q, expected it to name partition 2", err)
		}
		untouched, err := s.store.OpenSnapshot(s.control.newTimeoutContext(time.Second), []byte("b"), []byte("c"))
		s.requireSuccess("open a snapshot of other keys", err)
		untouched.Close()
		_, err = s.store.OpenSnapshot(s.control.newTimeoutContext(time.Second), nil, nil)
		s.require(strings.HasPrefix(fmt.Sprint(err), "partition 2: ") && strings.Contains(fmt.Sprint(err), "no majority without nodes"),
			"error is %q, expected it to start with partition 2 and give the reason", err)
	})
}

func TestQueueBehindBlockedTransactionShedsNoOthers(t *testing.T) {
	runOutageScript(t, func(s *script, stopPartition func() func()) {
		stopPartition()
		s.commitWithUnknownOutcome(client.Put(firstKey, []byte("debit")), client.Put(secondKey, []byte("credit")))
		for range 12 {
			for range 100 {
				s.control.startTask(func() error { return s.store.Put(s.control.newTimeoutContext(outageDetectionDelay), firstKey, nil) })
			}
			s.sleepFor(250 * time.Millisecond)
		}
		s.requireMaxDuration("a put of another key", 100*time.Millisecond, func() { s.putValue([]byte("b"), "free") })
		s.sleepFor(outageDetectionDelay)
	})
}
