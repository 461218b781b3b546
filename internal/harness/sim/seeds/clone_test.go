package seeds

import (
	"io"
	"testing"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func runCloneSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		r := &sim.RandomRun{Injector: &sim.Injector{Cluster: c, Faults: []sim.Fault{
			(*sim.Injector).CloneNode, (*sim.Injector).CloneNode, (*sim.Injector).KillNode, (*sim.Injector).CutPower, (*sim.Injector).CrashAllNodes,
			(*sim.Injector).PauseNode, (*sim.Injector).IsolateNode, (*sim.Injector).CutRandomLinks, (*sim.Injector).JumpNodeClock,
			(*sim.Injector).WipeDisk, (*sim.Injector).SwitchRepeatedly,
		}}}
		r.Faults = append(r.Faults, sim.PlacementChanges...)
		r.DrawWorkload()
		config := r.DrawClusterConfig()
		config.HasClones = true
		r.StartNodes(config)
		r.ConnectClients()
		r.RunWorkloadUnderFaults()
		r.CheckResults()
	})
}

func TestCloneSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runCloneSeed, max(*sim.SeedCount/5, 1), []string{"fault_clone", "fault_refused_process", "fault_superseded_process"})
}
