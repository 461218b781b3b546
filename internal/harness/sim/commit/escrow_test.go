package commit

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// debitUntilRefused pays 1 from FirstKey to payeeKey until the floor fails, and counts the payments.
func debitUntilRefused(s *sim.Script, payeeKey []byte, committedCount *int) error {
	for {
		ctx := s.NewContext()
		err := s.Store.Run(ctx, func(txn *client.Txn) error {
			return txn.Apply(ctx, client.AddWithFloor(sim.FirstKey, -1, 0), client.Add(payeeKey, 1))
		})
		if _, isRefused := errors.AsType[*client.ConditionError](err); isRefused {
			value, _, err := s.Store.Get(ctx, sim.FirstKey)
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
	t.Parallel()
	const balance, workerCount = 600, 48
	for name, changeLeader := range map[string]func(*sim.Script){
		"switch": func(s *sim.Script) { s.TransferLeader(1, 3) },
		"crash":  func(s *sim.Script) { s.GetMachine(1).CrashProcess(sim.CrashKill) },
		"split": func(s *sim.Script) {
			s.WaitUntil("the account is split off", func() error {
				_, err := s.Admin.SplitPartition(s.NewContext(), sim.FirstKey)
				return err
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				s.PutValue(sim.FirstKey, fmt.Sprint(balance))
				committedCount, startTime := 0, s.Now
				workers := make([]*sim.Future, workerCount)
				for index := range workers {
					workers[index] = s.Control.StartTask(func() error {
						return debitUntilRefused(s, fmt.Appendf(nil, "%s%d", sim.SecondKey, index), &committedCount)
					})
				}
				// The pending debits then reach the floor while the leader changes.
				for committedCount < balance-3*workerCount/2 {
					s.Require(s.Now-startTime < 300*time.Millisecond, "%d debits committed in %v, expected nearly all %d", committedCount, s.Now-startTime, balance)
					s.SleepFor(time.Millisecond)
				}
				changeLeader(s)
				for _, worker := range workers {
					s.RequireSuccess("debit", s.WaitForTask("a worker", worker))
				}
				s.Require(committedCount == balance, "%d debits committed, expected %d", committedCount, balance)
			})
		})
	}
}
