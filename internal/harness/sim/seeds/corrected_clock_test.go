package seeds

import (
	"io"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// runClockSeed is RunSeed with a short retention, and with clocks that are ahead for longer than that.
func runClockSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		r := &sim.RandomRun{Injector: &sim.Injector{Cluster: c, HasLongClockJumps: true}, HasShortRetention: true}
		r.DrawWorkload()
		config := r.DrawClusterConfig()
		r.StartNodes(config)
		r.ConnectClients()
		jump := sim.DrawElement(r.Scheduler, 10*time.Second, time.Hour, 1000*time.Hour)
		advanceClock := func(offset *time.Duration) {
			if r.DrawBool(0.7) {
				*offset += jump
				r.SchedulePending(config.Settings.Retention+r.DrawDuration(time.Second, 4*time.Second), func() { *offset -= jump })
			}
		}
		r.SchedulePending(r.DrawDuration(0, 300*time.Millisecond), func() {
			for _, m := range r.Machines {
				advanceClock(&m.ClockOffset)
			}
			for _, h := range r.WorkloadHosts {
				advanceClock(&h.ClockOffset)
			}
		})
		r.RunWorkloadUnderFaults()
		r.CheckResults()
		h, store := r.WorkloadHosts[len(r.WorkloadHosts)-1], r.Clients[len(r.Clients)-1]
		for _, key := range append([]string{"\x01"}, config.SplitKeys...) {
			r.WaitUntil("a connected client commits", func() error {
				return r.WaitForTask("a put", h.StartTask(func() error { return store.Put(h.Ctx, []byte(key), nil) }))
			})
		}
	})
}

func TestClockSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runClockSeed, *sim.SeedCount/20, []string{"outcome_purges"})
}
