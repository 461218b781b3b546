package membership

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func requireDiskFull(s *sim.Script, action string, err error) {
	s.Require(errors.Is(err, client.ErrDiskFull) && client.IsRetryable(err), "%s returned %v, expected a retryable ErrDiskFull", action, err)
}

func waitUntilWritesAreRefused(s *sim.Script) {
	for _, key := range []string{"b", "y"} {
		s.WaitUntil("writes are refused", func() error {
			if err := s.Store.Put(s.NewContext(), []byte(key), nil); !errors.Is(err, client.ErrDiskFull) {
				return errors.Join(errors.New("put was not refused for a full disk"), err)
			}
			return nil
		})
	}
}

func waitUntilWritesResume(s *sim.Script) {
	s.WaitUntil("writes resume", func() error {
		return s.Store.Apply(s.NewContext(), client.Put(sim.FirstKey, []byte("resumed")), client.Put(sim.SecondKey, []byte("resumed")))
	})
}

func TestFullDisksServeReadsAndDeletesAfterRestart(t *testing.T) {
	t.Parallel()
	for _, hasReserve := range []bool{true, false} {
		sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
			s.PutValue(sim.FirstKey, "1")
			s.PutValue(sim.SecondKey, "2")
			s.SetDisksFull(true, hasReserve, 1, 2, 3)
			for _, m := range s.Machines {
				m.CrashProcess(sim.CrashKill)
				m.StartProcess()
			}
			s.RequireValue(s.Store, sim.FirstKey, "1")
			s.RequireValue(s.Store, sim.SecondKey, "2")
			waitUntilWritesAreRefused(s)

			payment := s.Store.Begin()
			err := payment.Commit(s.NewContext(), client.Delete(sim.FirstKey), client.Add(sim.SecondKey, 1))
			requireDiskFull(s, "a commit on two partitions", err)
			s.RequireStatus(payment.ID(), client.StatusAborted)
			s.RequireValue(s.Store, sim.FirstKey, "1")
			requireDiskFull(s, "a large transaction", s.Store.Run(s.NewContext(), func(txn *client.Txn) error {
				return errors.Join(txn.Put(s.NewContext(), sim.FirstKey, make([]byte, 1<<19)), txn.Flush(s.NewContext()))
			}))

			s.RequireSuccess("delete in a large transaction", s.Store.Run(s.NewContext(), func(txn *client.Txn) error {
				for index := range 400 {
					if err := txn.Delete(s.NewContext(), fmt.Append(nil, "b", index, strings.Repeat("k", 1000))); err != nil {
						return err
					}
				}
				return errors.Join(txn.Flush(s.NewContext()), txn.Delete(s.NewContext(), sim.FirstKey), txn.Delete(s.NewContext(), sim.SecondKey))
			}))
			s.RequireValue(s.Store, sim.FirstKey, "")
			s.RequireValue(s.Store, sim.SecondKey, "")
			s.SetDisksFull(false, false, 1, 2, 3)
			waitUntilWritesResume(s)
		})
	}
}

func TestOneFullDiskLosesItsLeadersAndThenItsVotes(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.SetDisksFull(true, true, 1)
		s.PutValue(sim.FirstKey, "1")
		route := s.LocatePartition(1)
		s.Require(route.LeaderId != 1 && route.Partition.HasVoter(1), "route is %v, expected node 1 as a follower", route)
		s.SetDisksFull(true, false, 1)
		s.WaitForVoterCount(1, 2)
		s.PutValue(sim.FirstKey, "2")
		s.SetDisksFull(false, false, 1)
		s.WaitForVoterCount(1, 3)
	})
}

func TestLeaderWithSpaceDoesNotFillTheDisksOfItsQuorum(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "1")
		s.SetDisksFull(true, false, 2, 3)
		waitUntilWritesAreRefused(s)
		s.RequireSuccess("delete", s.Store.Delete(s.NewContext(), sim.FirstKey))
		s.SetDisksFull(false, false, 2, 3)
		waitUntilWritesResume(s)
	})
}

func TestDeletesUnderSnapshotUseOnlyHalfOfTheReserve(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		snapshot, err := s.Store.OpenSnapshot(s.NewContext(), nil, nil)
		s.RequireSuccess("open a snapshot", err)
		s.SetDisksFull(true, true, 1, 2, 3)
		waitUntilWritesAreRefused(s)
		s.RequireSuccess("delete within the reserve", s.Store.Delete(s.NewContext(), sim.FirstKey))
		s.SetDisksFull(true, false, 1, 2, 3)
		requireDiskFull(s, "a delete beyond it", s.Store.Delete(s.NewContext(), sim.FirstKey))
		snapshot.Close()
		s.WaitUntil("deletes resume", func() error { return s.Store.Delete(s.NewContext(), sim.FirstKey) })
		s.SetDisksFull(false, false, 1, 2, 3)
	})
}
