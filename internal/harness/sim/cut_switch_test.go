package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

func TestSnapshotsOpenWhileAllTheirLeadersSwitchContinuously(t *testing.T) {
	config := newScriptConfig()
	config.splitKeys = []string{"m", "y", "z"}
	runScript(t, config, func(s *script) {
		isRunning := true
		tasks := []*future{s.control.startTask(func() (err error) {
			for isRunning && err == nil {
				err = s.store.Apply(s.newContext(), client.Add(firstKey, -1), client.Add([]byte("z"), 1))
			}
			return err
		})}
		for partitionID := uint64(1); partitionID <= 4; partitionID++ {
			tasks = append(tasks, s.control.startTask(func() error {
				for count := partitionID; isRunning; count++ {
					s.transferLeader(partitionID, 1+count%3)
				}
				return nil
			}))
		}
		for range 5 {
			s.sleepFor(30 * time.Millisecond)
			s.requireMaxDuration("opening a snapshot", 2*time.Second, func() {
				snapshot, err := s.store.OpenSnapshot(s.control.newTimeoutContext(3*time.Second), nil, nil)
				s.requireSuccess("open a snapshot", err)
				snapshot.Close()
			})
		}
		isRunning = false
		for _, task := range tasks {
			s.requireSuccess("run a task", s.waitForTask("a task", task))
		}
	})
}
