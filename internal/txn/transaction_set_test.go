package txn

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/lease"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// countSweepVisits renews the transactions with the numbers from 1 to maxNumber for duration, and
// returns how many transactions the sweeps visit meanwhile.
func (f *fixture) countSweepVisits(duration time.Duration, maxNumber uint64) (visitCount int) {
	for range duration / service.SweepInterval {
		f.resources.Leases.RenewLease(&api.RenewLease{SessionId: testSessionID, Sequence: uint64(f.Now + 1), RangeBounds: []uint64{1, maxNumber}}, "", f.Now)
		visitCount += len(slices.Collect(f.manager.transactions.listDue(f.Now + service.SweepInterval)))
		f.advanceTime(service.SweepInterval)
	}
	return visitCount
}

func TestSweepsSkipTransactionsThatCannotExpire(t *testing.T) {
	const transactionCount = 100
	f := newFixture(t)
	for number := range uint64(transactionCount) {
		f.beginInSession(number+1).putRow(fmt.Sprint(number), "1")
	}
	require.Equal(t, transactionCount, f.countSweepVisits(api.IdleTimeout-time.Second, transactionCount))
	f.countSweepVisits(api.IdleTimeout, transactionCount)
	require.Equal(t, transactionCount, f.countSweepVisits(maxRenewedSweepDelay, transactionCount))
	require.Equal(t, transactionCount, f.manager.GetOpenCount())

	f.countSweepVisits(maxRenewedSweepDelay+service.SweepInterval, 1)
	require.Equal(t, 1, f.manager.GetOpenCount(), "the renewals name one transaction")
}

func TestOpenCountFollowsAbortsAndRemovals(t *testing.T) {
	f := newFixture(t)
	first, second, third := f.begin(), f.begin(), f.begin()
	for index, txn := range []*testTransaction{first, second, third} {
		txn.header.TimeoutMs = api.ConvertToMilliseconds(time.Minute)
		txn.putRow(fmt.Sprint(index), "1")
	}
	f.advanceTime(time.Second)
	f.manager.abort(third.getTransaction(), api.AbortCause_ABORT_CAUSE_CONFLICT)
	require.Equal(t, 2, f.manager.GetOpenCount())
	require.Equal(t, []*transaction{third.getTransaction()}, slices.Collect(f.manager.transactions.listDue(f.Now)))

	f.requireState(first.commit(), committed)
	require.Equal(t, 1, f.manager.GetOpenCount())
	f.switchLeader()
	require.Equal(t, 1, f.manager.GetOpenCount())
	f.requireAbort(third.commit(), api.AbortCause_ABORT_CAUSE_CONFLICT)
	require.Equal(t, 1, f.manager.GetOpenCount())
}

func TestSweepsTakeTurnsAmongManyDueTransactions(t *testing.T) {
	const sweepCount = 3
	var set transactionSet
	for range sweepCount * maxSweptOpenCount {
		set.addTransaction(&transaction{})
	}
	prepared := &transaction{state: statePrepared}
	set.addTransaction(prepared)
	set.recordState(prepared)
	visitCounts := map[*transaction]int{}
	for range sweepCount {
		visited := slices.Collect(set.listDue(0))
		require.Len(t, visited, maxSweptOpenCount+1)
		for _, c := range visited {
			visitCounts[c]++
		}
	}
	require.Len(t, visitCounts, set.Len())
	require.Equal(t, sweepCount, visitCounts[prepared])
}

func TestTimeoutHoldsBeforeSweepsReachTransaction(t *testing.T) {
	const otherCount = 10 * maxSweptOpenCount
	f := newFixture(t)
	for number := range uint64(otherCount) {
		f.beginInSession(number+1).putRow(fmt.Sprint(number), "1")
	}
	late := f.begin()
	late.header.TimeoutMs = api.ConvertToMilliseconds(time.Second)
	late.putRow("late", "1")
	f.advanceTime(2 * time.Second)
	f.requireAbort(late.commit(), api.AbortCause_ABORT_CAUSE_TIMEOUT)

	silent := f.beginIdleTransaction()
	f.Now += api.IdleTimeout + 2*service.SweepInterval
	f.resources.Loop.RunTurn()
	f.requireAbort(silent.commit(), api.AbortCause_ABORT_CAUSE_TIMEOUT)
}

