package seeds

import (
	"io"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

// runPurgeSeed is RunSeed with a short retention, and with a partition that learns no
// outcomes for longer than that.
func runPurgeSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		r := &sim.RandomRun{Injector: &sim.Injector{Cluster: c}, HasShortRetention: true, StressesMembership: c.DrawBool(0.15)}
		r.DrawWorkload()
		config := r.DrawClusterConfig()
		if len(config.SplitKeys) == 0 {
			config.SplitKeys = []string{string(r.Operator.SplitKeys[len(r.Operator.SplitKeys)/2])}
		}
		config.FormatVersion = sim.DrawElement[uint32](r.Scheduler, 0, 0, 0, format.MinVersion)
		r.StartNodes(config)
		r.ConnectClients()
		r.SchedulePending(r.DrawDuration(0, time.Second), func() {
			withheld := r.WithholdOutcomes(uint64(r.DrawInt(1, len(config.SplitKeys)+1)))
			r.SchedulePending(config.Settings.Retention+r.DrawDuration(time.Second, 6*time.Second), func() { r.Network.RemoveFilter(withheld) })
		})
		r.RunWorkloadUnderFaults()
		r.CheckResults()
	})
}

func TestPurgeSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runPurgeSeed, *sim.SeedCount/3, []string{"outcome_purges", "outcomes_kept", "resolved_commits", "completed_split", "snapshots_installed"})
}
