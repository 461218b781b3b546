package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

// A delay of the holder of a busy key would be a long lock wait, and so cause the next delay.
func TestBulkStatementOfHolderDoesNotSustainLockQueue(t *testing.T) {
	const workerCount, roundCount, maxHoldTime = 4, 10, 20 * time.Millisecond
	rowKey, value := []byte("b"), make([]byte, 300<<10)
	statements := map[string]func(*script, *client.Txn) error{
		"page": func(s *script, txn *client.Txn) error {
			for _, err := range txn.Scan(s.newContext(), rowKey, []byte("c")) {
				if err != nil {
					return err
				}
			}
			return nil
		},
		"spill": func(s *script, txn *client.Txn) error {
			if err := txn.Put(s.newContext(), rowKey, value); err != nil {
				return err
			}
			return txn.Flush(s.newContext())
		},
	}
	for name, executeStatement := range statements {
		t.Run(name, func(t *testing.T) {
			runScript(t, newScriptConfig(), func(s *script) {
				s.putValue(rowKey, string(value))
				holder := s.beginWithLocks(firstKey)
				var workers []*future
				for range workerCount {
					workers = append(workers, s.control.startTask(func() (err error) {
						for round := 0; round < roundCount && err == nil; round++ {
							err = s.store.Run(s.newContext(), func(txn *client.Txn) error {
								if _, _, err := txn.GetForUpdate(s.newContext(), firstKey); err != nil {
									return err
								}
								return executeStatement(s, txn)
							})
						}
						return err
					}))
				}
				s.sleepFor(50 * time.Millisecond)
				holder.Rollback()
				s.requireMaxDuration("the transactions", workerCount*roundCount*maxHoldTime, func() {
					for _, worker := range workers {
						s.requireSuccess("run a worker", s.waitForTask("a worker", worker))
					}
				})
			})
		})
	}
}