func TestSwitchDoesNotReviveExpiredTransaction(t *testing.T) {
	f := newFixture(t)
	late := f.begin()
	late.header.TimeoutMs = api.ConvertToMilliseconds(time.Second)
	late.putRow("late", "1")
	f.Now += 2 * time.Second
	f.resources.Loop.RunTurn()
	f.switchLeader()
	f.requireAbort(late.commit(), api.AbortCause_ABORT_CAUSE_TIMEOUT)
}

func TestLiveTransactionsDelayNoExpiry(t *testing.T) {
	const liveCount = 80 * maxSweptOpenCount
	const maxDelay = maxRenewedSweepDelay + 2*service.SweepInterval
	for _, hasSwitch := range []bool{false, true} {
		f := newFixture(t)
		var keptIDs [][]byte
		for number := range uint64(liveCount) {
			txn := f.beginInSession(number + 1)
			if number%2 == 0 {
				txn.header.SessionId, txn.header.SessionNumber, keptIDs = 0, 0, append(keptIDs, txn.header.Id)
			}
			txn.putRow(fmt.Sprint(number), "1")
		}
		requireOpenCount := func(duration time.Duration, maxNumber uint64, expected int, reason string) {
			for range duration / service.SweepInterval {
				f.resources.Leases.RenewLease(&api.RenewLease{SessionId: testSessionID, Sequence: uint64(f.Now + 1), RangeBounds: []uint64{1, maxNumber}}, "", f.Now)
				f.send(&api.Request{Body: &api.Request_KeepAlive{KeepAlive: &api.KeepAlive{TransactionIds: keptIDs}}})
				f.advanceTime(service.SweepInterval)
			}
			require.Equal(t, expected, f.manager.GetOpenCount(), "%s, with hasSwitch %t", reason, hasSwitch)
		}
		f.beginIdleTransaction()
		late := f.begin()
		late.header.TimeoutMs = api.ConvertToMilliseconds(time.Second)
		if late.putRow("late", "1"); hasSwitch {
			f.switchLeader()
		}
		requireOpenCount(time.Second+2*service.SweepInterval, liveCount, liveCount+1, "one timeout has passed")
		requireOpenCount(api.IdleTimeout, liveCount, liveCount, "one client is silent")
		requireOpenCount(maxDelay, liveCount-1, liveCount-1, "the renewals omit one transaction")
	}
}

// BenchmarkSweepOfRenewedTransactions is the worst sweep: every transaction is due, and needs its lease.
func BenchmarkSweepOfRenewedTransactions(b *testing.B) {
	const transactionCount, sessionCount, now = 600_000, 3000, 2 * api.IdleTimeout
	set := transactionSet{leases: &lease.Table{}}
	for number := range uint64(transactionCount) {
		c := &transaction{}
		c.deadline, c.expiresWhenIdle, c.leaseKey = time.Hour, true, lease.Key{SessionID: 1 + number%sessionCount, Number: 1 + number}
		set.addTransaction(c)
		set.recordTimers(c)
		set.leases.RenewLease(&api.RenewLease{SessionId: c.leaseKey.SessionID, Sequence: 1, RangeBounds: []uint64{1, transactionCount}}, "", now)
	}
	for b.Loop() {
		b.StopTimer()
		for index := range set.summaries {
			set.summaries[index].sweepTime = 0
		}
		b.StartTimer()
		require.Len(b, slices.Collect(set.listDue(now)), maxSweptOpenCount-reservedVisitCount)
	}
}
