package recovery

import (
	"maps"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// RunScript compares the replicas, which differ if one was sent a wrong entry.
func TestOutdatedRetainedFilesServeNoWrongEntry(t *testing.T) {
	t.Parallel()
	for name, outdateFiles := range map[string]func(s *sim.Script){
		"the log has advanced without them": func(s *sim.Script) { s.RunCatchUpLoad(time.Second) },
		"a snapshot has replaced the replica": func(s *sim.Script) {
			s.WipeDisks(2)
			waitForSnapshot(s, 1, 2)
			s.RunCatchUpLoad(time.Second)
		},
		"the disk is older than the files": func(s *sim.Script) {
			old := s.GetMachine(2).Image.DrawCrashImage(s.Scheduler)
			s.RunCatchUpLoad(time.Second)
			old.Files = s.GetMachine(2).Image.Files
			s.GetMachine(2).RestartFrom(old)
		},
		"an operator has resumed the partition": func(s *sim.Script) {
			s.GetMachine(1).CrashProcess(sim.CrashKill)
			s.SleepFor(sim.SettleDuration)
			s.RecoverPartitions(1, 3)
			s.GetMachine(1).RestartFrom(sim.NewDiskImage())
			s.WaitForVoterCount(1, 2)
			s.RunCatchUpLoad(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			config := sim.NewCatchUpConfig()
			config.Settings.CheckpointBytes = sim.CatchUpLogRate / 3
			sim.RunScript(t, config, func(s *sim.Script) {
				s.StopReplica()
				s.RunCatchUpLoad(2 * time.Second)
				files := maps.Clone(s.GetMachine(2).Image.Files)
				s.Require(len(files) > 0, "node 2 retains nothing")
				outdateFiles(s)
				s.PutValue(sim.FirstKey, "before the restart")
				m := s.GetMachine(2)
				m.CrashProcess(sim.CrashKill)
				m.Image.Files = files
				m.StartProcess()
				s.TransferLeader(1, 2)
				s.ReturnReplica()
			})
		})
	}
}
