package admission

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// A delay of the holder of a busy key would be a long lock wait, and so cause the next delay.
func TestBulkStatementOfHolderDoesNotSustainLockQueue(t *testing.T) {
	t.Parallel()
	const workerCount, roundCount, maxHoldTime = 4, 10, 20 * time.Millisecond
	rowKey, value := []byte("b"), make([]byte, 300<<10)
	statements := map[string]func(*sim.Script, *client.Txn) error{
		"page": func(s *sim.Script, txn *client.Txn) error {
			for _, err := range txn.Scan(s.NewContext(), rowKey, []byte("c")) {
				if err != nil {
					return err
				}
			}
			return nil
		},
		"spill": func(s *sim.Script, txn *client.Txn) error {
			if err := txn.Put(s.NewContext(), rowKey, value); err != nil {
				return err
			}
			return txn.Flush(s.NewContext())
		},
	}
	for name, executeStatement := range statements {
		t.Run(name, func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				s.PutValue(rowKey, string(value))
				holder := s.BeginWithLocks(sim.FirstKey)
				var workers []*sim.Future
				for range workerCount {
					workers = append(workers, s.Control.StartTask(func() (err error) {
						for round := 0; round < roundCount && err == nil; round++ {
							err = s.Store.Run(s.NewContext(), func(txn *client.Txn) error {
								if _, _, err := txn.GetForUpdate(s.NewContext(), sim.FirstKey); err != nil {
									return err
								}
								return executeStatement(s, txn)
							})
						}
						return err
					}))
				}
				s.SleepFor(50 * time.Millisecond)
				holder.Rollback()
				s.RequireMaxDuration("the transactions", workerCount*roundCount*maxHoldTime, func() {
					for _, worker := range workers {
						s.RequireSuccess("run a worker", s.WaitForTask("a worker", worker))
					}
				})
			})
		})
	}
}
