package admission

import (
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
