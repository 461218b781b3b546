package sim

import (
	"maps"
	"testing"
	"time"
)

// runScript compares the replicas, which differ if one was sent a wrong entry.
func TestOutdatedRetainedFilesServeNoWrongEntry(t *testing.T) {
	for name, outdateFiles := range map[string]func(s *script){
		"the log has advanced without them": func(s *script) { s.runCatchUpLoad(time.Second) },
		"a snapshot has replaced the replica": func(s *script) {
			s.wipeDisks(2)
			s.waitForSnapshot(1, 2)
			s.runCatchUpLoad(time.Second)
		},
		"the disk is older than the files": func(s *script) {
			old := s.getMachine(2).image.drawCrashImage(s.scheduler)
			s.runCatchUpLoad(time.Second)
			old.files = s.getMachine(2).image.files
			s.getMachine(2).restartFrom(old)
		},
		"an operator has resumed the partition": func(s *script) {
			s.getMachine(1).crashProcess(crashKill)
			s.sleepFor(settleDuration)
			s.recoverPartitions(1, 3)
			s.getMachine(1).restartFrom(newDiskImage())
			s.waitForVoterCount(1, 2)
			s.runCatchUpLoad(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			config := newCatchUpConfig()
			config.settings.CheckpointBytes = catchUpLogRate / 3
			runScript(t, config, func(s *script) {
				s.stopReplica()
				s.runCatchUpLoad(2 * time.Second)
				files := maps.Clone(s.getMachine(2).image.files)
				s.require(len(files) > 0, "node 2 retains nothing")
				outdateFiles(s)
				s.putValue(firstKey, "before the restart")
				m := s.getMachine(2)
				m.crashProcess(crashKill)
				m.image.files = files
				m.startProcess()
				s.transferLeader(1, 2)
				s.returnReplica()
			})
		})
	}
}
