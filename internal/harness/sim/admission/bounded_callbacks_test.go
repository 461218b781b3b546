package admission

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// runResumedReads starts large reads of keys, which are on partition 1, while blockReads holds them
// back. The simulator fails a callback that resumes them all.
func runResumedReads(t *testing.T, blockReads func(s *sim.Script, keys [][]byte) (release func())) {
	const rowCount, readCount = 1000, 40
	config := sim.NewScriptConfig()
	config.CPUSlowdown = 1
	sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
		var keys [][]byte
		var puts []client.Operation
		for index := range rowCount {
			keys = append(keys, fmt.Appendf(nil, "b%04d", index))
			puts = append(puts, client.Put(keys[index], []byte("1")))
		}
		s.RequireSuccess("load the table", s.Store.Apply(s.NewContext(), puts...))
		s.SleepFor(time.Second)
		release := blockReads(s, keys)
		var tasks []*sim.Future
		for range readCount {
			tasks = append(tasks, s.Control.StartTask(func() error {
				return s.Store.Run(s.NewContext(), func(txn *client.Txn) error {
					_, err := txn.GetMany(s.NewContext(), keys...)
					return err
				})
			}))
			s.SleepFor(5 * time.Millisecond)
		}
		release()
		s.WaitForAll("a read", tasks)
	})
}

func TestReleasedLockResumesItsWaitersInSteps(t *testing.T) {
	t.Parallel()
	runResumedReads(t, func(s *sim.Script, keys [][]byte) func() {
		holder := s.BeginWithLocks(keys[0])
		return func() { s.RequireSuccess("commit the holder", holder.Commit(s.NewContext())) }
	})
}

func TestNewLeaderExecutesParkedRequestsInSteps(t *testing.T) {
	t.Parallel()
	runResumedReads(t, func(s *sim.Script, _ [][]byte) func() {
		// Without acknowledgements of its first entry, the new leader does not serve.
		acknowledgements := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			return p.To == 3 && sim.DecodeRaftMessage(p.Message).GetType() == raftpb.MsgAppResp
		})
		s.Control.Go(func() { s.TransferLeader(1, 3) })
		s.SleepFor(100 * time.Millisecond)
		return func() { s.Network.RemoveFilter(acknowledgements) }
	})
}
