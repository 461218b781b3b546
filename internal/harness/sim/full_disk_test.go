package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/handoffdb/handoffdb/client"
)

func (s *script) setDisksFull(isFull, hasReserve bool, nodeIDs ...uint64) {
	for _, id := range nodeIDs {
		s.getMachine(id).disk.isFull, s.getMachine(id).disk.hasReserve = isFull, hasReserve
	}
}

func (s *script) requireDiskFull(action string, err error) {
	s.require(errors.Is(err, client.ErrDiskFull) && client.IsRetryable(err), "%s returned %v, expected a retryable ErrDiskFull", action, err)
}

func (s *script) waitUntilWritesAreRefused() {
	for _, key := range []string{"b", "y"} {
		s.waitUntil("writes are refused", func() error {
			if err := s.store.Put(s.newContext(), []byte(key), nil); !errors.Is(err, client.ErrDiskFull) {
				return errors.Join(errors.New("put was not refused for a full disk"), err)
			}
			return nil
		})
	}
}

func (s *script) waitUntilWritesResume() {
	s.waitUntil("writes resume", func() error {
		return s.store.Apply(s.newContext(), client.Put(firstKey, []byte("resumed")), client.Put(secondKey, []byte("resumed")))
	})
}

func TestFullDisksServeReadsAndDeletesAfterRestart(t *testing.T) {
	for _, hasReserve := range []bool{true, false} {
		runScript(t, newScriptConfig(), func(s *script) {
			s.putValue(firstKey, "1")
			s.putValue(secondKey, "2")
			s.setDisksFull(true, hasReserve, 1, 2, 3)
			for _, m := range s.machines {
				m.crashProcess(crashKill)
				m.startProcess()
			}
			s.requireValue(s.store, firstKey, "1")
			s.requireValue(s.store, secondKey, "2")
			s.waitUntilWritesAreRefused()

			payment := s.store.Begin()
			err := payment.Commit(s.newContext(), client.Delete(firstKey), client.Add(secondKey, 1))
			s.requireDiskFull("a commit on two partitions", err)
			s.requireStatus(payment.ID(), client.StatusAborted)
			s.requireValue(s.store, firstKey, "1")
			s.requireDiskFull("a large transaction", s.store.Run(s.newContext(), func(txn *client.Txn) error {
				return errors.Join(txn.Put(s.newContext(), firstKey, make([]byte, 1<<19)), txn.Flush(s.newContext()))
			}))

			s.requireSuccess("delete in a large transaction", s.store.Run(s.newContext(), func(txn *client.Txn) error {
				for index := range 400 {
					if err := txn.Delete(s.newContext(), fmt.Append(nil, "b", index, strings.Repeat("k", 1000))); err != nil {
						return err
					}
				}
				return errors.Join(txn.Flush(s.newContext()), txn.Delete(s.newContext(), firstKey), txn.Delete(s.newContext(), secondKey))
			}))
			s.requireValue(s.store, firstKey, "")
			s.requireValue(s.store, secondKey, "")
			s.setDisksFull(false, false, 1, 2, 3)
			s.waitUntilWritesResume()
		})
	}
}

func TestOneFullDiskLosesItsLeadersAndThenItsVotes(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.setDisksFull(true, true, 1)
		s.putValue(firstKey, "1")
		route := s.locatePartition(1)
		s.require(route.LeaderId != 1 && route.Partition.HasVoter(1), "route is %v, expected node 1 as a follower", route)
		s.setDisksFull(true, false, 1)
		s.waitForVoterCount(1, 2)
		s.putValue(firstKey, "2")
		s.setDisksFull(false, false, 1)
		s.waitForVoterCount(1, 3)
	})
}

func TestLeaderWithSpaceDoesNotFillTheDisksOfItsQuorum(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.putValue(firstKey, "1")
		s.setDisksFull(true, false, 2, 3)
		s.waitUntilWritesAreRefused()
		s.requireSuccess("delete", s.store.Delete(s.newContext(), firstKey))
		s.setDisksFull(false, false, 2, 3)
		s.waitUntilWritesResume()
	})
}

func TestDeletesUnderSnapshotUseOnlyHalfOfTheReserve(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		snapshot, err := s.store.OpenSnapshot(s.newContext(), nil, nil)
		s.requireSuccess("open a snapshot", err)
		s.setDisksFull(true, true, 1, 2, 3)
		s.waitUntilWritesAreRefused()
		s.requireSuccess("delete within the reserve", s.store.Delete(s.newContext(), firstKey))
		s.setDisksFull(true, false, 1, 2, 3)
		s.requireDiskFull("a delete beyond it", s.store.Delete(s.newContext(), firstKey))
		snapshot.Close()
		s.waitUntil("deletes resume", func() error { return s.store.Delete(s.newContext(), firstKey) })
		s.setDisksFull(false, false, 1, 2, 3)
	})
}
