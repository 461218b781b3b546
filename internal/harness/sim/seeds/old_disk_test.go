package seeds

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// runOldDiskSeed rolls back the disk of node 2, against which node 1 has evidence in one partition, and
// may empty that of node 3. No partition may serve a row from before the commits that node 1 has missed.
func runOldDiskSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		config := sim.NewScriptConfig()
		config.LoopCount, config.SplitKeys, config.Settings.DeadTimeout = c.DrawInt(1, 3), []string{"g", "m", "t"}, time.Hour
		c.StartNodes(config)
		s := &sim.Script{Cluster: c, Store: c.Control.ConnectClient(c.GetClientConfig()), Admin: c.Control.ConnectAdmin()}
		keys := [][]byte{[]byte("a"), []byte("e"), []byte("h"), []byte("n"), []byte("u")}
		s.WaitUntilHealthy()
		s.SleepFor(time.Second)
		image := s.CopyDisk(2)
		if s.DrawBool(0.3) {
			s.CreateChild([]byte("d"))
		} else {
			s.PutValue(sim.DrawElement(s.Scheduler, keys...), "replicated")
		}
		s.SleepFor(2 * time.Second)
		s.GetMachine(1).CrashProcess(sim.CrashPowerLoss)
		for _, key := range keys {
			s.PutValue(key, "acknowledged")
		}
		s.GetMachine(2).CrashProcess(sim.CrashPowerLoss)
		s.GetMachine(3).CrashProcess(sim.CrashPowerLoss)
		original, hasEmptyDisk := s.GetMachine(3).Image, s.DrawBool(0.7)
		if s.GetMachine(2).Image = image; hasEmptyDisk {
			s.GetMachine(3).Image = sim.NewDiskImage()
		}
		maxInterval := sim.DrawElement(s.Scheduler, time.Millisecond, 50*time.Millisecond, 3*time.Second)
		for _, index := range s.Random.Perm(len(s.Machines)) {
			s.Machines[index].StartProcess()
			s.SleepFor(s.DrawDuration(0, maxInterval))
		}
		for range s.DrawInt(0, 3) {
			if m := s.GetMachine(uint64(s.DrawInt(1, 3))); s.DrawBool(0.5) {
				m.Disk.StallEnd = s.Now + s.DrawDuration(0, 2*time.Second)
			} else {
				m.CrashProcess(sim.CrashKill)
				m.StartProcess()
			}
			s.SleepFor(s.DrawDuration(0, maxInterval))
		}
		if hasEmptyDisk {
			for _, key := range keys {
				s.RequireLossReported(key)
			}
			s.Counters["old_beside_empty_disk"]++
			s.GetMachine(3).RestartFrom(original)
		}
		s.WaitUntilConverged()
		for _, key := range keys {
			s.RequireValue(s.Store, key, "acknowledged")
		}
	})
}

func TestOldDiskSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runOldDiskSeed, *sim.SeedCount, strings.Fields("old_beside_empty_disk"))
}
