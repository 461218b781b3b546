package snapshot

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestSnapshotsOpenWhileAllTheirLeadersSwitchContinuously(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.SplitKeys = []string{"m", "y", "z"}
	sim.RunScript(t, config, func(s *sim.Script) {
		isRunning := true
		tasks := []*sim.Future{s.Control.StartTask(func() (err error) {
			for isRunning && err == nil {
				err = s.Store.Apply(s.NewContext(), client.Add(sim.FirstKey, -1), client.Add([]byte("z"), 1))
			}
			return err
		})}
		for partitionID := uint64(1); partitionID <= 4; partitionID++ {
			tasks = append(tasks, s.Control.StartTask(func() error {
				for count := partitionID; isRunning; count++ {
					s.TransferLeader(partitionID, 1+count%3)
				}
				return nil
			}))
		}
		for range 5 {
			s.SleepFor(30 * time.Millisecond)
			s.RequireMaxDuration("opening a snapshot", 2*time.Second, func() {
				snapshot, err := s.Store.OpenSnapshot(s.Control.NewTimeoutContext(3*time.Second), nil, nil)
				s.RequireSuccess("open a snapshot", err)
				snapshot.Close()
			})
		}
		isRunning = false
		for _, task := range tasks {
			s.RequireSuccess("run a task", s.WaitForTask("a task", task))
		}
	})
}
