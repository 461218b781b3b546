package admission

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestClientThatPausesBeforeFirstStatementKeepsItsLocks(t *testing.T) {
	t.Parallel()
	const pause, orderCount = time.Second, 20
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		worker, waiters := newRemoteStream(s, 1), newRemoteStream(s, 1)
		waiters.startArrivals(5, 2*pause*orderCount)
		for index := range orderCount {
			attemptCount, ctx := 0, worker.host.NewTimeoutContext(worker.timeout)
			s.RequireSuccess("run the order", s.WaitForTask("the order", worker.host.StartTask(func() error {
				return worker.store.Run(ctx, func(txn *client.Txn) error {
					attemptCount++
					s.RequireSuccess("pause", worker.host.Sleep(ctx, pause))
					if _, _, err := txn.GetForUpdate(ctx, []byte("b0")); err != nil {
						return err
					}
					s.RequireSuccess("pause", worker.host.Sleep(ctx, pause))
					return txn.Put(ctx, []byte("b1"), []byte("1"))
				})
			})))
			s.Require(attemptCount == 1, "order %d took %d attempts, expected 1", index, attemptCount)
		}
		waiters.requireCommits(0)
	})
}

func TestClientWhoseCommitsWaitForLocksOfOtherPartitionKeepsItsLocks(t *testing.T) {
	t.Parallel()
	const paymentCount, lockWait = 4, 700 * time.Millisecond
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		other, oldest := newRemoteStream(s, 1), s.BeginWithLocks([]byte("b0"))
		for index := range paymentCount {
			payer, payee := fmt.Appendf(nil, "a%d", index), fmt.Appendf(nil, "x%d", index)
			holder := other.host.StartTask(func() error {
				return other.store.Run(other.host.Ctx, func(txn *client.Txn) error {
					_, _, err := txn.GetForUpdate(other.host.Ctx, payee)
					return errors.Join(err, other.host.Sleep(other.host.Ctx, lockWait))
				})
			})
			s.SleepFor(10 * time.Millisecond)
			s.RequireSuccess("pay", s.Store.Apply(s.NewContext(), client.Put(payer, nil), client.Put(payee, nil)))
			s.RequireSuccess("hold the payee", s.WaitForTask("the holder", holder))
		}
		other.startRemotePayment()
		s.SleepFor(time.Second)
		s.RequireSuccess("commit the oldest transaction", oldest.Commit(s.NewContext(), client.Put([]byte("b0"), nil)))
		other.runBurst(0)
	})
}

// countRerunsOfPausingClient runs transactions that pause while they hold a key for which another client waits.
func countRerunsOfPausingClient(s *sim.Script, clockLag time.Duration) int {
	const pause, orderCount = 700 * time.Millisecond, 16
	worker, waiters := newRemoteStream(s, 1), newRemoteStream(s, 1)
	worker.host.ClockOffset = -clockLag
	waiters.startArrivals(5, pause*orderCount)
	attemptCount := 0
	for range orderCount {
		ctx := worker.host.NewTimeoutContext(worker.timeout)
		s.RequireSuccess("run the order", s.WaitForTask("the order", worker.host.StartTask(func() error {
			return worker.store.Run(ctx, func(txn *client.Txn) error {
				attemptCount++
				if _, _, err := txn.GetForUpdate(ctx, []byte("b0")); err != nil {
					return err
				}
				s.RequireSuccess("pause", worker.host.Sleep(ctx, pause))
				return txn.Put(ctx, []byte("b1"), []byte("1"))
			})
		})))
	}
	waiters.requireCommits(0)
	return attemptCount - orderCount
}

func TestPausingClientWithLateClockKeepsItsLocks(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		rerunCount := countRerunsOfPausingClient(s, 5*time.Second)
		s.Require(rerunCount == 0, "rerunCount is %d, expected 0", rerunCount)
	})
}

// Expected to fail: it must also keep them if the lag is too small for the client to correct.
func TestKnownIssuePausingClientWithSlightlyLateClockLosesConflicts(t *testing.T) {
	t.Parallel()
	sim.SearchKnownIssue(t, 5, sim.NewScriptConfig(), func(s *sim.Script) (isShown bool, actual any) {
		rerunCount := countRerunsOfPausingClient(s, 280*time.Millisecond)
		return rerunCount > 0, rerunCount
	})
}
