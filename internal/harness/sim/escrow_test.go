package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

// debitUntilRefused pays 1 from firstKey to payeeKey until the floor fails, and counts the payments.
func (s *script) debitUntilRefused(payeeKey []byte, committedCount *int) error {
	for {
		ctx := s.newContext()
		err := s.store.Run(ctx, func(txn *client.Txn) error {
			return txn.Apply(ctx, client.AddWithFloor(firstKey, -1, 0), client.Add(payeeKey, 1))
		})
		if _, isRefused := errors.AsType[*client.ConditionError](err); isRefused {
			value, _, err := s.store.Get(ctx, firstKey)
			if err == nil && string(value) != "0" {
				return fmt.Errorf("the balance is %s after a refusal, expected 0", value)
			}
			return err
		} else if err != nil {
			return err
		}
		*committedCount++
	}
}

// With one lock holder at a time, the debits would take 4 seconds.
func TestConcurrentDebitsReachFloorExactlyWhileLeaderChanges(t *testing.T) {
	const balance, workerCount = 600, 48
	for name, changeLeader := range map[string]func(*script){
		"switch": func(s *script) { s.transferLeader(1, 3) },
		"crash":  func(s *script) { s.getMachine(1).crashProcess(crashKill) },
		"split": func(s *script) {
			s.waitUntil("the account is split off", func() error {
				_, err := s.admin.SplitPartition(s.newContext(), firstKey)
				return err
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, newScriptConfig(), func(s *script) {
				s.putValue(firstKey, fmt.Sprint(balance))
				committedCount, startTime := 0, s.now
				workers := make([]*future, workerCount)
				for index := range workers {
					workers[index] = s.control.startTask(func() error {
						return s.debitUntilRefused(fmt.Appendf(nil, "%s%d", secondKey, index), &committedCount)
					})
				}
				// The pending debits then reach the floor while the leader changes.
				for committedCount < balance-3*workerCount/2 {
					s.require(s.now-startTime < 300*time.Millisecond, "%d debits committed in %v, expected nearly all %d", committedCount, s.now-startTime, balance)
					s.sleepFor(time.Millisecond)
				}
				changeLeader(s)
				for _, worker := range workers {
					s.requireSuccess("debit", s.waitForTask("a worker", worker))
				}
				s.require(committedCount == balance, "%d debits committed, expected %d", committedCount, balance)
			})
		})
	}
}
